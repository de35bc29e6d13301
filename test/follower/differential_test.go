package follower_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/test/testcluster"
)

// answer is the part of an HTTP response that may depend on the site.
type answer struct {
	status     int
	site, body string
}

// sendRequest sends a GET that asks for the site, as the Go client does at its first endpoint.
func sendRequest(t *testing.T, node *devcluster.Node, path, token string) answer {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.HTTP+path, nil)
	testutil.RequireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set(apitypes.HeaderSite, apitypes.QuerySite)
	response, err := testutil.HTTPClient.Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return answer{response.StatusCode, response.Header.Get(apitypes.HeaderSite), string(body)}
}

func TestScopedFollowerRelaysReadsForItsOwnSite(t *testing.T) {
	t.Parallel()
	cluster, _, upstream := startRuleSet(t)
	setSitePrefixes(cluster, "shop", "r/")
	cluster.PutOverrides("site="+upstream.Name, map[string]string{"r/retired": "of the upstream"})
	index := cluster.PutOverrides("site=shop", map[string]string{"r/origin": "of the shop"})
	gateway := startScopedFollower(t, cluster, upstream.HTTP, "r/")
	leaf := cluster.NewFollower("leaf", createToken(cluster, "leaf", "--join", "shop"), gateway.HTTP)
	testcluster.StartNodes(t, leaf)
	for _, follower := range []*devcluster.Node{gateway, leaf} {
		past := sendRequest(t, follower, "/v1/scan?prefix=r/&versions=true&index="+index, cluster.AdminToken)
		if !strings.Contains(past.body, "of the shop") || strings.Contains(past.body, "of the upstream") {
			t.Errorf("a past read at %s = %+v, expected the state of site shop", follower.Name, past)
		}
		for _, path := range []string{"/v1/guards", "/v1/sites", "/v1/versioned"} {
			if actual := sendRequest(t, follower, path, cluster.AdminToken); actual.site != "shop" {
				t.Errorf("GET %s at %s = %+v, expected site shop", path, follower.Name, actual)
			}
		}
	}
}
