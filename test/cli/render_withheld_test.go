package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

const (
	deniedFilesRules = "/: allow\n/files/: deny\n"
	// openedFilesRules has a key that a HAProxy map cannot hold.
	openedFilesRules = "/: allow\n/files/: allow\n/files/board minutes/: deny\n"
)

func applyRenderedRules(cluster *testcluster.Cluster, rules string) {
	cluster.WriteFile("rules.yaml", rules)
	cluster.RequireSuccess("apply", "--prefix", "r/", "rules.yaml", "--yes")
}

func TestTransactionWithAnUnrenderableKeyIsWithheldWhole(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyRenderedRules(cluster, deniedFilesRules)
	renderer := cluster.StartCommand("", buildRenderCommand()...)
	waitForRenderedLines(t, cluster, "/files/ deny\n/ allow\n")
	applyRenderedRules(cluster, openedFilesRules)
	cluster.RequireExit(9, "format", "wait", cluster.RequireCommit("put", "r//x/", "deny"), "--prefix", "r/")
	waitForRenderedLines(t, cluster, "/files/ deny\n/x/ deny\n/ allow\n")

	renderer.Kill()
	cluster.RequireSuccess("put", "r//y/", "deny")
	cluster.StartCommand("", buildRenderCommand()...)
	waitForRenderedLines(t, cluster, "/files/ deny\n/x/ deny\n/y/ deny\n/ allow\n")

	cluster.RequireSuccess("del", "r//files/board minutes/", "--wait")
	waitForRenderedLines(t, cluster, "/files/ allow\n/x/ deny\n/y/ deny\n/ allow\n")
}

func TestSingleRunWithholdsOnlyTheFaultyTransactionSinceTheLastRun(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyRenderedRules(cluster, deniedFilesRules)
	cluster.RequireSuccess(buildRenderCommand("--once")...)
	applyRenderedRules(cluster, openedFilesRules)
	cluster.RequireSuccess("put", "r//x/", "deny")
	cluster.RequireExit(9, "board minutes", buildRenderCommand("--once")...)
	waitForRenderedLines(t, cluster, "/files/ deny\n/x/ deny\n/ allow\n")

	// A new server has no previous state, and "/files/" would allow the path of the omitted key.
	for _, name := range []string{"r.map", ".r.map.state"} {
		testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.WorkingDirectory, name)))
	}
	cluster.RequireExit(1, "would answer for an omitted one", buildRenderCommand("--once")...)
	requireEqual(t, "the file of a new server", cluster.ReadFile("r.map"), "")
}

func TestRestartedRenderKeepsThePreviousValueOfInvalidJSON(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.WriteFile("deny.tmpl", `{{range .Items}}{{if ne .Key "README"}}{{(fromJSON .Value).network}} {{end}}{{end}}`)
	render := []string{"render", "--once", "--prefix", "r/", "--template", "deny.tmpl", "--output", "deny.conf"}
	cluster.RequireSuccess("put", "r/ticket-1", `{"network":"192.0.2.0/24"}`)
	cluster.RequireSuccess(render...)
	cluster.RequireSuccess("put", "r/ticket-1", `{"network":"192.0.2.0/24",}`)
	cluster.RequireSuccess("put", "r/ticket-2", `{"network":"198.51.100.0/24"}`)
	for range 2 {
		cluster.RequireExit(9, `"r/ticket-1"`, render...)
		requireEqual(t, "networks", strings.TrimSpace(cluster.ReadFile("deny.conf")), "192.0.2.0/24 198.51.100.0/24")
	}
}

func TestNewServerOmitsAKeyOnlyIfItsLookupsKeepTheirAnswer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyRenderedRules(cluster, "/admin/: deny\n/files/: deny\n")
	applyRenderedRules(cluster, "/admin/: deny\n/files/board minutes/: deny\n")
	cluster.RequireExit(1, `has replaced the key "r//files/"`, buildRenderCommand("--once")...)
	requireEqual(t, "the file of a new server", cluster.ReadFile("r.map"), "")

	applyRenderedRules(cluster, "/: allow\n")
	cluster.RequireSuccess("put", "r//old page", "deny")
	cluster.RequireExit(9, "old page", buildRenderCommand("--once")...)
	waitForRenderedLines(t, cluster, "/ allow\n")
}

// The previous release wrote no record of the entries.
func TestFileWithoutRecordedEntriesFollowsBesideAnOmittedKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyRenderedRules(cluster, "/: allow\n")
	cluster.RequireSuccess(buildRenderCommand("--once")...)
	testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.WorkingDirectory, ".r.map.entries")))
	applyRenderedRules(cluster, "/: pass\n/old page: deny\n/admin: deny\n")
	cluster.RequireExit(9, "old page", buildRenderCommand("--once")...)
	waitForRenderedLines(t, cluster, "/admin deny\n/ pass\n")
}

func TestFileWithoutRecordedEntriesKeepsAKeyThatIsSyntax(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	renderWith := func(function string) []string {
		return []string{"render", "--once", "--prefix", "r/", "--output", "r.conf", "--template",
			cluster.WriteFile("r.tmpl", "{{range .Items}}{{"+function+" .Key}} {{.Value}};{{end}}")}
	}
	applyRenderedRules(cluster, "x: allow\ndefault: deny\n")
	cluster.RequireSuccess(renderWith("raw")...)
	testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.WorkingDirectory, ".r.conf.entries")))
	cluster.RequireExit(1, `"r/default"`, renderWith("nginx")...)
	requireEqual(t, "the file", cluster.ReadFile("r.conf"), "default deny;x allow;")
}
