package client_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestReadsReturnFromAnEndpointThatExceedsTheirTimeout(t *testing.T) {
	_, serveStale := startNodeWithValues(t, time.Minute, "old")
	_, serveCurrent := startNodeWithValues(t, 0, "old", "new")
	var hasRecovered atomic.Bool
	config, _ := newLoggedConfig()
	config.ProbeTimeout = time.Hour
	c := connectClient(t, config, func(w http.ResponseWriter, r *http.Request) {
		if hasRecovered.Load() {
			serveCurrent(w, r)
		} else {
			serveStale(w, r)
		}
	}, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/distant") {
			<-r.Context().Done()
			return
		}
		serveCurrent(w, r)
	})
	// A check in the background has no deadline.
	if position := c.HandleStaleAnswer(t.Context()); position != 1 {
		t.Fatalf("preferred position = %d, expected 1", position)
	}
	hasRecovered.Store(true)
	testutil.ExpectFailure(t, "A Go client can stay at an endpoint beyond its timeout", func() (err error) {
		for range 5 {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, err = c.Get(ctx, "distant")
			isTimedOut := ctx.Err() != nil
			if cancel(); !isTimedOut {
				return nil
			}
		}
		return err
	})
}
