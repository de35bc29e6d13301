package cli_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestRendererThatCannotConfirmFailsWaitAcrossRestarts(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"revoked token", "SIGTERM", "lost data directory"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 1, 1)
			site := cluster.Nodes[1]
			cluster.RequireSuccess("put", "r/a", "first")
			tokenPath := cluster.WriteFile("token", cluster.RequireSuccess("token", "create", "proxy", "--read", "r/"))
			renderer := cluster.StartCommand("", "render", "--prefix", "r/", "--format", "haproxy-map",
				"--output", "r.map", "--endpoints", site.HTTP, "--token-file", tokenPath)
			var match []string
			testcluster.WaitUntil(t, "the site lists the file", func() bool {
				status := cluster.RequireSuccess("status", "--site", site.Name)
				match = regexp.MustCompile(`Rendered: +(.*) at index [1-9]`).FindStringSubmatch(status)
				return match != nil
			})
			if cause != "revoked token" {
				renderer.Terminate()
			} else {
				cluster.RequireSuccess("wait", strings.Fields(cluster.RequireSuccess("token", "revoke", "proxy"))[1])
			}
			if cause == "lost data directory" {
				testcluster.WaitUntil(t, "the voter has a copy", func() bool {
					directory := filepath.Join(cluster.Nodes[0].DataDirectory, "renderer-copies")
					_, err := os.Stat(filepath.Join(directory, site.Name+".json"))
					return err == nil
				})
			}
			site.Kill()
			if cause == "lost data directory" {
				testutil.RequireNoError(t, os.RemoveAll(site.DataDirectory))
			}
			testcluster.StartNodes(t, site)

			cluster.RequireExit(9, "not rendered to", "apply", "--prefix", "r/",
				cluster.WriteFile("r.yaml", "a: second"), "--wait", "--timeout", "5s")
			cluster.RequireExit(9, "forget-render", "status", "--stale")
			cluster.RequireExit(3, "no renderer", "site", "forget-render", "other", "--endpoints", site.HTTP)
			cluster.RequireSuccess("site", "forget-render", match[1], "--endpoints", site.HTTP)
			cluster.RequireSuccess("apply", "--prefix", "r/", cluster.WriteFile("r.yaml", "a: third"), "--wait")
		})
	}
}

func TestEachRendererOfASharedFileMustConfirm(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "r/a", "first")
	render := slices.Clip(buildRenderCommand("--trust-reload", "--reload"))
	cluster.StartCommand("", append(render, "cp r.map first")...)
	second := cluster.StartCommand("", append(render, "cp r.map second")...)
	// Each has then reported since the other one registered.
	for _, value := range []string{"second", "third"} {
		testcluster.WaitUntil(t, "both are registered", func() bool {
			return strings.Count(cluster.RequireSuccess("status", "--site", cluster.Nodes[0].Name), "r.map") == 2
		})
		cluster.RequireSuccess("wait", cluster.RequireCommit("put", "r/a", value), "--prefix", "r/")
	}
	second.Terminate()
	index := cluster.RequireCommit("put", "r/a", "last")
	cluster.RequireExit(9, "not rendered to", "wait", index, "--prefix", "r/", "--timeout", "5s")
	cluster.StartCommand("", append(render, "cp r.map second")...)
	cluster.RequireSuccess("wait", index, "--prefix", "r/")
	requireEqual(t, "the rules of the second proxy", cluster.ReadFile("second"), cluster.ReadFile("r.map"))
}

// fetchMetrics returns those of the first voter.
func fetchMetrics(t *testing.T, cluster *testcluster.Cluster) string {
	response, err := testutil.HTTPClient.Get("http://" + cluster.Nodes[0].HTTP + "/metrics")
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return string(body)
}

func TestMetricGivesTheNextExpiryOfAToken(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	hasExpiry := func() bool {
		return strings.Contains(fetchMetrics(t, cluster), "\nepilog_token_expiry_timestamp_seconds ")
	}
	oldSecret := strings.TrimSpace(cluster.RequireSuccess("token", "create", "proxy", "--read", "r/"))
	cluster.RequireSuccess("token", "rotate", "proxy")
	requireEqual(t, "an expiry while nothing uses the previous secret", hasExpiry(), false)
	renderer := cluster.StartCommand("", "render", "--prefix", "r/", "--format", "haproxy-map", "--output", "r.map",
		"--allow-empty", "--token", oldSecret)
	testcluster.WaitUntil(t, "the renderer's previous secret counts", hasExpiry)
	renderer.Interrupt()
	requireEqual(t, "an expiry after the renderer has unregistered", hasExpiry(), false)
	cluster.RequireSuccess("token", "create", "ci", "--write", "r/", "--expires-in", "3d")
	requireEqual(t, "an expiry of a token with a lifetime", hasExpiry(), true)
}

func TestWaitFailsWhileARenderedFileLacksANetwork(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "b/192.0.2.1", "1")
	cluster.StartCommand("", "render", "--prefix", "b/", "--format", "nginx-geo", "--output", "b.geo")
	testcluster.WaitUntil(t, "the file is registered", func() bool {
		return strings.Contains(cluster.RequireSuccess("status", "--site", cluster.Nodes[0].Name), "Rendered")
	})
	cluster.RequireSuccess("put", "b/2001:DB8::1", "1", "--exact-keys")
	cluster.RequireExit(9, "format", "wait", cluster.RequireCommit("put", "b/192.0.2.2", "1"), "--prefix", "b/")
	if content := cluster.ReadFile("b.geo"); !strings.Contains(content, "192.0.2.2") {
		t.Errorf("file = %q, expected the later rule", content)
	}
	cluster.RequireSuccess("wait", cluster.RequireCommit("del", "b/2001:DB8::1", "--exact-keys"), "--prefix", "b/")
}

func TestSingleRenderingThatLacksANetworkInstallsTheFileAndFails(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "b/2001:DB8::1", "1", "--exact-keys")
	cluster.RequireSuccess("put", "b/192.0.2.1", "1")
	cluster.RequireExit(9, `key "b/2001:DB8::1" is omitted`,
		"render", "--once", "--prefix", "b/", "--format", "nginx-geo", "--output", "b.geo")
	requireEqual(t, "the file has the other network", strings.Contains(cluster.ReadFile("b.geo"), "192.0.2.1"), true)
	cluster.RequireExit(9, "", "status", "--stale")
}

func TestWaitCountsANewDataDirectoryOnlyAfterTheVotersAnswer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	site := cluster.Nodes[1]
	site.Kill()
	// The voter cannot read a directory as the site's copy. It reads the copies only once, so it must start again.
	cluster.Nodes[0].Stop()
	copyPath := filepath.Join(cluster.Nodes[0].DataDirectory, "renderer-copies", site.Name+".json")
	testutil.RequireNoError(t, errors.Join(os.MkdirAll(copyPath, 0o700), os.RemoveAll(site.DataDirectory)))
	testcluster.StartNodes(t, cluster.Nodes[0])
	index := cluster.RequireCommit("put", "r/a", "1")
	for range 2 {
		testcluster.StartNodes(t, site)
		// That copy may list a follower with an administrator's token, which every wait must cover.
		cluster.RequireExit(9, "its followers are not known", "wait", index, "--timeout", "2s")
		cluster.RequireExit(9, "data directory is new", "wait", index, "--prefix", "r/", "--timeout", "2s")
		site.Kill()
	}
	// The third release has no file where nothing renders.
	testutil.RequireNoError(t, os.Remove(filepath.Join(site.DataDirectory, "renderers.json")))
	testcluster.StartNodes(t, site)
	cluster.RequireSuccess("wait", index, "--prefix", "r/")
}
