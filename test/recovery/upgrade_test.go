package recovery_test

import (
	"archive/zip"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// startFirstReleaseVoter starts a voter on testdata/first-release.zip, which holds the store and the
// caught-up file of a single voter of commit b42310f. journal/upgrade-from-format-1.md lists its
// commits. The archive has no private key and no Raft log, so the voter gets a new bundle and is
// vouched for. It has no peers, because their stored addresses would be ports that no test has reserved.
func startFirstReleaseVoter(t *testing.T) *testcluster.Cluster {
	t.Helper()
	archive, err := zip.OpenReader("testdata/first-release.zip")
	testutil.RequireNoError(t, err)
	defer archive.Close()
	cluster := testcluster.Start(t, 1, 0)
	voter := cluster.Nodes[0]
	voter.Kill()
	testutil.RequireNoError(t, errors.Join(
		os.RemoveAll(filepath.Join(voter.DataDirectory, "store")),
		os.RemoveAll(filepath.Join(voter.DataDirectory, "caught-up")),
		os.CopyFS(voter.DataDirectory, archive),
	))
	cluster.RequireSuccess("member", "vouch", "--yes", "--config", getConfigPath(voter),
		"--data-dir", voter.DataDirectory)
	cluster.Environment = append(cluster.Environment, "EPILOG_TOKEN=secret-of-operator")
	testcluster.StartNodes(t, voter)
	return cluster
}

func TestRecordsOfTheFirstReleaseStayInForce(t *testing.T) {
	t.Parallel()
	cluster := startFirstReleaseVoter(t)
	cluster.RequireExit(6, "incident", "put", "frozen/a", "1")
	cluster.RequireExit(6, "guard", "put", "routes/a", "")
	cluster.RequireCommit("put", "bot/a", "1", "--token", "secret-of-bot")
	cluster.RequireExit(5, "may not write", "put", "other", "1", "--token", "secret-of-bot")
	cluster.RequireExit(5, "revoked", "put", "other", "1", "--token", "secret-of-revoked")
	cluster.RequireExit(0, "index 6\n", "put", "first", "1", "--request-id", "in-checkpoint")
	cluster.RequireExit(0, "index 13\n", "put", "second", "2", "--request-id", "in-log")
	cluster.RequireExit(0, `"retired":true`, "site", "list", "--json")
	cluster.RequireExit(0, "restored index 7", "rollback", "--prefix", "routes/", "--to", "previous", "--yes")
	cluster.RequireExit(0, "blue", "get", "routes/a", "--linearizable")
}
