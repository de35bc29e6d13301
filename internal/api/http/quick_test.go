package http

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/api/http1"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// countingHandler counts the requests that are not quick.
type countingHandler struct {
	*Handler
	slowCount atomic.Int64
}

func (h *countingHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.slowCount.Add(1)
	h.Handler.ServeHTTP(writer, request)
}

// connectToServer returns a connection to handler, which runs as at a node.
func connectToServer(t testing.TB, handler http.Handler) *bufio.ReadWriter {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	server := http1.New(&http.Server{Handler: handler, IdleTimeout: time.Minute, ReadHeaderTimeout: time.Minute})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	socket, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return bufio.NewReadWriter(bufio.NewReader(socket), bufio.NewWriter(socket))
}

type observedResponse struct {
	status string
	header http.Header
	body   string
}

func receiveResponse(t testing.TB, connection *bufio.ReadWriter) observedResponse {
	t.Helper()
	testutil.RequireNoError(t, connection.Flush())
	response, err := http.ReadResponse(connection.Reader, nil)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	_, err = http.ParseTime(response.Header.Get("Date"))
	testutil.RequireNoError(t, err)
	response.Header.Del("Date")
	return observedResponse{response.Status, response.Header, string(body)}
}

// createReaderField returns the header line of a token that may read the prefix "a".
func (f *fixture) createReaderField() string {
	secret := f.CreateToken(apitypes.Token{Name: "reader", ReadPrefixes: []string{"a"}})
	return "Authorization: Bearer " + secret + "\r\n"
}

func formatGet(target, fields string) string {
	return "GET " + target + " HTTP/1.1\r\nHost: localhost\r\n" + fields + "\r\n"
}

func TestQuickResponsesEqualThoseOfNetHTTP(t *testing.T) {
	f := newFixture(t)
	escaped := strings.Repeat("\x01", maxQuickItemSize-len("routes/escaped"))
	f.CommitOps(blocktest.Put("a b", "1"), blocktest.Put("empty", ""), blocktest.Put("block/10.0.0.0/8", "x"),
		blocktest.Put("routes/escaped", escaped), blocktest.Put("routes/large", strings.Repeat("v", 1<<20)))
	reader := f.createReaderField()
	quickHandler := &countingHandler{Handler: f.handler}
	slowHandler := New(Config{Service: f.Service, IsLoopback: true})
	quick, slow := connectToServer(t, quickHandler), connectToServer(t, http.HandlerFunc(slowHandler.ServeHTTP))
	var pipeline strings.Builder
	var expectedResponses []observedResponse
	for _, test := range []struct {
		target, fields string
		isQuick        bool
	}{
		{"/v1/kv/a%20b", "", true},
		{"/v1/kv/empty", "Connection: keep-alive\r\nContent-Length: 0\r\n", true},
		{"/v1/kv/missing", "", true},
		{"/v1/kv/a%20b?min_index=2&timeout=1s&max_staleness=1h", "", true},
		{"/v1/kv/a%20b", "if-none-match: *\r\n", true},
		{"/v1/kv/a%20b", reader, true},
		{"/v1/authorize?deny=block/&header=x-real-ip&path=/?allow=block/", "X-Real-IP: 10.1.2.3\r\n", true},
		{"/v1/authorize?deny=block/&header=X-For", "X-For: 10.1.2.3\r\nAccept: */*\r\nX-For: 192.0.2.1\r\n", true},
		{"/v1/match/cidr?prefix=block/&address=10.1.2.3", "", true},
		{"/v1/match/prefix?prefix=routes/&subject=escaped", "", true},
		{"/v1/match/prefix?prefix=routes/&subject=large", "", false},
		{"/v1/kv/routes/large", "", false},
		{"/v1/kv/empty", reader, false},
		{"/v1/kv/empty", "Authorization: Bearer wrong\r\n", false},
		{"/v1/kv/empty?min_index=1000&timeout=1ms", "", false},
		{"/v1/kv/empty?consistency=linearizable", "", false},
		{"/v1/kv/empty?index=2", "", false},
		{"/v1/kv/empty?mistake=1", "", false},
		{"/v1/authorize?deny=block/", "", false},
		{"/v1/scan?prefix=a", "", false},
		{"/v1/kv/empty", "", true},
	} {
		request, slowCount := formatGet(test.target, test.fields), quickHandler.slowCount.Load()
		fmt.Fprint(slow, request)
		expected := receiveResponse(t, slow)
		fmt.Fprint(quick, request)
		if actual := receiveResponse(t, quick); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q: response is %.400v, expected %.400v", request, actual, expected)
		}
		if isQuick := quickHandler.slowCount.Load() == slowCount; isQuick != test.isQuick {
			t.Errorf("%q: isQuick = %v", request, isQuick)
		}
		pipeline.WriteString(request)
		expectedResponses = append(expectedResponses, expected)
	}
	if actual, expected := f.handler.Stats(), slowHandler.Stats(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("counters are %v, expected %v", actual, expected)
	}
	if count := f.Service.Stats().AuthenticationFailures; count != 2 {
		t.Errorf("two requests with a wrong token count as %d", count)
	}
	fmt.Fprint(quick, pipeline.String())
	for i, expected := range expectedResponses {
		if actual := receiveResponse(t, quick); !reflect.DeepEqual(actual, expected) {
			t.Errorf("pipelined response %d is %.400v, expected %.400v", i, actual, expected)
		}
	}
}

func TestQuickReadsEndWithTheirTokenAndWaitForTheirIndex(t *testing.T) {
	f := newFixture(t)
	reader := f.createReaderField()
	handler := &countingHandler{Handler: f.handler}
	connection := connectToServer(t, handler)
	fmt.Fprint(connection, formatGet(fmt.Sprintf("/v1/kv/a?timeout=1m&min_index=%d", f.Store.Head().Index+1), reader))
	testutil.RequireNoError(t, connection.Flush())
	f.WaitUntil("the read waits", func() bool { return handler.slowCount.Load() == 1 })
	f.CommitOps(blocktest.Put("a", "new"))
	fmt.Fprint(connection, formatGet("/v1/kv/a", reader))
	for range 2 {
		if response := receiveResponse(t, connection); response.body != "new" {
			t.Errorf("response is %v", response)
		}
	}
	f.expectResponse(admin, "DELETE /v1/tokens/reader", http.StatusOK, "")
	fmt.Fprint(connection, formatGet("/v1/kv/a", reader))
	if response := receiveResponse(t, connection); !strings.HasPrefix(response.status, "401") {
		t.Errorf("response to a revoked token is %v", response)
	}
}

// BenchmarkQuickRead pipelines, so that it measures parsing and the handler instead of the kernel.
func BenchmarkQuickRead(b *testing.B) {
	f := newFixture(b)
	f.CommitOps(blocktest.Put("block/10.0.0.1", strings.Repeat("v", 100)))
	for _, test := range [][3]string{
		{"get", "/v1/kv/block/10.0.0.1", ""},
		{"token-get", "/v1/kv/block/10.0.0.1?min_index=2", "Authorization: Bearer " + admin + "\r\n"},
		{"authorize", "/v1/authorize?deny=block/&header=X-Real-IP", "X-Real-IP: 192.0.2.1\r\n"},
	} {
		b.Run(test[0], func(b *testing.B) {
			const depth = 20
			connection, request := connectToServer(b, f.handler), formatGet(test[1], "User-Agent: proxy\r\n"+test[2])
			fmt.Fprint(connection, request)
			receiveResponse(b, connection) // The first use of a token is not quick.
			fmt.Fprint(connection, request)
			testutil.RequireNoError(b, connection.Flush())
			_, err := connection.Peek(1)
			testutil.RequireNoError(b, err)
			responseSize, pipeline := connection.Reader.Buffered(), strings.Repeat(request, depth)
			b.ReportAllocs()
			b.ResetTimer()
			for range b.N/depth + 1 {
				fmt.Fprint(connection, pipeline)
				testutil.RequireNoError(b, connection.Flush())
				_, err := connection.Discard(depth * responseSize)
				testutil.RequireNoError(b, err)
			}
		})
	}
}
