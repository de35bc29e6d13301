package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

// measureWriteGap returns the virtual time from fault to the first committed
// block of a later term.
func (c *testCluster) measureWriteGap(fault func(leader *testVoter)) time.Duration {
	c.t.Helper()
	leader, startedAt := c.findLeader(), c.now
	term := leader.leadingTerm
	fault(leader)
	c.waitUntil(
		10*time.Second,
		"a block from a new leader",
		func() bool { return c.committed[len(c.committed)-1].Term > term },
	)
	return c.now - startedAt
}

func TestFaultyLeaderIsReplaced(t *testing.T) {
	tests := []struct {
		name   string
		maxGap time.Duration
		fault  func(c *testCluster, leader *testVoter)
	}{
		{"crash", time.Second, func(c *testCluster, leader *testVoter) { c.crashVoters(leader.name) }},
		{
			"shutdown",
			500 * time.Millisecond,
			func(c *testCluster, leader *testVoter) { leader.core.BeginShutdown(c.now) },
		},
		{"pause", time.Second, func(c *testCluster, leader *testVoter) { leader.pausedUntil = c.now + 2*time.Second }},
		{
			"cannot receive",
			2 * time.Second,
			func(c *testCluster, leader *testVoter) { c.blockLinks("abcde", leader.name) },
		},
		{"stalled disk", 2 * time.Second, func(_ *testCluster, leader *testVoter) { leader.isDiskStalled = true }},
		{"failing store", 2 * time.Second, func(_ *testCluster, leader *testVoter) { leader.store.Failing = true }},
		{"impaired store", time.Second, func(_ *testCluster, leader *testVoter) { leader.store.IsImpaired = true }},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			for seed := range uint64(3) {
				c := startTestCluster(t, seed)
				faulty := c.findLeader()
				if gap := c.measureWriteGap(func(leader *testVoter) { test.fault(c, leader) }); gap > test.maxGap {
					t.Errorf("seed %d: write gap = %s, expected at most %s", seed, gap, test.maxGap)
				}
				c.assertNoElection(3 * time.Second)
				if faulty.leadingTerm != 0 {
					t.Errorf("seed %d: %s still reports its leadership", seed, faulty.name)
				}
			}
		})
	}
}

func TestImpairedLeaderStaysUntilAnotherVoterCanLead(t *testing.T) {
	c := startTestCluster(t, 1)
	for _, voter := range c.voters {
		voter.store.IsImpaired = true
	}
	leader := c.findLeader()
	leader.store.IsImpaired = false
	c.assertNoElection(time.Second)
	leader.store.IsImpaired = true
	c.assertNoElection(5 * time.Second)
	successor := c.voters[(slices.Index(c.voters, leader)+1)%len(c.voters)]
	successor.store.IsImpaired = false
	c.waitUntil(3*time.Second, "the intact voter to lead", func() bool { return c.findLeader() == successor })
}

func TestLeaderWithDegradedLinksIsReplacedUntilTheyRecover(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		c := newTestCluster(t, seed, "abcde")
		degradedVoters := []*string{&c.slowVoters, &c.lossyVoters}[seed%2]
		c.config.PreferredRegion = "region-a"
		c.startVoters("abcde")
		isPreferredLeading := func() bool { return c.findLeader() == c.getVoter("a") }
		c.waitUntil(10*time.Second, "leader a", isPreferredLeading)
		c.waitForConvergence()
		if duration := c.measureWriteGap(func(*testVoter) { *degradedVoters = "a" }); duration > 4*time.Second {
			t.Errorf("seed %d: the leader was replaced after %s, expected at most 4s", seed, duration)
		}
		c.assertNoElection(3 * degradedHoldDuration)
		if isPreferredLeading() {
			t.Errorf("seed %d: a leads again with degraded links", seed)
		}
		*degradedVoters = ""
		c.waitUntil(30*time.Second, "leader a", isPreferredLeading)
	}
}

func TestSlowLinksCauseNoElectionWithoutBetterLeader(t *testing.T) {
	for _, slowVoters := range []string{"bc", "bcd", "abcde"} {
		c := startTestCluster(t, 1)
		c.moveLeadership("a")
		c.slowVoters = slowVoters
		c.assertNoElection(30 * time.Second)
	}
}

func TestBrokenLinkCausesNoElection(t *testing.T) {
	for _, link := range [][2]string{{"a", "b"}, {"b", "a"}, {"ab", "ab"}} {
		c := startTestCluster(t, 1)
		c.moveLeadership("a")
		// Without writes the follower's log stays current, so it could win.
		c.isIdle = true
		c.advanceTime(time.Second)
		c.blockLinks(link[0], link[1])
		c.assertNoElection(3 * time.Second)
		c.isIdle = false
		c.assertNoElection(5 * time.Second)
		clear(c.blockedLinks)
		c.assertNoElection(3 * time.Second)
		c.waitForConvergence()
	}
}

func TestVoterPausedDuringElectionReceivesBacklogOnce(t *testing.T) {
	c := newTestCluster(t, 1, "abcde")
	c.config.RetainedEntryCount = 1000
	c.startVoters("abcde")
	c.waitForConvergence()
	paused, firstMissed := c.findLeader(), len(c.committed)
	paused.pausedUntil, paused.inboundEntryCount = c.now+5*time.Second, 0
	c.advanceTime(5 * time.Second)
	c.waitForConvergence()
	if missedCount := len(c.committed) - firstMissed; paused.inboundEntryCount >= 2*missedCount {
		t.Errorf(
			"%s received %d entries, expected about the %d that it missed",
			paused.name,
			paused.inboundEntryCount,
			missedCount,
		)
	}
}

func TestPacketLossCausesNoElection(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1)
	c.loss = 0.2
	c.assertNoElection(time.Minute)
	c.waitForConvergence()
}

func TestCandidateRequestsVotesOnlyWithDurableTerm(t *testing.T) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	c.isIdle = true
	c.advanceTime(time.Second)
	leader, candidate := c.getVoter("a").core, c.getVoter("b")
	term := leader.Status().Term
	candidate.isDiskStalled = true
	requireNoError(t, leader.TransferLeadership(c.now, "b"))
	c.advanceTime(300 * time.Millisecond)
	if own, other := candidate.core.Status().Term, leader.Status().Term; own != term+1 || other != term {
		t.Errorf("terms of candidate and leader = %d and %d, expected %d and %d", own, other, term+1, term)
	}
}

func TestIsolatedLeaderRefusesRequests(t *testing.T) {
	c := startTestCluster(t, 1)
	leader := c.findLeader()
	term := leader.leadingTerm
	c.partitionVoters(leader.name, "abcde")
	c.advanceTime(quorumTimeout + 100*time.Millisecond)
	if err := leader.core.Propose(
		c.now,
		term,
		block.Seal(leader.proposed, term, 0, &block.Body{}, blocktest.Key{}),
	); !errors.Is(
		err,
		ErrNotLeader,
	) {
		t.Errorf("Propose = %v, expected ErrNotLeader", err)
	}
	if _, err := leader.core.RequestRead(c.now); !errors.Is(err, ErrNotLeader) {
		t.Errorf("RequestRead = %v, expected ErrNotLeader", err)
	}
}

func TestProposalOutOfOrderEndsLeadership(t *testing.T) {
	for _, names := range []string{"a", "abc"} {
		c := newTestCluster(t, 1, names)
		c.startVoters(names)
		c.waitForConvergence()
		c.measureWriteGap(func(leader *testVoter) {
			if err := leader.core.Propose(c.now, leader.leadingTerm, c.committed[0]); !errors.Is(err, ErrNotLeader) {
				t.Errorf("Propose = %v, expected ErrNotLeader", err)
			}
		})
	}
}

func TestLeadershipMovesToPreferredRegion(t *testing.T) {
	c := newTestCluster(t, 1, "abcde")
	c.config.PreferredRegion = "region-e"
	c.startVoters("abcde")
	preferred := c.getVoter("e")
	c.waitUntil(10*time.Second, "leader e", func() bool { return c.findLeader() == preferred })
	c.waitForConvergence()

	c.measureWriteGap(func(*testVoter) { preferred.store.Failing = true })
	c.assertNoElection(3 * preferredRegionDelay)
	preferred.store.Failing = false
	c.assertNoElection(preferredRegionDelay)
	c.waitUntil(3*time.Second, "leader e", func() bool { return c.findLeader() == preferred })
	c.assertNoElection(2 * preferredRegionDelay)

	c.moveLeadership("c")
	c.measureWriteGap(func(*testVoter) { c.crashVoters("c") })
	if leader := c.findLeader(); leader != preferred {
		t.Errorf("leader after a crash = %s, expected e", leader.name)
	}
}

// BenchmarkFailover reports the write gap after a leader crash in virtual time,
// with one seed per iteration and each voter as the leader in turn.
func BenchmarkFailover(b *testing.B) {
	for _, loss := range []float64{0, 0.05, 0.2} {
		b.Run(fmt.Sprint("loss=", loss), func(b *testing.B) {
			var gaps []time.Duration
			for b.Loop() {
				c := startTestCluster(b, uint64(len(gaps)))
				c.moveLeadership(c.voters[len(gaps)%5].name)
				c.loss = loss
				c.advanceTime(time.Second + c.drawDuration(time.Second))
				gaps = append(gaps, c.measureWriteGap(func(leader *testVoter) { c.crashVoters(leader.name) }))
			}
			reportPercentiles(b, gaps)
		})
	}
}

// BenchmarkStarvedHost reports the elections in ten virtual minutes during which
// some voter is descheduled for up to 700 ms twice per second.
func BenchmarkStarvedHost(b *testing.B) {
	runCount, electionCount := 0, 0
	for b.Loop() {
		c := startTestCluster(b, uint64(runCount))
		for range 1200 {
			c.voters[c.random.IntN(5)].pausedUntil = c.now + c.drawDuration(700*time.Millisecond)
			c.advanceTime(500 * time.Millisecond)
		}
		runCount, electionCount = runCount+1, electionCount+len(c.leaders)-1
	}
	b.ReportMetric(float64(electionCount)/float64(runCount), "elections")
}

func reportPercentiles(b *testing.B, samples []time.Duration) {
	slices.Sort(samples)
	for _, percentile := range []int{50, 99, 100} {
		b.ReportMetric(samples[(len(samples)-1)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percentile))
	}
}

func TestEarlierPauseDoesNotDelayFailover(t *testing.T) {
	for seed := range uint64(3) {
		c := startTestCluster(t, seed)
		c.moveLeadership("a")
		c.crashVoters("e")
		c.getVoter("b").pausedUntil = c.now + 1500*time.Millisecond
		c.assertNoElection(5 * time.Second)
		if gap := c.measureWriteGap(func(*testVoter) { c.crashVoters("a") }); gap > time.Second {
			t.Errorf("seed %d: write gap = %s, expected at most 1s", seed, gap)
		}
	}
}

func TestLeaderCountsItselfOnlyAfterItsSync(t *testing.T) {
	c, leader := startIdleCluster(t)
	c.crashVoters("de")
	leader.isDiskStalled = true
	committedCount := len(c.committed)
	requireNoError(t, leader.core.Propose(c.now, leader.leadingTerm,
		block.Seal(leader.proposed, leader.leadingTerm, 0, &block.Body{}, blocktest.Key{})))
	c.advanceTime(500 * time.Millisecond)
	if len(c.committed) != committedCount {
		t.Fatal("a block was committed that only two of five voters had synced")
	}
	leader.isDiskStalled = false
	c.waitUntil(time.Second, "the commit", func() bool { return len(c.committed) > committedCount })
}

func TestElectionWithARoundTripAboveTheQuorumTimeout(t *testing.T) {
	for _, roundTrip := range []time.Duration{quorumTimeout, 900 * time.Millisecond, 2 * time.Second} {
		for seed := range uint64(3) {
			c := startTestCluster(t, seed)
			c.extraRoundTrip = roundTrip
			c.crashVoters(c.findLeader().name)
			c.waitUntil(time.Minute, "a leader", func() bool { return c.findLeader() != nil })
			c.waitForConvergence()
			c.assertNoElection(10 * time.Second)
		}
	}
}
