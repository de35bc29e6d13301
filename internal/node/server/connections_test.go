package server

import (
	"bufio"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/node/metrics"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// startLimitedFrontend serves HTTP with a limit of two connections.
func startLimitedFrontend(t *testing.T) (node *servicetest.Node, dial func() net.Conn) {
	node = servicetest.Start(t, servicetest.Options{})
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	shared := &backend{service: node.Service, metrics: metrics.NewRegistry(nil), logger: slog.Default()}
	served := newHTTPFrontend(shared, &listener{isLoopback: true}).(httpFrontend)
	served.limiter.maxCount = 2
	go func() { _ = served.Serve(socket) }()
	t.Cleanup(func() { served.Close() })
	return node, func() net.Conn {
		connection, err := net.Dial("tcp", socket.Addr().String())
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { connection.Close() })
		testutil.RequireNoError(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
		return connection
	}
}

func sendRequest(connection net.Conn, method, path string) (body *bufio.Reader, err error) {
	if _, err := fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: localhost\r\n\r\n", method, path); err != nil {
		return nil, err
	}
	//nolint:bodyclose // The test closes connection.
	response, err := http.ReadResponse(bufio.NewReader(connection), &http.Request{Method: method})
	if err != nil {
		return nil, err
	}
	return bufio.NewReader(response.Body), nil
}

func TestIdleConnectionsDoNotBlockANewOne(t *testing.T) {
	t.Parallel()
	_, dial := startLimitedFrontend(t)
	var connections []net.Conn
	for range 5 {
		connection := dial()
		_, err := sendRequest(connection, http.MethodHead, "/healthz")
		testutil.RequireNoError(t, err)
		connections = append(connections, connection)
	}
	openCount := 0
	for _, connection := range connections {
		if _, err := sendRequest(connection, http.MethodHead, "/healthz"); err == nil {
			openCount++
		}
	}
	if openCount != 2 {
		t.Errorf("%d connections are open, expected 2", openCount)
	}
}

func TestWatchesDoNotCountTowardTheConnectionLimit(t *testing.T) {
	t.Parallel()
	node, dial := startLimitedFrontend(t)
	var bodies []*bufio.Reader
	for range 5 {
		body, err := sendRequest(dial(), http.MethodGet, "/v1/watch?prefix=routes/")
		testutil.RequireNoError(t, err)
		bodies = append(bodies, body)
	}
	node.CommitOps(kv.Op{Key: []byte("routes/a")})
	for _, body := range bodies {
		for line, err := "", error(nil); !strings.Contains(line, "routes/a"); {
			line, err = body.ReadString('\n')
			testutil.RequireNoError(t, err)
		}
	}
}

// pipeListener always has another connection.
type pipeListener struct{ net.Listener }

func (pipeListener) Accept() (net.Conn, error) {
	connection, _ := net.Pipe()
	return connection, nil
}

func (pipeListener) Close() error { return nil }

func TestAcceptWaitsForAnActiveConnectionUntilClose(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		server := newHTTPServer(nil, slog.Default())
		limiter := limitConnections(server, pipeListener{}, 1)
		accepted := make(chan net.Conn, 10)
		go func() {
			for connection, err := limiter.Accept(); err == nil; connection, err = limiter.Accept() {
				accepted <- connection
			}
		}()
		defer limiter.Close()
		for _, state := range []http.ConnState{http.StateIdle, http.StateClosed, http.StateActive} {
			if synctest.Wait(); len(accepted) != 1 {
				t.Fatalf("%d connections were accepted, expected 1", len(accepted))
			}
			server.ConnState(<-accepted, state)
		}
	})
}
