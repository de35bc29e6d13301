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
	cluster := testcluster.Start(t, 1, 3)
	voter, defaultSite, staleServingSite := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	cluster.RequireSuccess("wait", cluster.RequireCommit("put", "key", "value"))
	getStatus := func(node *devcluster.Node) (status client.Status) {
		if response, err := testutil.HTTPClient.Get("http://" + node.HTTP + "/v1/status"); err == nil {
			defer response.Body.Close()
			testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(&status))
		}
		return status
	}
	getStaleness := func(node *devcluster.Node) time.Duration {
		if milliseconds := getStatus(node).StalenessMs; milliseconds != nil {
			return time.Duration(*milliseconds) * time.Millisecond
		}
		return 0
	}
	defaultSite.Stop()
	staleServingSite.Stop()
	voter.Kill()
	testcluster.WaitUntil(t, "the running site is stale", func() bool {
		return getStaleness(cluster.Nodes[3]) > 4*time.Second
	})

	// Without its record, only the running peer can tell this site that its state is complete.
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(staleServingSite.DataDirectory, "caught-up")))
	staleServingSite.Command = append(staleServingSite.Command, "--serve-stale-on-start")
	testutil.RequireNoError(t, defaultSite.Start())
	testutil.RequireNoError(t, staleServingSite.Start())
	testcluster.WaitUntil(t, "the site that may serve a stale state is ready", func() bool {
		return getStatus(staleServingSite).Ready
	})
	var firstStaleness time.Duration
	testcluster.WaitUntil(t, "the other site has known its staleness for a second", func() bool {
		staleness := getStaleness(defaultSite)
		firstStaleness = cmp.Or(firstStaleness, staleness)
		return staleness > firstStaleness+time.Second
	})
	if getStatus(defaultSite).Ready {
		t.Error("the site is ready, although no leader has confirmed its state since it started")
	}

	testutil.RequireNoError(t, voter.Start())
	testcluster.WaitUntil(t, "the site is ready", func() bool { return getStatus(defaultSite).Ready })
}
