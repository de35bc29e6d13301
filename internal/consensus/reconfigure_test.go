package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// changeMembers retries at the current leader, as a client would.
func (c *testCluster) changeMembers(removedName string, added *Member) {
	c.t.Helper()
	c.waitUntil(5*time.Second, "an accepted member change", func() bool {
		return c.findLeader() != nil && c.findLeader().core.ChangeMembers(c.now, removedName, added) == nil
	})
	c.advanceTime(time.Second)
}

func (c *testCluster) assertVoters(expected string) {
	c.t.Helper()
	c.waitForConvergence()
	if actual := listVoterNames(c.findLeader().core.Status().Members); actual != expected {
		c.t.Fatalf("voters = %s, expected %s", actual, expected)
	}
}

func TestMembersAreAddedReplacedAndRemoved(t *testing.T) {
	c := startTestCluster(t, 1)
	added := c.addVoter("f")
	c.addVoter("g")
	c.startVoters("f")
	c.advanceTime(3 * time.Second)
	if status := added.core.Status(); !status.Recovering || len(status.Members) != 5 {
		t.Fatalf("status before AddMember = %+v, expected a non-member", status)
	}
	c.changeMembers("", new(buildTestMember("f")))
	c.changeMembers("", new(buildTestMember("f")))
	c.assertVoters("abcdef")

	c.moveLeadership("a")
	c.changeMembers("a", nil)
	c.assertNoElection(3 * time.Second)
	c.crashVoters("ab")
	c.assertVoters("bcdef")

	c.changeMembers("b", new(buildTestMember("g")))
	c.startVoters("g")
	c.assertVoters("cdefg")
}

func TestLaggingVoterElectsMemberMissingFromItsLog(t *testing.T) {
	c := newTestCluster(t, 1, "abcde")
	c.addVoter("f")
	c.startVoters("abcde")
	c.waitForConvergence()
	c.crashVoters("e")
	c.waitForConvergence()
	c.changeMembers("d", new(buildTestMember("f")))
	c.crashVoters("d")
	c.startVoters("f")
	c.assertVoters("abcef")
	c.waitForConvergence()

	c.crashVoters("ab")
	c.getVoter("c").core.BeginShutdown(c.now)
	c.startVoters("e")
	c.waitUntil(10*time.Second, "leader f", func() bool { return c.findLeader() == c.getVoter("f") })
}

func TestInvalidMemberChangesAreRefused(t *testing.T) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	c.crashVoters("de")
	c.advanceTime(2 * time.Second)
	core := c.findLeader().core
	for name, err := range map[string]error{
		"unknown name":              core.ChangeMembers(c.now, "z", nil),
		"removal loses quorum":      core.ChangeMembers(c.now, "b", nil),
		"replacement loses quorum":  core.ChangeMembers(c.now, "b", new(buildTestMember("f"))),
		"name in use":               core.ChangeMembers(c.now, "", &Member{Name: "b", Address: "127.0.0.1:2"}),
		"replacement's name in use": core.ChangeMembers(c.now, "d", new(buildTestMember("b"))),
		"address without port":      core.ChangeMembers(c.now, "", &Member{Name: "f", Address: "127.0.0.1"}),
		"transfer to stopped voter": core.TransferLeadership(c.now, "d"),
	} {
		if !errors.Is(err, ErrInvalidChange) {
			t.Errorf("%s: error = %v, expected ErrInvalidChange", name, err)
		}
	}
}

func TestRecoveryKeepsQuorumSize(t *testing.T) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	c.crashVoters("de")
	for _, voter := range c.selectVoters("de") {
		voter.disk.Log, voter.store.Failing = Log{}, true
	}
	c.startVoters("de")
	c.advanceTime(5 * time.Second)
	c.crashVoters("c")
	c.advanceTime(time.Second)
	expected := len(c.committed)
	c.advanceTime(5 * time.Second)
	if len(c.committed) != expected {
		t.Errorf("two of five voters committed %d blocks", len(c.committed)-expected)
	}
}

// Raft never answers the rounds that are in flight when the last follower is removed.
func TestReadsAreConfirmedAfterRemovalOfLastFollower(t *testing.T) {
	c := newTestCluster(t, 1, "ab")
	c.startVoters("ab")
	c.waitForConvergence()
	c.moveLeadership("a")
	leader := c.findLeader()
	c.schedulePeriodically(leader, minReadInterval, func() { _, _ = leader.core.RequestRead(c.now) })
	c.changeMembers("b", nil)
	round, err := leader.core.RequestRead(c.now)
	requireNoError(t, err)
	c.waitUntil(time.Second, "a confirmation", func() bool { return leader.confirmedRound >= round })
}

func TestRemovalDoesNotCountVoterWithFailedDisk(t *testing.T) {
	c := newTestCluster(t, 1, "abc")
	c.startVoters("abc")
	c.waitForConvergence()
	c.moveLeadership("a")
	c.getVoter("c").isDiskStalled = true
	c.advanceTime(2 * time.Second)
	if err := c.findLeader().core.ChangeMembers(c.now, "b", nil); !errors.Is(err, ErrInvalidChange) {
		t.Errorf("error = %v, expected ErrInvalidChange", err)
	}
}

func TestStatusShowsWhyAVoterAcknowledgesNothing(t *testing.T) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	c.getVoter("b").isDiskStalled = true
	c.partitionVoters("c", "abde")
	c.advanceTime(5 * time.Second)
	for _, voter := range c.voters {
		status := voter.core.Status()
		if (status.DiskStall > 4*time.Second) != (voter.name == "b") ||
			(status.LeaderSilence > 4*time.Second) != (voter.name == "c") {
			t.Errorf("%s: DiskStall = %v, LeaderSilence = %v", voter.name, status.DiskStall, status.LeaderSilence)
		}
	}
}

func TestTwoRejoinsKeepTheQuorumSize(t *testing.T) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	c.crashVoters("de")
	for _, voter := range c.selectVoters("de") {
		voter.disk.Log = Log{}
	}
	c.startVoters("de")
	leader := c.getVoter("a").core
	var stalled Member
	if !c.stepUntil(10*time.Second, func() bool {
		members := leader.log.applied.Configuration.Members
		index := slices.IndexFunc(members, func(member Member) bool { return member.Learner && member.RetiredID == 0 })
		stalled = members[max(index, 0)]
		return index >= 0
	}) {
		t.Fatal("no learner has taken its first step")
	}
	// The next leader has not seen that learner catch up.
	c.crashVoters("a" + stalled.Name)
	c.startVoters("a")
	if c.stepUntil(20*time.Second, func() bool { return c.getVoter("b").core.newest.computeQuorumSize() < 3 }) {
		t.Errorf("a majority of %+v is below three", c.getVoter("b").core.newest.Members)
	}
	c.startVoters(stalled.Name)
	c.assertVoters("abcde")
}

// Its Raft log has preallocated space, so it acknowledges for a while after its disk has filled.
func TestRemovalDoesNotCountVoterWithFailingStore(t *testing.T) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	c.crashVoters("e")
	c.getVoter("d").store.Failing = true
	c.advanceTime(2 * time.Second)
	if err := c.findLeader().core.ChangeMembers(c.now, "b", nil); !errors.Is(err, ErrInvalidChange) {
		t.Errorf("removal of a healthy voter: error = %v, expected ErrInvalidChange", err)
	}
	c.getVoter("c").store.Failing = true
	c.advanceTime(2 * time.Second)
	requireNoError(t, c.findLeader().core.ChangeMembers(c.now, "e", nil))
}
