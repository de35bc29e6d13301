package http1

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"reflect"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func FuzzQuickRequest(f *testing.F) {
	for _, fields := range []string{
		"", "a: 1\r\nB:2 \r\nA:\t3\r\n", "A: 1\r\n folded\r\n", "A : 1\r\n", "A: 1\nB: 2\r\n", "Host: other\r\n",
		"Content-Length: 0\r\n", "Content-Length: 1\r\n", "Content-Length: 0\r\ncontent-length: 0\r\n",
		"Transfer-Encoding: chunked\r\n", "Connection: close\r\n", "Connection: Keep-Alive\r\n", "Pragma: no-cache\r\n",
	} {
		f.Add([]byte("GET /a?b=c HTTP/1.1\r\nHost: localhost\r\n" + fields + "\r\nGET"))
	}
	for _, target := range []string{
		"/a%2Fb", "//a", "/a?", "/a??", "/%zz", "/a b", "/a#b?c#d", "/\x7f", "/ü", "/a\nb", "/*", "/a?\x01",
	} {
		f.Add([]byte("GET " + target + " HTTP/1.1\r\nHost: h\r\n\r\n"))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		x := quickExchanges.Get().(*quickExchange)
		defer quickExchanges.Put(x)
		size := x.request.parseHead(input)
		if size == 0 {
			return
		}
		rest := bytes.NewReader(input)
		reader := bufio.NewReader(rest)
		expected, err := http.ReadRequest(reader)
		testutil.RequireNoError(t, err)
		describe := func(r *http.Request) []any {
			return []any{r.Method, r.Proto, *r.URL, r.RequestURI, r.Host, r.Header, r.ContentLength, r.Close, r.Body}
		}
		expectedSize := len(input) - rest.Len() - reader.Buffered()
		actual := describe(x.request.Request)
		if size != expectedSize || !reflect.DeepEqual(actual, describe(expected)) {
			t.Errorf("%d bytes are %#v, expected %d bytes that are %#v", size, actual, expectedSize, describe(expected))
		}
	})
}

// quickEcho answers /quick at once, and copies the parameter echo to a header.
type quickEcho struct{ http.HandlerFunc }

func (quickEcho) MayWaitForDisk() bool { return false }

func (quickEcho) TryServeHTTP(writer http.ResponseWriter, request *http.Request) bool {
	writer.Header()["Echo"] = []string{request.URL.Query().Get("echo")}
	if !request.URL.Query().Has("unsized") {
		writer.Header().Set("Content-Length", "5")
	}
	fmt.Fprint(writer, "quick")
	return request.URL.Path == "/quick"
}

func TestUnfitQuickResponseIsDropped(t *testing.T) {
	client, accepted := connectPair(t)
	startServer(t, quickEcho{echoRequest}, accepted)
	reader := bufio.NewReader(client)
	for target, expected := range map[string]string{
		"/quick": "quick", "/other": "/other 0 ", "/quick?unsized": "/quick 0 ",
		"/quick?echo=a%0D%0AInjected:+1": "/quick 0 ", "/quick?echo=%0D": "/quick 0 ",
	} {
		fmt.Fprintf(client, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", target)
		if actual, err := readBody(reader); actual != expected {
			t.Errorf("response to %s is %q (%v), expected %q", target, actual, err, expected)
		}
	}
}

// net/http knows nothing of quick requests, so by itself it would close their connection after its first timeout.
func TestQuickRequestsKeepTheirConnectionUntilItIsIdle(t *testing.T) {
	t.Parallel()
	const headerTimeout, idleTimeout = 2 * time.Second, 3 * time.Second
	client, accepted := connectPair(t)
	startServerWith(t, &http.Server{
		Handler: quickEcho{echoRequest}, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout,
	}, accepted)
	reader := bufio.NewReader(client)
	for startedAt := time.Now(); time.Since(startedAt) < idleTimeout+time.Second/2; time.Sleep(50 * time.Millisecond) {
		fmt.Fprint(client, "GET /quick HTTP/1.1\r\nHost: localhost\r\n\r\n")
		_, err := readBody(reader)
		testutil.RequireNoError(t, err)
	}
	if _, err := reader.ReadByte(); err == nil || err.Error() != "EOF" {
		t.Errorf("an idle connection ends with %v", err)
	}
}
