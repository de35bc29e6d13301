package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestCommandsSyncTheirFilesBeforeTheyExit(t *testing.T) {
	t.Parallel()
	disk, cluster := powerloss.NewDisk(t), testcluster.Start(t, 1, 0)
	cluster.RequireCommit("put", "routes/a", "pool-1")
	voter, sourceDeployment := cluster.Nodes[0], devcluster.BuildDeploymentPath(cluster.Directory)
	voters := cluster.WriteFile("voters.csv", "name,address\nv1,"+voter.Peer)
	config := filepath.Join(bundle.BuildPath(sourceDeployment, voter.Name), bundle.ConfigFile)
	cluster.WorkingDirectory = disk.Root
	runCommand := func(arguments ...string) {
		t.Helper()
		if len(disk.RecordSyncs(func() { cluster.RequireSuccess(arguments...) })) == 0 {
			t.Fatalf("epilog %q synced nothing, expected it to write to the observed directory", arguments)
		}
		if paths := disk.TakeSnapshot().ListUnsynced(); len(paths) > 0 {
			t.Fatalf("epilog %q exited with %q unsynced", arguments, paths)
		}
	}
	runCommand("init", "--dir", "new/deployment", "--voters", voters)
	runCommand("member", "found", "--config", "new/deployment/nodes/v1/epilog.yaml", "--data-dir", "new/data")
	runCommand("cert", "renew", "v1", "--dir", "new/deployment")
	runCommand("cert", "tls", "server", "--host", "server.example.net", "--dir", "new/deployment")
	for _, stage := range []string{"prepare", "activate", "finish"} {
		runCommand("cert", "rotate-ca", stage, "--dir", "new/deployment")
	}
	runCommand("export", "--prefix", "routes/", "--output", "routes.json")
	runCommand("render", "--prefix", "routes/", "--format", "haproxy-map", "--output", "routes.map", "--once")
	runCommand("backup", "--output", "state.backup")
	runCommand("restore", "plan", "state.backup", "--output", "plan.json")
	voter.Kill()
	restore := []string{"restore", "state.backup", "--plan", "plan.json", "--config", config, "--data-dir", "data"}
	runCommand(restore...)
	runCommand(append(restore, "--overwrite")...) // It must keep the replaced data too.
}

// startOnDisk starts a cluster whose bundles and data are on disk.
func startOnDisk(t *testing.T, disk *powerloss.Disk, voterCount, replicaCount int) *testcluster.Cluster {
	return testcluster.Start(t, voterCount, replicaCount, func(options *devcluster.Options) {
		options.Directory = disk.Root
	})
}

func TestAcknowledgedWriteSurvivesPowerLossOfEveryVoter(t *testing.T) {
	t.Parallel()
	disk := powerloss.NewDisk(t)
	cluster := startOnDisk(t, disk, 3, 0)
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "old"))
	cluster.RequireCommit("put", "key", "acknowledged")
	killNodes(cluster)
	disk.CutPower()
	testcluster.StartNodes(t, cluster.Nodes...)
	index := cluster.RequireCommit("put", "other", "value")
	cluster.RequireExit(0, "acknowledged", "get", "key", "--min-index", index)
}

// A replica's state can be fetched again, but a site that restarts while cut off has only its own.
func TestReplicaServesStaleStateAfterPowerLoss(t *testing.T) {
	t.Parallel()
	disk := powerloss.NewDisk(t)
	cluster := startOnDisk(t, disk, 1, 1)
	replica := cluster.Nodes[1]
	// The second write follows the sync that records the first catch-up.
	for _, value := range []string{"old", "newest"} {
		cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", value))
		testcluster.WaitUntil(t, "the replica syncs value "+value, func() bool {
			image := disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced)
			defer os.RemoveAll(image)
			return readStoredValue(t, strings.Replace(replica.DataDirectory, disk.Root, image, 1), "key") == value
		})
	}
	testcluster.WaitUntil(t, "the replica syncs its files outside the store", func() bool {
		_, err := os.Stat(filepath.Join(replica.DataDirectory, "caught-up"))
		return err == nil && !slices.ContainsFunc(disk.TakeSnapshot().ListUnsynced(), func(path string) bool {
			path = filepath.Join(disk.Root, path)
			isCache := filepath.Base(path) == node.CatchupDirectoryName
			return filepath.Dir(path) == replica.DataDirectory && !isCache
		})
	})
	killNodes(cluster)
	disk.CutPower()
	replica.Command = append(replica.Command, "--serve-stale-on-start")
	testcluster.StartNodes(t, replica)
	cluster.RequireExit(0, "newest", "get", "key", "--endpoints", replica.HTTP)
}

func readStoredValue(t *testing.T, dataDirectory, key string) string {
	state, err := store.Open(store.Options{Directory: filepath.Join(dataDirectory, node.StoreDirectoryName)})
	testutil.RequireNoError(t, err)
	defer state.Close()
	view := state.Acquire()
	defer view.Release()
	value, _, _ := view.Get([]byte(key))
	return string(value.Decode())
}
