package recovery_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// The cluster has one voter, so no peer can replace what it discards.
func TestReadErrorAtStartLosesNothing(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{
		"store/catalog", "store/*/manifests/*", "store/*/log/*.log", "cluster-id", "diverged", "renderers.json",
	} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 1, 0)
			voter := cluster.Nodes[0]
			cluster.RequireCommit("put", "key", "only copy")
			voter.Kill()
			path, savedPath := filepath.Join(voter.DataDirectory, pattern), filepath.Join(t.TempDir(), "saved")
			paths, _ := filepath.Glob(path) // The pattern is valid.
			if len(paths) > 0 {
				path = paths[0]
				testutil.RequireNoError(t, os.Rename(path, savedPath))
			}
			// Offset 0 is not mapped, so a read of this file fails with EIO.
			testutil.RequireNoError(t, os.Symlink("/proc/self/mem", path))
			if pattern == "store/catalog" || pattern == "store/*/manifests/*" {
				testcluster.StartNodes(t, voter)
				cluster.RequireExit(0, "only copy", "get", "key", "--linearizable")
				voter.Kill()
			} else {
				cluster.RequireExit(1, "input/output error", voter.Command[1:]...)
			}

			testutil.RequireNoError(t, os.Remove(path))
			if len(paths) > 0 {
				testutil.RequireNoError(t, os.Rename(savedPath, path))
			}
			testcluster.StartNodes(t, voter)
			cluster.RequireExit(0, "only copy", "get", "key", "--linearizable")
		})
	}
}
