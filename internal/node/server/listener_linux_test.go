package server

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestAcceptedConnectionLimitsItsUnsentBytes(t *testing.T) {
	for _, name := range []string{"http", respProtocol} {
		t.Run(name, func(t *testing.T) { requireUnsentLimit(t, name) })
	}
}

func requireUnsentLimit(t *testing.T, protocolName string) {
	opened, err := openListener(protocol{name: protocolName, address: "127.0.0.1:0"}, nil, new(inheritedSockets))
	testutil.RequireNoError(t, err)
	defer opened.Close()
	client, err := net.Dial("tcp", opened.Addr().String())
	testutil.RequireNoError(t, err)
	defer client.Close()
	accepted, err := opened.Accept()
	testutil.RequireNoError(t, err)
	defer accepted.Close()
	raw, err := accepted.(*net.TCPConn).SyscallConn()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, raw.Control(func(descriptor uintptr) {
		size, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
		if size != maxUnsentSize {
			t.Errorf("TCP_NOTSENT_LOWAT = %d, error = %v, expected %d", size, err, maxUnsentSize)
		}
	}))
}
