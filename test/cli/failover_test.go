package cli_test

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// isolateUntilStale cuts node off, and returns once it knows that it is stale.
func isolateUntilStale(t *testing.T, cluster *testcluster.Cluster, node *devcluster.Node) {
	t.Helper()
	testutil.RequireNoError(t, cluster.SetIsolated(node.Name, true))
	connection := cluster.NewClient(node)
	testcluster.WaitUntil(t, node.Name+" is stale", func() bool {
		status, err := connection.GetStatus(t.Context())
		return err == nil && status.StalenessMs != nil && *status.StalenessMs > client.FreshnessLimit.Milliseconds()
	})
}

func TestReadsFailOverFromAnIsolatedEndpoint(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	endpoints := "--endpoints=" + replica.HTTP + "," + voter.HTTP
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "r/a", "old"))
	isolateUntilStale(t, cluster, replica)
	cluster.RequireSuccess("put", "r/a", "new", "-m", "new")
	cluster.RequireSuccess("freeze", "--prefix", "new/", "--reason", "test")

	for _, command := range []string{"get r/a", "list r/", "export r/", "history --prefix r/", "freeze list"} {
		result := cluster.RequireExit(0, "new", append(strings.Fields(command), endpoints)...)
		requireEqual(t, "standard error of "+command, strings.Contains(result.Stderr, "stale"), false)
		cluster.RequireExit(0, "warning: every reachable endpoint is stale",
			append(strings.Fields(command), "--endpoints", replica.HTTP)...)
	}
	newToken := cluster.WriteFile("token", cluster.RequireSuccess("token", "create", "reader", "--read", "r/"))
	cluster.RequireExit(0, "new", "get", "r/a", "--token-file", newToken, endpoints)
	cluster.RequireExit(0, "1 of 2 nodes current", "status", endpoints)
	cluster.RequireExit(0, "warning: every reachable endpoint is stale", "status", "--endpoints", replica.HTTP)
}

func TestUnknownTokenCausesNoWarningOfStaleness(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	result := cluster.RequireExit(5, "unauthenticated", "status", "--token", "unknown")
	requireEqual(t, "warning in "+result.Stderr, strings.Contains(result.Stderr, "warning"), false)
}
