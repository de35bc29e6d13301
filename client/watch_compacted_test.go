package client_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestWatchReportsCompactedBesideAnEndpointThatIsBehind(t *testing.T) {
	startRefusal := func(code client.Code, status int) (address string) {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/json")
			writer.WriteHeader(status)
			fmt.Fprintf(writer, `{"error":{"code":%q,"message":"refused"}}`, code)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	for _, code := range []client.Code{client.IndexNotReached, client.NotReady, client.TooStale, client.NotStored} {
		connection, err := client.New(client.Config{Endpoints: []string{
			startRefusal(client.Compacted, http.StatusGone), startRefusal(code, http.StatusServiceUnavailable),
		}})
		testutil.RequireNoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		for _, err = range connection.Watch(ctx, "r/", 5) {
			break
		}
		if client.CodeOf(err) != client.Compacted || ctx.Err() != nil {
			t.Errorf("beside %s: error = %v, expected %s without a retry", code, err, client.Compacted)
		}
		cancel()
		connection.Close()
	}
}
