package consensus

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Only b holds the last committed blocks, and it reaches only c, which is rolled back
// with its witness. The cluster's own checks fail if a leader lacks those blocks.
func TestOlderMachineImageFetchesFromReachableFollower(t *testing.T) {
	c, images := commitOnBareMajority(t)
	expected := c.getVoter("b").disk.Log.Clone()
	c.getVoter("c").disk = images["c"]
	c.partitionVoters("b", "de")
	c.startVoters("bc")
	c.waitUntil(10*time.Second, "a leader", func() bool { return c.findLeader() != nil })
	last := entryID{term: expected.getTerm(expected.getLastIndex()), index: expected.getLastIndex()}
	if leader := c.findLeader(); !leader.core.log.containsEntry(last) {
		t.Errorf("leader %s lacks entry %+v of b", leader.name, last)
	}
	clear(c.blockedLinks)
	c.waitForConvergence()
}

// No timeout may override the rule: b answers probes, but its entries never arrive.
func TestWithheldVoteWaitsForFetchAndSaysWhy(t *testing.T) {
	c, images := commitOnBareMajority(t)
	c.getVoter("c").disk = images["c"]
	c.partitionVoters("b", "de")
	c.linkFreeAt[[2]string{"b", "c"}] = c.now + time.Hour
	c.startVoters("bc")
	c.assertNoCampaign("d", time.Minute)
	if status := c.getVoter("c").core.Status(); !strings.Contains(status.Reason, "Raft entries of b") {
		t.Errorf("status = %+v, expected a Reason that names b", status)
	}
}

// The former leader a has an uncommitted tail and reaches only b, which restarts.
func TestRestartedVoterDoesNotBlockElection(t *testing.T) {
	// After the longer downtime, a has compacted the entries that b lacks.
	for _, downtime := range []time.Duration{0, 10 * time.Second} {
		t.Run(fmt.Sprint("downtime=", downtime), func(t *testing.T) {
			for seed := range uint64(3) {
				c := startTestCluster(t, seed)
				c.moveLeadership("a")
				c.crashVoters("be")
				c.advanceTime(downtime)
				c.partitionVoters("a", "cd")
				c.advanceTime(2 * time.Second)
				c.startVoters("b")
				committedCount := len(c.committed)
				c.waitUntil(5*time.Second, "new blocks", func() bool { return len(c.committed) > committedCount+20 })
				if count := c.getVoter("b").core.Stats().Recoveries; count != 0 {
					t.Errorf("seed %d: Recoveries = %d, expected 0", seed, count)
				}
			}
		})
	}
}

// b restarts with the uncommitted tail of its own term, which a later leader's replaces.
func TestFetchReplacesUncommittedTail(t *testing.T) {
	c := startTestCluster(t, 1)
	c.moveLeadership("b")
	c.partitionVoters("b", "acde")
	c.advanceTime(2 * time.Second)
	c.crashVoters("b")
	c.waitForConvergence()
	c.moveLeadership("a")
	c.crashVoters("e")
	clear(c.blockedLinks)
	c.partitionVoters("a", "cd")
	c.advanceTime(2 * time.Second)
	c.startVoters("b")
	committedCount := len(c.committed)
	c.waitUntil(8*time.Second, "new blocks", func() bool { return len(c.committed) > committedCount+20 })
	clear(c.blockedLinks)
	c.waitForConvergence()
	if count := c.getVoter("b").core.Stats().Recoveries; count != 0 {
		t.Errorf("Recoveries = %d, expected 0", count)
	}
}

func TestFetchedEntriesAreNotAcknowledged(t *testing.T) {
	for _, replacedCount := range []uint64{0, 1} {
		c, leader := startIdleCluster(t)
		c.partitionVoters("ab", "cde")
		c.isCommittedWithin(leader, 100*time.Millisecond)
		core := c.getVoter("b").core
		last, term := core.log.getLastEntry(), core.Status().Term
		previousIndex := last.index - replacedCount
		core.appendFetchedEntries(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(uint64(fetchSenderID)), Term: &term,
			Index: &previousIndex, LogTerm: new(core.log.getTerm(previousIndex)),
			Entries: []*raftpb.Entry{{Index: new(previousIndex + 1), Term: new(term + replacedCount)}},
		})
		core.CompleteWrites(c.now, len(core.TakeEffects().Writes))
		if messages := core.TakeEffects().Messages; len(messages) > 0 ||
			core.log.getLastEntry().index != previousIndex+1 {
			t.Errorf("messages = %v, last entry %+v; expected none and index %d",
				messages, core.log.getLastEntry(), previousIndex+1)
		}
		// Replacing an entry must end the term in which a leader counts on it.
		if status := core.Status(); status.Term != term+replacedCount || core.election.leaderID != 0 {
			t.Errorf("status = %+v, expected term %d and no leader", status, term+replacedCount)
		}
	}
}
