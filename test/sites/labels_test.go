package sites_test

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// requireValue reads key at node, once that has every commit so far.
func (f *fixture) requireValue(node *devcluster.Node, key, expected string, flags ...string) {
	f.t.Helper()
	arguments := append([]string{"get", key, "--linearizable", "--endpoints", node.HTTP}, flags...)
	if actual := strings.TrimSpace(f.RequireSuccess(arguments...)); actual != expected {
		f.t.Errorf("%s at %s with %q = %q, expected %q", key, node.Name, flags, actual, expected)
	}
}

func TestSiteKeepsItsLabelsWhicheverReplicasItHas(t *testing.T) {
	f := startFixture(t, 1, 2)
	first, second := f.Nodes[1], f.Nodes[2]
	const firstRegion, secondRegion = "central", "west"
	f.RequireCommit("site", "label", first.Name, "tier=large")
	f.RequireCommit("site", "label", second.Name, "site="+first.Name)
	f.RequireCommit("site", "label", second.Name, "jurisdiction=eu")
	selectors := []string{"tier=large", "jurisdiction=eu", "region=" + firstRegion}
	for _, selector := range selectors {
		f.PutOverrides(selector, map[string]string{selector: "overridden"})
		f.requireValue(first, selector, "overridden")
	}
	f.RequireCommit("site", "retire", first.Name)
	for _, selector := range selectors {
		f.requireValue(second, selector, "overridden")
	}
	f.RequireExit(0, "region="+firstRegion, "site", "list")

	f.RequireCommit("site", "label", second.Name, "region="+secondRegion)
	f.PutOverrides("region="+secondRegion, map[string]string{"moved": "overridden"})
	f.requireValue(second, "moved", "overridden")
}

func TestRowsOfOneSiteShareTheirLabels(t *testing.T) {
	f := startFixture(t, 1, 0)
	addRows := func(exitCode int, expectedText, rows string) {
		t.Helper()
		f.RequireExit(exitCode, expectedText, "site", "add", "--dir", devcluster.BuildDeploymentPath(f.Directory),
			"--from", f.WriteFile("sites.csv", "name,address,site,tier\n"+rows))
	}
	const rows = "fra-a,127.0.0.1:1,fra,\nfra-b,127.0.0.1:2,fra,large\n"
	addRows(0, "2 added", rows)
	addRows(0, "1 added, 0 updated, 2 unchanged", rows+"fra,127.0.0.1:3,,\n")
	if list := f.RequireSuccess("site", "list"); strings.Count(list, "tier=large") != 3 {
		t.Errorf("site list = %s, expected tier=large for all three replicas", list)
	}
	addRows(exitUsage, "two values", strings.Replace(rows, "fra,\n", "fra,small\n", 1))
}

func TestLabelThatEndsASiteIsRefusedWhileAnythingDependsOnIt(t *testing.T) {
	f := startFixture(t, 1, 2)
	f.RequireCommit("site", "label", "replica-2", "tier=large")
	f.createJoinToken("replica-2")
	f.RequireSuccess("token", "create", "proxy", "--read", "a/", "--site", "replica-2")
	f.PutOverrides("site=replica-2", map[string]string{"a/by-name": "1"})
	f.PutOverrides("tier=large", map[string]string{"a/by-label": "1"})
	merge := []string{"site", "label", "replica-2", "site=replica-1"}
	for _, step := range []struct{ dependent, remedy string }{
		{"token replica-2-servers", "token revoke replica-2-servers"},
		{"token proxy", "token revoke proxy"},
		{"for site=replica-2", "override del a/by-name --only site=replica-2"},
		{"for tier=large", "site label replica-1 tier=large"},
	} {
		f.RequireExit(exitUsage, step.dependent, merge...)
		f.RequireSuccess(strings.Fields(step.remedy)...)
	}
	f.RequireCommit(merge...)
	f.requireValue(f.Nodes[2], "a/by-label", "1")
}

func TestReaderWithAFormerSiteNameNeverGetsTheBase(t *testing.T) {
	f := startFixture(t, 1, 3)
	voter := f.Nodes[0]
	f.RequireCommit("put", "limit", "base")
	for _, name := range []string{"replica-1", "replica-2", "replica-3"} {
		f.RequireCommit("site", "label", name, "tier=large")
	}
	f.RequireCommit("site", "label", "replica-3", "site=fra")
	f.PutOverrides("tier=large", map[string]string{"limit": "large"})
	token := strings.TrimSpace(f.RequireSuccess("token", "create", "proxy", "--read", "limit", "--site", "replica-1"))
	merged, renamed := f.NewClient(f.Nodes[2]), f.NewClient(f.Nodes[3])
	_, mergedErr := merged.Get(t.Context(), "limit")
	if _, err := renamed.Get(t.Context(), "limit"); err != nil || mergedErr != nil {
		t.Fatal(err, mergedErr)
	}
	fromIndex := renamed.HighestIndex() + 1

	f.RequireCommit("site", "label", "replica-2", "site=replica-1")
	f.RequireCommit("site", "label", "replica-3", "site=ams")
	f.PutOverrides("tier=large", map[string]string{"limit": "larger"})
	for event, err := range merged.Watch(t.Context(), "limit", fromIndex) {
		if err != nil || len(event.Ops) > 0 && string(event.Ops[0].Value) != "larger" {
			t.Fatalf("the watch of a merged site gives %+v, %v, expected the override of its new site", event, err)
		} else if len(event.Ops) > 0 {
			break
		}
	}
	f.requireValue(f.Nodes[3], "limit", "larger")
	for event, err := range renamed.Watch(t.Context(), "limit", fromIndex) {
		if len(event.Ops) > 0 || err != nil && !strings.Contains(err.Error(), "not on the roster") {
			t.Fatalf("the watch of a renamed site gives %+v, %v, expected an error that names the roster", event, err)
		}
	}

	f.RequireCommit("site", "retire", "replica-1")
	f.RequireCommit("site", "retire", "replica-2")
	f.requireValue(voter, "limit", "larger", "--token", token)
}

func TestRetiringASiteRevokesItsJoinTokens(t *testing.T) {
	f := startFixture(t, 1, 3)
	f.RequireCommit("site", "label", "replica-2", "site=replica-1")
	f.createJoinToken("replica-3")
	server := f.startServer("server", f.createJoinToken("replica-1"), f.Nodes[0])
	f.RequireCommit("site", "retire", "replica-1")
	f.RequireCommit("put", "a", "1")
	f.requireValue(server, "a", "1")

	f.RequireCommit("site", "retire", "replica-2")
	if list := f.RequireSuccess("token", "list"); strings.Contains(list, "replica-1-servers") ||
		!strings.Contains(list, "replica-3-servers") {
		t.Errorf("token list = %s, expected the join token of replica-3 but not that of replica-1", list)
	}
	testcluster.WaitUntil(t, "the follower's token is refused", func() bool {
		return strings.Contains(server.ReadLogTail(), "revoked")
	})
}

// A revoked token leaves its follower serving old data. Renaming its site must not hide that from the checks.
func TestFollowerOfASiteThatHasEndedStillFailsAWait(t *testing.T) {
	f := startFixture(t, 1, 2)
	f.startServer("server", f.createJoinToken("replica-2"), f.Nodes[2])
	f.requireWaitPasses("and 1 follower")
	f.RequireCommit("token", "revoke", "replica-2-servers")
	f.RequireCommit("site", "label", "replica-2", "site=replica-1")
	f.requireWaitFails("replica-1/server")
}
