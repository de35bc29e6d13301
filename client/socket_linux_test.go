package client

import (
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
)

// bufferedLink takes a whole request at once, as a send buffer does, and answers no health check.
// Unless it stalls, it then delivers one TCP segment each second.
type bufferedLink struct {
	sender, receiver net.Conn
	stalls           bool
}

func (l bufferedLink) RoundTrip(request *http.Request) (*http.Response, error) {
	const segmentCount = 100
	if request.Method == http.MethodHead {
		return slowLink{dropsProbes: true}.RoundTrip(request)
	}
	ctx := request.Context()
	httptrace.ContextClientTrace(ctx).GotConn(httptrace.GotConnInfo{Conn: l.sender})
	_, _ = io.Copy(io.Discard, request.Body)
	for range segmentCount {
		if !syncutil.Sleep(ctx, time.Second) {
			return nil, ctx.Err()
		}
		if !l.stalls {
			_, _ = l.sender.Write([]byte{0})
			_, _ = l.receiver.Read([]byte{0})
			// The reply carries the acknowledgement, which the kernel would delay in real time.
			_, _ = l.receiver.Write([]byte{0})
			_, _ = l.sender.Read([]byte{0})
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"index":1}`))}, nil
}

func TestAttemptLastsWhileItsSocketDeliversSegments(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer receiver.Close()
	for stalls, expected := range map[bool]Code{false: "", true: OutcomeUnknown} {
		virtualtime.RunTest(t, func(t *testing.T) {
			c, err := New(Config{Endpoints: []string{listener.Addr().String()}})
			testutil.RequireNoError(t, err)
			c.transport.GetCurrent().RegisterProtocol("http", bufferedLink{sender, receiver, stalls})
			if _, err := c.HoldDeadline().Put(t.Context(), "a", []byte("1")); CodeOf(err) != expected {
				t.Errorf("stalls = %t: error = %v, expected the code %q", stalls, err, expected)
			}
		})
	}
}
