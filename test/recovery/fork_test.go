package recovery_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// startWithImage starts a voter and a replica that retain little log. restoreImage rolls the stopped voter back.
func startWithImage(t *testing.T) (cluster *testcluster.Cluster, restoreImage func()) {
	cluster = testcluster.Start(t, 1, 1)
	cluster.RequireCommit("put", "key", "kept")
	killNodes(cluster)
	for _, node := range cluster.Nodes {
		node.Command = testcluster.ReplaceFlags(node.Command, "--log-retention", "1s")
	}
	restoreImage = saveMachineImage(t, cluster.Nodes[0])
	testcluster.StartNodes(t, cluster.Nodes...)
	return cluster, restoreImage
}

// trimLog writes until node has removed the segment of its log that holds the next write.
func trimLog(t *testing.T, cluster *testcluster.Cluster, node *devcluster.Node) {
	index := cluster.RequireCommit("put", "key", "current", "--endpoints", cluster.Nodes[0].HTTP)
	cluster.RequireSuccess("get", "key", "--min-index", index, "--endpoints", node.HTTP)
	segments, err := filepath.Glob(filepath.Join(node.DataDirectory, "store", "*", "log", "*.log"))
	testutil.RequireNoError(t, err)
	connection, value := cluster.NewClient(cluster.Nodes[0]), make([]byte, 256<<10)
	testcluster.WaitUntil(t, node.Name+" trims its log", func() bool {
		_, _ = rand.Read(value) // It never fails.
		_, err := connection.Put(t.Context(), "key", value)
		testutil.RequireNoError(t, err)
		_, err = os.Stat(segments[len(segments)-1])
		return errors.Is(err, os.ErrNotExist)
	})
	node.Stop() // Gossip keeps the recent blocks in memory.
	testcluster.StartNodes(t, node)
}

func waitForSnapshot(t *testing.T, cluster *testcluster.Cluster, node *devcluster.Node) {
	testcluster.WaitUntil(t, node.Name+" installs a snapshot", func() bool {
		status, err := cluster.NewClient(node).GetStatus(t.Context())
		return err == nil && status.SnapshotsInstalled > 0
	})
}

func listLostWrites(t *testing.T, node *devcluster.Node) []string {
	backups, err := filepath.Glob(filepath.Join(node.DataDirectory, "lost-writes-*"))
	testutil.RequireNoError(t, err)
	return backups
}

func TestReplicaThatWasDownThroughoutAForkSavesItsWrites(t *testing.T) {
	t.Parallel()
	for name, isForked := range map[string]bool{"fork": true, "no fork": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, restoreImage := startWithImage(t)
			voter, replica := cluster.Nodes[0], cluster.Nodes[1]
			lostIndex := cluster.RequireCommit("put", "other", "lost")
			cluster.RequireSuccess("wait", lostIndex)
			killNodes(cluster)
			if isForked {
				restoreImage()
			}
			testcluster.StartNodes(t, voter)
			trimLog(t, cluster, voter)
			testutil.RequireNoError(t, replica.Start())
			waitForSnapshot(t, cluster, replica)
			backups := listLostWrites(t, replica)
			if isSaved := len(backups) > 0; isSaved != isForked {
				t.Fatalf("backups = %q, expected one only after a fork", backups)
			} else if isSaved {
				cluster.RequireExit(0, "2 keys at index "+lostIndex, "backup", "verify", backups[0])
			}
		})
	}
}

func TestRolledBackVoterWithoutWritesOfItsOwnSavesNothing(t *testing.T) {
	t.Parallel()
	cluster, restoreImage := startWithImage(t)
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	trimLog(t, cluster, replica)
	voter.Kill()
	restoreImage()
	testutil.RequireNoError(t, voter.Start())
	waitForSnapshot(t, cluster, voter)
	testcluster.WaitUntil(t, "the voter stops voting", func() bool { return hasIncompleteLog(t, voter) })
	voter.Stop()
	vouchFor(cluster, voter)
	testcluster.StartNodes(t, voter)
	cluster.RequireCommit("put", "key", "after", "--retry-timeout", "1m")
	if backups := listLostWrites(t, voter); len(backups) > 0 {
		t.Errorf("backups = %q, expected none", backups)
	}
}

func TestVouchOfAForkedVoterContinuesFromTheLaterLog(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	voter.Kill()
	restoreImage := saveMachineImage(t, voter)
	testcluster.StartNodes(t, voter)
	var index uint64
	for connection := cluster.NewClient(voter); index < 300; {
		var err error
		index, err = connection.Put(t.Context(), "key", []byte("later"))
		testutil.RequireNoError(t, err)
	}
	cluster.RequireSuccess("wait", fmt.Sprint(index))
	killNodes(cluster)
	restoreImage()
	testcluster.StartNodes(t, voter)
	forkedIndex := cluster.RequireCommit("put", "key", "forked", "--endpoints", voter.HTTP)
	voter.Stop()
	vouchFor(cluster, voter)
	testcluster.StartNodes(t, replica, voter)
	cluster.RequireExit(0, "later", "get", "key", "--endpoints", voter.HTTP, "--min-index", fmt.Sprint(index))
	cluster.RequireExit(0, "at index "+forkedIndex, "backup", "verify",
		filepath.Join(voter.DataDirectory, "lost-writes-"+forkedIndex+".backup"))
}

// The voter is down, so only the diverged replica could supply the emptied one.
func TestDivergedReplicaSuppliesNoOtherReplica(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 2)
	voter, diverged, emptied := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	voter.Kill()
	restoreImage := saveMachineImage(t, voter)
	testcluster.StartNodes(t, voter)
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "lost", "--endpoints", voter.HTTP))
	killNodes(cluster)
	restoreImage()
	testcluster.StartNodes(t, voter)
	connection := cluster.NewClient(voter)
	for range 300 {
		_, err := connection.Put(t.Context(), "key", []byte("current"))
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, diverged.Start())
	testcluster.WaitUntil(t, "the replica records the divergence", func() bool {
		_, err := os.Stat(filepath.Join(diverged.DataDirectory, "diverged"))
		return err == nil
	})
	killNodes(cluster)
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(emptied.DataDirectory), diverged.Start(), emptied.Start()))
	testcluster.WaitUntil(t, "the emptied replica is in contact with the diverged one", func() bool {
		status, err := cluster.NewClient(emptied).GetStatus(t.Context())
		return err == nil && status.Counters.BytesReceived > 0
	})
	time.Sleep(3 * time.Second) // A shorter wait could only hide a download.
	if status, err := cluster.NewClient(emptied).GetStatus(t.Context()); err != nil || status.KnownCommitIndex > 1 {
		t.Errorf("KnownCommitIndex = %d (error %v), expected no block of the lost log", status.KnownCommitIndex, err)
	}
	testcluster.WaitUntil(t, "the restarted replica exports its divergence", func() bool {
		response, err := testutil.HTTPClient.Get("http://" + diverged.HTTP + "/metrics")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		metrics, _ := io.ReadAll(response.Body)
		return strings.Contains(string(metrics), "\nepilog_gossip_diverged 1\n")
	})
	testcluster.StartNodes(t, voter)
	index := cluster.RequireCommit("put", "other", "value", "--endpoints", voter.HTTP)
	cluster.RequireExit(0, "current", "get", "key", "--endpoints", emptied.HTTP, "--min-index", index,
		"--retry-timeout", "30s")
}

// The first replica follows a second cluster, which has run from an image of the voter, and then returns to the fleet.
func TestReplicaOfASecondClusterStopsNoOtherNode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 4)
	voter, diverged, healthy := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2:]
	putValues := func(value string, count int) (index uint64) {
		for connection := cluster.NewClient(voter); count > 0; count-- {
			var err error
			index, err = connection.Put(t.Context(), "key", []byte(value))
			testutil.RequireNoError(t, err)
		}
		return index
	}
	requireValue := func(value string, index uint64, nodes ...*devcluster.Node) {
		t.Helper()
		for _, node := range nodes {
			cluster.RequireExit(0, value, "get", "key", "--endpoints", node.HTTP, "--min-index", fmt.Sprint(index))
		}
	}
	killNodes(cluster)
	restoreImage := saveMachineImage(t, voter)
	testcluster.StartNodes(t, voter, diverged)
	requireValue("drill", putValues("drill", 200), diverged)
	// It keeps running, because only its gossip window offers the blocks to peers that have not asked for them.
	testutil.RequireNoError(t, cluster.SetIsolated(diverged.Name, true))
	voter.Kill()
	restoreImage()
	testcluster.StartNodes(t, append([]*devcluster.Node{voter}, healthy...)...)
	requireValue("production", putValues("production", 5), healthy...)

	testutil.RequireNoError(t, cluster.SetIsolated(diverged.Name, false))
	testcluster.WaitUntil(t, "the replica records the divergence", func() bool {
		_, err := os.Stat(filepath.Join(diverged.DataDirectory, "diverged"))
		return err == nil || hasIncompleteLog(t, voter)
	})
	// The log passes the position of the diverged replica's last block, which its peers have pulled.
	for range 10 {
		requireValue("production", putValues("production", 30), healthy...)
		time.Sleep(200 * time.Millisecond)
	}
	cluster.RequireExit(7, "differs from the cluster's", "get", "key", "--endpoints", diverged.HTTP, "--timeout", "1s")
}

// startForkWithoutLeader leaves two groups of replicas in contact, with the values "lost" and "current" of a key, and
// the voter stopped. index is that of the current value, which writeCount writes follow.
func startForkWithoutLeader(
	t *testing.T, divergedCount, healthyCount, writeCount int,
) (cluster *testcluster.Cluster, diverged, healthy []*devcluster.Node, index string) {
	cluster = testcluster.Start(t, 1, divergedCount+healthyCount)
	voter, diverged, healthy := cluster.Nodes[0], cluster.Nodes[1:1+divergedCount], cluster.Nodes[1+divergedCount:]
	putValues := func(value string, count int, readers []*devcluster.Node) (firstIndex string) {
		firstIndex = cluster.RequireCommit("put", "key", value, "--endpoints", voter.HTTP)
		for connection := cluster.NewClient(voter); count > 0; count-- {
			_, err := connection.Put(t.Context(), "other", nil)
			testutil.RequireNoError(t, err)
		}
		lastIndex := cluster.RequireCommit("put", "other", "last", "--endpoints", voter.HTTP)
		for _, node := range readers {
			cluster.RequireExit(0, value, "get", "key", "--endpoints", node.HTTP, "--min-index", lastIndex)
		}
		return firstIndex
	}
	killNodes(cluster)
	restoreImage := saveMachineImage(t, voter)
	testcluster.StartNodes(t, append([]*devcluster.Node{voter}, diverged...)...)
	putValues("lost", 10, diverged)
	voter.Kill()
	time.Sleep(time.Second) // The replicas exchange the last heartbeat.
	for _, node := range diverged {
		testutil.RequireNoError(t, cluster.SetIsolated(node.Name, true))
	}
	restoreImage()
	testcluster.StartNodes(t, append([]*devcluster.Node{voter}, healthy...)...)
	index = putValues("current", writeCount, healthy)
	voter.Kill()
	for _, node := range diverged {
		testutil.RequireNoError(t, cluster.SetIsolated(node.Name, false))
	}
	return cluster, diverged, healthy, index
}

func TestContradictedReplicaRefusesReadsWhileNoLeaderAnswers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ divergedCount, healthyCount, writeCount int }{
		"minority far behind":   {1, 2, 400},
		"majority nearly level": {3, 1, 80},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, diverged, healthy, index := startForkWithoutLeader(t,
				test.divergedCount, test.healthyCount, test.writeCount)
			for _, node := range diverged {
				testcluster.WaitUntil(t, node.Name+" raises an alarm", func() bool {
					status, err := cluster.NewClient(node).GetStatus(t.Context())
					return err == nil && strings.Contains(strings.Join(status.Alarms, " "), "contradicts")
				})
			}
			arguments := []string{"get", "key", "--endpoints", diverged[0].HTTP, "--retry-timeout", "1s"}
			cluster.RequireExit(7, "contradicts", arguments...)
			cluster.RequireExit(7, "contradicts", append(arguments, "--min-index", index)...)
			follower := cluster.NewFollower("follower", cluster.AdminToken, diverged[0].HTTP)
			testutil.RequireNoError(t, follower.Start())
			testcluster.WaitUntil(t, "the follower is refused, or follows the replica", func() bool {
				log := follower.ReadLogTail()
				return strings.Contains(log, "contradicts") || strings.Contains(log, "following an upstream")
			})
			if log := follower.ReadLogTail(); strings.Contains(log, "following an upstream") {
				t.Errorf("the contradicted replica passes its log on:\n%s", log)
			}
			cluster.RequireSuccess("backup", "--allow-stale", "--endpoints", diverged[0].HTTP,
				"--output", filepath.Join(t.TempDir(), "backup"))
			for _, node := range healthy {
				cluster.RequireExit(0, "current", "get", "key", "--endpoints", node.HTTP, "--min-index", index)
			}
		})
	}
}
