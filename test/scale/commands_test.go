package scale_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func timeCommand(
	t *testing.T, cluster *testcluster.Cluster, description, expectedText string, arguments ...string,
) (output string) {
	t.Helper()
	logDuration(t, description, func() { output = cluster.RequireExit(0, expectedText, arguments...).Stdout })
	return output
}

func requireVersion(t *testing.T, cluster *testcluster.Cluster, expected int) {
	t.Helper()
	version, err := scanRules(t.Context(), cluster.NewClient(), client.WithLinearizable())
	if err != nil || version != expected {
		t.Fatalf("rule set has version %d (error: %v), expected %d", version, err, expected)
	}
}

func TestCommands(t *testing.T) {
	first, second, imported := createRuleFile(t, rulePrefix, 1), createRuleFile(t, rulePrefix, 2),
		createRuleFile(t, "imported/", 1)
	cluster := testcluster.Start(t, *voterCount, *replicaCount)
	cluster.RequireCommit("put", "quiet/key", "value", "-m", "only change")
	allUpdated := fmt.Sprint(*keyCount, " updated")

	var firstIndex string
	logDuration(t, "apply, new prefix", func() {
		firstIndex = cluster.RequireCommit("apply", "--prefix", rulePrefix, first, "-m", "first version")
	})
	timeCommand(t, cluster, "apply, no difference", fmt.Sprint(*keyCount, " unchanged"), "apply", "--prefix",
		rulePrefix, first)
	timeCommand(t, cluster, "diff, all changed", allUpdated, "diff", "--prefix", rulePrefix, second)
	timeCommand(t, cluster, "apply, all changed", allUpdated, "apply", "--prefix", rulePrefix, second)
	timeCommand(t, cluster, "rollback", allUpdated, "rollback", "--prefix", rulePrefix, "--to", firstIndex)
	requireVersion(t, cluster, 1)
	timeCommand(t, cluster, "history", "first version", "history", "--prefix", rulePrefix)
	timeCommand(t, cluster, "history, unrelated prefix", "only change", "history", "--prefix", "quiet/")

	var importIndex string
	logDuration(t, "import", func() { importIndex = cluster.RequireCommit("import", imported) })
	exported := timeCommand(t, cluster, "export", formatValue(*keyCount-1, 1), "export", "--prefix", "imported/",
		"--min-index", importIndex)
	if lineCount := strings.Count(exported, "\n"); lineCount != *keyCount {
		t.Fatalf("export has %d lines, expected %d", lineCount, *keyCount)
	}
}

func TestRollbackBeyondLogRetention(t *testing.T) {
	first, second := createRuleFile(t, rulePrefix, 1), createRuleFile(t, rulePrefix, 2)
	cluster := testcluster.Start(t, *voterCount, *replicaCount, withLogRetention(time.Second))
	firstIndex := cluster.RequireCommit("apply", "--prefix", rulePrefix, first, "-m", "first version")
	secondIndex, err := strconv.ParseUint(cluster.RequireCommit("apply", "--prefix", rulePrefix, second), 10, 64)
	testutil.RequireNoError(t, err)
	for _, node := range cluster.Nodes {
		connection := cluster.NewClient(node)
		testcluster.WaitUntil(t, node.Name+" has trimmed both versions from its log", func() bool {
			for _, err := range connection.Watch(t.Context(), "unrelated/", secondIndex) {
				return client.CodeOf(err) == client.Compacted
			}
			return false
		})
	}
	for _, node := range cluster.Nodes {
		restartNode(t, node) // It drops the views that a node retains for running scans.
	}

	timeCommand(t, cluster, "history, beyond the log", "first version", "history", "--prefix", rulePrefix)
	timeCommand(t, cluster, "rollback, beyond the log", fmt.Sprint(*keyCount, " updated"), "rollback", "--prefix",
		rulePrefix, "--to", firstIndex)
	requireVersion(t, cluster, 1)
}
