package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/ruleset"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestFirstNestedApplyAsksBeforeDeletingAnAddedKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for prefix, marks := range map[string][]string{"unmarked/": nil, "marked/": {"n/"}, "twice/": {"n", "n/"}} {
		applyText(cluster, prefix, "a: 1\nn/a: 1\nn/b: 1\nn/edited: 1\n")
		cluster.RequireSuccess("put", prefix+"n/added", "1")
		cluster.RequireSuccess("put", prefix+"n/edited", "2")
		for _, mark := range marks {
			cluster.RequireSuccess("history", "mark", "--prefix", prefix+mark)
			applyText(cluster, prefix, "a: 2\n")
		}
		plan, err := ruleset.BuildPlan(t.Context(), cluster.NewClient(), ruleset.Options{Prefix: prefix + "n/"},
			func() ([]ruleset.Entry, error) { return nil, nil })
		testutil.RequireNoError(t, err)
		expected := `delete or expire 1 permanent key added since the last apply: "` + prefix + `n/added"`
		if marks != nil { // A key that was put between the outer version and the mark counts too.
			expected = strings.Replace(expected, "1 permanent key", "2 permanent keys", 1) + `, "` + prefix + `n/edited"`
		}
		requireEqual(t, "consequence", plan.Planner.DescribeRemovedAdditions(0), expected)

		const input = "a: 1\nb: 1\n"
		cluster.RequireExit(6, "n/added", "apply", "--prefix", prefix+"n/", cluster.WriteFile("n.yaml", input))
		applyText(cluster, prefix+"n/", input+"added: 1\nedited: 2\n")
		requireKeys(t, cluster, prefix+"n/", "a=1 added=1 b=1 edited=2")
		applyText(cluster, prefix+"n/", input+"edited: 3\n")
		applyText(cluster, prefix+"n/", input)
	}
}

func TestFirstNestedApplyAsksAfterTheOuterVersionsAreDropped(t *testing.T) {
	t.Parallel()
	const keptVersionCount = 20
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "f/", "a: 0\n")
	applyText(cluster, "f/", "a: 0\nn/a: 1\nn/b: 1\nn/c: 1\nn/m/applied: 1\nn/m/edited: 1\n")
	cluster.RequireSuccess("put", "f/n/m/added", "1")
	cluster.RequireSuccess("history", "mark", "--prefix", "f/n/")
	cluster.RequireSuccess("put", "f/n/m/edited", "2")
	for i := range keptVersionCount + 1 {
		applyText(cluster, "f/", fmt.Sprintf("a: %d\n", i+1))
	}
	expected := `delete or expire 1 permanent key added since the last apply: "f/n/m/added"`
	requireAddition := func(prefix string) {
		t.Helper()
		plan, err := ruleset.BuildPlan(t.Context(), cluster.NewClient(), ruleset.Options{Prefix: prefix},
			func() ([]ruleset.Entry, error) { return nil, nil })
		testutil.RequireNoError(t, err)
		requireEqual(t, "consequence", plan.Planner.DescribeRemovedAdditions(0), expected)
		cluster.RequireExit(6, expected, "apply", "--prefix", prefix, cluster.WriteFile("n.yaml", "a: 1\nb: 1\nc: 1\n"))
	}
	requireAddition("f/n/")
	requireAddition("f/n/m/")
	cluster.RequireSuccess("history", "mark", "--prefix", "f/n/m/")
	expected = `delete or expire 2 permanent keys added since the last apply: "f/n/m/added", "f/n/m/edited"`
	requireAddition("f/n/m/")
}

func TestPruningApplyIsAVersionOfTheNestedRuleSet(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for _, prefix := range []string{"outer/", "inner/", "apply/"} {
		cluster.RequireSuccess("history", "mark", "--prefix", prefix+"n/")
		for _, value := range []string{"good", "bad", "bad"} {
			applyText(cluster, prefix, "a: "+value+"\nn/a: "+value+"\n", "--ttl", "1h", "--prune")
		}
	}
	cluster.RequireSuccess("rollback", "--prefix", "outer/", "--to", "previous", "--prune")
	requireKeys(t, cluster, "outer/", "a=good n/a=good")
	cluster.RequireSuccess("rollback", "--prefix", "inner/n/", "--to", "previous")
	requireKeys(t, cluster, "inner/", "a=bad n/a=good")
	applyText(cluster, "apply/n/", "b: 1\n")
	requireKeys(t, cluster, "apply/", "a=bad n/b=1")
}

func TestNestedRuleSetRepeatsWhileTheOuterOneChanges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "a/x/", "k: good\n")
	for _, value := range []string{"1", "2"} {
		applyText(cluster, "a/", "k: "+value+"\nx/k: bad\n", "--ttl", "1h", "--prune")
	}
	cluster.RequireSuccess("rollback", "--prefix", "a/x/", "--to", "previous")
	requireKeys(t, cluster, "a/", "k=2 x/k=good")
}

func TestRollbackRestoresEachEmptiedRuleSetByItself(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for _, prefix := range []string{"pruned/", "deleted/", "frozen/"} {
		for _, nested := range []string{"n/m/", "n/", ""} {
			applyText(cluster, prefix+nested, "k: good\n")
		}
	}
	applyText(cluster, "pruned/", "k: bad\nn/m/k: good\n", "--prune")
	cluster.RequireSuccess("del", "--prefix", "deleted/", "--yes")
	applyText(cluster, "deleted/n/", "k: new\n")
	cluster.RequireSuccess("del", "--prefix", "frozen/", "--yes")
	cluster.RequireSuccess("freeze", "--prefix", "frozen/n/")
	for prefix, expected := range map[string]string{
		"pruned/": "k=good n/k=good n/m/k=good", "deleted/": "k=good n/k=new n/m/k=good", "frozen/": "k=good",
	} {
		cluster.RequireSuccess("rollback", "--prefix", prefix, "--to", "previous")
		requireKeys(t, cluster, prefix, expected)
	}
}

func TestNestedEntriesDoNotHideATruncatedInput(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "a/n/", "a: 1\nb: 1\nc: 1\n")
	applyText(cluster, "a/", "a: 1\nb: 1\nc: 1\nd: 1\ne: 1\n")
	cluster.RequireExit(6, "3 of the 5 keys", "apply", "--prefix", "a/", "--prune",
		cluster.WriteFile("short.yaml", "a: 1\nb: 1\nn/a: 1\nn/b: 1\nn/c: 1\n"))
}

func TestConditionOnAnUnmarkedPrefixIgnoresItsNestedRuleSets(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	applyText(cluster, "a/", "k: 1\n")
	applyText(cluster, "a/n/", "k: 1\n")
	index := cluster.RequireCommit("history", "unmark", "--prefix", "a/", "--yes")
	applyText(cluster, "a/n/", "k: 2\n")
	applyText(cluster, "a/", "k: 2\n", "--if-unchanged-since", index)
}
