package cli_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestOwnerManagesItsPrefixAndStaysBoundByAWiderOne(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	token := strings.TrimSpace(cluster.RequireSuccess("token", "create", "search", "--own", "team/search/"))
	requireExit := func(exitCode int, expectedText, command string) {
		t.Helper()
		cluster.RequireExit(exitCode, expectedText, append(strings.Fields(command), "--token", token)...)
	}
	applyText(cluster, "team/search/", "a: good\n", "--token", token)
	applyText(cluster, "team/search/", "a: bad\n", "--token", token)
	proposed := cluster.WriteFile("proposed.yaml", "a: better\n")
	requireExit(0, "+++ b/team/search/a\n@@ -1 +1 @@\n-bad\n+better\n",
		"diff --unified --prefix team/search/ "+proposed)
	requireExit(0, "", "rollback --prefix team/search/ --to previous --freeze")
	requireExit(6, "frozen", "put team/search/a bad")
	requireExit(5, "override", "put team/search/a bad --override")
	requireExit(0, "", "freeze remove --prefix team/search/")
	requireExit(0, "", "guard set --prefix team/search/ --max-value-size 2")
	requireExit(6, "over the limit", "put team/search/a bad")
	requireExit(0, "", "guard remove --prefix team/search/ --yes")
	requireExit(0, "", "history unmark --prefix team/search/ --yes")
	requireExit(0, "", "history mark --prefix team/search/")

	cluster.RequireSuccess("freeze", "--prefix", "team/")
	requireExit(5, "does not own", "freeze remove --prefix team/")
	requireExit(6, "frozen", "put team/search/a 1")
	requireExit(5, "", "token create other --own team/search/a/")
	cluster.RequireExit(0, "guard remove", "audit", "--author", "search")
	cluster.RequireExit(0, `own "team/search/"`, "token", "list")
}

func TestBackupTokenOnlyTakesBackups(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "a", "1")
	token := strings.TrimSpace(cluster.RequireSuccess("token", "create", "nightly", "--backup"))
	cluster.RequireExit(5, "may not read", "get", "a", "--token", token)
	cluster.RequireExit(5, "read-only", "put", "a", "2", "--token", token)
	hasMetric := func() bool { return strings.Contains(fetchMetrics(t, cluster), "\nepilog_backup_timestamp_seconds ") }
	if hasMetric() {
		t.Error("the node reports a backup before the first")
	}
	cluster.RequireExit(0, "1 key", "backup", "--output", filepath.Join(t.TempDir(), "backup"), "--token", token)
	testcluster.WaitUntil(t, "the node reports the backup", hasMetric)
}
