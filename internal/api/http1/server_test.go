package http1

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/api/eventloop"
	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/testutil"
)

const testTimeout = time.Minute

var errTestCause = errors.New("the test hands over")

// queueListener returns the connections of a channel.
type queueListener struct {
	connections chan net.Conn
	closed      chan struct{}
	close       func()
}

func (l queueListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		if len(l.connections) > 0 {
			return <-l.connections, nil
		}
		return nil, net.ErrClosed
	}
}

func (l queueListener) Close() error { l.close(); return nil }
func (queueListener) Addr() net.Addr { return &net.TCPAddr{} }

// startServer serves one connection.
func startServer(t *testing.T, handler http.Handler, connection net.Conn) *Server {
	return startServerWith(t, &http.Server{Handler: handler, IdleTimeout: time.Hour, ReadHeaderTimeout: testTimeout},
		connection)
}

func startServerWith(t *testing.T, settings *http.Server, connection net.Conn) *Server {
	server := New(settings)
	server.interruptTimeout = testTimeout
	listener := queueListener{connections: make(chan net.Conn, 1), closed: make(chan struct{})}
	listener.close = sync.OnceFunc(func() { close(listener.closed) })
	listener.connections <- connection
	go func() { _ = server.Serve(eventloop.Listener{Listener: listener}) }()
	t.Cleanup(func() { server.Close() })
	return server
}

func connectPair(t *testing.T) (client, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	testutil.RequireNoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	accepted, err = listener.Accept()
	testutil.RequireNoError(t, err)
	return client, accepted
}

// suspendServer returns the connection as the next program would get it.
func suspendServer(t *testing.T, server *Server) net.Conn {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var collector handover.Collector
	testutil.RequireNoError(t, server.Suspend(ctx, collector.KeepConnection, errTestCause))
	connections := (&handover.Listener{Connections: collector.Finish()}).TakeConnections()
	if len(connections) != 1 {
		t.Fatalf("Suspend has kept %d connections, expected 1", len(connections))
	}
	return connections[0]
}

func readBody(reader *bufio.Reader) (string, error) {
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func echoRequest(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body) // An incomplete body fails the comparison.
	fmt.Fprintf(writer, "%s %d %s", request.URL.Path, len(request.Header.Get("Padding")), body)
}

// generateRequest returns a request with one of the ways to end one, and the answer of echoRequest.
func generateRequest(random *rand.Rand, index int) (request, expected string) {
	paddingSize := []int{0, 10, readSize - 11, readSize - 10, readSize - 9, 3 * readSize}[random.IntN(6)]
	lineEnd := []string{"\r\n", "\r\n", "\n"}[random.IntN(3)]
	head := fmt.Sprintf(" /%d HTTP/1.1%sHost: localhost%[2]sPadding: %s%[2]s", index, lineEnd,
		strings.Repeat("p", paddingSize))
	body := ""
	if random.IntN(2) == 0 {
		body = "x" + strings.Repeat("\r\n\r\nGET / HTTP/1.1\n\nx", random.IntN(400))
	}
	switch {
	case body == "":
		request = "GET" + head + lineEnd
	case random.IntN(2) == 0:
		request = fmt.Sprintf("POST%sContent-Length: %d%s%[3]s%s", head, len(body), lineEnd, body)
		request += []string{"", "\r\n"}[random.IntN(2)]
	default:
		request = fmt.Sprintf("POST%sTransfer-Encoding: chunked%s%[2]s%x\r\n%s\r\n0\r\n%s\r\n", head, lineEnd,
			len(body), body, []string{"", "Trailer-Field: 1\r\n"}[random.IntN(2)])
	}
	return request, fmt.Sprintf("/%d %d %s", index, paddingSize, body)
}

// It also pins what Read assumes of net/http, so it must pass with each new release of Go.
func TestHandoversLoseNoByteOfAPipeline(t *testing.T) {
	const requestCount = 100
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		var input string
		var expected []string
		for i := range requestCount {
			request, answer := generateRequest(random, i)
			input, expected = input+request, append(expected, answer)
		}
		client, accepted := connectPair(t)
		server := startServer(t, http.HandlerFunc(echoRequest), accepted)
		go func() {
			for rest := input; rest != ""; {
				size := min(len(rest), 1+random.IntN(1<<random.IntN(15)))
				if _, err := io.WriteString(client, rest[:size]); err != nil {
					return
				}
				if rest = rest[size:]; random.IntN(20) == 0 {
					time.Sleep(time.Millisecond) // The server then waits in the middle of a request.
				}
			}
		}()
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			reader := bufio.NewReader(client)
			for i := range expected {
				if actual, err := readBody(reader); actual != expected[i] {
					t.Errorf("seed %d: response %d is %.80q (%v), expected %.80q", seed, i, actual, err, expected[i])
					return
				}
			}
		}()
		for isRunning := true; isRunning; {
			select {
			case <-finished:
				isRunning = false
			case <-time.After(time.Millisecond):
				server = startServer(t, http.HandlerFunc(echoRequest), suspendServer(t, server))
			}
		}
	}
}

func TestSuspendEndsStreamsAndLongRequestsWithItsCause(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"stream", "old request", "new request"} {
		started := make(chan struct{})
		client, accepted := connectPair(t)
		server := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if kind == "stream" {
				MarkStream(request.Context())
			}
			close(started)
			<-request.Context().Done()
			fmt.Fprint(writer, context.Cause(request.Context()))
		}), accepted)
		fmt.Fprint(client, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
		if <-started; kind == "old request" {
			testutil.WaitUntil(t, "the request is a long one", func() bool {
				return server.HasRequest(LongRequestDuration, time.Hour)
			})
		}
		startServer(t, http.HandlerFunc(echoRequest), suspendServer(t, server))
		fmt.Fprint(client, "GET /next HTTP/1.1\r\nHost: localhost\r\n\r\n")
		reader := bufio.NewReader(client)
		for _, expected := range []string{errTestCause.Error(), "/next 0 "} {
			if actual, err := readBody(reader); actual != expected {
				t.Errorf("response is %q (%v), expected %q", actual, err, expected)
			}
		}
	}
}

func TestRequestEndsWhenItsClientLeaves(t *testing.T) {
	t.Parallel()
	started, ended := make(chan struct{}), make(chan struct{})
	client, accepted := connectPair(t)
	startServer(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.ReadAll(request.Body) // net/http watches the connection only after the body.
		close(started)
		<-request.Context().Done()
		close(ended)
	}), accepted)
	fmt.Fprint(client, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\nx")
	<-started
	client.Close()
	select {
	case <-ended:
	case <-time.After(testTimeout):
		t.Error("the request's context has not ended")
	}
}
