package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// buildRenderCommand returns a command that renders the prefix r/ to the file r.map.
func buildRenderCommand(arguments ...string) []string {
	return append([]string{"render", "--prefix", "r/", "--format", "haproxy-map", "--output", "r.map"}, arguments...)
}

// waitForRenderedLines waits until r.map holds expected after its header.
func waitForRenderedLines(t *testing.T, cluster *testcluster.Cluster, expected string) {
	t.Helper()
	testcluster.WaitUntil(t, "r.map holds "+expected, func() bool {
		_, lines, hasHeader := strings.Cut(cluster.ReadFile("r.map"), "\n")
		return hasHeader && lines == expected
	})
}

func TestRenderRemovesTheLastKeyWhenItExpires(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "r/192.0.2.1", "attack")
	cluster.StartCommand("", buildRenderCommand()...)
	waitForRenderedLines(t, cluster, "192.0.2.1 attack\n")
	cluster.RequireSuccess("put", "r/192.0.2.1", "attack", "--ttl", "100ms")
	waitForRenderedLines(t, cluster, "")
}

func TestRenderFailsOverAndNeverGoesBack(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "r/a", "old"))
	renderer := cluster.StartCommand("", buildRenderCommand("--endpoints", replica.HTTP+","+voter.HTTP)...)
	waitForRenderedLines(t, cluster, "a old\n")
	isolateUntilStale(t, cluster, replica)
	cluster.RequireSuccess("put", "r/a", "new")
	waitForRenderedLines(t, cluster, "a new\n")
	requireEqual(t, "a logged failover", strings.Contains(renderer.Terminate().Stderr, "failing over"), true)

	cluster.RequireExit(7, "may be newer than every endpoint",
		buildRenderCommand("--once", "--endpoints", replica.HTTP, "--retry-timeout", "0")...)
	requireEqual(t, "the file is still new", strings.HasSuffix(cluster.ReadFile("r.map"), "a new\n"), true)
}

func TestRenderReadsARotatedTokenFile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	createToken := func(name string) string {
		return cluster.RequireSuccess("token", "create", name, "--read", "r/")
	}
	cluster.RequireSuccess("put", "r/a", "1")
	cluster.StartCommand("", buildRenderCommand("--token-file", cluster.WriteFile("token", createToken("first")))...)
	waitForRenderedLines(t, cluster, "a 1\n")
	_, err := cluster.NewClient().RevokeToken(t.Context(), "first")
	testutil.RequireNoError(t, err)
	cluster.RequireSuccess("put", "r/a", "2")
	cluster.RequireExit(5, "", buildRenderCommand("--token-file", "token")...)
	cluster.WriteFile("token", createToken("second"))
	waitForRenderedLines(t, cluster, "a 2\n")
}

func TestRenderKeepsALinkAndADaemon(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	link := filepath.Join(cluster.WorkingDirectory, "r.map")
	testutil.RequireNoError(t, os.Symlink("target.map", link))
	requireTargetMode := func(expected os.FileMode) {
		t.Helper()
		status, err := os.Lstat(filepath.Join(cluster.WorkingDirectory, "target.map"))
		testutil.RequireNoError(t, err)
		requireEqual(t, "mode", status.Mode(), expected)
	}
	cluster.RequireSuccess("put", "r/a", "1")
	// The daemon logs more than a pipe holds once render has exited. It ends with the test's directory.
	const daemon = `(while [ -e r.map ] && [ ! -e exited ]; do sleep 0.1; done
		head -c 1000000 /dev/zero && echo yes >survived) &`
	cluster.RequireSuccess(buildRenderCommand("--once", "--reload", daemon)...)
	cluster.WriteFile("exited", "")
	testcluster.WaitUntil(t, "the daemon has logged", func() bool { return cluster.ReadFile("survived") != "" })
	requireTargetMode(0o600)

	cluster.RequireExit(2, "octal", buildRenderCommand("--once", "--mode", "rw")...)
	cluster.RequireSuccess(buildRenderCommand("--once", "--mode", "640")...)
	requireTargetMode(0o640)
}

func TestRenderResolvesALinkBeforeItsParentDirectory(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(cluster.WorkingDirectory, "releases", "1"), 0o700))
	testutil.RequireNoError(t, os.Symlink("releases/1", filepath.Join(cluster.WorkingDirectory, "current")))
	cluster.RequireSuccess("put", "r/a", "1")
	cluster.RequireSuccess("render", "--prefix", "r/", "--format", "haproxy-map", "--output", "current/../r.map",
		"--once")
	requireEqual(t, "the file has the key", strings.HasSuffix(cluster.ReadFile("releases/r.map"), "a 1\n"), true)
}

// A file of entries cannot be exact, so the user must choose it.
func TestNginxMapMatchesTheCaseOfEveryKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "r//sale", "1")
	render := []string{"render", "--once", "--prefix", "r/", "--format", "nginx-map", "--output", "r.map"}
	cluster.RequireExit(2, "--nginx-ignore-case", render...)
	cluster.RequireExit(2, "--nginx-ignore-case", append(render, "--nginx-ignore-case", "--nginx-source", "$uri")...)
	cluster.RequireExit(2, "--nginx-ignore-case", buildRenderCommand("--once", "--nginx-ignore-case")...)
	requireEqual(t, "file after the refusals", cluster.ReadFile("r.map"), "")
	cluster.RequireSuccess(append(render, "--nginx-ignore-case")...)
	waitForRenderedLines(t, cluster, `"/sale" "1";`+"\n")
}

func TestUnrenderableValueFailsWaitButLetsLaterKeysThrough(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("put", "r/a", "1")
	cluster.StartCommand("", buildRenderCommand()...)
	waitForRenderedLines(t, cluster, "a 1\n")
	cluster.RequireSuccess("put", "r/a", "botnet\n")
	cluster.RequireExit(9, "format", "wait", cluster.RequireCommit("put", "r/b", "2"), "--prefix", "r/")
	waitForRenderedLines(t, cluster, "a epilog-unrenderable\nb 2\n")
	cluster.RequireExit(9, `key "r/a"`, buildRenderCommand("--once")...)
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "r/a", "botnet"), "--prefix", "r/")
	waitForRenderedLines(t, cluster, "a botnet\nb 2\n")
}

func TestRenderRunsOnlyOnceItsFirstEndpointHasRegisteredTheFile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, site := cluster.Nodes[0], cluster.Nodes[1]
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "r/a", "1"))
	closedAddress := testcluster.FormatAddress(testcluster.ReservePorts(t))
	for _, first := range []string{"https://" + site.HTTP, closedAddress} {
		cluster.RequireExit(7, "registration", buildRenderCommand("--endpoints", first+","+voter.HTTP)...)
	}
	requireEqual(t, "file without a registration", cluster.ReadFile("r.map"), "")

	render := buildRenderCommand("--endpoints", site.HTTP+","+voter.HTTP)
	renderer := cluster.StartCommand("", render...)
	waitForRenderedLines(t, cluster, "a 1\n")
	renderer.Terminate()
	site.Kill()
	cluster.RequireSuccess("put", "r/a", "2")
	cluster.StartCommand("", render...)
	waitForRenderedLines(t, cluster, "a 2\n")
}
