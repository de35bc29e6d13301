package cli_test

import (
	"fmt"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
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
	testutil.ExpectFailure(t, "A conditional apply misses a deleted expiring key after an unmark", func() error {
		result := cluster.RunCommand("apply", "--prefix", "p/", path, "--if-unchanged-since", index)
		if result.ExitCode != 4 {
			return fmt.Errorf("exit code = %d, expected 4", result.ExitCode)
		}
		return nil
	})
}
