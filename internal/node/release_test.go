package node_test

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/node"
)

func TestDeadVoterStaysUpgradedAfterARestart(t *testing.T) {
	c := startVoters(t)
	testutil.WaitUntil(t, "every node has the versions of all voters", func() bool {
		for _, voter := range c.nodes {
			recorded, _, _ := system.VoterSets.Get(voter.GetStore().Acquire(), "")
			if len(recorded.ProtocolVersions) < 3 {
				return false
			}
		}
		return true
	})
	c.stopNodes()
	c.configs = c.configs[:2]
	c.startNodes(func(*node.Node) {})
	leader := c.commitOp(blocktest.Put("key", "value"))
	running, unreachable, err := leader.GetFleet().ListSecondReleaseVoters(t.Context())
	if err != nil || len(running)+len(unreachable) > 0 {
		t.Errorf("running = %q, unreachable = %q and error = %v, expected none", running, unreachable, err)
	}
}
