package consensus

import (
	"testing"
	"time"
)

// slowDownStores lets the stores of names apply one of every five blocks.
func (c *testCluster) slowDownStores(names string) {
	for _, voter := range c.selectVoters(names) {
		voter.isStoreSlow = true
		c.schedulePeriodically(voter, 200*time.Millisecond, func() {
			if next := int(voter.store.Head.Sequence - c.genesis.Sequence); next < len(c.committed) {
				voter.store.Head = c.committed[next].Position()
			}
		})
	}
}

func TestVoterWithLaggingStoreDoesNotSucceedTheLeader(t *testing.T) {
	for _, isGraceful := range []bool{true, false} {
		c := startTestCluster(t, 1)
		c.moveLeadership("a")
		c.slowDownStores("bcd")
		c.advanceTime(20 * time.Second)
		if isGraceful {
			c.getVoter("a").core.BeginShutdown(c.now)
		} else {
			c.crashVoters("a")
		}
		c.waitUntil(2*time.Second, "leader e", func() bool { return c.findLeader() == c.getVoter("e") })
	}
}

func TestLeaderWithLaggingStoreHandsOverOnlyToAFasterOne(t *testing.T) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	c.slowDownStores("a")
	c.waitUntil(5*time.Second, "another leader", func() bool {
		return c.findLeader() != nil && c.findLeader().name != "a"
	})
	c.slowDownStores("bcde")
	c.assertNoElection(20 * time.Second)
}
