package cli_test

import (
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestIfUnchangedSinceDetectsADeletionAfterAnUnmark(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	path := cluster.WriteFile("feed.csv", "key,value,ttl\na,1,\nown,1,1h\n")
	cluster.RequireSuccess("apply", "--prefix", "p/", path)
	index := cluster.RequireCommit("put", "other", "1")
	cluster.RequireSuccess("history", "unmark", "--prefix", "p/", "--yes")
	cluster.RequireSuccess("del", "p/own")
	cluster.RequireExit(4, "has changed", "apply", "--prefix", "p/", path, "--if-unchanged-since", index)

	// The review may also follow the unmark.
	cluster.RequireSuccess("apply", "--prefix", "p/", path)
	index = cluster.RequireCommit("history", "unmark", "--prefix", "p/", "--yes")
	cluster.RequireSuccess("del", "p/own")
	cluster.RequireExit(4, "has changed", "apply", "--prefix", "p/", path, "--if-unchanged-since", index)
}
