package node_test

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestLagReportsReachALeaderWithoutGossip(t *testing.T) {
	// A report from before the isolation has expired after minElapsed.
	const minElapsed = 3 * time.Second
	c := startVotersAndSites(t, 3, 1)
	leader := c.commitOp(kv.Op{Key: []byte("k")})
	leader.IsolateGossip()
	isolatedAt := time.Now()
	testutil.WaitUntil(t, "the leader has a lag report from after the isolation", func() bool {
		// A new leader on a slow host needs no relay.
		return time.Since(isolatedAt) > minElapsed && (!leader.IsSequencing() || leader.GetSlowestSite() == "site-3")
	})
}
