package recovery_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestReplicaCatchesUpPastADamagedBlockOfItsOnlySource(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, replica, value := cluster.Nodes[0], cluster.Nodes[1], "abcdefghijklmnopqrstuvwxyz"
	replica.Stop()
	cluster.RequireCommit("put", "key", value)
	index := cluster.RequireCommit("put", "later", "1")
	voter.Stop() // Gossip forgets the blocks.
	testcluster.StartNodes(t, voter)
	paths, _ := filepath.Glob(filepath.Join(voter.DataDirectory, "store", "*", "log", "*.log")) // It is valid.
	content, err := os.ReadFile(paths[0])
	testutil.RequireNoError(t, err)
	file, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	testutil.RequireNoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{value[0] ^ 1}, int64(bytes.Index(content, []byte(value))))
	testutil.RequireNoError(t, err)

	testcluster.StartNodes(t, replica)
	cluster.RequireExit(0, value, "get", "key", "--endpoints", replica.HTTP, "--min-index", index)
}
