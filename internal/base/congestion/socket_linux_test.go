package congestion

import (
	"net"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestSelectBBRReplacesTheDefaultAlgorithm(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer connection.Close()
	socket, err := connection.(*net.TCPConn).SyscallConn()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, socket.Control(func(descriptor uintptr) { selectAlgorithm(descriptor, "reno") }))

	_, hasBBR := SelectBBR(socket)
	var name string
	testutil.RequireNoError(t, socket.Control(func(descriptor uintptr) {
		name, err = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	}))
	if err != nil {
		t.Skipf("the kernel does not report the algorithm: %v", err)
	} else if strings.HasPrefix(name, "bbr") != hasBBR {
		t.Errorf("the algorithm is %q, but hasBBR is %t", name, hasBBR)
	}
}
