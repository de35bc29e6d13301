package cli_test

import (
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
