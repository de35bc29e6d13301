package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestVoterThatMissedAVouchIsListedAsALearner(t *testing.T) {
	c := startTestCluster(t, 1)
	c.crashVoters("cde")
	c.getVoter("c").disk.Log = Log{}
	c.vouchFor("c")
	c.waitForBranch()
	c.waitForConvergence()
	if listed := c.findLeader().core.newest; listVoterNames(listed.Members) != "abc" || listed.countVoters() != 5 {
		t.Errorf("members = %+v, expected the voters abc and 5 voter IDs", listed.Members)
	}
	c.crashVoters("b")
	c.startVoters("de")
	c.assertNoElection(10 * time.Second)
	c.startVoters("b")
	c.assertVoters("abcde")
}

// A voter that has used its vouch in the old history must not start a further one.
func TestVoterThatMissesTheBranchOfItsVouchDropsTheVouch(t *testing.T) {
	c := startTestCluster(t, 1)
	c.crashVoters("e")
	c.vouchFor("abcd")
	straggler := c.getVoter("d").core
	c.waitUntil(time.Minute, "d votes", func() bool { return straggler.recovery.phase == phaseActive })
	c.partitionVoters("d", "abc")
	c.isolatedStores = "d"
	c.waitForBranch()
	c.advanceTime(5 * time.Second)
	c.crashVoters("c")
	clear(c.blockedLinks)
	c.isolatedStores = ""
	c.assertNoElection(30 * time.Second)
}

// The operator has tried a vouch before the restore.
func TestEarlierVouchDoesNotDisturbRestoredVoters(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, seed)
			c.crashVoters("abcde")
			c.restoreVoters("abc")
			if seed%2 == 0 {
				c.getVoter("d").disk.Log = Log{}
			}
			c.vouchFor("d")
			c.loss = 0.2
			for _, name := range c.drawNames("abc", 3) {
				c.advanceTime(c.drawDuration(2 * time.Second))
				c.startVoters(string(name))
			}
			c.waitForConvergence()
			if c.genesis.History != 2 {
				t.Errorf("history = %d, expected 2", c.genesis.History)
			}
		})
	}
}

func TestLateFounderIsListedAsALearner(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		c := newTestCluster(t, 1, "abcde")
		if isRestored {
			c = startTestCluster(t, 1)
			c.crashVoters("abcde")
			c.restoreVoters("abcde")
		}
		c.startVoters("abc")
		c.waitForConvergence()
		if listed := c.findLeader().core.newest; listVoterNames(listed.Members) != "abc" || listed.countVoters() != 5 {
			t.Errorf("members = %+v, expected the voters abc and 5 voter IDs", listed.Members)
		}
		c.startVoters("de")
		c.assertVoters("abcde")
		c.crashVoters("ab")
		c.waitForConvergence()
	}
}

// crashOnlyHolderOfBranch returns a cluster in which no running voter has the state of the current history.
func crashOnlyHolderOfBranch(t *testing.T, seed uint64) (c *testCluster, survivors string) {
	c = startTestCluster(t, seed)
	c.isolatedStores = "abcde"
	c.vouchFor("abc")
	c.waitForBranch()
	c.advanceTime(time.Second)
	for _, voter := range c.voters {
		if voter.store.Head.History < c.genesis.History {
			survivors += voter.name
		}
	}
	if len(survivors) != 4 {
		t.Fatalf("voters without the branch's state = %s, expected four", survivors)
	}
	c.crashVoters(removeNames("abcde", survivors))
	return c, survivors
}

// The model's one holder stands for the majority that has copied the branch.
func TestNoHistoryStartsWithoutAVouchAfterEveryHolderOfABranchHasCrashed(t *testing.T) {
	c, _ := crashOnlyHolderOfBranch(t, 1)
	history := c.genesis.History
	c.assertNoElection(30 * time.Second)
	if c.genesis.History != history {
		t.Errorf("history = %d without a further vouch, expected %d", c.genesis.History, history)
	}
}

func TestVouchAfterTheOnlyHolderOfABranchHasCrashed(t *testing.T) {
	for seed := range uint64(10) {
		c, survivors := crashOnlyHolderOfBranch(t, seed)
		for _, voter := range c.selectVoters(survivors) {
			voter.store.Durable = c.replaced[0].Position()
		}
		expected := c.replaced[1].Position()
		c.getVoter(survivors[seed%4:]).store.Durable = expected
		c.vouchFor(survivors)
		c.waitForBranch()
		if c.genesis.Hash != expected.Hash {
			t.Errorf("seed %d: the branch is at block %d, expected %d", seed, c.genesis.Sequence, expected.Sequence)
		}
		c.isolatedStores = ""
		c.assertVoters(survivors)
		c.startVoters("abcde")
		c.assertVoters("abcde")
	}
}

func TestBranchOfNoHigherHistoryIsRefused(t *testing.T) {
	c, survivors := crashOnlyHolderOfBranch(t, 1)
	c.advanceTime(time.Second)
	first, branchCount := c.committed[0], c.preparedBranchCount
	for _, voter := range c.selectVoters(survivors) {
		voter.store.Durable = c.replaced[0].Position()
	}
	c.vouchFor(survivors)
	c.waitUntil(time.Minute, "a prepared branch", func() bool { return c.preparedBranchCount > branchCount })
	for _, voter := range c.selectVoters(survivors) {
		if core := voter.core; core.leader != nil {
			core.ProposeBranch(c.now, core.election.term, Branch{First: first}, nil)
			if core.IsBranchNeeded(core.election.term) {
				t.Errorf("%s has proposed a branch of history %d, expected it to resign", voter.name, first.History)
			}
		}
	}
}

func TestBranchWaitsBrieflyForEveryResponsiveVoter(t *testing.T) {
	for stallDuration, expectedCount := range map[time.Duration]int{500 * time.Millisecond: 5, time.Minute: 3} {
		c := startTestCluster(t, 1)
		c.vouchFor("abcde")
		var leader *testVoter
		c.waitUntil(time.Minute, "a proposed branch", func() bool {
			return slices.ContainsFunc(c.voters, func(voter *testVoter) bool {
				leader = voter
				return voter.core.leader != nil && voter.core.leader.isBranchProposed
			})
		})
		for _, voter := range c.selectVoters(removeNames("abcde", leader.name)[:2]) {
			voter.isDiskStalled = true
			c.scheduleInput(voter, stallDuration, func() { voter.isDiskStalled = false })
		}
		c.waitForBranch()
		c.advanceTime(500 * time.Millisecond)
		followers := slices.DeleteFunc(slices.Clone(c.voters), func(voter *testVoter) bool {
			return voter.core.stats.Recoveries > 0
		})
		if len(followers) != expectedCount {
			t.Errorf("stall of %v: %d voters kept their IDs, expected %d", stallDuration, len(followers), expectedCount)
		}
	}
}
