package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// electBehindLostVoters elects a vouched leader whose log lacks entries that a and b have committed.
func electBehindLostVoters(t *testing.T, seed uint64, firstLeader string) *testCluster {
	c := startTestCluster(t, seed)
	c.moveLeadership(firstLeader)
	c.isolatedStores = "cde"
	c.partitionVoters("abc", "de")
	c.advanceTime(3 * time.Second)
	c.crashVoters("abc")
	clear(c.blockedLinks)
	c.getVoter("c").disk, c.getVoter("c").store = DiskState{}, c.getVoter("d").store
	c.vouchFor("c")
	if !c.stepUntil(10*time.Second, func() bool {
		return c.getVoter("d").core.leader != nil || c.getVoter("e").core.leader != nil
	}) {
		t.Fatal("no leader was elected after the vouch")
	}
	return c
}

// If d leads first, a, b and c hold an election that no surviving disk records.
func TestVouchedLeaderReplacesCommittedEntries(t *testing.T) {
	for _, firstLeader := range []string{"a", "d"} {
		t.Run(firstLeader, func(t *testing.T) {
			for seed := range uint64(5) {
				c := electBehindLostVoters(t, seed, firstLeader)
				c.crashVoters("c")
				c.startVoters("ab")
				// a and b keep the lost blocks to themselves, so no transfer to them ends the term.
				c.getVoter("a").store.Failing, c.getVoter("b").store.Failing = true, true
				c.waitForBranch()
				c.getVoter("a").store.Failing, c.getVoter("b").store.Failing = false, false
				c.isolatedStores = ""
				c.assertVoters("abde")
				c.startVoters("c")
				c.assertVoters("abcde")
			}
		})
	}
}

func TestVouchedLeaderReusesNoTermOfTheLostVoters(t *testing.T) {
	c := electBehindLostVoters(t, 1, "d")
	actual := max(c.getVoter("d").core.election.term, c.getVoter("e").core.election.term)
	if lost := c.getVoter("a").disk.Log.HardState.Term; actual <= lost {
		t.Errorf("the vouched leader has term %d, expected one above the lost leader's %d", actual, lost)
	}
}

func TestVouchedVoterStoresNoCommitIndexThatDependsOnTheVouch(t *testing.T) {
	c := electBehindLostVoters(t, 1, "a")
	expected := c.getVoter("d").disk.Log.HardState.Commit
	c.advanceTime(500 * time.Millisecond)
	voter := c.getVoter("d")
	if actual := voter.disk.Log.HardState.Commit; actual != expected || voter.core.log.applied.Index <= expected {
		t.Errorf("stored commit index = %d and applied index = %d, expected %d and a higher one",
			actual, voter.core.log.applied.Index, expected)
	}
}

// a is the only voter of its own list. With d and e, it is also a majority of the current one.
func TestVouchedImageOfSmallerClusterDefersToCurrentVoters(t *testing.T) {
	for _, hasForked := range []bool{false, true} {
		c, _ := restoreImagesAfterGrowth(t, "a")
		c.crashVoters("bcde")
		if log := &c.getVoter("a").disk.Log; hasForked { // The image has committed entries of its own.
			for current := c.getVoter("d").disk.Log; log.getLastIndex() < current.getLastIndex(); {
				log.HardState = HardState{Term: current.HardState.Term + 1, Commit: log.getLastIndex() + 1}
				log.Entries = append(log.Entries,
					&raftpb.Entry{Term: new(log.HardState.Term), Index: new(log.HardState.Commit)})
			}
		}
		c.vouchFor("a")
		c.startVoters("de")
		c.waitForBranch()
		c.assertVoters("ade")
		c.startVoters("bc")
		c.assertVoters("abcde")
	}
}
