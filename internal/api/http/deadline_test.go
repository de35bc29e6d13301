package http

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// advanceElapsedTime commits the heartbeats of duration at once, and then starts another term.
func (f *fixture) advanceElapsedTime(duration time.Duration) {
	const step = 30 * time.Second
	f.SetLeadership(1, false)
	f.WaitUntil("the term has ended", func() bool {
		_, hasClock := f.ReadTime() // Unlike IsLeading, that waits for the loop.
		return !hasClock
	})
	for range duration / step {
		view := f.Store.Acquire()
		head, stamp := view.Position(), block.NewStamp(view.Time(), view.Elapsed()+int64(step))
		view.Release()
		testutil.RequireNoError(f.t, f.Store.Apply(block.SealWithStamp(head, 1, stamp, &block.Body{}, blocktest.Key{})))
	}
	f.SetLeadership(2, true)
	f.WaitUntil("the next term has begun", f.IsLeading)
}

// The wall clocks of the client, of the node and of the cluster disagree, and none of them advances by the delay.
func TestDelayedChangeNeverUndoesARevocation(t *testing.T) {
	for delay, expectedStatus := range map[time.Duration]int{
		5 * time.Minute: http.StatusOK, time.Hour: http.StatusServiceUnavailable,
	} {
		node := servicetest.Start(t, servicetest.Options{LogTimeOffset: -48 * time.Hour})
		f := &fixture{node, t, New(Config{Service: node.Service, IsLoopback: true})}
		changes := make(chan *http.Request, 1)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if body, err := io.ReadAll(request.Body); err == nil && request.Method == http.MethodPost {
				copied := request.Clone(t.Context())
				request.Body, copied.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
				changes <- copied
			}
			f.handler.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		connection, err := client.New(client.Config{Endpoints: []string{server.URL}, Token: admin})
		testutil.RequireNoError(t, err)
		t.Cleanup(connection.Close)
		_, err = connection.CreateToken(t.Context(), client.Token{Name: "leaked", Admin: true})
		testutil.RequireNoError(t, err)
		f.advanceElapsedTime(delay)
		_, err = connection.RevokeToken(t.Context(), "leaked")
		testutil.RequireNoError(t, err)

		response := httptest.NewRecorder()
		if f.handler.ServeHTTP(response, <-changes); response.Code != expectedStatus {
			t.Errorf("after %v: response %d %s, expected %d", delay, response.Code, response.Body, expectedStatus)
		}
		tokens := f.expectResponse(admin, "GET /v1/tokens", 200, "").Body.String()
		if strings.Contains(tokens, "leaked") {
			t.Errorf("after %v: tokens = %s, expected the revoked one to stay absent", delay, tokens)
		}
	}
}

func TestWriteOfKeysRefusesADeadline(t *testing.T) {
	node := servicetest.Start(t, servicetest.Options{})
	f := &fixture{node, t, New(Config{Service: node.Service, IsLoopback: true})}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/v1/kv/late", strings.NewReader("1"))
	request.Header.Set("Authorization", "Bearer "+admin)
	request.Header.Set("Epilog-Deadline", "1.1")
	response := httptest.NewRecorder()
	if f.handler.ServeHTTP(response, request); response.Code != http.StatusBadRequest {
		t.Errorf("response %d %s, expected 400", response.Code, response.Body)
	}
	f.expectResponse(admin, "GET /v1/kv/late", 404, "")
}
