package server

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestWriteToStalledWatcherBlocksEarly(t *testing.T) {
	for _, name := range []string{"http", "etcd"} {
		opened, err := openListener(protocol{name: name, address: "127.0.0.1:0"}, nil)
		testutil.RequireNoError(t, err)
		defer opened.Close()
		client, err := net.Dial("tcp", opened.Addr().String())
		testutil.RequireNoError(t, err)
		defer client.Close()
		accepted, err := opened.Accept()
		testutil.RequireNoError(t, err)
		defer accepted.Close()

		// The client's own receive buffer takes 128 KiB by default, and a send buffer up to 4 MiB.
		const maxAcceptedSize = 512 << 10
		testutil.RequireNoError(t, accepted.SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
		if size, err := accepted.Write(make([]byte, 8<<20)); size > maxAcceptedSize ||
			!errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s: wrote %d bytes, %v, expected a timeout within %d bytes", name, size, err, maxAcceptedSize)
		}
	}
}
