package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// removeLogs empties the Raft logs of the stopped voters in names, whose stores record the founders.
func (c *testCluster) removeLogs(names string) {
	for _, voter := range c.selectVoters(names) {
		voter.disk.Log, voter.recordedMembers = Log{}, c.config.InitialMembers
	}
}

func loseLogsOfMajority(t *testing.T) *testCluster {
	c := startTestCluster(t, 1)
	c.crashVoters("abcde")
	c.removeLogs("abc")
	return c
}

func (c *testCluster) assertNoLog(names string) {
	c.t.Helper()
	c.advanceTime(3 * logRecreationDelay)
	for _, voter := range c.selectVoters(names) {
		if voter.disk.Log.ID != 0 {
			c.t.Fatalf("%s has started a Raft log: %+v", voter.name, voter.disk.Log.Snapshot)
		}
	}
}

func TestVouchedVotersElectWithoutAnyRaftLog(t *testing.T) {
	c := loseLogsOfMajority(t)
	c.vouchFor("ab")
	c.startVoters("c")
	c.assertNoLog("abc")
	c.vouchFor("c")
	c.waitForBranch()
	c.waitForConvergence()
	c.startVoters("de")
	c.assertVoters("abcde")
}

func TestVouchedVotersWithoutDataRecreateNoLog(t *testing.T) {
	c := loseLogsOfMajority(t)
	c.isolatedStores = "abc"
	for _, voter := range c.selectVoters("abc") {
		voter.store = StoreState{Head: block.Origin, Durable: block.Origin}
	}
	c.vouchFor("abc")
	c.assertNoLog("abc")
}

func TestVouchedVotersPreferAnySurvivingLog(t *testing.T) {
	for _, delay := range []time.Duration{0, logRecreationDelay - 2*probeTimeout} {
		c := loseLogsOfMajority(t)
		expected := c.getVoter("d").disk.Log.getLastIndex()
		c.vouchFor("abc")
		c.advanceTime(delay)
		c.vouchFor("d")
		c.waitForBranch()
		c.waitForConvergence()
		if actual := c.findLeader().core.newest.Index; actual <= expected {
			t.Errorf("the branch is at entry %d, expected it after entry %d of the surviving log", actual, expected)
		}
	}
}

func TestVouchedVotersElectAfterTheOnlyLogIsLostToo(t *testing.T) {
	c := loseLogsOfMajority(t)
	c.isDropped = func(_ *testVoter, message Message) bool { return message.Payload[0] != kindProbe }
	c.vouchFor("abcd")
	c.advanceTime(3 * time.Second)
	c.crashVoters("d")
	c.isDropped = nil
	c.waitForBranch()
	c.waitForConvergence()
}

// Voters with the old log, in which some IDs differ, return at any time.
func TestRandomFaultsWhileALogIsRecreated(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, seed)
			rejoined := c.drawNames("abcde", c.random.IntN(3))
			c.destroyDisks(rejoined)
			c.startVoters(rejoined)
			c.assertVoters("abcde")
			c.crashVoters("abcde")
			vouched := c.drawNames("abcde", 3+c.random.IntN(2))
			c.removeLogs(vouched)
			c.isReordering = seed%2 == 0
			c.vouchFor(vouched)
			c.advanceTime(logRecreationDelay + c.drawDuration(2*time.Second))
			for range 12 {
				switch name := c.drawNames("abcde", 1); c.random.IntN(5) {
				case 0:
					c.crashVoters(name)
				case 1:
					c.partitionVoters(name, "abcde")
				case 2:
					c.crashVoters(removeNames("abcde", vouched))
					c.advanceTime(c.drawDuration(2 * logRecreationDelay))
				default:
					clear(c.blockedLinks)
					c.startVoters(vouched + name)
				}
				c.advanceTime(c.drawDuration(time.Second))
			}
			clear(c.blockedLinks)
			c.startVoters("abcde")
			c.waitUntil(time.Minute, "a new history", func() bool { return c.genesis.History > block.Origin.History })
			c.assertVoters("abcde")
		})
	}
}

// recreateLogAfterRejoin vouches for a, b and c without logs. In the logs of d and e, a and b have other IDs.
func recreateLogAfterRejoin(t *testing.T) *testCluster {
	c := startTestCluster(t, 1)
	c.destroyDisks("ab")
	c.startVoters("ab")
	c.assertVoters("abcde")
	c.crashVoters("abcde")
	c.removeLogs("abc")
	c.vouchFor("abc")
	return c
}

func (c *testCluster) stepUntilLogsReach(names string, index uint64) {
	c.t.Helper()
	isBehind := func(voter *testVoter) bool { return voter.disk.Log.getLastIndex() < index }
	if !c.stepUntil(time.Minute, func() bool { return !slices.ContainsFunc(c.selectVoters(names), isBehind) }) {
		c.t.Fatalf("the logs of %s have not reached entry %d", names, index)
	}
}

func TestVoterKeepsAnAcknowledgedBranchBesideANewerMemberList(t *testing.T) {
	const branchIndex = 4
	c := recreateLogAfterRejoin(t)
	c.partitionVoters("d", "abc")
	c.startVoters("d")
	c.stepUntilLogsReach("abc", branchIndex)
	payload := encodeProbe(&probe{configuration: c.getVoter("d").core.newest})
	for _, voter := range c.selectVoters("abc") {
		requireNoError(t, voter.core.Receive(c.now, "d", payload))
	}
	c.waitForBranch()
	c.crashVoters("d")
	c.waitForConvergence()
}

func TestRecreatedLogWithALaterTermYieldsToANewerMemberList(t *testing.T) {
	const firstEntryIndex = 3
	c := startTestCluster(t, 1)
	c.destroyDisks("de")
	c.startVoters("de")
	c.assertVoters("abcde")
	c.crashVoters("abcde")
	c.removeLogs("abc")
	c.vouchFor("abc")
	c.stepUntilLogsReach("abc", firstEntryIndex)
	c.startVoters("de")
	c.waitForBranch()
	c.assertVoters("abcde")
}

// vouchWithRecordedLearner adds a member that stays a learner, and then vouches for the members in vouched without
// their Raft logs. Their stores record the added member as a learner.
func vouchWithRecordedLearner(t *testing.T, founders, added, vouched string) *testCluster {
	c := startClusterWithSpares(t, 1, founders)
	c.appliedTerms, c.isolatedStores = nil, added
	c.moveLeadership("a")
	requireNoError(t, c.beginChange("", added))
	c.advanceTime(3 * time.Second)
	c.crashVoters("abcde")
	c.isolatedStores = ""
	c.removeLogs(vouched)
	member := buildTestMember(added)
	member.Learner = true
	for _, voter := range c.selectVoters(vouched) {
		voter.recordedMembers = append(slices.Clone(voter.recordedMembers), member)
	}
	c.vouchFor(vouched)
	return c
}

func TestVouchWithoutLogsForAConnectedLearner(t *testing.T) {
	requireNoError(t, vouchWithRecordedLearner(t, "abcd", "e", "abc").checkLeaderElection())
	c := vouchWithRecordedLearner(t, "abcd", "e", "abe")
	c.waitForBranch()
	c.waitForConvergence()
	c.startVoters("cd")
	c.assertVoters("abcde")
}

func TestVouchWithoutLogsIgnoresALearnerThatNeverRan(t *testing.T) {
	requireNoError(t, vouchWithRecordedLearner(t, "abc", "d", "ab").checkLeaderElection())
}

// In the log of a, only c has the ID under which the vouched voters have elected a leader.
func TestReturningLogReplacesAnOutdatedOneWithALaterTerm(t *testing.T) {
	for _, hasImages := range []bool{false, true} {
		for seed := range uint64(10) {
			t.Run(fmt.Sprintf("images=%v/seed=%d", hasImages, seed), func(t *testing.T) {
				t.Parallel()
				c := startTestCluster(t, seed)
				images := map[string]DiskState{}
				for _, voter := range c.selectVoters("cde") {
					images[voter.name] = voter.copyDisk()
				}
				c.destroyDisks("de")
				c.startVoters("de")
				c.assertVoters("abcde")
				c.crashVoters("abcde")
				c.removeLogs("cde")
				for name, image := range images {
					if hasImages {
						c.getVoter(name).disk = image
					}
				}
				c.vouchFor("cde")
				c.waitUntil(time.Minute, "a prepared branch", func() bool { return c.preparedBranchCount > 0 })
				c.startVoters("a")
				c.waitForBranch()
				c.assertVoters("acde")
			})
		}
	}
}

func TestLogIsRecreatedAgainAfterOnlyAMemberListHasReturned(t *testing.T) {
	c := recreateLogAfterRejoin(t)
	c.partitionVoters("d", "abc")
	c.startVoters("d")
	c.waitUntil(time.Minute, "a prepared branch", func() bool { return c.preparedBranchCount > 0 })
	payload := encodeProbe(&probe{configuration: c.getVoter("d").core.newest})
	c.crashVoters("d")
	requireNoError(t, c.getVoter("a").core.Receive(c.now, "d", payload))
	c.waitForBranch()
	c.assertVoters("abc")
}
