package client_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/service/servicetest"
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

func TestWriteThatMayHaveCommittedKeepsItsToken(t *testing.T) {
	_, serve := startNode(t)
	secret := client.GenerateSecret()
	requireSuccess(connectClient(t, client.Config{}, serve).CreateToken(t.Context(),
		client.Token{Name: "next", WritePrefixes: []string{""}}, client.WithSecret(secret)))
	var putCount atomic.Int32
	getToken := func() string {
		if putCount.Load() > 0 {
			return secret
		}
		return servicetest.AdminToken
	}
	var firstIndex atomic.Uint64
	other := connectClient(t, client.Config{}, serve)
	c := connectClient(t, client.Config{GetToken: getToken}, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && putCount.Add(1) == 1 {
			dropResponse(func(w http.ResponseWriter, r *http.Request) {
				serve(w, r)
				firstIndex.Store(requireSuccess(other.Put(t.Context(), "a", []byte("later"))) - 1)
			})(w, r)
		}
		serve(w, r)
	})
	if index := requireSuccess(c.Put(t.Context(), "a", []byte("1"))); index != firstIndex.Load() {
		t.Errorf("index = %d, expected that of the first attempt, %d", index, firstIndex.Load())
	}
}
