package recovery_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/service/apitypes"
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

// As above, but the voter returns without its store, so its Raft log continues no state.
func TestReturningVoterSavesALostWriteOfItsRaftLogWithoutAStore(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 0)
	holder, vouched, absent := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	waitForHistoryAfter := func(previous uint64) (history uint64) {
		testcluster.WaitUntil(t, "the vouch has started a history", func() bool {
			status, err := cluster.NewClient(absent).GetStatus(t.Context())
			history = status.History
			return err == nil && history > previous
		})
		return history
	}
	// After a first vouch, no Raft log starts at the empty state.
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "earlier"))
	for _, voter := range cluster.Nodes {
		voter.Stop()
	}
	vouchFor(cluster, cluster.Nodes...)
	testcluster.StartNodes(t, cluster.Nodes...)
	history := waitForHistoryAfter(1)
	waitForVoters(t, cluster, cluster.Nodes...)
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "kept", "--retry-timeout", "1m"))

	absent.Stop()
	largeValue := strings.Repeat("staged in fragments ", 20_000)
	_, err := cluster.NewClient(holder, vouched).Put(t.Context(), "large", []byte(largeValue))
	testutil.RequireNoError(t, err)
	lostIndex := cluster.RequireCommit("put", "acknowledged", "value", "--retry-timeout", "1m")
	holder.Kill()
	vouched.Kill()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(holder.DataDirectory, node.StoreDirectoryName)))
	testutil.RequireNoError(t, os.RemoveAll(vouched.DataDirectory))
	vouchFor(cluster, vouched)
	testcluster.StartNodes(t, vouched, absent)
	waitForHistoryAfter(history)
	index := cluster.RequireCommit("put", "later", "value", "--retry-timeout", "1m")
	testcluster.StartNodes(t, holder)
	cluster.RequireSuccess("get", "later", "--endpoints", holder.HTTP, "--min-index", index, "--retry-timeout", "1m")

	path := filepath.Join(holder.DataDirectory, "lost-writes-"+lostIndex+".jsonl")
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	var actual []string
	for line := range bytes.Lines(content) {
		var event apitypes.Event
		testutil.RequireNoError(t, json.Unmarshal(line, &event))
		for _, op := range event.Ops {
			actual = append(actual, op.Key+"="+string(op.Value))
		}
	}
	if expected := []string{"large=" + largeValue, "acknowledged=value"}; !slices.Equal(actual, expected) {
		t.Errorf("saved writes = %.50q, expected %.50q", actual, expected)
	}
	status, err := cluster.NewClient(holder).GetStatus(t.Context())
	if err != nil || !strings.Contains(strings.Join(status.Alarms, "\n"), path) {
		t.Errorf("alarms = %q (error %v), expected one that names %s", status.Alarms, err, path)
	}
}
