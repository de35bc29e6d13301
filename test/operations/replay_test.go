package operations

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// startReplayProxy returns the URL of a proxy, and a function that sends the changes that it has forwarded
// again, as a paused endpoint does with the requests in its socket buffers.
func startReplayProxy(t *testing.T, address string) (proxyURL string, replayChanges func()) {
	t.Helper()
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy.Transport = testutil.HTTPClient.Transport
	copies := make(chan *http.Request, 1000)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err == nil && request.Method != http.MethodGet {
			copied := request.Clone(t.Context())
			request.Body, copied.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
			copies <- copied
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL, func() {
		for len(copies) > 0 {
			request, response := <-copies, httptest.NewRecorder()
			if proxy.ServeHTTP(response, request); response.Code != http.StatusOK {
				t.Errorf("replay of %s %s: status %d, %s", request.Method, request.URL, response.Code, response.Body)
			}
		}
	}
}

func TestDelayedAttemptDoesNotUndoALaterChange(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, site := cluster.Nodes[0], cluster.Nodes[1]
	cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+voter.HTTP,
		"EPILOG_DIR="+devcluster.BuildDeploymentPath(cluster.Directory))
	proxyURL, replayChanges := startReplayProxy(t, site.HTTP)
	addMember := "member add learner --address " + testcluster.FormatAddress(testcluster.ReservePorts(t))
	for _, test := range []struct{ delayed, later, list string }{
		{"token create second --admin", "token revoke second", "token list"},
		{"freeze --prefix a/ --reason first", "freeze --prefix a/ --reason second", "freeze list"},
		{"freeze remove --prefix a/", "freeze --prefix a/ --reason third", "freeze list"},
		{"guard set --prefix b/ --max-value-size 1", "guard set --prefix b/ --max-value-size 2 --yes", "guard list"},
		// The delayed request changes nothing at first.
		{"guard set --prefix b/ --max-value-size 2 --yes", "guard remove --prefix b/ --yes", "guard list"},
		{addMember, "member remove learner", "member list"},
		{"member remove learner", addMember, "member list"},
	} {
		cluster.RequireSuccess(append(strings.Fields(test.delayed), "--endpoints", proxyURL)...)
		cluster.RequireSuccess(strings.Fields(test.later)...)
		listArguments := append(strings.Fields(test.list), "--json")
		expected := cluster.RequireSuccess(listArguments...)
		replayChanges()
		if actual := cluster.RequireSuccess(listArguments...); actual != expected {
			t.Fatalf("after a replay of %q, %s = %s, expected %s", test.delayed, test.list, actual, expected)
		}
	}
}
