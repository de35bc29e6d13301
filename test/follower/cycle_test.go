package follower_test

import (
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestFollowersThatAreEachOthersFallbackFormNoCycle(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	replica := cluster.Nodes[1]
	token := createToken(cluster, "servers", "--join", replica.Name)
	followers := []*devcluster.Node{cluster.NewFollower("till-1", token), cluster.NewFollower("till-2", token)}
	upstreams := replica.HTTP + "," + followers[0].HTTP + "," + followers[1].HTTP // Each also lists itself.
	for _, follower := range followers {
		follower.Command[slices.Index(follower.Command, "--upstream")+1] = upstreams
	}
	testcluster.StartNodes(t, followers...)
	replica.Kill()
	testcluster.WaitUntil(t, "the top of the chain reports that it is cut off", func() bool {
		return getStatus(t, followers[0]).CutOffMs > 0 || getStatus(t, followers[1]).CutOffMs > 0
	})
	testcluster.StartNodes(t, replica)
	for _, follower := range followers {
		waitForValue(t, follower, "key", cluster.RequireCommit("put", "key", "2"), "2")
	}
}
