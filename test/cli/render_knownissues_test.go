package cli_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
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

func TestNewServerWithoutTheLogOmitsAKeyBelowAnOlderOne(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "r//", "allow")
	cluster.RequireSuccess("put", "r//old page", "deny")
	render := buildRenderCommand("--once", "--endpoints", startEndpointWithoutLog(t, cluster))
	cluster.RequireExit(9, "old page", render...)
	waitForRenderedLines(t, cluster, "/ allow\n")
}

func TestNewServerWithoutTheLogNoticesAReplacedKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyRenderedRules(cluster, "/admin/: deny\n/files/: deny\n")
	applyRenderedRules(cluster, "/admin/: deny\n/files/board minutes/: deny\n")
	render := buildRenderCommand("--once", "--endpoints", startEndpointWithoutLog(t, cluster))
	cluster.RequireExit(9, "board minutes", render...)
	testutil.ExpectFailure(t, "A new server can miss that a withheld key has replaced a wider one", func() error {
		return checkRenderedText(cluster, "/admin/", false)
	})
}

func TestBlockFromALongStopPassesAnUnrenderableKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "r/first.test", "deny")
	cluster.RequireSuccess(buildRenderCommand("--once")...)
	cluster.RequireSuccess("put", "r/bad name.test", "deny")
	cluster.RequireSuccess("put", "r/urgent.test", "deny")
	render := buildRenderCommand("--once", "--endpoints", startEndpointWithoutLog(t, cluster))
	cluster.RequireExit(9, "bad name", render...)
	testutil.ExpectFailure(t, "After a long stop, one bad key withholds every change of that time", func() error {
		return checkRenderedText(cluster, "urgent.test", true)
	})
}

func TestBlockPassesAWithheldKeyThatContainsIt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "r/first.test", "feed")
	cluster.RequireSuccess(buildRenderCommand("--once")...)
	cluster.RequireSuccess("put", "r/my example.com", "feed")
	cluster.RequireSuccess("put", "r/example.com", "urgent")
	cluster.RequireExit(9, "my example.com", buildRenderCommand("--once")...)
	testutil.ExpectFailure(t, "A withheld key holds back a key that it contains", func() error {
		return checkRenderedText(cluster, "urgent", true)
	})
}

func TestAuthorizeRefusesAPrefixThatResemblesNoList(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "block/192.0.2.1", "1")
	isAllowed, _ := cluster.NewClient().Authorize(t.Context(), "banned/", "", netip.MustParseAddr("192.0.2.1"))
	testutil.ExpectFailure(t, "A deny prefix that resembles no list admits everyone", func() error {
		if isAllowed {
			return errors.New("deny=banned/ admits an address under block/")
		}
		return nil
	})
}
