package http1

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/internal/api/eventloop"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), eventloop.SpareProcessorCount+1))
	os.Exit(m.Run())
}

// loopHandler answers /N at once with N bytes, and notes whether an event loop has called it.
type loopHandler struct{ wasInLoop, mayWaitForDisk atomic.Bool }

func (h *loopHandler) MayWaitForDisk() bool { return h.mayWaitForDisk.Load() }

func (*loopHandler) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	fmt.Fprint(writer, "slow")
}

func (h *loopHandler) TryServeHTTP(writer http.ResponseWriter, request *http.Request) bool {
	stack := make([]byte, 4096)
	h.wasInLoop.Store(bytes.Contains(stack[:runtime.Stack(stack, false)], []byte("ServeInput")))
	size, err := strconv.Atoi(request.URL.Path[1:])
	writer.Header().Set("Content-Length", strconv.Itoa(size))
	fmt.Fprint(writer, strings.Repeat("q", size)) // It panics for a negative size.
	return err == nil
}

type loopFixture struct {
	t       *testing.T
	handler loopHandler
	server  *Server
	client  net.Conn
	reader  *bufio.Reader
}

func startLoopFixture(t *testing.T) *loopFixture {
	client, accepted := connectPair(t)
	testutil.RequireNoError(t, accepted.(*net.TCPConn).SetWriteBuffer(16<<10))
	f := &loopFixture{t: t, client: client, reader: bufio.NewReader(client)}
	f.server = startServer(t, &f.handler, accepted)
	f.enterEventLoop()
	return f
}

func (f *loopFixture) sendRequests(paths ...string) {
	var requests strings.Builder
	for _, path := range paths {
		requests.WriteString("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n")
	}
	fmt.Fprint(f.client, requests.String())
}

func (f *loopFixture) expectBodies(bodies ...string) {
	f.t.Helper()
	for _, expected := range bodies {
		if actual, err := readBody(f.reader); actual != expected {
			f.t.Fatalf("response is %.20q of %d bytes (%v), expected %.20q", actual, len(actual), err, expected)
		}
	}
}

func (f *loopFixture) enterEventLoop() {
	f.t.Helper()
	for range eventloop.JoinThreshold + 1 {
		f.sendRequests("/1")
		f.expectBodies("q")
	}
	if !f.handler.wasInLoop.Load() {
		f.t.Fatal("a busy connection is not in an event loop")
	}
}

func TestConnectionLeavesItsEventLoopWithoutLosingOrder(t *testing.T) {
	f := startLoopFixture(t)
	for _, path := range []string{"/other", "/-1"} {
		f.sendRequests("/2", path, "/3")
		f.expectBodies("qq", "slow", "qqq")
		f.enterEventLoop()
	}

	const size = 4 << 20 // The socket takes only a part at once.
	f.sendRequests("/"+strconv.Itoa(size), "/2")
	f.expectBodies(strings.Repeat("q", size), "qq")
	f.enterEventLoop()

	fmt.Fprint(f.client, "GET /2 HTTP/1.1\r\nHost: localhost\r\n\r\nGET /3 HTT")
	f.expectBodies("qq")
	fmt.Fprint(f.client, "P/1.1\r\nHost: localhost\r\n\r\n")
	f.expectBodies("slow")
}

func TestConnectionStaysOutOfEventLoopsWhileReadsWaitForDisk(t *testing.T) {
	f := startLoopFixture(t)
	f.handler.mayWaitForDisk.Store(true)
	testutil.WaitUntil(t, "the connection has left its loop", func() bool {
		f.sendRequests("/1")
		f.expectBodies("q")
		return !f.handler.wasInLoop.Load()
	})
	for range 2 * eventloop.JoinThreshold {
		f.sendRequests("/1")
		if f.expectBodies("q"); f.handler.wasInLoop.Load() {
			t.Fatal("the connection has returned to an event loop")
		}
	}
}

func TestSuspendAndShutdownReachAnEventLoop(t *testing.T) {
	f := startLoopFixture(t)
	f.server = startServer(t, &f.handler, suspendServer(t, f.server))
	f.enterEventLoop()
	testutil.RequireNoError(t, f.server.Shutdown(t.Context()))
	if _, err := f.reader.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("the connection ends with %v", err)
	}
}
