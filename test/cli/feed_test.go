package cli_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestPreviousVersionSkipsRenewals(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyRows := func(prefix string, files ...string) {
		for _, rows := range files {
			cluster.RequireSuccess("apply", "--prefix", prefix, cluster.WriteFile("feed.csv", "key,value,ttl\n"+rows))
		}
	}
	rollBack := func(prefix, expected string) {
		t.Helper()
		cluster.RequireSuccess("rollback", "--prefix", prefix, "--to", "previous", "--yes")
		requireKeys(t, cluster, prefix, expected)
	}
	const old, good, bad = "a,old,\nb,1,1h\n", "a,good,\nb,1,1h\n", "a,bad,\nb,1,1h\n"
	applyRows("renewed/", old, good, good, bad, bad, bad)
	rollBack("renewed/", "a=good b=1")
	rollBack("renewed/", "a=old b=1")

	applyRows("reverted/", old, good, bad)
	rollBack("reverted/", "a=good b=1")
	applyRows("reverted/", good)
	rollBack("reverted/", "a=old b=1")

	applyRows("index/", old, good)
	index := cluster.RequireCommit("put", "unrelated", "1")
	applyRows("index/", bad)
	cluster.RequireSuccess("rollback", "--prefix", "index/", "--to", index)
	applyRows("index/", good)
	rollBack("index/", "a=old b=1")

	applyRows("expired/", good)
	for range 2 {
		applyRows("expired/", "a,bad,\nb,1,100ms\n")
		testcluster.WaitUntil(t, "the key has expired", func() bool {
			return !strings.Contains(cluster.RequireSuccess("list", "expired/", "--keys-only"), "expired/b")
		})
	}
	rollBack("expired/", "a=good b=1")

	// Another ttl or value, and an adopted edit, are versions of their own.
	applyRows("ttl/", old, good, "a,good,\nb,1,2h\n")
	rollBack("ttl/", "a=good b=1")
	applyRows("value/", old, good, "a,good,\nb,2,1h\n")
	rollBack("value/", "a=good b=1")
	applyRows("edited/", old, good)
	cluster.RequireSuccess("put", "edited/a", "bad")
	applyRows("edited/", bad)
	rollBack("edited/", "a=good b=1")
}

func TestPreviousSkipsAnApplyThatOnlyRevertsEdits(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for i, test := range []struct{ edit, flags string }{
		{"put PREFIX/a fix", ""},
		{"del PREFIX/a", ""},
		{"put PREFIX/added 1", "--delete-added"},
		{"put PREFIX/a fix", "--ttl 1h --delete-added"},
		{"del PREFIX/a", "--ttl 1h"},
	} {
		prefix, flags := strconv.Itoa(i)+"/", strings.Fields(test.flags)
		for _, value := range []string{"old", "good", "bad"} {
			applyText(cluster, prefix, "b: 1\nc: 1\na: "+value, flags...)
		}
		cluster.RequireSuccess(strings.Fields(strings.ReplaceAll(test.edit, "PREFIX/", prefix))...)
		applyText(cluster, prefix, "b: 1\nc: 1\na: bad", flags...)
		for _, expected := range []string{"a=good b=1 c=1", "a=old b=1 c=1"} {
			cluster.RequireSuccess("rollback", "--prefix", prefix, "--to", "previous", "--yes")
			requireKeys(t, cluster, prefix, expected)
		}
	}
}

func TestPreviousSkipsANestedRenewalAfterAnOuterRollback(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "f/", "a: 1\n")
	applyText(cluster, "f/n/", "a: old\n", "--ttl", "1h")
	applyText(cluster, "f/n/", "a: new\n", "--ttl", "1h")
	cluster.RequireSuccess("del", "--prefix", "f/", "--yes")
	cluster.RequireSuccess("rollback", "--prefix", "f/", "--to", "previous")
	applyText(cluster, "f/n/", "a: new\n", "--ttl", "1h")
	cluster.RequireSuccess("rollback", "--prefix", "f/n/", "--to", "previous", "--yes")
	requireKeys(t, cluster, "f/", "a=1 n/a=old")
}

func TestFirstNestedApplyReplacesTheKeysOfTheOuterFeed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for prefix, isMarked := range map[string]bool{"unmarked/": false, "marked/": true} {
		applyText(cluster, prefix, "a: 1\nn/old: 1\n", "--ttl", "1h")
		cluster.RequireSuccess("put", prefix+"n/ban", "1", "--ttl", "1h")
		if isMarked {
			cluster.RequireSuccess("history", "mark", "--prefix", prefix+"n/")
		}
		applyText(cluster, prefix+"n/", "new: 1\n")
		requireKeys(t, cluster, prefix, "a=1 n/ban=1 n/new=1")
		cluster.RequireSuccess("rollback", "--prefix", prefix+"n/", "--to", "previous")
		requireKeys(t, cluster, prefix, "a=1 n/ban=1 n/old=1")
		applyText(cluster, prefix+"n/", "new: 2\n")
		requireKeys(t, cluster, prefix, "a=1 n/ban=1 n/new=2")
	}
}

func TestRollbackKnowsTheFeedsKeysFromBeforeANestedRuleSet(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	splitFeed := func(prefix string) (goodIndex string) {
		goodIndex = applyText(cluster, prefix, "a: good\nn/a: 1\n", "--ttl", "1h")
		for range 2 {
			applyText(cluster, prefix, "a: bad\nn/a: 1\n", "--ttl", "1h")
		}
		applyText(cluster, prefix+"n/", "a: 1\n", "--ttl", "1h")
		return goodIndex
	}
	splitFeed("outer/")
	cluster.RequireSuccess("rollback", "--prefix", "outer/", "--to", "previous", "--prune")
	requireKeys(t, cluster, "outer/", "a=good n/a=1")

	cluster.RequireSuccess("rollback", "--prefix", "inner/n/", "--to", splitFeed("inner/"), "--yes")
	applyText(cluster, "inner/n/", "b: 1\n")
	requireKeys(t, cluster, "inner/", "a=bad n/b=1")
}

func TestFirstNestedApplyNoticesADeletionSinceItsReview(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	index := applyText(cluster, "f/", "n/a: 1\nn/b: 1\n", "--ttl", "1h")
	cluster.RequireSuccess("del", "f/n/a")
	cluster.RequireExit(4, "", "apply", "--prefix", "f/n/", cluster.WriteFile("n.yaml", "a: 1\nb: 1\n"),
		"--ttl", "1h", "--if-unchanged-since", index)
}

func TestNestedRollbackDoesNotDependOnLaterOuterVersions(t *testing.T) {
	t.Parallel()
	const knownVersionCount = 200
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "f/", "a: 1\nn/a: good\n", "--ttl", "1h")
	applyText(cluster, "f/n/", "a: bad\n", "--ttl", "1h")
	for range knownVersionCount + 1 {
		applyText(cluster, "f/", "a: 1\n", "--ttl", "1h")
	}
	cluster.RequireSuccess("rollback", "--prefix", "f/n/", "--to", "previous")
	requireKeys(t, cluster, "f/n/", "a=good")
}

func TestRollbackKnowsTheFeedsKeysUnderAMarkedPrefix(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "f/", "a: good\nn/a: 1\n", "--ttl", "1h")
	cluster.RequireSuccess("history", "mark", "--prefix", "f/n/")
	applyText(cluster, "f/", "a: good\n", "--ttl", "1h", "--tag", "good")
	for range 2 { // The second apply removes the index of the first version from the current owners.
		applyText(cluster, "f/", "a: bad\n", "--ttl", "1h", "--prune")
	}
	cluster.RequireSuccess("rollback", "--prefix", "f/", "--to", "good", "--prune", "--yes")
	requireKeys(t, cluster, "f/", "a=good n/a=1")
	applyText(cluster, "f/n/", "b: 1\n")
	requireKeys(t, cluster, "f/", "a=good n/b=1")
}

func TestApplyThatUndoesARestoredEditIsNoRenewal(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for prefix, test := range map[string]struct {
		ttl, expected string
		edit          []string
	}{
		"put/":     {"1h", "a=1 b=fix", []string{"put", "put/b", "fix"}},
		"deleted/": {"1h", "a=1", []string{"del", "deleted/b"}},
		"expired/": {"100ms", "a=1 b=fix", []string{"put", "expired/b", "fix"}},
	} {
		feed := cluster.WriteFile("feed.csv", "key,value,ttl\na,1,\nb,1,"+test.ttl+"\n")
		cluster.RequireSuccess("apply", "--prefix", prefix, feed)
		testcluster.WaitUntil(t, "expired/b is absent", func() bool {
			return !strings.Contains(cluster.RequireSuccess("list", prefix, "--keys-only"), "expired/b")
		})
		editIndex := cluster.RequireCommit(test.edit...)
		applyText(cluster, prefix, "a: bad\n", "--yes")
		cluster.RequireSuccess("rollback", "--prefix", prefix, "--to", editIndex, "--yes")
		cluster.RequireSuccess("apply", "--prefix", prefix, feed, "--yes")
		cluster.RequireSuccess("rollback", "--prefix", prefix, "--to", "previous", "--yes")
		requireKeys(t, cluster, prefix, test.expected)
	}
}
