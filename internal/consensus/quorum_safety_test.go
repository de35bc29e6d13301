package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// These tests rely on the checks of testCluster: one leader in each term, one entry
// at each index, and no read that misses a commit.

// b has synced two promotions and not applied them yet when c fetches them. If c did not
// learn of their commit, it would count b, c and d as a majority, and a the other four.
func TestFetchConveysCommitOfMemberChanges(t *testing.T) {
	c := startClusterWithSpares(t, 1, "abcde")
	c.moveLeadership("a")
	c.isIdle = true
	c.advanceTime(time.Second)
	c.crashVoters("c")
	source := c.getVoter("b")
	source.isDiskStalled = true
	for _, name := range []string{"f", "g"} {
		requireNoError(t, c.beginChange("", name))
		c.advanceTime(4 * time.Second)
	}
	if voters := listVoterNames(c.findLeader().core.Status().Members); voters != "abcdefg" {
		t.Fatalf("voters = %s, expected abcdefg", voters)
	}
	c.partitionVoters("bcd", "aefg")
	var request []byte
	c.isDropped = func(_ *testVoter, message Message) bool {
		if message.Payload[0] == kindFetchRequest {
			request = message.Payload
		}
		return message.Payload[0] == kindFetchRequest
	}
	c.startVoters("c")
	recipient := c.getVoter("c").core
	recipient.activateVoter() // It had reached a majority before the partition.
	c.waitUntil(10*time.Second, "a fetch request of c", func() bool {
		recipient.withholdVote(recipient.log.getLastEntry())
		return request != nil
	})

	source.isDiskStalled = false
	c.completeWrites(source, len(source.writes))
	requireNoError(t, source.core.Receive(c.now, "c", request))
	c.isIdle = false
	c.assertNoCampaign("c", 5*time.Second)
	if actual, expected := recipient.log.getLastEntry(), source.core.log.getLastEntry(); actual != expected {
		t.Errorf("last entry of c = %+v, expected %+v", actual, expected)
	}
	clear(c.blockedLinks)
	c.assertVoters("abcdefg")
}

// Only a and b hold the removal of d. So b and c are a majority, and a and d are none.
func TestOnlyOneHalfOfFourVotersCommitsOrReads(t *testing.T) {
	c := runInterruptedChange(t, "abcd", "d", "", interruptedChange{voters: "abc", holders: "b"})
	former := c.getVoter("a")
	c.partitionVoters("ad", "bc")
	c.isDropped = nil
	round, err := former.core.RequestRead(c.now)
	requireNoError(t, err)
	expected := len(c.committed) + 100
	c.waitUntil(10*time.Second, "commits by b and c", func() bool { return len(c.committed) >= expected })
	if former.confirmedRound >= round || former.core.leader != nil {
		t.Errorf("a confirmed round %d and has status %+v, expected a round below %d and no leadership",
			former.confirmedRound, former.core.Status(), round)
	}
	clear(c.blockedLinks)
	c.crashVoters("d")
	c.assertVoters("abc")
}

func TestSnapshotReplacesMemberListOfCandidate(t *testing.T) {
	c := abandonChange(t)
	c.partitionVoters("a", "bcdefg")
	c.changeMembers("d", nil)
	requireNoError(t, c.beginChange("", "e"))
	c.advanceTime(10 * time.Second)
	// A heartbeat or an append would make a a follower before the snapshot arrives.
	former, leader := c.getVoter("a"), c.findLeader()
	former.store.Durable = leader.core.log.applied.Position
	former.store.Head = former.store.Durable
	former.core.ReportStore(c.now, former.store)
	message := buildHeartbeat(leader, former)
	message.Type, message.Snapshot = raftpb.MsgSnap.Enum(), leader.core.log.applied.buildSnapshot()
	requireNoError(t, former.core.Receive(c.now, leader.name, encodeRaftMessage(c.genesis.History, message)))
	c.dispatchEffects(former)
	actual := former.core.log.node.Status().Config.Voters[0].Slice()
	expected := slices.Sorted(slices.Values(leader.core.newest.buildConfState().Voters))
	if !slices.Equal(actual, expected) {
		t.Errorf("voter IDs of a = %v, expected %v", actual, expected)
	}
	clear(c.blockedLinks)
	c.assertVoters("abce")
}

func TestTransferDuringPromotion(t *testing.T) {
	for name, queueStates := range map[string][]bool{"at the barrier": {true}, "at the change": {true, false}} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithSpares(t, 1, "abc")
			c.moveLeadership("a")
			requireNoError(t, c.beginChange("", "d"))
			core := c.getVoter("a").core
			for _, isQueued := range queueStates {
				if !c.stepUntil(5*time.Second, func() bool { return (core.leader.queuedMembers != nil) == isQueued }) {
					t.Fatalf("queuedMembers = %v, expected isQueued = %t", core.leader.queuedMembers, isQueued)
				}
			}
			c.moveLeadership("b")
			c.assertVoters("abcd")
		})
	}
}

// c waits for only half of the voters, but an election needs another holder of the write.
func TestOlderMachineImageWithHalfOfVotersElectsNobody(t *testing.T) {
	c := startClusterWithSpares(t, 1, "abcd")
	c.moveLeadership("a")
	image := c.getVoter("c").copyDisk()
	c.partitionVoters("abc", "d")
	c.advanceTime(time.Second)
	c.crashVoters("abc")
	clear(c.blockedLinks)
	c.getVoter("c").disk = image
	c.startVoters("c")
	c.assertNoCampaign("d", 10*time.Second)
	c.startVoters("b")
	c.waitForConvergence()
}

// The image of a has a removal that b, c and d replaced. With it, a and c would be a majority.
func TestOlderMachineImageWithReplacedRemoval(t *testing.T) {
	c := runInterruptedChange(t, "abcd", "d", "", interruptedChange{voters: "abc"})
	c.crashVoters("a")
	former, lagging := c.getVoter("a"), c.getVoter("c")
	images := [...]DiskState{former.copyDisk(), lagging.copyDisk()}
	c.isDropped = nil
	c.waitForConvergence()
	c.crashVoters("bcd")
	former.disk, lagging.disk = images[0], images[1]
	c.startVoters("abc")
	c.assertVoters("abcd")
}

func TestVouchedVoterElectsWithPendingChange(t *testing.T) {
	c := runInterruptedChange(t, "abc", "c", "c", interruptedChange{voters: "abc", holders: "b"})
	c.destroyDisks("ac")
	c.isDropped = nil
	c.startVoters("ac")
	c.assertNoCampaign("b", 5*time.Second)
	c.crashVoters("c")
	c.getVoter("c").disk.Witness.Permission = PermissionVouched
	c.startVoters("c")
	c.assertVoters("abc")
}

func TestRestoreDiscardsPendingChange(t *testing.T) {
	c := runInterruptedChange(t, "abcde", "e", "", interruptedChange{voters: "abcd", holders: "b"})
	c.crashVoters("abcde")
	for _, voter := range c.voters {
		voter.store.Head = c.committed[len(c.committed)-1].Position()
	}
	c.isDropped, c.appliedTerms = nil, nil
	c.restoreVoters("cde")
	c.startVoters("abcde")
	c.assertVoters("abcde")
}
