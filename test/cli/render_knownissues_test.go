package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// startEndpointWithoutLog relays to the first node, but answers each request for its past as a compacted one does.
func startEndpointWithoutLog(t *testing.T, cluster *testcluster.Cluster) (address string) {
	node := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cluster.Nodes[0].HTTP})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/watch" && !request.URL.Query().Has("index") {
			node.ServeHTTP(writer, request)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(http.StatusGone)
		fmt.Fprint(writer, `{"error":{"code":"compacted","message":"the log has moved on"}}`)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func checkRenderedText(cluster *testcluster.Cluster, text string, isExpected bool) error {
	if content := cluster.ReadFile("r.map"); strings.Contains(content, text) != isExpected {
		return fmt.Errorf("the file is %q; expected %q in it: %t", content, text, isExpected)
	}
	return nil
}

// The two stores differ only in a deleted key, which leaves no trace.
func TestNewServerWithoutTheLogNoticesAReplacedKey(t *testing.T) {
	t.Parallel()
	for _, firstRules := range []string{"/: allow\n/files/: deny\n", "/: allow\n"} {
		cluster := testcluster.Start(t, 1, 0)
		applyRenderedRules(cluster, firstRules)
		applyRenderedRules(cluster, "/: allow\n/files/board minutes/: deny\n")
		render := buildRenderCommand("--once", "--endpoints", startEndpointWithoutLog(t, cluster))
		cluster.RequireExit(1, "may have replaced a wider key", render...)
		requireEqual(t, "the file of a new server", cluster.ReadFile("r.map"), "")
		cluster.RequireExit(9, "board minutes", append(render, "--lookup", "exact")...)
		waitForRenderedLines(t, cluster, "/ allow\n")
	}
}

func TestBlockFromALongStopPassesAnUnrenderableKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyRenderedRules(cluster, "first.test: deny\n")
	cluster.RequireSuccess(buildRenderCommand("--once")...)
	applyRenderedRules(cluster, "first.test: deny\nsecond.test: deny\nbad name.test: deny\n")
	cluster.RequireSuccess("put", "r/urgent.test", "deny")
	render := buildRenderCommand("--once", "--endpoints", startEndpointWithoutLog(t, cluster))
	cluster.RequireExit(9, "bad name", render...)
	waitForRenderedLines(t, cluster, "urgent.test deny\nfirst.test deny\n")
}

func TestBlockFromALongStopWithADeletionPassesAnUnrenderableKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyRenderedRules(cluster, "first.test: deny\n")
	cluster.RequireSuccess(buildRenderCommand("--once")...)
	applyRenderedRules(cluster, "bad name.test: deny\n")
	cluster.RequireSuccess("put", "r/urgent.test", "deny")
	render := buildRenderCommand("--once", "--endpoints", startEndpointWithoutLog(t, cluster))
	cluster.RequireExit(9, "bad name", render...)
	testutil.RequireNoError(t, checkRenderedText(cluster, "first.test", true))
	testutil.ExpectFailure(t, "After a long stop with a deletion, one bad key withholds every change of that time",
		func() error { return checkRenderedText(cluster, "urgent.test", true) })

	cluster.RequireSuccess("put", "r/urgent.test", "deny")
	cluster.RequireExit(9, "bad name", buildRenderCommand("--once")...)
	waitForRenderedLines(t, cluster, "urgent.test deny\nfirst.test deny\n")
}

func TestBlockPassesAWithheldKeyThatContainsIt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	render := buildRenderCommand("--once", "--lookup", "exact")
	cluster.RequireSuccess("put", "r/first.test", "feed")
	cluster.RequireSuccess(render...)
	cluster.RequireSuccess("put", "r/my example.com", "feed")
	cluster.RequireSuccess("put", "r/example.com", "urgent")
	cluster.RequireExit(9, "my example.com", render...)
	testutil.RequireNoError(t, checkRenderedText(cluster, "urgent", true))
}
