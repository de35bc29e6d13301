package follower_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestMaxLagFailsACutOffSiteButNotAnOutageOfTheVoters(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 3)
	voter, replica := cluster.Nodes[0], cluster.Nodes[1]
	follower := cluster.StartFollower("follower", replica)
	site, otherSites := []*devcluster.Node{replica, follower}, cluster.Nodes[2:4]
	waitForStatus := func(nodes []*devcluster.Node, maxLag string, expected int) {
		t.Helper()
		for _, node := range nodes {
			description := fmt.Sprintf("%s answers max_lag=%s with %d", node.Name, maxLag, expected)
			testcluster.WaitUntil(t, description, func() bool {
				status, _ := fetchPage(t, node, "/readyz?max_lag="+maxLag)
				return status == expected
			})
		}
	}
	cutOffAndReconnect := func() {
		t.Helper()
		testutil.RequireNoError(t, cluster.SetIsolated(replica.Name, true))
		waitForStatus(site, "1h", http.StatusServiceUnavailable)
		waitForStatus(otherSites, "5s", http.StatusOK)
		waitForStatus(site, "", http.StatusOK) // It still answers reads.
		testutil.RequireNoError(t, cluster.SetIsolated(replica.Name, false))
		waitForStatus(site, "5s", http.StatusOK)
	}
	waitForStatus(site, "5s", http.StatusOK)
	waitForStatus(site, "soon", http.StatusBadRequest)
	waitForStatus(site, "1ns", http.StatusServiceUnavailable)
	cutOffAndReconnect()

	voter.Kill()
	testcluster.WaitUntil(t, "the staleness is over max_lag", func() bool {
		staleness := getStatus(t, replica).StalenessMs
		return staleness != nil && *staleness > 6000
	})
	waitForStatus(site, "5s", http.StatusOK)
	cutOffAndReconnect()
}

func TestMaxLagFailsSitesThatAreCutOffTogether(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 7)
	voter, pair, otherSites := cluster.Nodes[0], cluster.Nodes[1:3], cluster.Nodes[3:]
	setIsolated := func(isIsolated bool, nodes ...*devcluster.Node) {
		t.Helper()
		for _, node := range nodes {
			testutil.RequireNoError(t, cluster.SetIsolated(node.Name, isIsolated))
		}
	}
	// The pair must answer so at a staleness of over minStalenessMs.
	waitForPair := func(expected int, minStalenessMs int64) {
		t.Helper()
		testcluster.WaitUntil(t, fmt.Sprintf("both sites answer max_lag with %d", expected), func() bool {
			return !slices.ContainsFunc(pair, func(node *devcluster.Node) bool {
				staleness := getStatus(t, node).StalenessMs
				status, _ := fetchPage(t, node, "/readyz?max_lag=1h")
				return status != expected || staleness == nil || *staleness < minStalenessMs
			})
		})
	}
	// Six of the seven sites pass after the last confirmation has expired. They are all in contact by then.
	setIsolated(true, voter, otherSites[0])
	waitForPair(http.StatusOK, 11_000)
	setIsolated(true, otherSites...)
	waitForPair(http.StatusServiceUnavailable, 0)
	setIsolated(false, otherSites[:2]...)
	waitForPair(http.StatusOK, 0)
}
