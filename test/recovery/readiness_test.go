package recovery_test

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestCutOffPeerDoesNotMakeARestartedSiteReady(t *testing.T) {
	t.Parallel()
	t.Run("only a site runs", func(t *testing.T) { checkReadinessWithoutLeader(t, 1) })
	t.Run("a voter runs too", func(t *testing.T) { checkReadinessWithoutLeader(t, 3) })
}

func checkReadinessWithoutLeader(t *testing.T, voterCount int) {
	t.Parallel()
	cluster := testcluster.Start(t, voterCount, 3)
	majority, sites := cluster.Nodes[:voterCount/2+1], cluster.Nodes[voterCount:]
	defaultSite, staleServingSite, runningSite := sites[0], sites[1], sites[2]
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "value"))
	getStaleness := func(node *devcluster.Node) time.Duration {
		if milliseconds := getStatus(t, node).StalenessMs; milliseconds != nil {
			return time.Duration(*milliseconds) * time.Millisecond
		}
		return 0
	}
	defaultSite.Stop()
	staleServingSite.Stop()
	for _, voter := range majority {
		voter.Kill()
	}
	testcluster.WaitUntil(t, "the running site is stale", func() bool {
		return getStaleness(runningSite) > 4*time.Second
	})

	// Without its record, only the running peer can tell this site that its state is complete.
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(staleServingSite.DataDirectory, "caught-up")))
	staleServingSite.Command = append(staleServingSite.Command, "--serve-stale-on-start")
	testutil.RequireNoError(t, defaultSite.Start())
	testutil.RequireNoError(t, staleServingSite.Start())
	testcluster.WaitUntil(t, "the site that may serve a stale state is ready", func() bool {
		return getStatus(t, staleServingSite).Ready
	})
	if status := getStatus(t, staleServingSite); status.StalenessMs == nil && status.StalenessEstimateMs == nil {
		t.Error("the ready site reports no staleness, expected a bound or an estimate")
	}
	// Only a voter can prove a bound to a site that has restarted.
	observedSite := defaultSite
	if voterCount == 1 {
		observedSite = runningSite
		testcluster.WaitUntil(t, "the other site has started", func() bool {
			return getStatus(t, defaultSite).Name != ""
		})
	}
	var firstStaleness time.Duration
	testcluster.WaitUntil(t, "the staleness has been known for a second", func() bool {
		staleness := getStaleness(observedSite)
		firstStaleness = cmp.Or(firstStaleness, staleness)
		return staleness > firstStaleness+time.Second
	})
	if getStatus(t, defaultSite).Ready {
		t.Error("the site is ready, although no leader has confirmed its state since it started")
	}

	if staleness := getStaleness(staleServingSite); voterCount == 1 && staleness != 0 {
		t.Errorf("staleness = %v from the claim of a site, expected it to be unknown", staleness)
	}

	for _, voter := range majority {
		testutil.RequireNoError(t, voter.Start())
	}
	testcluster.WaitUntil(t, "the site is ready", func() bool { return getStatus(t, defaultSite).Ready })
}

func TestSiteThatCatchesUpFromACutOffSiteEstimatesItsNewState(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 3)
	voter, sites := cluster.Nodes[0], cluster.Nodes[1:]
	runningSite, restartedSite, siteWithoutRecord := sites[0], sites[1], sites[2]
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "old"))
	restartedSite.Stop()
	siteWithoutRecord.Stop()
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(siteWithoutRecord.DataDirectory, "caught-up")))
	writtenAt := time.Now()
	cluster.RequireCommit("put", "key", "new")
	index := getStatus(t, voter).AppliedIndex
	testcluster.WaitUntil(t, "the running site has a block from 2 s after the stop", func() bool {
		status := getStatus(t, runningSite)
		return status.AppliedIndex >= index && status.StalenessMs != nil &&
			time.Since(writtenAt) > 2*time.Second+time.Duration(*status.StalenessMs)*time.Millisecond
	})
	voter.Kill()

	expectNewEstimate := func(site *devcluster.Node) {
		testcluster.WaitUntil(t, site.Name+" is ready with an estimate for the new state", func() bool {
			maximum := time.Since(writtenAt) - time.Second
			status := getStatus(t, site)
			return status.Ready && status.StalenessEstimateMs != nil &&
				time.Duration(*status.StalenessEstimateMs)*time.Millisecond < maximum
		})
	}
	for _, site := range []*devcluster.Node{restartedSite, siteWithoutRecord} {
		site.Command = append(site.Command, "--serve-stale-on-start")
		testutil.RequireNoError(t, site.Start())
		expectNewEstimate(site)
	}
	testcluster.WaitUntil(t, "the site has saved its record", func() bool {
		_, err := os.Stat(filepath.Join(siteWithoutRecord.DataDirectory, "caught-up"))
		return err == nil
	})
	for _, site := range sites {
		site.Stop()
	}
	testutil.RequireNoError(t, siteWithoutRecord.Start())
	expectNewEstimate(siteWithoutRecord)
}

// getStatus returns the zero value if node does not answer.
func getStatus(t *testing.T, node *devcluster.Node) (status client.Status) {
	if response, err := testutil.HTTPClient.Get("http://" + node.HTTP + "/v1/status"); err == nil {
		defer response.Body.Close()
		testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(&status))
	}
	return status
}
