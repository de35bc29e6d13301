package http1

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestTooManyHeaderFieldsAreRefused(t *testing.T) {
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	for _, usesTLS := range []bool{false, true} {
		client, accepted := connectPair(t)
		if usesTLS {
			client = tls.Client(client, &tls.Config{InsecureSkipVerify: true})
			accepted = tls.Server(accepted, source.TLS)
		}
		startServer(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
		}), accepted)
		// Neither earlier requests nor the lines of a body count.
		reader, body := bufio.NewReader(client), strings.Repeat("\n", 4*maxHeadLineCount)
		for _, fieldCount := range []int{1000, 1000, 0, 3000} {
			go func(client net.Conn) {
				_, _ = fmt.Fprintf(client, "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n%s\r\n%s", len(body),
					strings.Repeat("A: b\r\n", fieldCount), body)
			}(client)
			response, err := http.ReadResponse(reader, nil)
			if err == nil {
				response.Body.Close()
			}
			// A refusal closes the connection with input unread, which can reset it before the response is read.
			if isServed := err == nil && response.StatusCode == http.StatusOK; isServed != (fieldCount <= 1000) {
				t.Errorf("TLS %t, %d fields: response %v, error %v", usesTLS, fieldCount, response, err)
			}
		}
	}
}

func TestPlainRequestToATLSListenerGetsAnExplanation(t *testing.T) {
	client, accepted := connectPair(t)
	startServer(t, http.NotFoundHandler(), tls.Server(accepted, &tls.Config{}))
	_, err := io.WriteString(client, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	testutil.RequireNoError(t, err)
	if body, err := readBody(bufio.NewReader(client)); !strings.Contains(body, "HTTPS server") {
		t.Errorf("body = %q, error %v, expected that it names HTTPS", body, err)
	}
}
