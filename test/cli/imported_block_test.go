package cli_test

import (
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestImportedBlockOutlastsAPermanentEntry(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "b/", "a: feed\nb: feed\n")
	cluster.RequireSuccess("import", "--prefix", "b/", "--ttl", "1h", cluster.WriteFile("blocks.yaml", "a: incident\n"))
	requireKeys(t, cluster, "b/", "a=feed b=feed")
	cluster.RequireExit(0, "hidden put", "audit", "--prefix", "b/a")
	applyText(cluster, "b/", "b: feed\n")
	requireKeys(t, cluster, "b/", "a=incident b=feed")
}
