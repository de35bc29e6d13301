package cli_test

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestGuardCountsAnEarlierExpiryOfTemporaryBlocks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "b/", "a: 1\nb: 1\nc: 1\n", "--ttl", "24h")
	cluster.RequireSuccess("guard", "set", "--prefix", "b/", "--max-delete-percent", "40")
	cluster.RequireSuccess("import", "--prefix", "b/", "rules.yaml", "--ttl", "24h")
	cluster.RequireExit(6, "sets an expiry on 3 keys", "import", "--prefix", "b/", "rules.yaml", "--ttl", "1s")
	cluster.RequireSuccess("put", "b/a", "1", "--ttl", "1h")
}

func TestRepeatedGuardDoesNotRefuseARollback(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	setGuard := []string{"guard", "set", "--prefix", "b/", "--max-add-percent", "10"}
	cluster.RequireSuccess(setGuard...)
	applyText(cluster, "b/", "a: 1\nb: 1\nc: 1\n")
	applyText(cluster, "b/", "a: 1\nb: 1\n")
	cluster.RequireSuccess(setGuard...)
	cluster.RequireSuccess("rollback", "--prefix", "b/", "--to", "previous")
}

func TestFreezeOfAnEmptyPrefixRefusesOnlyItsOwnKeys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "b/", "a: 1\nb: 1\n")
	applyText(cluster, "b/", "c: 1\nd: 1\n")
	cluster.RequireSuccess("freeze", "--prefix", "b/eu/", "--reason", "incident")
	cluster.RequireSuccess("rollback", "--prefix", "b/", "--to", "previous")
	cluster.RequireExit(6, "is frozen", "put", "b/eu/a", "1")
	cluster.RequireSuccess("put", "b/eu/a", "1", "--override")
	cluster.RequireExit(6, "is frozen", "del", "--prefix", "b/", "--yes")
}

func TestPruningRollbackAsksAlthoughANestedRuleSetStays(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "b/eu/", "a: 1\n")
	applyText(cluster, "b/", "a: 1\nb: 1\n")
	cluster.RequireExit(6, "delete all 2 keys", "rollback", "--prefix", "b/", "--to", "previous", "--prune")
}

func TestEachImportMayShortenAFeedOnlyByTheTimeSinceTheLastWrite(t *testing.T) {
	t.Parallel()
	cluster, deadline := testcluster.Start(t, 1, 0), time.Now().Add(time.Hour)
	cluster.RequireSuccess("apply", "--prefix", "b/", writeFeed(cluster, deadline, "a b c"))
	cluster.RequireSuccess("guard", "set", "--prefix", "b/", "--max-delete-percent", "20")
	start := time.Now()
	time.Sleep(2 * time.Second)
	for shortening := 2 * time.Second; shortening < time.Since(start)+10*time.Second; shortening += 2 * time.Second {
		feed := writeFeed(cluster, deadline.Add(-shortening), "a b c")
		if cluster.RunCommand("import", "--prefix", "b/", feed).ExitCode == 6 {
			return
		}
	}
	t.Error("imports took 10 s more from the lifetimes than had passed")
}
