package recovery_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// The surviving voter is behind the replica, which is down until the new leader has acknowledged a write.
func TestVouchStartsAHistoryThatOutranksTheLostWrites(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 1)
	lost, vouched, survivor, replica := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2], cluster.Nodes[3]
	keptIndex := cluster.RequireCommit("put", "kept", "value", "--request-id", "before-vouch")
	cluster.RequireSuccess("wait", keptIndex)
	survivor.Kill()
	var lostIndex string
	for range 30 {
		lostIndex = cluster.RequireCommit("put", "key", "lost", "--endpoints", lost.HTTP, "--retry-timeout", "1m")
	}
	cluster.RequireSuccess("get", "key", "--endpoints", replica.HTTP, "--min-index", lostIndex)
	killNodes(cluster)
	testutil.RequireNoError(t, os.RemoveAll(vouched.DataDirectory))

	cluster.RequireSuccess("member", "vouch", "--yes", "--config", getConfigPath(vouched),
		"--data-dir", vouched.DataDirectory)
	testcluster.StartNodes(t, vouched, survivor)
	index := cluster.RequireCommit("put", "key", "current", "--endpoints", survivor.HTTP, "--retry-timeout", "1m")
	if parseIndex(t, index) <= parseIndex(t, lostIndex) {
		t.Fatalf("index %s after the vouch, expected one beyond the lost index %s", index, lostIndex)
	}

	// The lost voter returns with its longer log.
	testcluster.StartNodes(t, replica, lost)
	cluster.RequireSuccess("wait", index, "--timeout", "1m")
	for _, node := range cluster.Nodes {
		cluster.RequireExit(0, "current", "get", "key", "--endpoints", node.HTTP, "--min-index", index)
		cluster.RequireExit(0, "value", "get", "kept", "--endpoints", node.HTTP, "--min-index", keptIndex)
		if result := cluster.RunCommand("get", "key", "--endpoints", node.HTTP, "--min-index", lostIndex); !strings.
			Contains(result.Stderr, "was lost when a vouch") {
			t.Errorf("%s answers a lost index with %+v, expected history_mismatch", node.Name, result)
		}
	}
	cluster.RequireExit(0, "index "+keptIndex+"\n", "put", "kept", "value", "--request-id", "before-vouch")
	cluster.RequireSuccess("verify")

	saved := filepath.Join(replica.DataDirectory, "lost-writes-"+lostIndex+".backup")
	cluster.RequireExit(0, "2 keys at index "+lostIndex, "backup", "verify", saved)
	hasAlarm := func() bool { return strings.Contains(cluster.RunCommand("status", "--json").Stdout, saved) }
	testcluster.WaitUntil(t, "the status names the saved writes", hasAlarm)
	testutil.RequireNoError(t, os.Remove(saved))
	testcluster.WaitUntil(t, "the alarm ends", func() bool { return !hasAlarm() })
}

func parseIndex(t *testing.T, text string) uint64 {
	index, err := strconv.ParseUint(text, 10, 64)
	testutil.RequireNoError(t, err)
	return index
}

// loseRevocation stops a cluster in which only the replica has applied the revocation of secret,
// and vouches for the voter.
func loseRevocation(t *testing.T) (cluster *testcluster.Cluster, secret string) {
	cluster = testcluster.Start(t, 1, 1)
	voter := cluster.Nodes[0]
	secret = strings.TrimSpace(cluster.RequireSuccess("token", "create", "leaked", "--write", "app/"))
	voter.Kill()
	restoreImage := saveMachineImage(t, voter)
	testcluster.StartNodes(t, voter)
	cluster.RequireSuccess("token", "revoke", "leaked")
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "newest"))
	voter.Kill()
	restoreImage()
	cluster.RequireSuccess("member", "vouch", "--yes", "--config", getConfigPath(voter),
		"--data-dir", voter.DataDirectory)
	return cluster, secret
}

func TestVouchKeepsWhatAReachableReplicaHolds(t *testing.T) {
	t.Parallel()
	cluster, secret := loseRevocation(t)
	voter := cluster.Nodes[0]
	testcluster.StartNodes(t, voter)
	cluster.RequireExit(0, "newest", "get", "key", "--endpoints", voter.HTTP, "--linearizable")
	cluster.RequireExit(5, "revoked", "put", "app/key", "1", "--token", secret, "--endpoints", voter.HTTP)
}

func TestVouchKeepsARevocationThatOnlyAStoppedReplicaHolds(t *testing.T) {
	t.Parallel()
	cluster, secret := loseRevocation(t)
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	replica.Kill()
	testcluster.StartNodes(t, voter)
	testcluster.StartNodes(t, replica)
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "current"))
	testcluster.WaitUntil(t, "the leader repeats the revocation", func() bool {
		return !strings.Contains(cluster.RequireSuccess("token", "list", "--endpoints", voter.HTTP), "leaked")
	})
	cluster.RequireExit(5, "revoked", "put", "app/key", "1", "--token", secret, "--endpoints", voter.HTTP)
	cluster.RequireExit(0, "repeat the revocation of token leaked", "audit", "--endpoints", voter.HTTP)
}

func TestVouchResumesWritesWithoutAnyRaftLog(t *testing.T) {
	t.Parallel()
	for name, removedPath := range map[string]string{"stores kept": "raft", "only the replica has data": "."} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, 3, 1)
			vouched, lost := cluster.Nodes[:2], cluster.Nodes[2]
			cluster.RequireSuccess("wait", cluster.RequireCommit("put", "kept", "value"))
			for _, voter := range cluster.Nodes[:3] {
				voter.Kill()
			}
			for _, voter := range vouched {
				testutil.RequireNoError(t, os.RemoveAll(filepath.Join(voter.DataDirectory, removedPath)))
				cluster.RequireSuccess("member", "vouch", "--yes", "--config", getConfigPath(voter),
					"--data-dir", voter.DataDirectory)
			}
			testcluster.StartNodes(t, vouched...)
			index := cluster.RequireCommit("put", "key", "new", "--endpoints", vouched[0].HTTP, "--retry-timeout", "1m")
			testcluster.StartNodes(t, lost)
			cluster.RequireSuccess("wait", index, "--timeout", "1m")
			for _, node := range cluster.Nodes {
				cluster.RequireExit(0, "value", "get", "kept", "--endpoints", node.HTTP, "--min-index", index)
			}
		})
	}
}

func TestVouchWithoutARaftLogDoesNotCountAMemberThatNeverRan(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	voter := cluster.Nodes[0]
	cluster.RequireSuccess("member", "add", "voter-2", "--dir", devcluster.BuildDeploymentPath(cluster.Directory),
		"--address", testcluster.FormatAddress(testcluster.ReservePorts(t)))
	voter.Stop()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(voter.DataDirectory, "raft")))
	cluster.RequireSuccess("member", "vouch", "--yes", "--config", getConfigPath(voter),
		"--data-dir", voter.DataDirectory)
	testcluster.StartNodes(t, voter)
	cluster.RequireCommit("put", "key", "value", "--retry-timeout", "1m")
	cluster.RequireExit(0, "learner", "member", "list")
}
