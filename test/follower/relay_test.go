package follower_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestScopedFollowerRelaysCommandsWithTheCallersRights(t *testing.T) {
	t.Parallel()
	const exitForbidden, exitCheckFailed = 5, 9
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireCommit("put", "block/a", "outside")
	writer := createToken(cluster, "writer", "--write", "routes/", "--read", "routes/")
	reader := createToken(cluster, "reader", "--read", "routes/")
	gateway := startScopedFollower(t, cluster, cluster.Nodes[0].HTTP, "routes/")
	leaf := cluster.NewFollower("leaf", createToken(cluster, "leaf", "--join", "shop"), gateway.HTTP)
	testcluster.StartNodes(t, leaf)
	cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+leaf.HTTP)
	requireOutput := func(token, expectedText, command string) {
		t.Helper()
		cluster.RequireExit(0, expectedText, append(strings.Fields(command), "--token", token)...)
	}

	cluster.WriteFile("first.json", `{"a": "first", "b": "first"}`)
	cluster.WriteFile("second.json", `{"a": "second", "b": "first"}`)
	firstIndex := cluster.RequireCommit("apply", "--prefix", "routes/", "first.json", "--token", writer)
	result := cluster.RunCommand("diff", "--prefix", "routes/", "second.json", "--token", reader)
	if !strings.Contains(result.Stdout, "second") {
		t.Errorf("diff prints %q, %q, expected the new value", result.Stdout, result.Stderr)
	}
	cluster.RequireExit(exitForbidden, "forbidden", "apply", "--prefix", "routes/", "second.json", "--token", reader)
	requireOutput(writer, "2 followers", "apply --prefix routes/ second.json --wait --message relayed")
	requireOutput(reader, "second", "get routes/a")
	requireOutput(reader, "relayed", "history --prefix routes/")
	requireOutput(writer, "2 followers", "rollback --prefix routes/ --yes --wait --to "+firstIndex)
	requireOutput(reader, "first", "get routes/a")
	requireOutput(reader, "shop/leaf", "status --site shop")
	cluster.RequireExit(exitForbidden, "forbidden", "token", "list", "--token", writer)

	// The follower has only some of the system records, and must not answer from those.
	setSitePrefixes(cluster, "partner", "block/")
	requireOutput(cluster.AdminToken, "partner", "site list")
	requireOutput(cluster.AdminToken, "", "site retire partner --yes")
	requireOutput(cluster.AdminToken, "2 followers are equal", "verify")
	requireOutput(cluster.AdminToken, "", "token revoke reader")
	requireOutput(cluster.AdminToken, "revoke token reader", "audit")

	leaf.Signal(syscall.SIGSTOP)
	cluster.RequireExit(exitCheckFailed, "shop/leaf", "put", "routes/c", "1", "--wait", "--timeout", "3s",
		"--endpoints", gateway.HTTP)
}
