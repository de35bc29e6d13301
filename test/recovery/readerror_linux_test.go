package recovery_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// failReads makes the first file of pattern, which need not exist, fail with EIO until restore is called.
func failReads(t *testing.T, node *devcluster.Node, pattern string) (restore func()) {
	path, savedPath := filepath.Join(node.DataDirectory, pattern), filepath.Join(t.TempDir(), "saved")
	paths, _ := filepath.Glob(path) // The pattern is valid.
	if len(paths) > 0 {
		path = paths[0]
		testutil.RequireNoError(t, os.Rename(path, savedPath))
	}
	// Offset 0 is not mapped, so a read of this file fails with EIO.
	testutil.RequireNoError(t, os.Symlink("/proc/self/mem", path))
	return func() {
		if len(paths) > 0 {
			testutil.RequireNoError(t, os.Rename(savedPath, path))
		} else {
			testutil.RequireNoError(t, os.Remove(path))
		}
	}
}

// The cluster has one voter, so no peer can replace what it discards.
func TestReadErrorAtStartLosesNothingAndNeedsNoRestart(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{
		"store/catalog", "store/*/manifests/*", "store/*/log/*.log", "cluster-id", "diverged", "renderers.json",
		"raft/marker",
	} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 1, 0)
			voter := cluster.Nodes[0]
			cluster.RequireCommit("put", "key", "only copy")
			voter.Kill()
			restore := failReads(t, voter, pattern)
			if strings.HasPrefix(pattern, "store/") { // The Raft log still has every block.
				testcluster.StartNodes(t, voter)
				cluster.RequireExit(0, "only copy", "get", "key", "--linearizable")
			} else {
				testutil.RequireNoError(t, voter.Start())
				testcluster.WaitUntil(t, "the voter logs the error", func() bool {
					return strings.Contains(voter.ReadLogTail(), "input/output error")
				})
			}
			if pattern != "store/catalog" { // The store has written that file again.
				restore()
			}
			testcluster.WaitUntil(t, "the voter accepts a write", func() bool {
				return cluster.RunCommand("put", "other", "value").ExitCode == 0
			})
			cluster.RequireExit(0, "only copy", "get", "key", "--linearizable")
			voter.Kill()
			testcluster.StartNodes(t, voter)
			cluster.RequireExit(0, "only copy", "get", "key", "--linearizable")
			cluster.RequireExit(0, "value", "get", "other", "--linearizable")
		})
	}
}

func TestCutOffReplicaServesItsStateAfterAReadErrorAtStart(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"store/*/manifests/*", "caught-up"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 1, 1)
			replica := cluster.Nodes[1]
			cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "value"))
			testcluster.WaitUntil(t, "the replica records that it has caught up", func() bool {
				_, err := os.Stat(filepath.Join(replica.DataDirectory, "caught-up"))
				return err == nil
			})
			replica.Stop()
			cluster.Nodes[0].Kill()
			restore := failReads(t, replica, pattern)
			replica.Command = append(replica.Command, "--serve-stale-on-start")
			testutil.RequireNoError(t, replica.Start())
			waitForStatus := func(expected int) {
				testcluster.WaitUntil(t, "the replica responds with "+http.StatusText(expected), func() bool {
					response, err := testutil.HTTPClient.Get("http://" + replica.HTTP + "/v1/kv/key")
					return err == nil && response.Body.Close() == nil && response.StatusCode == expected
				})
			}
			waitForStatus(http.StatusServiceUnavailable)
			restore()
			waitForStatus(http.StatusOK)
		})
	}
}

func TestReplicaReplacesALogThatStaysUnreadable(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	replica := cluster.Nodes[1]
	index := cluster.RequireCommit("put", "key", "value")
	cluster.RequireSuccess("wait", index)
	replica.Kill()
	failReads(t, replica, "store/*/log/*.log")
	testcluster.StartNodes(t, replica)
	cluster.RequireExit(0, "value", "get", "key", "--endpoints", replica.HTTP, "--min-index", index)
}

func TestReadErrorInTheBundleNeedsNoRestart(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"epilog.yaml", "node-key.pem", "genesis.json"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 1, 0)
			voter := cluster.Nodes[0]
			voter.Kill()
			path, err := filepath.Rel(voter.DataDirectory, filepath.Join(filepath.Dir(getConfigPath(voter)), name))
			testutil.RequireNoError(t, err)
			restore := failReads(t, voter, path)
			testutil.RequireNoError(t, voter.Start())
			testcluster.WaitUntil(t, "the voter logs the error", func() bool {
				return strings.Contains(voter.ReadLogTail(), "input/output error")
			})
			restore()
			testcluster.WaitUntil(t, "the voter accepts a write", func() bool {
				return cluster.RunCommand("put", "key", "value").ExitCode == 0
			})
		})
	}
}
