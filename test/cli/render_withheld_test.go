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
