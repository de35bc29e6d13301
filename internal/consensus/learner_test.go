package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

func TestRejoinDoesNotPromoteALearnerWithoutData(t *testing.T) {
	c := startClusterWithSpares(t, 1, "abcd")
	c.moveLeadership("a")
	c.advanceTime(5 * time.Second) // The Raft logs are compacted.
	c.isolatedStores = "e"
	requireNoError(t, c.beginChange("", "e"))
	c.advanceTime(3 * time.Second)
	c.destroyDisks("d")
	c.startVoters("d")
	c.advanceTime(10 * time.Second)
	if actual := listVoterNames(c.findLeader().core.Status().Members); actual != "abcd" {
		t.Errorf("voters = %s, expected abcd", actual)
	}
	c.isolatedStores = ""
	c.assertVoters("abcde")
}

// admitEmptiedVoters destroys the disks of names, and returns once the leader has admitted them as learners.
func (c *testCluster) admitEmptiedVoters(names string) {
	c.t.Helper()
	c.destroyDisks(names)
	c.isolatedStores = names
	c.advanceTime(5 * time.Second) // The Raft logs are compacted.
	c.startVoters(names)
	c.waitUntil(30*time.Second, "the admission of "+names, func() bool {
		leader := c.findLeader()
		return leader != nil && removeNames(names, listVoterNames(leader.core.newest.Members)) == names
	})
	c.isolatedStores = ""
}

func TestVouchForALearnerRestoresMajority(t *testing.T) {
	for founders, emptied := range map[string]string{"abc": "c", "abcde": "de"} {
		c := startClusterWithSpares(t, 1, founders)
		c.appliedTerms = nil
		c.moveLeadership("a")
		c.admitEmptiedVoters(emptied)
		c.crashVoters("b")
		c.assertNoElection(5 * time.Second)
		c.vouchFor(emptied[:1])
		c.waitForBranch()
		c.assertVoters(removeNames(founders, "b"))
		c.startVoters("b")
		c.assertVoters(founders)
	}
}

func TestNeedlessVouchForALearnerKeepsTheHistory(t *testing.T) {
	c := startTestCluster(t, 1)
	c.admitEmptiedVoters("de")
	c.crashVoters("abcde")
	c.vouchFor("de")
	c.startVoters("abc")
	c.assertVoters("abcde")
	if c.genesis != block.Origin {
		t.Errorf("history = %d, expected 1", c.genesis.History)
	}
}

// A voter is lost at any step of the others' rejoin. The operator vouches for one voter after another.
func TestRandomFaultsDuringAVouchForLearners(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			founders := "abcde"[:3+seed%3]
			c := startClusterWithSpares(t, seed, founders)
			c.appliedTerms, c.isReordering, c.isBatching = nil, seed%2 == 0, seed/2%2 == 0
			emptied := c.drawNames(founders, (len(founders)-1)/2)
			c.admitEmptiedVoters(emptied)
			c.advanceTime(c.drawDuration(2500 * time.Millisecond))
			lost := c.drawNames(removeNames(founders, emptied), 1+c.random.IntN(len(emptied)))
			survivors := removeNames(founders, lost)
			c.crashVoters(lost)
			for _, name := range c.drawNames(survivors, len(survivors)) {
				if c.advanceTime(8 * time.Second); c.findLeader() != nil {
					break
				}
				c.vouchFor(string(name))
				c.advanceTime(c.drawDuration(4 * time.Second))
				c.crashVoters(c.drawNames(survivors, 1))
				c.startVoters(survivors + lost[:c.random.IntN(4)/3])
			}
			c.waitForConvergence()
			c.startVoters(founders)
			c.assertVoters(founders)
		})
	}
}

// No list may hold a fifth ID, since a leader that starts from its snapshot could not tell that it is surplus.
func TestRejoinBesideAStalledLearnerKeepsTheNumberOfVoterIDs(t *testing.T) {
	for _, restarted := range []string{"", "a"} {
		c := startClusterWithSpares(t, 1, "abcd")
		c.moveLeadership("a")
		c.advanceTime(5 * time.Second) // The Raft logs are compacted.
		c.isolatedStores = "e"
		requireNoError(t, c.beginChange("", "e"))
		c.advanceTime(3 * time.Second)
		c.destroyDisks("d")
		c.startVoters("d")
		leader := c.getVoter("a").core
		if !c.stepUntil(time.Minute, func() bool { return listVoterNames(leader.newest.Members) == "abc" }) {
			t.Fatal("d has not become a learner")
		}
		c.crashVoters(restarted)
		c.startVoters(restarted)
		hasWrongCount := func(voter *testVoter) bool { return voter.core.newest.countVoters() != 4 }
		intact := c.selectVoters("abc")
		if c.stepUntil(10*time.Second, func() bool { return slices.ContainsFunc(intact, hasWrongCount) }) {
			t.Fatalf("after a restart of %q, a member list does not have 4 voter IDs", restarted)
		}
		if actual := listVoterNames(c.findLeader().core.newest.Members); actual != "abcd" {
			t.Errorf("voters after a restart of %q = %s, expected abcd", restarted, actual)
		}
	}
}

// checkLeaderElection returns an error unless a voter leads within a minute.
func (c *testCluster) checkLeaderElection() error {
	if !c.stepUntil(time.Minute, func() bool { return c.findLeader() != nil }) {
		return errors.New("no leader was elected within a minute")
	}
	return nil
}

func TestVouchForAReplacementThatNeverReachedALeader(t *testing.T) {
	c := startClusterWithSpares(t, 1, "abc")
	c.appliedTerms = nil
	c.moveLeadership("a")
	c.crashVoters("cd")
	requireNoError(t, c.getVoter("a").core.ChangeMembers(c.now, "c", new(buildTestMember("d"))))
	c.advanceTime(3 * time.Second)
	c.crashVoters("b")
	c.vouchFor("ad")
	c.waitForBranch()
	c.waitForConvergence()
	c.startVoters("b")
	c.assertVoters("abd")
}

func TestVouchForAVoterThatMissedAHistory(t *testing.T) {
	c := startClusterWithSpares(t, 1, "abc")
	c.appliedTerms = nil
	c.crashVoters("c")
	c.vouchFor("ab")
	c.waitForBranch()
	c.advanceTime(5 * time.Second)
	c.crashVoters("a")
	c.vouchFor("bc")
	c.waitForBranch()
	c.waitForConvergence()
}
