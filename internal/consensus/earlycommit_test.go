package consensus

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
)

// startIdleCluster returns a cluster whose leader a has nothing in flight.
func startIdleCluster(t *testing.T) (*testCluster, *testVoter) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	c.isIdle = true
	c.advanceTime(300 * time.Millisecond)
	return c, c.getVoter("a")
}

// isCommittedWithin proposes one block, and reports whether any voter commits it within timeout.
func (c *testCluster) isCommittedWithin(leader *testVoter, timeout time.Duration) bool {
	previousCount := len(c.committed)
	c.isIdle = false
	c.proposeBlock(leader)
	c.isIdle = true
	c.dispatchEffects(leader)
	c.advanceTime(timeout)
	return len(c.committed) > previousCount
}

func TestFollowerCommitsBeforeLeaderAndSuccessorKeepsBlock(t *testing.T) {
	c, leader := startIdleCluster(t)
	c.partitionVoters("abc", "de")
	if !c.isCommittedWithin(leader, 55*time.Millisecond) {
		t.Fatal("no voter committed the block within 55 ms, expected c to")
	}
	if leader.store.Head == leader.proposed {
		t.Fatal("the leader committed the block in less than its round trip of 60 ms")
	}
	// The cluster fails the test if b, d and e commit another block at that sequence.
	c.crashVoters("ac")
	clear(c.blockedLinks)
	c.isIdle = false
	c.waitForConvergence()
}

func TestFollowerDoesNotCommitWithoutDurableMajority(t *testing.T) {
	c, leader := startIdleCluster(t)
	for _, voter := range c.selectVoters("ade") {
		voter.isDiskStalled = true
	}
	if c.isCommittedWithin(leader, 300*time.Millisecond) {
		t.Error("a block was committed that only b and c had synced")
	}
}

func TestFollowerDoesNotCommitBeyondPendingMemberChange(t *testing.T) {
	c, leader := startIdleCluster(t)
	if err := leader.core.ChangeMembers(c.now, "e", nil); err != nil {
		t.Fatal(err)
	}
	c.blockLinks("bcde", "a")
	if c.isCommittedWithin(leader, 300*time.Millisecond) {
		t.Error("a block was committed by the quorum that preceded a member change")
	}
}

// A later leader may still overwrite such an entry; see figure 8 of the Raft paper.
func TestFollowerDoesNotCommitEntryAcknowledgedInLaterTerm(t *testing.T) {
	for termOffset := range uint64(2) {
		c, leader := startIdleCluster(t)
		c.partitionVoters("ab", "cde")
		if c.isCommittedWithin(leader, 55*time.Millisecond) {
			t.Fatal("a block was committed that only a and b had synced")
		}
		follower := c.getVoter("b")
		log := follower.core.log
		log.shared.term += termOffset
		for _, voter := range c.selectVoters("cd") {
			payload := wire.AppendUvarints([]byte{kindAcknowledgement}, c.genesis.History, voter.disk.Log.ID)
			payload = appendAcknowledgement(payload, Acknowledgement{Term: log.shared.term, Index: log.shared.index})
			if err := follower.core.Receive(c.now, voter.name, payload); err != nil {
				t.Fatal(err)
			}
		}
		c.dispatchEffects(follower)
		if isCommitted := follower.store.Head == leader.proposed; isCommitted != (termOffset == 0) {
			t.Errorf("isCommitted = %t with acknowledgements from %d terms after the entry's", isCommitted, termOffset)
		}
	}
}

func TestReadWaitsForBlockThatOnlyFollowerCommitted(t *testing.T) {
	c, leader := startIdleCluster(t)
	for _, voter := range c.selectVoters("bcde") { // Heartbeat responses overtake append responses.
		c.linkFreeAt[[2]string{voter.name, "a"}] = c.now + 300*time.Millisecond
	}
	if !c.isCommittedWithin(leader, 55*time.Millisecond) {
		t.Fatal("no voter committed the block within 55 ms")
	}
	round, err := leader.core.RequestRead(c.now)
	if err != nil {
		t.Fatal(err)
	}
	// The cluster fails the test if a confirmation omits the block.
	c.advanceTime(500 * time.Millisecond)
	if pending := leader.core.leader.reads.rounds; len(pending) > 0 && pending[0].number <= round {
		t.Errorf("read round %d was not confirmed", round)
	}
}
