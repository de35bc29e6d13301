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

// connectThroughRecorder returns a client of f, and a copy of each change that it sends.
func (f *fixture) connectThroughRecorder(t *testing.T) (*client.Client, <-chan *http.Request) {
	changes := make(chan *http.Request, 10)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err == nil && request.Method != http.MethodGet {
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
	return connection, changes
}

// The wall clocks of the client, of the node and of the cluster disagree, and none of them advances by the delay.
func TestDelayedChangeNeverUndoesARevocation(t *testing.T) {
	for delay, expectedStatus := range map[time.Duration]int{
		5 * time.Minute: http.StatusOK, time.Hour: http.StatusServiceUnavailable,
	} {
		node := servicetest.Start(t, servicetest.Options{LogTimeOffset: -48 * time.Hour})
		f := &fixture{node, t, New(Config{Service: node.Service, IsLoopback: true})}
		connection, changes := f.connectThroughRecorder(t)
		_, err := connection.CreateToken(t.Context(), client.Token{Name: "leaked", Admin: true})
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

func TestDelayedPutNeverOverwritesALaterValue(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, -48 * time.Hour} { // The node issues the deadline, or the leader.
		for delay, expectedStatus := range map[time.Duration]int{
			5 * time.Minute: http.StatusOK, time.Hour: http.StatusServiceUnavailable,
		} {
			node := servicetest.Start(t, servicetest.Options{LogTimeOffset: clockOffset})
			f := &fixture{node, t, New(Config{Service: node.Service, IsLoopback: true})}
			connection, changes := f.connectThroughRecorder(t)
			_, err := connection.Put(t.Context(), "route", []byte("old"))
			testutil.RequireNoError(t, err)
			f.advanceElapsedTime(delay)
			_, err = connection.Put(t.Context(), "route", []byte("new")) // The deadline that it reuses has passed.
			testutil.RequireNoError(t, err)

			response := httptest.NewRecorder()
			if f.handler.ServeHTTP(response, <-changes); response.Code != expectedStatus {
				t.Errorf("after %v: response %d %s, expected %d", delay, response.Code, response.Body, expectedStatus)
			}
			if value := f.expectResponse(admin, "GET /v1/kv/route", 200, "").Body.String(); value != "new" {
				t.Errorf("after %v: value = %q, expected the later one", delay, value)
			}
		}
	}
}
