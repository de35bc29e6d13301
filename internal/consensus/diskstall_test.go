package consensus

import (
	"testing"
	"time"
)

// slowDownDisks gives every voter the same flushTime, from a different moment on.
func (c *testCluster) slowDownDisks(flushTime time.Duration) {
	for _, voter := range c.voters {
		voter.isDiskStalled = true
	}
	c.flushTime = flushTime
	for _, index := range c.random.Perm(len(c.voters)) {
		c.voters[index].isDiskStalled = false
		c.advanceTime(c.drawDuration(diskStallTimeout / 8))
	}
}

// A flush is two syncs: of the log, and of the witness.
var slowFlushTimes = []time.Duration{700 * time.Millisecond, 1300 * time.Millisecond, 2400 * time.Millisecond}

func TestEquallySlowDisksCauseNoElection(t *testing.T) {
	t.Parallel()
	for _, flushTime := range slowFlushTimes {
		for seed := range uint64(3) {
			c := startTestCluster(t, seed)
			c.slowDownDisks(flushTime)
			c.assertNoElection(20 * time.Second)
		}
	}
}

// An election takes up to five flushes: two for what the disks have queued, the candidate's term, the votes,
// and the first entry. Two voters can still campaign at once, which takes a second one.
func TestFailoverWithSlowDisksUsuallyTakesOneElection(t *testing.T) {
	t.Parallel()
	repeatedCount := 0
	for _, flushTime := range slowFlushTimes {
		for seed := range uint64(5) {
			c := startTestCluster(t, seed)
			c.slowDownDisks(flushTime)
			c.advanceTime(2*flushTime + c.drawDuration(flushTime))
			start, electionTime := c.now, 5*flushTime+2*time.Second
			c.crashVoters(c.findLeader().name)
			c.waitUntil(2*electionTime, "a leader", func() bool { return c.findLeader() != nil })
			if c.now-start > electionTime {
				repeatedCount++
			}
		}
	}
	if repeatedCount > 3 {
		t.Errorf("%d of 15 failovers took longer than one election, expected at most 3", repeatedCount)
	}
}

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
