package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// An earlier release registered a file whatever the token's site. Here the token gets that site afterwards.
func TestFollowerKeepsAcceptingARegisteredRenderOfAnotherSite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 2)
	admin, own, other := cluster.NewClient(), cluster.Nodes[1], cluster.Nodes[2]
	join, err := admin.CreateToken(t.Context(), client.Token{Name: "servers", Join: own.Name})
	testutil.RequireNoError(t, err)
	follower := cluster.NewFollower("server-1", join.Secret, own.HTTP)
	testcluster.StartNodes(t, follower)
	for _, site := range []string{own.Name, other.Name} {
		token, err := admin.CreateToken(t.Context(),
			client.Token{Name: "edge", ReadPrefixes: []string{"r/"}, Site: site})
		testutil.RequireNoError(t, err)
		index := cluster.RequireCommit("put", "other/a", site)
		cluster.RequireSuccess("get", "other/a", "--min-index", index, "--endpoints", follower.HTTP)
		connection, err := client.New(client.Config{Endpoints: []string{follower.HTTP}, Token: token.Secret})
		testutil.RequireNoError(t, err)
		err = connection.ReportRenderer(t.Context(), client.RendererReport{Output: "host:/r.map", Prefix: []byte("r/")})
		if connection.Close(); err != nil {
			t.Errorf("the report with a token of site %s at a follower of site %s: %v", site, own.Name, err)
		}
		cluster.RequireSuccess("token", "revoke", "edge", "--yes")
	}
}

// The fallback stands for a replica that was cut off before the token was created.
func TestRenderOutlastsARefusalOfItsTokenByAFallback(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	var refusalCount atomic.Int32
	fallback := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/watch" {
			refusalCount.Add(1)
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.WriteHeader(http.StatusUnauthorized)
		fmt.Fprint(writer, `{"error":{"code":"unauthenticated","message":"the token is unknown"}}`)
	}))
	defer fallback.Close()
	token, err := cluster.NewClient().CreateToken(t.Context(), client.Token{Name: "edge", ReadPrefixes: []string{"r/"}})
	testutil.RequireNoError(t, err)
	cluster.RequireSuccess("put", "r/a", "1")
	renderer := cluster.StartCommand("",
		buildRenderCommand("--endpoints", cluster.Nodes[0].HTTP+","+fallback.URL, "--token", token.Secret)...)
	waitForRenderedLines(t, cluster, "a 1\n")
	cluster.Nodes[0].Kill()
	testcluster.WaitUntil(t, "render asks the fallback again", func() bool { return refusalCount.Load() >= 2 })
	testcluster.StartNodes(t, cluster.Nodes[0])
	cluster.RequireSuccess("put", "r/a", "2")
	waitForRenderedLines(t, cluster, "a 2\n")

	cluster.RequireSuccess("token", "revoke", "edge", "--yes")
	if result := renderer.Wait(); result.ExitCode != 5 {
		t.Errorf("result after the first endpoint's refusal = %+v, expected exit code 5", result)
	}
}
