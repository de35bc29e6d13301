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
