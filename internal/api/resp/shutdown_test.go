package resp

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// slowListener closes late, as one whose goroutine waits for a core.
type slowListener struct {
	net.Listener
	isClosed atomic.Bool
}

func (l *slowListener) Close() error {
	time.Sleep(200 * time.Millisecond)
	defer l.isClosed.Store(true)
	return l.Listener.Close()
}

func TestShutdownStopsAcceptingBeforeItClosesAConnection(t *testing.T) {
	t.Parallel()
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	listener, node := &slowListener{Listener: socket}, servicetest.Start(t, servicetest.Options{})
	server := New(Config{Service: node.Service, IsLoopback: true})
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	client := (&fixture{Node: node, t: t, server: server, address: socket.Addr().String()}).connect()
	client.call("PING")
	go func() { _ = server.Shutdown(t.Context()) }()
	if reply := client.readReply(); reply != "closed" || !listener.isClosed.Load() {
		t.Errorf("the reply is %q while the listener is closed: %t, expected both to be closed", reply,
			listener.isClosed.Load())
	}
}
