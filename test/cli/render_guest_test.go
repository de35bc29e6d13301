package cli_test

import (
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestWaitForASiteCoversItsRenderAtAnotherNode(t *testing.T) {
	t.Parallel()
	for name, hostIndex := range map[string]int{"voter": 0, "replica of another site": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 1, 3)
			canary, host, other := cluster.Nodes[1], cluster.Nodes[hostIndex], cluster.Nodes[3]
			token, err := cluster.NewClient().CreateToken(t.Context(),
				client.Token{Name: "edge", ReadPrefixes: []string{"r/"}, Site: canary.Name})
			testutil.RequireNoError(t, err)
			cluster.RequireSuccess("put", "r/a", "1", "--wait")
			renderer := cluster.StartCommand("", buildRenderCommand("--endpoints", host.HTTP, "--token", token.Secret,
				"--check", `! grep -q typo "$EPILOG_RENDER_FILE"`)...)
			waitForRenderedLines(t, cluster, "a 1\n")
			override := func(site, value string) []string {
				return []string{"override", "put", "r/a", value, "--only", "site=" + site, "--wait"}
			}
			// The first of these also outlasts the registration's way to the voters.
			for _, value := range []string{"2", "3"} {
				cluster.RequireSuccess(override(canary.Name, value)...)
				waitForRenderedLines(t, cluster, "a "+value+"\n")
			}
			cluster.RequireExit(9, "r.map", override(canary.Name, "typo")...)
			cluster.RequireSuccess(override(other.Name, "typo")...)
			cluster.RequireSuccess(override(canary.Name, "4")...)

			// The registration outlasts both processes.
			renderer.Kill()
			host.Kill()
			testcluster.StartNodes(t, host)
			cluster.RequireExit(9, "r.map", append(override(canary.Name, "5"), "--timeout", "3s")...)
		})
	}
}

func TestFollowerRefusesTheRenderOfAnotherSite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 2)
	admin, own, other := cluster.NewClient(), cluster.Nodes[1], cluster.Nodes[2]
	join, err := admin.CreateToken(t.Context(), client.Token{Name: "servers", Join: own.Name})
	testutil.RequireNoError(t, err)
	secrets := map[string]string{}
	for _, name := range []string{own.Name, other.Name} {
		token, err := admin.CreateToken(t.Context(), client.Token{Name: name, ReadPrefixes: []string{"r/"}, Site: name})
		testutil.RequireNoError(t, err)
		secrets[name] = token.Secret
	}
	cluster.RequireSuccess("put", "r/a", "1", "--wait")
	follower := cluster.NewFollower("server-1", join.Secret, own.HTTP)
	testcluster.StartNodes(t, follower)
	for name, secret := range secrets {
		connection, err := client.New(client.Config{Endpoints: []string{follower.HTTP}, Token: secret})
		testutil.RequireNoError(t, err)
		err = connection.ReportRenderer(t.Context(), client.RendererReport{Output: "host:/r.map", Prefix: []byte("r/")})
		if connection.Close(); (err == nil) != (name == own.Name) {
			t.Errorf("the report of site %s at a follower of site %s: error = %v", name, own.Name, err)
		}
	}
}
