package cli_test

import (
	"fmt"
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
	applyRenderedRules(cluster, "/admin/: deny\n/files/board minutes/: deny-and-log\n")
	cluster.RequireExit(1, "is unchanged", buildRenderCommand("--once")...)
	requireEqual(t, "the file of a new server", cluster.ReadFile("r.map"), "")

	applyRenderedRules(cluster, "/: allow\n")
	cluster.RequireSuccess("put", "r//old page", "deny")
	cluster.RequireExit(9, "old page", buildRenderCommand("--once")...)
	waitForRenderedLines(t, cluster, "/ allow\n")
}

// imitateEarlierRelease leaves r.map as a release does that keeps no record of the entries, and omits each key that the
// format cannot hold.
func imitateEarlierRelease(t *testing.T, cluster *testcluster.Cluster) {
	cluster.RunCommand(buildRenderCommand("--once", "--lookup", "exact")...)
	testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.WorkingDirectory, ".r.map.entries")))
}

func TestFileWithoutRecordedEntriesFollowsBesideAnOmittedKey(t *testing.T) {
	t.Parallel()
	for _, hasLog := range []bool{true, false} {
		cluster := testcluster.Start(t, 1, 0)
		applyRenderedRules(cluster, "/: allow\n/old page: deny\n")
		imitateEarlierRelease(t, cluster)
		cluster.RequireSuccess("put", "r//admin", "deny")
		render := buildRenderCommand("--once")
		if !hasLog {
			render = append(render, "--endpoints", startEndpointWithoutLog(t, cluster))
		} else {
			cluster.RequireSuccess("put", "r//old page", "gone")
			cluster.RequireSuccess("put", "r//old page", "deny")
		}
		cluster.RequireExit(9, "old page", render...)
		waitForRenderedLines(t, cluster, "/admin deny\n/ allow\n")
	}
}

func TestFileWithoutRecordedEntriesKeepsABlockThatALaterKeyReplaces(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyRenderedRules(cluster, "/admin/: deny\n/files/: deny\n")
	imitateEarlierRelease(t, cluster)
	applyRenderedRules(cluster, "/admin/: deny\n/files/board minutes/: deny\n")
	cluster.RequireSuccess("put", "r//x/", "deny")
	cluster.RequireExit(1, "is unchanged",
		buildRenderCommand("--once", "--endpoints", startEndpointWithoutLog(t, cluster))...)
	cluster.RequireExit(9, "board minutes", buildRenderCommand("--once")...)
	waitForRenderedLines(t, cluster, "/admin/ deny\n/files/ deny\n/x/ deny\n")
}

func TestFileWithoutRecordedEntriesKeepsAKeyThatIsSyntax(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	renderWith := func(function string) []string {
		return []string{"render", "--once", "--prefix", "r/", "--output", "r.conf", "--template",
			cluster.WriteFile("r.tmpl", "{{range .Items}}{{"+function+" .Key}} {{.Value}};{{end}}")}
	}
	requireFile := func(expected string) {
		t.Helper()
		requireEqual(t, "the file", strings.ReplaceAll(cluster.ReadFile("r.conf"), `"`, ""), expected)
	}
	applyRenderedRules(cluster, "x: allow\ndefault: deny\n")
	cluster.RequireSuccess(renderWith("raw")...)
	testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.WorkingDirectory, ".r.conf.entries")))
	for _, value := range []string{"deny", "slow"} { // The second run has the record.
		cluster.RequireSuccess("put", "r/y", value)
		cluster.RequireExit(0, "stays syntax", renderWith("nginx")...)
		requireFile("default deny;x allow;y " + value + ";")
	}

	// No other key becomes syntax, and neither does that one once it has been deleted.
	cluster.RequireSuccess("put", "r/include", "secrets")
	cluster.RequireExit(9, `"r/include"`, renderWith("nginx")...)
	requireFile("default deny;x allow;y slow;")
	applyRenderedRules(cluster, "x: allow\n")
	cluster.RequireSuccess(renderWith("nginx")...)
	cluster.RequireSuccess("put", "r/default", "allow")
	cluster.RequireExit(9, `"r/default"`, renderWith("nginx")...)
	requireFile("x allow;")
}

// With map_dir, "files" also matches /files/board minutes/.
func TestLaterKeyPassesAWithheldOneOnlyIfTheLookupAllowsIt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "r/static", "allow")
	cluster.RequireSuccess(buildRenderCommand("--once")...)
	for _, entry := range [][2]string{{"board minutes", "deny"}, {"x", "deny"}, {"files", "allow"}} {
		cluster.RequireSuccess("put", "r/"+entry[0], entry[1])
	}
	cluster.RequireExit(9, "--lookup exact", buildRenderCommand("--once")...)
	waitForRenderedLines(t, cluster, "static allow\nx deny\n")
	cluster.RequireSuccess("put", "r/public", "allow")
	cluster.RequireExit(9, "board minutes", buildRenderCommand("--once", "--lookup", "nested")...)
	waitForRenderedLines(t, cluster, "public allow\nstatic allow\nx deny\n")
	cluster.RequireExit(2, "only one kind", "render", "--once", "--prefix", "r/", "--format", "nginx-geo",
		"--output", "g", "--lookup", "exact")
}

func TestFileWithoutRecordedEntriesOrALogKeepsOnlyItsOwnSyntaxKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	endpoint := startEndpointWithoutLog(t, cluster)
	buildCommand := func(output, action string) []string {
		return []string{"render", "--once", "--prefix", "r/", "--output", output, "--endpoints", endpoint, "--template",
			cluster.WriteFile("r.tmpl", "{{range .Items}}{{"+action+"}} {{.Value}};{{end}}")}
	}
	for _, step := range [][3]string{{"r/x", "allow", "without.conf"}, {"r/default", "deny", "with.conf"}} {
		cluster.RequireSuccess("put", step[0], step[1])
		cluster.RequireSuccess(buildCommand(step[2], "raw .Key")...)
		testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.WorkingDirectory, "."+step[2]+".entries")))
	}
	cluster.RequireSuccess("put", "r/default", "deny")
	cluster.RequireSuccess("put", "r/y", "deny")
	cluster.RequireExit(0, "stays syntax", buildCommand("with.conf", ".Key")...)
	requireEqual(t, "the file that had the key", cluster.ReadFile("with.conf"), "default deny;x allow;y deny;")
	cluster.RequireExit(1, "is unchanged", buildCommand("without.conf", ".Key")...)
	requireEqual(t, "the file that lacked the key", cluster.ReadFile("without.conf"), "x allow;")
}

func TestFileWithoutRecordedEntriesOrALogFindsItsSyntaxKeyByItsPosition(t *testing.T) {
	t.Parallel()
	const entries = "map $host $a { {{range .Items}}{{KEY}} {{.Value}};{{end}} }\n"
	for name, test := range map[string]struct{ template, newValue string }{
		"new value":         {entries, "slow"},
		"count":             {"# {{len .Items}} hosts\n" + entries, "deny"},
		"list":              {"# hosts:{{range .Items}} {{.Key}}{{end}}\n" + entries, "slow"},
		"other default":     {"map $host $b { default 0; }\n" + entries, "slow"},
		"default for items": {"{{range .Items}}map $host $b_{{.Key}} { default 0; }{{end}}\n" + entries, "deny"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t, 1, 0)
			endpoint := startEndpointWithoutLog(t, cluster)
			buildCommand := func(output, action string) []string {
				return []string{"render", "--once", "--prefix", "r/", "--output", output, "--endpoints", endpoint,
					"--template", cluster.WriteFile("r.tmpl", strings.ReplaceAll(test.template, "KEY", action))}
			}
			cluster.RequireSuccess("put", "r/w", "allow")
			for _, step := range [][3]string{{"r/x", "default", "without.conf"}, {"r/default", "deny", "with.conf"}} {
				cluster.RequireSuccess("put", step[0], step[1])
				cluster.RequireSuccess(buildCommand(step[2], "raw .Key")...)
				testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.WorkingDirectory, "."+step[2]+".entries")))
			}
			cluster.RequireSuccess("put", "r/default", test.newValue)
			cluster.RequireSuccess("put", "r/y", "deny")
			cluster.RequireExit(0, "stays syntax", buildCommand("with.conf", ".Key")...)
			expected := "{ default " + test.newValue + ";w allow;x default;y deny; }"
			if actual := cluster.ReadFile("with.conf"); !strings.Contains(actual, expected) {
				t.Errorf("the file that had the key is %q, expected it to have %q", actual, expected)
			}
			cluster.RequireExit(1, "is unchanged", buildCommand("without.conf", ".Key")...)
		})
	}
}

func TestFileWithoutRecordedEntriesOrALogTellsSyntaxKeysWithOneStartApart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	endpoint := startEndpointWithoutLog(t, cluster)
	for number, keys := range [][2]string{{"~a{2}", "~a{3}"}, {"~a b", "~a c"}, {`~a\.{2}x`, `~a\.{2}`}} {
		prefix, renderedKey, laterKey := fmt.Sprint(number, "/"), keys[0], keys[1]
		buildCommand := func(output, action string) []string {
			template := "map $uri $a { {{range .Items}}" + action + " {{.Value}};{{end}} }"
			return []string{"render", "--once", "--prefix", prefix, "--output", output, "--endpoints", endpoint,
				"--template", cluster.WriteFile("r.tmpl", template)}
		}
		unchanged, extended := fmt.Sprint(number, "-unchanged.conf"), fmt.Sprint(number, "-extended.conf")
		cluster.RequireSuccess("put", prefix+renderedKey, "deny")
		for _, output := range []string{unchanged, extended} {
			cluster.RequireSuccess(buildCommand(output, `"{{raw .Key}}"`)...)
			testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.WorkingDirectory, "."+output+".entries")))
		}
		cluster.RequireSuccess("put", prefix+renderedKey, "slow")
		cluster.RequireExit(0, "stays syntax", buildCommand(unchanged, "{{nginx .Key}}")...)
		cluster.RequireSuccess("put", prefix+laterKey, "allow")
		cluster.RequireExit(1, "is unchanged", buildCommand(extended, "{{nginx .Key}}")...)
	}
}
