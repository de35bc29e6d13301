package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const uploadBytesPerSecond = 64 << 10

// slowLink delivers one byte of a value each second. It is too congested for a health check if dropsProbes is set.
type slowLink struct {
	size                int
	stalls, dropsProbes bool
}

func (l slowLink) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if request.Method == http.MethodHead && l.dropsProbes {
		<-ctx.Done()
		return nil, ctx.Err()
	} else if request.Method == http.MethodHead {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	for request.Method == http.MethodPut {
		time.Sleep(time.Second)
		if _, err := io.CopyN(io.Discard, request.Body, uploadBytesPerSecond); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if errors.Is(err, io.EOF) {
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"index":1}`))}, nil
		}
	}
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		for range l.size {
			select {
			case <-time.After(time.Second):
				_, _ = writer.Write([]byte("x"))
			case <-ctx.Done():
				return
			}
		}
		if !l.stalls {
			writer.CloseWithError(nil)
		}
	}()
	header := http.Header{apitypes.HeaderModIndex: {"1"}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: reader}, nil
}

func TestAttemptLastsWhileItsResponseArrives(t *testing.T) {
	const size = 100
	for _, link := range []slowLink{
		{size: size}, {size: size, dropsProbes: true}, {size: size, stalls: true},
		{size: size, stalls: true, dropsProbes: true},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			c, err := New(Config{Endpoints: []string{"http://127.0.0.1:1"}})
			testutil.RequireNoError(t, err)
			c.transport.GetCurrent().RegisterProtocol("http", link)
			result, err := c.Get(t.Context(), "a")
			if link.stalls && CodeOf(err) != Unreachable || !link.stalls && len(result.Item.Value) != size {
				t.Errorf("link %+v: got %d bytes and error %v", link, len(result.Item.Value), err)
			}
		})
	}
}

func TestAttemptLastsWhileItsRequestLeaves(t *testing.T) {
	for _, link := range []slowLink{{}, {dropsProbes: true}} {
		virtualtime.RunTest(t, func(t *testing.T) {
			c, err := New(Config{Endpoints: []string{"http://127.0.0.1:1"}})
			testutil.RequireNoError(t, err)
			c.transport.GetCurrent().RegisterProtocol("http", link)
			_, err = c.HoldDeadline().Put(t.Context(), "a", make([]byte, 200*uploadBytesPerSecond))
			testutil.RequireNoError(t, err)
		})
	}
}
