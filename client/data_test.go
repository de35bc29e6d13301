package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestGetKeepsNothingOfAFailedAttempt(t *testing.T) {
	_, serve := startNodeWithValues(t, 0, "permanent")
	serveTruncatedValue := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(apitypes.HeaderModIndex, "99")
		w.Header().Set(apitypes.HeaderExpiresAt, "2030-01-01T00:00:00Z")
		w.Header().Set("Content-Length", "100")
		_, _ = w.Write([]byte("partial"))
	}
	for key, expectedValue := range map[string]string{"a": "permanent", "absent": ""} {
		result, err := connectClient(t, client.Config{}, serveInOrder(serveTruncatedValue, serve)).Get(t.Context(), key)
		if item := result.Item; string(item.Value) != expectedValue || !item.ExpiresAt.IsZero() || item.ModIndex == 99 {
			t.Errorf("item = %+v, error = %v, expected the value %q without an expiry", item, err, expectedValue)
		}
	}
}

func TestIndexZeroKeepsTheMinimumIndex(t *testing.T) {
	_, serve := startNodeWithValues(t, 0, "old")
	result, err := connectClient(t, client.Config{}, serve).
		Get(t.Context(), "a", client.WithMinIndex(100), client.WithIndex(0), client.WithTimeout(time.Millisecond))
	if client.CodeOf(err) != client.IndexNotReached {
		t.Errorf("result = %+v, error = %v, expected %s", result, err, client.IndexNotReached)
	}
}
