package recovery_test

import (
	"os"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestNodeRefusesUnsafeDataDirectory(t *testing.T) {
	t.Parallel()
	previous, current := testcluster.Start(t, 1, 1), testcluster.Start(t, 1, 1)
	replica := current.Nodes[1]
	anyPorts := []string{"--http", "127.0.0.1:0", "--resp", "127.0.0.1:0", "--etcd", "127.0.0.1:0"}
	current.RequireExit(1, "in use by a running node", testcluster.ReplaceFlags(replica.Command[1:], anyPorts...)...)

	killNodes(previous)
	previous.RequireExit(1, "could not detect a rollback",
		testcluster.ReplaceFlags(previous.Nodes[0].Command[1:], "--data-dir", previous.Directory)...)

	replica.Kill()
	testutil.RequireNoError(t, os.RemoveAll(replica.DataDirectory))
	testutil.RequireNoError(t, os.Rename(previous.Nodes[1].DataDirectory, replica.DataDirectory))
	current.RequireExit(1, "belongs to cluster", replica.Command[1:]...)
}
