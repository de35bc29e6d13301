package follower_test

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func connectTo(t *testing.T, node *devcluster.Node, token string) *client.Client {
	t.Helper()
	connection, err := client.New(client.Config{Endpoints: []string{node.HTTP}, Token: token})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// registerFile registers a renderer of r/ at node that never confirms an index.
func registerFile(t *testing.T, node *devcluster.Node, token string, ephemeral time.Duration) {
	t.Helper()
	testutil.RequireNoError(t, connectTo(t, node, token).ReportRenderer(t.Context(),
		client.RendererReport{Output: "host:/r.map", Prefix: []byte("r/"), Ephemeral: ephemeral}))
}

// waitForFailedWait returns once the wait of command fails with expected in its message.
func waitForFailedWait(t *testing.T, cluster *testcluster.Cluster, expected string, command ...string) {
	t.Helper()
	testcluster.WaitUntil(t, "the wait fails for "+expected, func() bool {
		result := cluster.RunCommand(append(command, "--wait", "--timeout", "500ms")...)
		return result.ExitCode == 9 && strings.Contains(result.Stdout+result.Stderr, expected)
	})
}

func TestRenderedFileOutlastsItsFollower(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	follower := cluster.NewFollower("server", createToken(cluster, "join", "--join", replica.Name), replica.HTTP)
	testcluster.StartNodes(t, follower)
	registerFile(t, follower, cluster.AdminToken, time.Minute)
	follower.Stop()
	cluster.RequireSuccess("put", "r/a", "ephemeral", "--wait")
	testcluster.StartNodes(t, follower)
	cluster.RequireSuccess("site", "forget-render", "host:/r.map", "--endpoints", follower.HTTP)
	follower.Stop()
	image := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(image, os.DirFS(follower.DataDirectory)))

	testcluster.StartNodes(t, follower)
	registerFile(t, follower, cluster.AdminToken, 0)
	// This one must not return as a permanent file.
	testutil.RequireNoError(t, connectTo(t, follower, cluster.AdminToken).ReportRenderer(t.Context(),
		client.RendererReport{Output: "pod:/r.map", Prefix: []byte("r/"), Ephemeral: time.Hour}))
	follower.Stop()
	cluster.RequireExit(9, "server", "put", "r/a", "stopped", "--wait", "--timeout", "1s")

	for _, isOldDisk := range []bool{true, false} {
		testutil.RequireNoError(t, os.RemoveAll(follower.DataDirectory))
		if isOldDisk {
			testutil.RequireNoError(t, os.CopyFS(follower.DataDirectory, os.DirFS(image)))
		} else {
			follower.Command[slices.Index(follower.Command, "--upstream")+1] = voter.HTTP
		}
		testcluster.StartNodes(t, follower)
		testcluster.WaitUntil(t, "the follower has recovered the file", func() bool {
			return len(getStatus(t, follower).Renderers) == 1
		})
		cluster.RequireExit(9, "r.map", "put", "r/a", "returned", "--wait", "--timeout", "1s")
		follower.Stop()
	}

	// The upstream has not heard of the unregistration, but the data directory is newer than its entry.
	testcluster.StartNodes(t, follower)
	cluster.RequireSuccess("put", "other", "1", "--wait")
	voter.Signal(syscall.SIGSTOP)
	cluster.RequireSuccess("site", "forget-render", "host:/r.map", "--endpoints", follower.HTTP)
	follower.Kill()
	voter.Signal(syscall.SIGCONT)
	testcluster.StartNodes(t, follower)
	cluster.RequireSuccess("put", "r/a", "forgotten", "--wait")
}

func TestWaitForASiteCoversItsRenderAtAFollowerOfAnotherSite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 2)
	voter, own, other := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	token := createToken(cluster, "edge", "--read", "r/", "--site", other.Name)
	follower := cluster.NewFollower("server", createToken(cluster, "join", "--join", own.Name), voter.HTTP)
	testcluster.StartNodes(t, follower)
	registerFile(t, follower, token, 0)
	override := []string{"override", "put", "r/a", "1", "--only", "site=" + other.Name}
	waitForFailedWait(t, cluster, "r.map", override...)
	testutil.RequireNoError(t, connectTo(t, follower, token).ReportRenderer(t.Context(),
		client.RendererReport{Output: "host:/r.map", Prefix: []byte("r/"), Index: 1 << 40}))
	cluster.RequireSuccess(append(override, "--wait")...)
	follower.Kill()
	voter.Kill()
	testcluster.StartNodes(t, voter)
	waitForFailedWait(t, cluster, "follower server", override...)
}

func TestFollowerThatStopsDuringAReloadLeavesItsSite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	follower := cluster.StartFollower("server", cluster.Nodes[0])
	_, err := cluster.NewClient().Put(t.Context(), "large", make([]byte, 1_000_000))
	testutil.RequireNoError(t, err)
	requireReplication(t, cluster, "1", follower)
	for attempt := 1; !stopDuringSuspension(t, follower); attempt++ {
		if attempt == 10 {
			t.Fatal("no signal arrived before the exec")
		}
		testcluster.StartNodes(t, follower)
		requireReplication(t, cluster, fmt.Sprint("attempt ", attempt), follower)
	}
	cluster.RequireSuccess("put", "key", "1", "--wait", "--timeout", "5s")
}

// stopDuringSuspension reloads follower, and stops it once it answers no more. It returns false if that was too late.
func stopDuringSuspension(t *testing.T, follower *devcluster.Node) bool {
	countHandovers := func() int {
		log, err := os.ReadFile(follower.LogPath)
		testutil.RequireNoError(t, err)
		return strings.Count(string(log), `msg="handing over"`)
	}
	earlierCount := countHandovers()
	// A client that does not read makes the handover wait.
	connection, err := net.Dial("tcp", follower.RESP)
	testutil.RequireNoError(t, err)
	defer connection.Close()
	fmt.Fprint(connection, strings.Repeat("GET large\r\n", 50))
	_, err = connection.Read(make([]byte, 1))
	testutil.RequireNoError(t, err)
	follower.Signal(syscall.SIGHUP)
	probe := &http.Client{Timeout: 100 * time.Millisecond, Transport: &http.Transport{DisableKeepAlives: true}}
	testcluster.WaitUntil(t, "the follower is suspended", func() bool {
		response, err := probe.Head("http://" + follower.HTTP + "/healthz")
		if err == nil {
			response.Body.Close()
		}
		return err != nil || countHandovers() > earlierCount
	})
	follower.Stop()
	return countHandovers() == earlierCount
}

func TestDeadFallbackDoesNotKeepAFollowerAtItsPreviousSite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 3)
	first, fallback, next := cluster.Nodes[1], cluster.Nodes[2], cluster.Nodes[3]
	follower := cluster.StartFollower("server", first, fallback)
	time.Sleep(3 * time.Second) // A standby hears the served site with its second poll.
	fallback.Kill()
	tokenPath := follower.Command[slices.Index(follower.Command, "--token-file")+1]
	token := createToken(cluster, "join", "--join", next.Name)
	testutil.RequireNoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
	cluster.RequireSuccess("override", "put", "r/a", "1", "--only", "site="+first.Name, "--wait", "--timeout", "20s")
}
