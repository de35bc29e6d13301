package sites_test

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/cli/devcluster"
)

func TestLabelsSurviveOtherChangesOfASite(t *testing.T) {
	f := startFixture(t, 1, 1)
	directory := devcluster.BuildDeploymentPath(f.Directory)
	f.RequireCommit("site", "label", "replica-1", "ring=canary", "tier=large")
	f.RequireCommit("site", "label", "replica-1", "tier-")
	f.RequireCommit("site", "maintenance", "replica-1", "on")
	f.WriteFile("sites.csv", "Name,Address,Rack\r\nreplica-1,"+f.Nodes[1].Peer+",r7\r\nnew,10.0.0.1:7400,\r\n")
	f.RequireExit(0, "1 added, 1 updated", "site", "add", "--from", "sites.csv", "--dir", directory)
	f.RequireExit(0, "2 unchanged", "site", "add", "--from", "sites.csv", "--dir", directory)
	f.RequireExit(0, "rack=r7,ring=canary\n", "site", "list")
	f.RequireExit(0, "site label", "audit")

	for _, label := range []string{"ring", "ring=", "Ring=a", "ring=a b", "region=west", "region-", "=a"} {
		f.RequireExit(exitUsage, "", "site", "label", "replica-1", label)
	}
	f.RequireExit(exitUsage, "is a voter", "site", "label", "voter-1", "ring=canary")
}

func TestScopeOfASiteWidensOnlyOnRequest(t *testing.T) {
	f := startFixture(t, 1, 0)
	f.RequireCommit("site", "add", "shop", "--region", "europe", "--follower", "--prefix", "b/", "--prefix", "a/")
	f.RequireCommit("site", "add", "shop", "--follower")
	f.waitForOutput(`followers of ["a/" "b/"] europe`, "site", "list")
	f.RequireExit(exitUsage, "outside the prefixes", "token", "create", "t", "--join", "shop", "--read", "c/")
	f.RequireExit(exitUsage, "cannot have", "token", "create", "t", "--join", "shop", "--write", "a/")
	f.RequireExit(exitUsage, "cannot be part", "site", "label", "shop", "site=other")
	if result := f.RunCommand("site", "add", "shop", "--follower", "--prefix", ""); result.ExitCode == 0 {
		t.Error("an empty prefix has widened the scope without --yes")
	}

	secret := strings.TrimSpace(f.RequireSuccess("token", "create", "t", "--join", "shop", "--read", "a/x/"))
	f.RequireExit(0, `join shop, read "a/x/"`, "token", "list")
	if result := f.RunCommand("get", "a/x/1", "--token", secret); !strings.Contains(result.Stderr, "is a join token") {
		t.Errorf("a read with a join token gave %+v, expected a refusal", result)
	}
	// The site has no certificate, and is not a peer.
	f.RequireSuccess("cert", "check", "--dir", devcluster.BuildDeploymentPath(f.Directory))
}
