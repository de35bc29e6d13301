package http

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// delayedRecorder is a client that reads nothing for delay, and then everything.
type delayedRecorder struct {
	*httptest.ResponseRecorder
	delay time.Duration
}

func (r *delayedRecorder) Write(data []byte) (int, error) {
	time.Sleep(r.delay)
	r.delay = 0
	return r.ResponseRecorder.Write(data)
}

// net/http ends the context of a client that has only closed its sending side.
func TestSlowClientGetsItsWholePageAfterAHalfClose(t *testing.T) {
	const keyCount = 10_000
	f, puts := newFixture(t), make([]kv.Op, keyCount)
	for i := range puts {
		puts[i] = kv.Op{Key: fmt.Appendf(nil, "a/%05d", i), Value: []byte(strings.Repeat("v", 500))}
	}
	f.CommitOps(puts...)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/scan?prefix=a/&limit=100000", nil)
	request.Header.Set("Authorization", "Bearer "+admin)
	client := &delayedRecorder{httptest.NewRecorder(), 1100 * time.Millisecond}
	f.handler.ServeHTTP(client, request)
	var page struct{ Items []struct{} }
	if err := json.Unmarshal(client.Body.Bytes(), &page); err != nil || len(page.Items) != keyCount {
		t.Errorf("%d items (error %v), expected %d", len(page.Items), err, keyCount)
	}
}

func TestStreamNeverEndsNormallyWithoutItsLastBytes(t *testing.T) {
	failure := errcode.New(errcode.Overloaded, "the read has ended")
	output := &stream{checkIntact: func() error { return failure }}
	if err := output.writeLast([]byte("]}")); errcode.Of(err) != errcode.Overloaded {
		t.Errorf("error before the status = %v, expected %v", err, failure)
	}
	defer func() {
		if recovered := recover(); recovered != any(http.ErrAbortHandler) {
			t.Errorf("panic after the status = %v, expected http.ErrAbortHandler", recovered)
		}
	}()
	output.isStarted, output.err = true, nil
	_ = output.writeLast([]byte("]}"))
}
