package follower_test

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// startTwoSites returns a cluster in which the key "origin" has the name of each site as its override there.
func startTwoSites(t *testing.T) (cluster *testcluster.Cluster, first, second *devcluster.Node) {
	cluster = testcluster.Start(t, 1, 2)
	cluster.Environment = append(cluster.Environment, "EPILOG_ENDPOINTS="+cluster.Nodes[0].HTTP)
	for _, node := range cluster.Nodes[1:] {
		cluster.RequireSuccess("override", "put", "origin", node.Name, "--only", "site="+node.Name, "--wait")
	}
	return cluster, cluster.Nodes[1], cluster.Nodes[2]
}

func waitForSite(t *testing.T, follower, site *devcluster.Node) {
	t.Helper()
	testcluster.WaitUntil(t, follower.Name+" serves site "+site.Name, func() bool {
		_, body := fetchPage(t, follower, "/v1/kv/origin")
		return body == site.Name
	})
}

func TestFollowerTakesTheSiteOfAReplacedToken(t *testing.T) {
	t.Parallel()
	cluster, first, second := startTwoSites(t)
	follower := cluster.NewFollower("edge", createToken(cluster, "old", "--join", first.Name), first.HTTP, second.HTTP)
	testcluster.StartNodes(t, follower)
	waitForSite(t, follower, first)
	tokenPath := follower.Command[slices.Index(follower.Command, "--token-file")+1]
	token := createToken(cluster, "new", "--join", second.Name)
	testutil.RequireNoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
	waitForSite(t, follower, second)
	// Its registration under the old site must not fail the wait until that expires.
	cluster.RequireExit(0, "and 1 follower", "put", "probe", "1", "--wait", "--timeout", "1m")
}

func TestAdministratorsFollowerServesTheSiteOfItsFirstUpstream(t *testing.T) {
	t.Parallel()
	cluster, first, second := startTwoSites(t)
	first.Kill()
	follower := cluster.StartFollower("edge", first, second)
	waitForSite(t, follower, second)
	testcluster.StartNodes(t, first)
	waitForSite(t, follower, first)
	for site, isCounted := range map[string]bool{first.Name: true, second.Name: false} {
		output := cluster.RequireSuccess("override", "put", "limit", "1", "--only", "site="+site, "--wait")
		if strings.Contains(output, "follower") != isCounted {
			t.Errorf("the wait for site %s prints %q, expected a follower in it: %t", site, output, isCounted)
		}
	}

	first.Kill()
	for name, interrupt := range map[string]func(){
		"reload": func() {
			startedAt := getStatus(t, follower).StartedAt
			follower.Signal(syscall.SIGHUP)
			testcluster.WaitUntil(t, "the follower has reloaded", func() bool {
				return getStatus(t, follower).StartedAt.After(startedAt)
			})
		},
		"restart": func() {
			follower.Stop()
			testcluster.StartNodes(t, follower)
		},
	} {
		interrupt()
		requireReplication(t, cluster, name, follower)
		if _, body := fetchPage(t, follower, "/v1/kv/origin"); body != first.Name {
			t.Errorf("after a %s the follower serves %q, expected %q", name, body, first.Name)
		}
	}
}

func TestAdministratorsFollowerMovesWithItsUpstream(t *testing.T) {
	t.Parallel()
	cluster, first, second := startTwoSites(t)
	upper := cluster.NewFollower("upper", createToken(cluster, "old", "--join", first.Name), first.HTTP, second.HTTP)
	testcluster.StartNodes(t, upper)
	lower := cluster.StartFollower("lower", upper)
	waitForSite(t, lower, first)
	tokenPath := upper.Command[slices.Index(upper.Command, "--token-file")+1]
	token := createToken(cluster, "new", "--join", second.Name)
	testutil.RequireNoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
	waitForSite(t, lower, second)
}

func TestWaitCoversAFollowerThatIsRegisteredOnlyAtAnotherSite(t *testing.T) {
	t.Parallel()
	cluster, first, second := startTwoSites(t)
	follower := cluster.StartFollower("edge", first)
	waitForSite(t, follower, first)
	follower.Stop()
	// No node listens at the first upstream of the next run, so the follower keeps its site.
	upstreams := cluster.NewFollower("absent", "", first.HTTP).HTTP + "," + second.HTTP
	follower.Command[slices.Index(follower.Command, "--upstream")+1] = upstreams
	testcluster.StartNodes(t, follower)
	waitForSite(t, follower, first)
	arguments := []string{"override", "put", "limit", "1", "--only", "site=" + first.Name, "--wait"}
	testcluster.WaitUntil(t, "the wait counts the follower", func() bool {
		return strings.Contains(cluster.RequireSuccess(arguments...), "and 1 follower")
	})
	follower.Kill()
	arguments[3] = "2"
	cluster.RequireExit(9, "edge", append(arguments, "--timeout", "2s")...)
}
