package recovery_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/test/testcluster"
)

func getConfigPath(node *devcluster.Node) string {
	return node.Command[slices.Index(node.Command, "--config")+1]
}

func TestCopyingBundlesAgainIsHarmless(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 3, 0)
	for _, voter := range cluster.Nodes {
		// This replaces the file by the one that `epilog init` wrote.
		testutil.RequireNoError(
			t,
			consensus.PrepareBootstrap(filepath.Join(filepath.Dir(getConfigPath(voter)), "witness")),
		)
	}
	cluster.RequireCommit("put", "key", "before")
	killNodes(cluster)
	testcluster.StartNodes(t, cluster.Nodes...)
	cluster.RequireCommit("put", "key", "after")
}

func TestWitnessDirectoryKeepsBundleUnchanged(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	voter := cluster.Nodes[0]
	voter.Kill()
	inBundle := filepath.Join(filepath.Dir(getConfigPath(voter)), "witness.current")
	testutil.RequireNoError(t, errors.Join(os.Mkdir(voter.DataDirectory+"-witness", 0o700),
		os.Rename(inBundle, filepath.Join(voter.DataDirectory+"-witness", "witness.current"))))
	testcluster.StartNodes(t, voter)
	cluster.RequireCommit("put", "key", "value")
	if _, err := os.Stat(inBundle); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("stat %s = %v, expected no file", inBundle, err)
	}
}

// Vouching for an older directory loses a write that the replica has applied.
func TestDivergedReplicaStopsAnswering(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	backup := filepath.Join(t.TempDir(), "backup")
	waitForBody := func(expected string) {
		t.Helper()
		testcluster.WaitUntil(t, "the replica answers with "+expected, func() bool {
			request, err := http.NewRequest(http.MethodGet, "http://"+replica.HTTP+"/readyz", nil)
			testutil.RequireNoError(t, err)
			response, err := http.DefaultClient.Do(request)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			return err == nil && strings.Contains(string(body), expected)
		})
	}
	voter.Kill()
	testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(voter.DataDirectory)))
	testcluster.StartNodes(t, voter)
	index := cluster.RequireCommit("put", "key", "lost", "--endpoints", voter.HTTP)
	cluster.RequireSuccess("get", "key", "--endpoints", replica.HTTP, "--min-index", index)
	voter.Kill()
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(voter.DataDirectory), os.Rename(backup, voter.DataDirectory)))
	cluster.RequireSuccess(
		"member",
		"vouch",
		"--yes",
		"--config",
		getConfigPath(voter),
		"--data-dir",
		voter.DataDirectory,
	)
	// A node that returns with fewer blocks would fetch the lost ones from the replica.
	replica.Kill()
	testcluster.StartNodes(t, voter)
	for range 50 {
		cluster.RequireCommit("put", "key", "current", "--endpoints", voter.HTTP)
	}
	replica.Command = append(replica.Command, "--serve-stale-on-start")
	testutil.RequireNoError(t, replica.Start())
	waitForBody("differs from the cluster's")
	cluster.RequireExit(7, "differs from the cluster's", "get", "key", "--endpoints", replica.HTTP, "--timeout", "1s")

	testcluster.WaitUntil(t, "the replica records the divergence", func() bool {
		_, err := os.Stat(filepath.Join(replica.DataDirectory, "diverged"))
		return err == nil
	})
	killNodes(cluster)
	replica.Command = append(replica.Command, "--max-staleness", "1ms") // It must not prevent the backup.
	testutil.RequireNoError(t, replica.Start())
	waitForBody("differs from the cluster's")

	backupCommand := []string{"backup", "--output", "site.backup", "--endpoints", replica.HTTP, "--retry-timeout", "1s"}
	cluster.RequireExit(7, "differs from the cluster's", backupCommand...)
	cluster.RequireExit(7, "differs from the cluster's", append(backupCommand, "--allow-stale", "--min-index", "1")...)
	cluster.RequireExit(0, "1 key at index "+index, append(backupCommand, "--allow-stale")...)

	replica.Kill()
	replica.Command = testcluster.ReplaceFlags(replica.Command, "--max-staleness", "0s")
	testutil.RequireNoError(t, os.RemoveAll(replica.DataDirectory))
	testcluster.StartNodes(t, voter, replica)
	cluster.RequireExit(0, "current", "get", "key", "--endpoints", replica.HTTP)
}
