package recovery_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// The damaged voters are a majority. Their Raft logs are intact, but start after
// the heads of their stores.
func TestVotersRecoverBlocksThatRaftHasCompacted(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 0)
	damaged, connection := cluster.Nodes[1:], cluster.NewClient()
	readMarker := func(index int) string {
		content, err := os.ReadFile(filepath.Join(damaged[index].DataDirectory, "raft", "marker"))
		testutil.RequireNoError(t, err)
		return string(content)
	}
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "before"))
	initialMarkers := []string{readMarker(0), readMarker(1)}
	value, random := make([]byte, 4<<20), rand.NewChaCha8([32]byte{})
	testcluster.WaitUntil(t, "Raft has compacted", func() bool {
		_, _ = random.Read(value) // It never fails.
		_, err := connection.Put(t.Context(), "large", value)
		testutil.RequireNoError(t, err)
		return readMarker(0) != initialMarkers[0] && readMarker(1) != initialMarkers[1]
	})
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "large", "replaced"))
	killNodes(cluster)
	for _, voter := range damaged {
		segments, err := filepath.Glob(filepath.Join(voter.DataDirectory, "store", "*", "log", "*.log"))
		testutil.RequireNoError(t, err)
		content, err := os.ReadFile(segments[0])
		testutil.RequireNoError(t, err)
		content[1<<20] ^= 1
		testutil.RequireNoError(t, os.WriteFile(segments[0], content, 0o600))
	}
	testcluster.StartNodes(t, cluster.Nodes...)
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "after"))
	cluster.RequireExit(0, "all 3 nodes are equal", "verify")
}

func TestLeaderThatCannotWriteCheckpointsResignsAndRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 0, func(options *devcluster.Options) { options.LogRetention = time.Second })
	getStatus := func(node *devcluster.Node) client.Status {
		status, err := cluster.NewClient(node).GetStatus(t.Context())
		testutil.RequireNoError(t, err)
		return status
	}
	var leader *devcluster.Node
	testcluster.WaitUntil(t, "a voter leads", func() bool {
		index := slices.IndexFunc(cluster.Nodes, func(node *devcluster.Node) bool { return getStatus(node).IsLeader })
		leader = cluster.Nodes[max(index, 0)]
		return index >= 0
	})
	// No manifest can be written while a file has the name of their directory.
	manifests := filepath.Join(leader.DataDirectory, "store", "generation-1", "manifests")
	testcluster.WaitUntil(t, "the directory is replaced", func() bool {
		_ = os.Rename(manifests, filepath.Join(t.TempDir(), "manifests")) // The node may create it again.
		return os.WriteFile(manifests, nil, 0o600) == nil
	})
	cluster.RequireCommit("put", "key", "value")
	testcluster.WaitUntil(t, "the leader resigns with an alarm", func() bool {
		status := getStatus(leader)
		return !status.IsLeader && strings.Contains(strings.Join(status.Alarms, ""), "checkpoints keep failing")
	})
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "later value"))

	testutil.RequireNoError(t, os.Remove(manifests))
	testcluster.WaitUntil(t, "the alarm ends", func() bool { return len(getStatus(leader).Alarms) == 0 })
}

func TestVerifyWaitsForTheRepairOfDamagedChunks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1, func(options *devcluster.Options) { options.LogRetention = 2 * time.Second })
	replica := cluster.Nodes[1]
	listChunks := func() []string {
		paths, _ := filepath.Glob(filepath.Join(replica.DataDirectory, "store", "*", "chunks", "*")) // It is valid.
		return paths
	}
	cluster.RequireCommit("put", "key", "value")
	testcluster.WaitUntil(t, "the replica has a checkpoint", func() bool { return len(listChunks()) > 1 })
	for _, path := range listChunks() {
		_ = os.Truncate(path, 0) // The next checkpoint may have removed it.
	}
	cluster.RequireExit(0, "all 2 nodes are equal", "verify")
}

func TestBackupFailsAtAReplicaThatCannotRepairAValue(t *testing.T) {
	t.Parallel()
	const valueSize = 50_000
	cluster := testcluster.Start(t, 1, 1, func(options *devcluster.Options) { options.LogRetention = 2 * time.Second })
	replica, outputPath := cluster.Nodes[1], filepath.Join(t.TempDir(), "damaged.backup")
	index := cluster.RequireCommit("put", "key", strings.Repeat("v", valueSize))
	testcluster.WaitUntil(t, "the value is in the replica's checkpoint", func() bool {
		return strings.Contains(replica.ReadLogTail(), " index="+index+" bytes=")
	})
	cluster.Nodes[0].Kill()
	for _, path := range listStoreFiles(t, replica, "chunks") {
		if status, err := os.Stat(path); err == nil && status.Size() > valueSize {
			testutil.RequireNoError(t, os.Truncate(path, 0))
		}
	}
	result := cluster.RunCommand("backup", "--output", outputPath, "--allow-stale", "--endpoints", replica.HTTP,
		"--retry-timeout", "1s")
	if _, err := os.Stat(outputPath); result.ExitCode == 0 || err == nil {
		t.Fatalf("result = %+v, file error = %v, expected a failure and no file", result, err)
	}
	if !strings.Contains(result.Stderr, "is damaged") {
		t.Errorf("error = %q, expected it to name the damage", result.Stderr)
	}
}

// The store's next sync finds that the segment is gone, and its open file has lost the last blocks.
func TestOnlyVoterRepairsItsStoreFromItsRaftLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0, func(options *devcluster.Options) { options.LogRetention = 3 * time.Second })
	voter := cluster.Nodes[0]
	cluster.RequireCommit("put", "key", "only copy")
	paths, _ := filepath.Glob(filepath.Join(voter.DataDirectory, "store/*/log/*.log"))
	segment, err := os.OpenFile(paths[len(paths)-1], os.O_WRONLY, 0)
	testutil.RequireNoError(t, err)
	defer segment.Close()
	status, err := segment.Stat()
	testutil.RequireNoError(t, err)
	_, err = segment.WriteAt(make([]byte, 16), status.Size()-16)
	testutil.RequireNoError(t, errors.Join(err, os.Remove(segment.Name())))
	testcluster.WaitUntil(t, "the voter repairs its store", func() bool {
		cluster.RunCommand("put", "other", "value")
		return strings.Contains(voter.ReadLogTail(), "repaired the store")
	})
	testcluster.WaitUntil(t, "the voter accepts a write", func() bool {
		return cluster.RunCommand("put", "other", "value").ExitCode == 0
	})
	cluster.RequireExit(0, "only copy", "get", "key", "--linearizable")
}
