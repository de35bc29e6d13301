package consensus

import (
	"testing"
	"time"
)

// Voters that share a disk, or write one checkpoint at once, stall together. The leader's stall starts
// first and ends last, so a majority is briefly ahead of it at both ends.
func TestStallOfEveryDiskCausesNoElection(t *testing.T) {
	const skew = 150 * time.Millisecond
	for seed := range uint64(3) {
		c := startTestCluster(t, seed)
		leader := c.findLeader()
		term := leader.leadingTerm
		setStalled := func(ofLeader, ofFollowers bool, duration time.Duration) {
			for _, voter := range c.voters {
				voter.isDiskStalled = ofFollowers
			}
			leader.isDiskStalled = ofLeader
			c.advanceTime(duration)
		}
		setStalled(true, false, skew)
		setStalled(true, true, 3*diskStallTimeout)
		setStalled(true, false, skew)
		setStalled(false, false, time.Second)
		if leader.leadingTerm != term {
			t.Errorf("seed %d: %s leads in term %d, expected %d", seed, leader.name, leader.leadingTerm, term)
		}
	}
}

func TestElectionEndsWhileEveryDiskIsSlow(t *testing.T) {
	for _, syncTime := range []time.Duration{700 * time.Millisecond, 1200 * time.Millisecond} {
		for seed := range uint64(5) {
			c := startTestCluster(t, seed)
			c.extraSyncTime = syncTime
			c.advanceTime(10 * time.Second)
			c.crashVoters(c.findLeader().name)
			c.waitUntil(2*time.Minute, "a leader", func() bool { return c.findLeader() != nil })
			c.waitForConvergence()
		}
	}
}
