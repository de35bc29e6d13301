package cli_test

import (
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

const (
	goodRegions = "eu/a: good\neu/b: good\nus/a: good\n"
	badRegions  = "eu/a: bad\neu/c: bad\nus/a: bad\n"
)

func TestRollbackOfAPartLeavesTheRuleSetWhole(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	goodIndex := applyText(cluster, "r/", goodRegions)
	applyText(cluster, "r/", badRegions)
	cluster.RequireSuccess("put", "r/eu/block", "1", "--ttl", "1h")
	cluster.RequireSuccess("put", "r/us/added", "1")
	for range 2 {
		cluster.RequireSuccess("rollback", "--prefix", "r/eu/", "--to", goodIndex)
		requireKeys(t, cluster, "r/", "eu/a=good eu/b=good eu/block=1 us/a=bad us/added=1")
	}
	rules := cluster.WriteFile("next.yaml", "us/a: next\nus/b: next\nus/c: next\nus/d: next\n")
	cluster.RequireExit(6, "r/us/added", "apply", "--prefix", "r/", rules)
	cluster.RequireSuccess("apply", "--prefix", "r/", rules, "--delete-added")
	requireKeys(t, cluster, "r/", "eu/block=1 us/a=next us/b=next us/c=next us/d=next")

	cluster.RequireSuccess("rollback", "--prefix", "r/us/", "--to", "1", "--yes")
	requireKeys(t, cluster, "r/", "eu/block=1")
}

func TestRollbackOfAPartStoresNoVersionOfThatPart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	goodIndex := applyText(cluster, "r/", goodRegions)
	applyText(cluster, "r/", badRegions)
	cluster.RequireSuccess("rollback", "--prefix", "r/eu/", "--to", goodIndex)
	applyText(cluster, "r/", "eu/a: later\neu/b: later\nus/a: later\n")
	applyText(cluster, "r/eu/", "a: nested\nb: nested\n")
	cluster.RequireSuccess("rollback", "--prefix", "r/eu/", "--to", "previous", "--yes")
	requireKeys(t, cluster, "r/eu/", "a=later b=later")
}

func TestRollbackOfAPartOfAFeedKeepsItsOwners(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	goodIndex := applyText(cluster, "f/", goodRegions, "--ttl", "1h")
	applyText(cluster, "f/", badRegions+"asia/a: bad\n", "--ttl", "1h")
	cluster.RequireSuccess("rollback", "--prefix", "f/eu/", "--to", goodIndex)
	cluster.RequireSuccess("rollback", "--prefix", "f/asia/", "--to", goodIndex, "--yes")
	requireKeys(t, cluster, "f/", "eu/a=good eu/b=good us/a=bad")
	cluster.RequireSuccess("rollback", "--prefix", "f/", "--to", "previous")
	requireKeys(t, cluster, "f/", "eu/a=good eu/b=good us/a=good")
	applyText(cluster, "f/", "other: 1\n", "--yes")
	requireKeys(t, cluster, "f/", "other=1")
}

func TestRollbackOfAnUnmarkedParentNamesTheRuleSetsThatStayEmpty(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	index := applyText(cluster, "edge/routes/", goodRegions)
	cluster.RequireSuccess("del", "--prefix", "edge/", "--yes")
	cluster.RequireSuccess("put", "edge/routes/block", "1", "--ttl", "1h")
	cluster.RequireExit(0, `epilog rollback --prefix "edge/routes/" --to `+index,
		"rollback", "--prefix", "edge/", "--to", index)
	cluster.RequireSuccess("rollback", "--prefix", "edge/routes/", "--to", index)
	requireKeys(t, cluster, "edge/routes/", "block=1 eu/a=good eu/b=good us/a=good")
}
