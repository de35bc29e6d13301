package consensus

import (
	"errors"
	"testing"
	"time"
)

// pauseRepeatedly pauses each of the voters in names for pause in every period, for duration. It returns the number of
// leaders that were elected meanwhile.
func (c *testCluster) pauseRepeatedly(names string, pause, period, duration time.Duration) int {
	leaderCount := len(c.leaders)
	for end := c.now + duration; c.now < end; c.advanceTime(period) {
		for _, voter := range c.selectVoters(names) {
			voter.pausedUntil = c.now + pause
		}
	}
	return len(c.leaders) - leaderCount
}

// startPreferringCluster returns three voters, of which a leads and is alone in the preferred region.
func startPreferringCluster(t *testing.T, seed uint64) *testCluster {
	c := newTestCluster(t, seed, "abc")
	c.config.PreferredRegion = "region-a"
	c.startVoters("abc")
	c.waitForPreferredLeader(20 * time.Second)
	c.waitForConvergence()
	return c
}

func (c *testCluster) waitForPreferredLeader(timeout time.Duration) {
	c.t.Helper()
	c.waitUntil(timeout, "leader a", func() bool { return c.findLeader() == c.getVoter("a") })
}

func TestLeadershipDoesNotKeepReturningToAStallingVoter(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		pause, period    time.Duration
		maxElectionCount int
	}{
		{time.Second, 9 * time.Second, 1},
		{500 * time.Millisecond, time.Second, 1},
		{time.Second, 25 * time.Second, 5},
	} {
		for seed := range uint64(3) {
			c := startPreferringCluster(t, seed)
			c.isIdle = true
			if count := c.pauseRepeatedly("a", test.pause, test.period, 3*time.Minute); count > test.maxElectionCount {
				t.Errorf("seed %d, %+v: %d elections", seed, test, count)
			}
			c.waitForPreferredLeader(time.Minute)
		}
	}
}

func TestReturnOfLeadershipWaitsLongerAfterEachCrash(t *testing.T) {
	c := startPreferringCluster(t, 1)
	c.isIdle = true
	for _, delay := range []time.Duration{preferredRegionDelay, 2 * preferredRegionDelay, 4 * preferredRegionDelay} {
		c.crashVoters("a")
		c.waitUntil(2*time.Second, "another leader", func() bool { return c.findLeader() != nil })
		c.startVoters("a")
		c.assertNoElection(delay)
		c.waitForPreferredLeader(3 * time.Second)
		c.advanceTime(time.Second)
	}
}

func TestStarvedLeaderResignsOnlyForAStableVoter(t *testing.T) {
	t.Parallel()
	const pause, period = 150 * time.Millisecond, 165 * time.Millisecond
	for starved, expectedLeader := range map[string]string{"a": "b", "ab": "c", "abc": "a", "bc": "a"} {
		for seed := range uint64(3) {
			c := startPreferringCluster(t, seed)
			c.loss = 0.05
			count := c.pauseRepeatedly(starved, pause, period, 8*time.Second)
			if leader := c.findLeader(); leader != c.getVoter(expectedLeader) {
				t.Fatalf("seed %d, %s starved: leaders = %v, expected %s", seed, starved, c.leaders, expectedLeader)
			}
			if count += c.pauseRepeatedly(starved, pause, period, time.Minute); count > 1 {
				t.Errorf("seed %d, %s starved: %d elections, expected at most 1", seed, starved, count)
			}
			c.waitForPreferredLeader(time.Minute)
		}
	}
}

func TestBusyLeaderStays(t *testing.T) {
	c := startPreferringCluster(t, 1)
	leader := c.getVoter("a")
	c.schedulePeriodically(leader, time.Millisecond, func() { leader.core.ReportCPUTime(c.now) })
	if count := c.pauseRepeatedly("a", 150*time.Millisecond, 165*time.Millisecond, 20*time.Second); count > 0 {
		t.Errorf("%d elections while the leader used a whole core, expected none", count)
	}
}

func TestPlannedTransfersWaitForALargeStaging(t *testing.T) {
	c := startPreferringCluster(t, 1)
	c.moveLeadership("b")
	leader := c.getVoter("b").core
	leader.ReportLargeStaging(c.now, true)
	c.assertNoElection(4 * preferredRegionDelay)
	if err := leader.TransferLeadership(c.now, "c"); !errors.Is(err, errStagingOpen) {
		t.Errorf("TransferLeadership = %v, expected %v", err, errStagingOpen)
	}
	if err := leader.ChangeMembers(c.now, "b", nil); !errors.Is(err, errStagingOpen) {
		t.Errorf("removal of the leader = %v, expected %v", err, errStagingOpen)
	}
	leader.ReportLargeStaging(c.now, false)
	c.waitForPreferredLeader(time.Second)

	c.waitForConvergence()
	c.getVoter("a").core.ReportLargeStaging(c.now, true)
	c.measureWriteGap(func(faulty *testVoter) { faulty.store.Failing = true })
}
