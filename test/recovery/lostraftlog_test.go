package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/test/testcluster"
)

// Two of three voters acknowledge a write. One then loses its disk and is vouched for. The other returns with the
// write only in its Raft log, as after a power loss.
func TestReturningVoterSavesALostWriteOfItsRaftLog(t *testing.T) {
	t.Parallel()
	for name, isKept := range map[string]bool{"lost": false, "kept by the vouch": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 3, 0)
			holder, vouched, absent := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
			cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "earlier"))
			var restoreStores []func()
			for _, voter := range cluster.Nodes {
				voter.Stop()
				restoreStores = append(restoreStores,
					takeImage(t, filepath.Join(voter.DataDirectory, node.StoreDirectoryName)))
			}
			testcluster.StartNodes(t, holder, vouched)
			lostIndex := cluster.RequireCommit("put", "acknowledged", "value", "--retry-timeout", "1m")
			holder.Kill()
			vouched.Kill()
			for _, restoreStore := range restoreStores {
				restoreStore()
			}
			if !isKept {
				testutil.RequireNoError(t, os.RemoveAll(vouched.DataDirectory))
			}
			vouchFor(cluster, vouched)
			testcluster.StartNodes(t, vouched, absent)
			testcluster.WaitUntil(t, "the vouch has started a history", func() bool {
				status, err := cluster.NewClient(absent).GetStatus(t.Context())
				return err == nil && status.History > 1
			})
			index := cluster.RequireCommit("put", "later", "value", "--retry-timeout", "1m")
			testcluster.StartNodes(t, holder)
			cluster.RequireSuccess("get", "later", "--endpoints", holder.HTTP, "--min-index", index,
				"--retry-timeout", "1m")
			var saved []string
			for _, voter := range cluster.Nodes {
				saved = slices.Concat(saved, listLostWrites(t, voter))
			}
			if isKept {
				cluster.RequireSuccess("get", "acknowledged")
				if len(saved) > 0 {
					t.Errorf("saved states = %v, expected none", saved)
				}
				return
			}
			expected := filepath.Join(holder.DataDirectory, "lost-writes-"+lostIndex+".backup")
			if !slices.Equal(saved, []string{expected}) {
				t.Fatalf("saved states = %v, expected only %s", saved, expected)
			}
			cluster.RequireExit(0, "2 keys at index "+lostIndex, "backup", "verify", expected)
		})
	}
}
