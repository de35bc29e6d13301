package follower

import (
	"errors"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// A reset shows that the kernel has discarded the connection, instead of sending its data after the close.
func TestClosedConnectionToAnUpstreamDoesNotLinger(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	connection, err := dialUpstream(t.Context(), "tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	accepted, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer accepted.Close()
	testutil.RequireNoError(t, connection.Close())
	if _, err := io.ReadAll(accepted); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the upstream's read ended with %v, expected a reset", err)
	}
}
