package recovery_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// requireEqualExport commits a write, and then compares every key of each follower with the first voter's.
func requireEqualExport(t *testing.T, cluster *testcluster.Cluster, followers ...*devcluster.Node) {
	t.Helper()
	cluster.Environment = append(cluster.Environment, "EPILOG_RETRY_TIMEOUT=1m")
	index := cluster.RequireCommit("put", "last", "value", "--endpoints", cluster.Nodes[0].HTTP)
	expected := cluster.RequireSuccess("export", "--endpoints", cluster.Nodes[0].HTTP)
	for _, follower := range followers {
		cluster.RequireSuccess("get", "last", "--min-index", index, "--endpoints", follower.HTTP)
		if actual := cluster.RequireSuccess("export", "--endpoints", follower.HTTP); actual != expected {
			t.Errorf("%s exports %.300q, expected %.300q", follower.Name, actual, expected)
		}
	}
}

func listStoreFiles(t *testing.T, node *devcluster.Node, directory string) (paths []string) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "store", "*", directory, "*"))
	testutil.RequireNoError(t, err)
	return paths
}

func flipMiddleBits(t *testing.T, paths []string) {
	flippedCount := 0
	for _, path := range paths {
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil { // A running node may have removed it.
			stat, _ := file.Stat()
			middle := []byte{0}
			if _, err := file.ReadAt(middle, stat.Size()/2); err == nil {
				_, err = file.WriteAt([]byte{^middle[0]}, stat.Size()/2)
				testutil.RequireNoError(t, err)
				flippedCount++
			}
			file.Close()
		}
	}
	if flippedCount == 0 {
		t.Fatalf("none of the files %q has a byte to damage", paths)
	}
}

func TestFollowerRecoversFromAnOldEmptyOrDamagedDisk(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	voter := cluster.Nodes[0]
	cluster.RequireCommit("put", "early", strings.Repeat("value", 1000))
	old := cluster.StartFollower("old", voter)
	old.Stop()
	// A snapshot makes its source keep the log after it for minutes, so no follower runs until the log is trimmed.
	voter.Stop()
	voter.Command = testcluster.ReplaceFlags(voter.Command, "--log-retention", "1s")
	testcluster.StartNodes(t, voter)
	trimLog(t, cluster, voter)
	damagedChunks, damagedLog := cluster.StartFollower("chunks", voter), cluster.StartFollower("log", voter)
	requireEqualExport(t, cluster, damagedChunks, damagedLog)

	listManifests := func(node *devcluster.Node) (contents []string) {
		for _, path := range listStoreFiles(t, node, "manifests") {
			if content, err := os.ReadFile(path); err == nil {
				contents = append(contents, string(content))
			}
		}
		return contents
	}
	installed := listManifests(damagedChunks)
	testcluster.WaitUntil(t, "the follower writes the voter's checkpoint", func() bool {
		cluster.RequireCommit("put", "key", "more")
		own := slices.DeleteFunc(listManifests(damagedChunks), func(text string) bool {
			return slices.Contains(installed, text)
		})
		return len(listStoreFiles(t, damagedChunks, "chunks")) > 0 &&
			slices.ContainsFunc(listManifests(voter), func(text string) bool { return slices.Contains(own, text) })
	})
	damagedChunks.Kill()
	damagedLog.Kill()
	flipMiddleBits(t, listStoreFiles(t, damagedChunks, "chunks"))
	flipMiddleBits(t, listStoreFiles(t, damagedLog, "log"))
	testcluster.StartNodes(t, old, damagedChunks, damagedLog)
	empty := cluster.StartFollower("empty", old)
	requireEqualExport(t, cluster, old, damagedChunks, damagedLog, empty)
	waitForSnapshot(t, cluster, old)
	waitForSnapshot(t, cluster, empty)
}

// The cluster has no checkpoint yet, so the request for one must pass the follower in between.
func TestRunningFollowerReplacesItsRemovedFiles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	follower := cluster.StartFollower("follower", cluster.StartFollower("upstream", cluster.Nodes[0]))
	cluster.RequireCommit("put", "key", "value")
	requireEqualExport(t, cluster, follower)
	for _, path := range listStoreFiles(t, follower, "log") {
		testutil.RequireNoError(t, errors.Join(os.Truncate(path, 0), os.Remove(path)))
	}
	waitForSnapshot(t, cluster, follower)
	requireEqualExport(t, cluster, follower)
}

func buildIsolationPath(follower *devcluster.Node) string {
	return follower.DataDirectory + ".isolated"
}

// loseFollowersWrite leaves a follower with a write and a revocation that the rolled-back, stopped voter lacks.
func loseFollowersWrite(
	t *testing.T, losesToken bool,
) (cluster *testcluster.Cluster, follower *devcluster.Node, lostIndex string) {
	cluster = testcluster.Start(t, 1, 0)
	voter := cluster.Nodes[0]
	cluster.RequireCommit("put", "key", "kept")
	cluster.RequireSuccess("token", "create", "leaked", "--read", "key", "--yes")
	voter.Kill()
	restoreImage := saveMachineImage(t, voter)
	testcluster.StartNodes(t, voter)
	token := cluster.AdminToken
	if losesToken {
		token = strings.TrimSpace(cluster.RunCommand("token", "create", "servers", "--admin", "--yes").Stdout)
	}
	follower = cluster.NewFollower("follower", token, voter.HTTP)
	follower.Command = append(follower.Command, "--isolation-file", buildIsolationPath(follower))
	testcluster.StartNodes(t, follower)
	cluster.RequireSuccess("token", "revoke", "leaked")
	// The rolled-back voter needs about as long as these writes take to pass the follower's sequence again, and
	// only then can it replace the follower's state. A process for each write would prolong that on a slow host.
	connection := cluster.NewClient(voter)
	for range 20 {
		index, err := connection.Put(t.Context(), "key", []byte("lost"))
		testutil.RequireNoError(t, err)
		lostIndex = strconv.FormatUint(index, 10)
	}
	cluster.RequireSuccess("get", "key", "--min-index", lostIndex, "--endpoints", follower.HTTP)
	voter.Kill()
	restoreImage()
	return cluster, follower, lostIndex
}

func TestVouchKeepsWhatARunningFollowerHolds(t *testing.T) {
	t.Parallel()
	requireVouchKeepsFollowersWrite(t, false)
}

func TestVouchKeepsWhatAFollowerWithALostTokenHolds(t *testing.T) {
	t.Parallel()
	requireVouchKeepsFollowersWrite(t, true)
}

func requireVouchKeepsFollowersWrite(t *testing.T, losesToken bool) {
	cluster, follower, index := loseFollowersWrite(t, losesToken)
	testcluster.WaitUntil(t, "the follower is stale", func() bool {
		return cluster.RunCommand("get", "key", "--endpoints", follower.HTTP, "--retry-timeout", "1ms",
			"--max-staleness", "3s").ExitCode != 0
	})
	vouchFor(cluster, cluster.Nodes[0])
	testcluster.StartNodes(t, cluster.Nodes[0])
	cluster.RequireExit(0, "lost", "get", "key", "--endpoints", cluster.Nodes[0].HTTP, "--min-index", index)
}

func TestVouchOfAnEmptyOnlyVoterContinuesFromItsFollower(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	voter := cluster.Nodes[0]
	follower := cluster.StartFollower("follower", voter)
	index := cluster.RequireCommit("put", "key", "kept")
	cluster.RequireSuccess("get", "key", "--min-index", index, "--endpoints", follower.HTTP)
	voter.Kill()
	testutil.RequireNoError(t, os.RemoveAll(voter.DataDirectory))
	vouchFor(cluster, voter)
	testcluster.StartNodes(t, voter)
	cluster.RequireExit(0, "kept", "get", "key", "--endpoints", voter.HTTP, "--min-index", index)
}

func TestFollowerTakesTheHistoryOfAVouch(t *testing.T) {
	t.Parallel()
	cluster, follower, lostIndex := loseFollowersWrite(t, false)
	testutil.RequireNoError(t, os.WriteFile(buildIsolationPath(follower), nil, 0o600)) // It would supply its writes.
	vouchFor(cluster, cluster.Nodes[0])
	testcluster.StartNodes(t, cluster.Nodes[0])
	testutil.RequireNoError(t, os.Remove(buildIsolationPath(follower)))
	requireEqualExport(t, cluster, follower)
	if result := cluster.RunCommand("get", "key", "--endpoints", follower.HTTP, "--min-index", lostIndex); !strings.
		Contains(result.Stderr, "was lost when a vouch") {
		t.Errorf("a read at the lost index = %+v, expected history_mismatch", result)
	}
	cluster.RequireExit(0, "at index "+lostIndex, "backup", "verify",
		filepath.Join(follower.DataDirectory, "lost-writes-"+lostIndex+".backup"))
	testcluster.WaitUntil(t, "the leader repeats the revocation that only the follower has", func() bool {
		return !strings.Contains(cluster.RequireSuccess("token", "list"), "leaked")
	})
}

// The voter does not know that it was rolled back, so it confirms a position before the follower's.
func TestFollowerOfAForkedClusterNeverReportsItsLostWriteAsCurrent(t *testing.T) {
	t.Parallel()
	cluster, follower, _ := loseFollowersWrite(t, false)
	forkedAt := time.Now()
	testcluster.StartNodes(t, cluster.Nodes[0])
	testcluster.WaitUntil(t, "the follower takes the cluster's state", func() bool {
		maxStaleness := time.Since(forkedAt) / 2
		result := cluster.RunCommand("get", "key", "--endpoints", follower.HTTP, "--retry-timeout", "1ms",
			"--max-staleness", maxStaleness.String())
		if strings.Contains(result.Stdout, "lost") {
			t.Fatalf("the follower serves the lost write within a staleness of %v", maxStaleness)
		}
		return strings.Contains(result.Stdout, "kept")
	})
	if backups := listLostWrites(t, follower); len(backups) != 1 {
		t.Errorf("backups = %q, expected one", backups)
	}
}

func TestFollowersCatchUpAfterAuthorityRotation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.Environment = append(cluster.Environment, "EPILOG_DIR="+devcluster.BuildDeploymentPath(cluster.Directory))
	running := cluster.StartFollower("running", cluster.Nodes[0])
	behind := cluster.StartFollower("behind", cluster.Nodes[0])
	behind.Stop()
	for _, stage := range []string{"prepare", "activate", "finish"} {
		cluster.RequireCommit("put", "before-"+stage, "value")
		cluster.RequireSuccess("cert", "rotate-ca", stage)
		testcluster.WaitUntil(t, "the voter loads stage "+stage, func() bool {
			return cluster.RunCommand("cert", "check").ExitCode == 0
		})
	}
	testcluster.StartNodes(t, behind)
	requireEqualExport(t, cluster, running, behind)
}
