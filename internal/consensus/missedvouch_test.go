package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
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

func TestVouchAfterTheOnlyHolderOfABranchHasCrashed(t *testing.T) {
	c := startTestCluster(t, 1)
	c.isolatedStores = "abcde"
	c.vouchFor("abc")
	c.waitForBranch()
	c.advanceTime(time.Second)
	survivors := ""
	for _, voter := range c.voters {
		if voter.store.Head.History < c.genesis.History {
			survivors += voter.name
		}
	}
	if len(survivors) != 4 {
		t.Fatalf("voters without the branch's state = %s, expected four", survivors)
	}
	c.crashVoters(removeNames("abcde", survivors))
	c.vouchFor(survivors)
	testutil.ExpectFailure(t, "A vouch depends on its leader until another node has the state", c.checkLeaderElection)
}
