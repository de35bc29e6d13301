package cli_test

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestApplyAndRollback(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	listKeys := func() string { return cluster.RequireSuccess("list", "--linearizable") }
	good, bad := cluster.WriteFile("good.yaml", "a: 1\nb: 2\nc: 3\n"),
		cluster.WriteFile("bad.csv", "key,value\nb,2\nc,4\nd,5\n")
	const goodKeys = "other\tx\nr/a\t1\nr/b\t2\nr/c\t3\n"
	cluster.RequireSuccess("put", "other", "x")
	goodIndex := cluster.RequireCommit("apply", "--prefix", "r/", good, "--wait")
	requireEqual(t, "index of an apply without changes", cluster.RequireCommit("apply", "--prefix", "r/", good),
		goodIndex)

	cluster.RequireExit(9, "- r/a = 1\n- r/c = 3\n+ r/c = 4\n+ r/d = 5\n", "diff", "--prefix", "r/", bad, "--exit-code")
	cluster.RequireExit(2, "line 3: duplicate key", "apply", "--prefix", "r/",
		cluster.WriteFile("two.yaml", "x: 1\ny: 1\nx: 2\n"))
	cluster.RequireExit(6, "delete all 3 keys", "apply", "--prefix", "r/",
		cluster.WriteFile("empty.txt", "# generated\n"))
	cluster.RequireExit(2, "--prefix is empty", "apply", "--prefix", "", good)
	requireEqual(t, "keys after refusals", listKeys(), goodKeys)

	cluster.RequireExit(0, "1 added, 1 updated, 1 deleted, 1 unchanged", "apply", "--prefix", "r/", bad, "-m",
		"second version", "--wait")
	cluster.RequireExit(0, "2 puts, 1 delete  second version", "history", "--prefix", "r/")
	cluster.RequireExit(4, "has changed since index "+goodIndex, "apply", "--prefix", "r/", good,
		"--if-unchanged-since", goodIndex)

	cluster.RequireSuccess("rollback", "--prefix", "r/", "--to", goodIndex, "--freeze", "--wait", "--endpoints",
		cluster.Nodes[1].HTTP)
	cluster.RequireExit(6, "rollback to index "+goodIndex, "apply", "--prefix", "r/", bad)
	cluster.RequireExit(0, `"r/"`, "freeze", "list")
	requireEqual(t, "keys after the rollback", listKeys(), goodKeys)
	cluster.RequireSuccess("freeze", "remove", "--prefix", "r/")

	cluster.RequireSuccess("guard", "set", "--prefix", "r/", "--max-delete-percent", "50")
	cluster.RequireExit(6, "guard_failed", "apply", "--prefix", "r/", "empty.txt", "--yes")
	cluster.RequireSuccess("apply", "--prefix", "r/", "empty.txt", "--yes", "--override", "--wait")
	cluster.RequireExit(0, "admin (override)", "history", "--prefix", "r/", "--limit", "1")
	requireEqual(t, "keys after the override", listKeys(), "other\tx\n")
}

func TestRollbackOmitsExpiredKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	index := cluster.RequireCommit("apply", "--prefix", "b/",
		cluster.WriteFile("blocks.csv", "key,value,ttl\nshort,1,200ms\nlong,1,1h\n"))
	testcluster.WaitUntil(t, "the key expires", func() bool {
		return cluster.RunCommand("get", "b/short", "--min-index", index).ExitCode == 3
	})
	cluster.RequireSuccess("del", "b/long")
	cluster.RequireExit(0, "1 added, 0 updated", "rollback", "--prefix", "b/", "--to", index)
	cluster.RequireExit(0, "expires_at", "get", "b/long", "--json", "--linearizable")
}

func TestRenderFollowsThePrefix(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	render := []string{
		"render", "--prefix", "r/", "--format", "haproxy-map", "--output", "r.map", "--reload", "cp r.map loaded.map",
		"--strict",
	}
	waitForMap := func(expected string) {
		t.Helper()
		testcluster.WaitUntil(t, "the loaded map is "+
			expected, func() bool { return strings.HasSuffix(cluster.ReadFile("loaded.map"), ".\n"+expected) })
	}
	cluster.RequireExit(1, "has no keys", append(render, "--once")...)
	renderer := cluster.StartCommand("", render...)
	cluster.RequireSuccess("put", "r/a", "1")
	waitForMap("a 1\n")

	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "r/b", "2\nc 3"))
	cluster.RequireExit(1, `key "r/b"`, append(render, "--once")...)
	requireEqual(t, "file after an unsafe value", cluster.ReadFile("r.map"), cluster.ReadFile("loaded.map"))
	waitForMap("a 1\n")

	cluster.Nodes[0].Kill()
	requireEqual(t, "restart error", cluster.Nodes[0].Start(), nil)
	cluster.RequireSuccess("put", "r/b", "2", "--retry-timeout", "1m")
	waitForMap("a 1\nb 2\n")
	requireEqual(t, "exit code", renderer.Terminate().ExitCode, 0)
}
