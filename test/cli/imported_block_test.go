package cli_test

import (
	"fmt"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestImportedBlockOutlastsAPermanentEntry(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "b/", "a: feed\nb: feed\n")
	cluster.RequireSuccess("import", "--prefix", "b/", "--ttl", "1h", cluster.WriteFile("blocks.yaml", "a: incident\n"))
	requireKeys(t, cluster, "b/", "a=feed b=feed")
	applyText(cluster, "b/", "b: feed\n")
	testutil.ExpectFailure(t, "An imported block ends when a feed drops its permanent entry", func() error {
		if result := cluster.RunCommand("get", "b/a", "--linearizable"); result.ExitCode != 0 {
			return fmt.Errorf("exit code of get = %d, expected 0", result.ExitCode)
		}
		return nil
	})
}
