package cli_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func waitForRegistration(t *testing.T, cluster *testcluster.Cluster, output string) {
	testcluster.WaitUntil(t, output+" is registered", func() bool {
		status := cluster.RunCommand("status", "--site", cluster.Nodes[1].Name).Stdout
		return strings.Contains(status, output)
	})
}

func TestWaitSaysWhenNoProxyHasConfirmed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte(cluster.ReadFile("probed.map")))
	}))
	defer proxy.Close()
	for name, flags := range map[string][]string{
		"probed": {"--probe", proxy.URL}, "trusted": {"--reload", "true", "--trust-reload"},
		"unproved": {"--reload", "cp unproved.map loaded.map"},
	} {
		renderer := cluster.StartCommand("", append([]string{
			"render", "--prefix", name + "/", "--format", "haproxy-map", "--output", name + ".map", "--allow-empty",
			"--endpoints", cluster.Nodes[1].HTTP,
		}, flags...)...)
		defer renderer.Terminate()
		waitForRegistration(t, cluster, name+".map")
	}
	rules := cluster.WriteFile("rules.yaml", "a: b")
	for prefix, isUnconfirmed := range map[string]bool{"probed/": false, "trusted/": true, "other/": false} {
		result := cluster.RunCommand("apply", "--prefix", prefix, rules, "--wait", "--endpoints", cluster.Nodes[0].HTTP)
		hasLine := strings.Contains(result.Stdout, "at 1 node, no proxy has confirmed")
		if result.ExitCode != 0 || hasLine != isUnconfirmed {
			t.Errorf("wait for %s: %+v, expected success with isUnconfirmed = %t", prefix, result, isUnconfirmed)
		}
	}
	cluster.RequireExit(9, "render cannot ask it", "apply", "--prefix", "unproved/", rules, "--wait")
	testcluster.WaitUntil(t, "the change is reloaded regardless", func() bool {
		return strings.Contains(cluster.ReadFile("loaded.map"), "a b\n")
	})
}

func TestValueThatATemplateRejectsHoldsBackNoOtherKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	render := []string{
		"render", "--prefix", "b/", "--output", "b.out", "--min-interval", "10ms", "--endpoints", cluster.Nodes[1].HTTP,
		"--template", cluster.WriteFile("template", "{{range .Items}}{{.Key}}={{(fromJSON .Value).action}} {{end}}"),
	}
	putKey := func(key, value string) { cluster.RequireSuccess("wait", cluster.RequireCommit("put", "b/"+key, value)) }
	putKey("k1", `{"action":"deny"}`)
	cluster.RequireSuccess(append(render, "--once")...)
	putKey("k2", "deny")
	putKey("k3", `{"action":"deny"}`)
	cluster.RequireExit(9, `1 key cannot be rendered: key "b/k2"`, append(render, "--once")...)
	requireEqual(t, "file of a single run", cluster.ReadFile("b.out"), "k1=deny k3=deny ")

	putKey("k2", `{"action":"allow"}`)
	renderer := cluster.StartCommand("", render...)
	waitForRegistration(t, cluster, "b.out")
	putKey("k1", "{")
	putKey("k4", "{")
	index := cluster.RequireCommit("put", "b/k5", `{"action":"deny"}`)
	cluster.RequireExit(9, "cannot be written in its format", "wait", index, "--prefix", "b/")
	const expected = "k1=deny k2=allow k3=deny k5=deny "
	requireEqual(t, "file after an edit", cluster.ReadFile("b.out"), expected)
	renderer.Terminate()

	cluster.RequireExit(9, `key "b/k1"`, append(render, "--once")...)
	requireEqual(t, "file after a restart", cluster.ReadFile("b.out"), expected)

	// Without the record, a process does not know the value that the file has for k1, and must not lift that block.
	testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.WorkingDirectory, ".b.out.entries")))
	cluster.RequireExit(1, `key "b/k1"`, append(render, "--once")...)
	requireEqual(t, "file after a restart without the record", cluster.ReadFile("b.out"), expected)
}
