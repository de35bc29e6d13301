package client_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
)

func TestWriteIsNotRepeatedAfterItsRequestIDMayHaveExpired(t *testing.T) {
	const window = 50 * time.Millisecond
	// On a reused connection, net/http repeats the request by itself.
	for _, isConnectionReused := range []bool{false, true} {
		_, serve := startNode(t)
		var putCount atomic.Int32
		c := connectClient(t, client.Config{}, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut && putCount.Add(1) == 1 {
				defer time.Sleep(10 * window)
				dropResponse(serve)(w, r)
			}
			serve(w, r)
		})
		c.SetResendWindow(window)
		if isConnectionReused {
			requireSuccess(c.GetStatus(t.Context()))
		}
		_, err := c.Put(t.Context(), "a", []byte("1"))
		if client.CodeOf(err) != client.OutcomeUnknown || strings.Contains(err.Error(), "retry with") ||
			putCount.Load() != 1 {
			t.Errorf("error = %v after %d requests, expected outcome_unknown after 1, and no advice to retry", err,
				putCount.Load())
		}
	}
}
