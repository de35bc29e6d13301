package cli_test

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestChecksPassWithoutASiteInMaintenance(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 2)
	dead, deployment := cluster.Nodes[2], "--dir="+devcluster.BuildDeploymentPath(cluster.Directory)
	dead.Kill()
	apply := []string{"apply", "--prefix", "r/", cluster.WriteFile("r.yaml", "a: b")}
	cluster.RequireExit(2, "a change always goes to every site", append(apply, "--site", "replica-1")...)
	cluster.RequireExit(3, "not on the roster", append(apply, "--wait", "--site", "typo")...)
	cluster.RequireExit(2, "--site or --region is empty", append(apply, "--wait", "--site", "")...)
	cluster.RequireExit(2, "not above 0", append(apply, "--wait", "--min-percent", "0")...)
	cluster.RequireExit(3, "", "get", "r/a")
	cluster.RequireExit(0, "at 2 of 3 nodes; not confirmed by replica-2",
		append(apply, "--wait", "--min-percent=60")...)
	cluster.RequireExit(0, "goes to every site, and is applied at 1 of 1 checked node",
		append(apply, "--wait", "--site", "replica-1")...)
	cluster.RequireExit(9, "no response for about", "status", "--stale")
	cluster.RequireSuccess("status", "--stale", "--min-percent", "60")
	cluster.RequireExit(9, "not confirmed by replica-2", "cert", "check", deployment)
	cluster.RequireSuccess("cert", "check", deployment, "--site", "replica-1,voter-1")

	cluster.RequireExit(2, "is a voter", "site", "maintenance", "voter-1", "on")
	index := cluster.RequireCommit("site", "maintenance", dead.Name, "on")
	for _, check := range [][]string{{"wait", index}, {"verify"}, {"status", "--stale"}} {
		cluster.RequireExit(0, "in maintenance: replica-2", check...)
	}
	cluster.RequireExit(0, "in maintenance", "cert", "check", deployment)
	cluster.RequireExit(9, dead.Name, "status", "--stale", "--site", dead.Name)
	cluster.RequireSuccess("site", "add", dead.Name, "--address", "127.0.0.1:9", deployment)
	cluster.RequireExit(0, "maintenance", "site", "list")
	cluster.RequireExit(9, dead.Name, "wait", cluster.RequireCommit("site", "maintenance", dead.Name, "off"),
		"--timeout", "100ms")
}

func TestStatusSaysWhetherWritesWork(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 1)
	replica := "--endpoints=" + cluster.Nodes[3].HTTP
	waitForStatus := func(text string) (output string) {
		testcluster.WaitUntil(t, "the status says "+text, func() bool {
			output = cluster.RequireSuccess("status", replica)
			return strings.Contains(output, text)
		})
		return output
	}
	waitForStatus("Writes are available: 3 of 3 voters reachable, 2 needed")
	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	const unavailable = "Writes are unavailable: 1 of 3 voters reachable, 2 needed"
	if output := waitForStatus(unavailable); !strings.Contains(output, "no leader") {
		t.Errorf("status names a leader:\n%s", output)
	}
	cluster.RequireExit(0, unavailable, "member", "list", replica)

	testutil.RequireNoError(t, cluster.SetIsolated("replica-1", true))
	if output := waitForStatus("replica-1 is cut off"); strings.Contains(output, "unreachable") {
		t.Errorf("a node that is cut off blames others:\n%s", output)
	}

	cluster.Nodes[3].Stop()
	testutil.RequireNoError(t, os.RemoveAll(cluster.Nodes[3].DataDirectory))
	testutil.RequireNoError(t, cluster.Nodes[3].Start())
	testcluster.WaitUntil(t, "the empty node explains itself", func() bool {
		return strings.Contains(cluster.RunCommand("status", replica, "--retry-timeout=2s").Stderr,
			"replica-1 is not ready, and is at index 1: `epilog dev isolate`")
	})
}

func TestRenderFailureReachesStatusMetricsAndWait(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	site := cluster.Nodes[1]
	apply := func(exitCode int, expectedText, prefix, rules string) {
		t.Helper()
		cluster.RequireExit(exitCode, expectedText, "apply", "--prefix", prefix, cluster.WriteFile("r.yaml", rules),
			"--wait")
	}
	apply(0, "", "r/", "a: first")
	renderer := cluster.StartCommand("", "render", "--prefix", "r/", "--format", "haproxy-map", "--output", "r.map",
		"--endpoints", site.HTTP, "--check", `! grep secret "$EPILOG_RENDER_FILE"`)
	testcluster.WaitUntil(t, "the site lists the file", func() bool {
		return strings.Contains(cluster.RequireSuccess("status", "--site", site.Name), "r.map at index")
	})
	apply(0, "at all 2 nodes", "r/", "a: second")
	if content := cluster.ReadFile("r.map"); !strings.Contains(content, "second") {
		t.Errorf("--wait returned while the file held %q", content)
	}

	apply(9, "its check command rejects the file", "r/", "a: secret")
	apply(0, "at all 2 nodes", "other/", "a: b")
	cluster.RequireExit(9, "alarms at: replica-1", "status", "--stale")
	for path, expected := range map[string]string{"/metrics": "epilog_renderers_failing 1", "/v1/status": `"check"`} {
		response, err := testutil.HTTPClient.Get("http://" + site.HTTP + path)
		testutil.RequireNoError(t, err)
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if !strings.Contains(string(body), expected) || strings.Contains(string(body), "secret") {
			t.Errorf("%s lacks %q, or holds a value:\n%s", path, expected, body)
		}
	}

	cluster.RequireSuccess("rollback", "--prefix", "r/", "--to", "previous", "--wait")
	cluster.RequireSuccess("status", "--stale")
	renderer.Interrupt()
	apply(0, "at all 2 nodes", "r/", "a: third")
}
