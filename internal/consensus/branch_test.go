package consensus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
)

// prepareBranch models a store that writes the first state of a branch.
func (c *testCluster) prepareBranch(voter *testVoter, request *BranchRequest) {
	position := voter.store.Head
	for _, pending := range request.Pending {
		if pending.Follows(position) {
			position = pending.Position()
		}
	}
	position.History = uint64(c.now/time.Millisecond) + request.Term
	voter.branch = block.Seal(position, request.Term, int64(c.now), &block.Body{}, blocktest.Key{})
	first := voter.branch
	c.preparedBranchCount++
	isFull := func(member Member) bool { return strings.Contains(c.fullStores, member.Name) }
	if c.fullStores != "" && len(slices.DeleteFunc(slices.Clone(request.Voters), isFull)) < request.QuorumSize {
		return
	}
	c.scheduleInput(voter, time.Second+c.drawDuration(time.Second), func() {
		voter.core.ProposeBranch(c.now, request.Term, Branch{First: first}, nil)
	})
}

// recordBranch replaces the record of the committed blocks when a voter reports the first of a branch.
func (c *testCluster) recordBranch(first *block.Block) {
	c.replaced, c.branchStarts = append(c.replaced, c.committed...), append(c.branchStarts, first.Position())
	c.genesis, c.committed, c.committedAt = first.Previous(), nil, nil
	clear(c.leaders)
	for _, holder := range c.voters {
		if holder.branch != nil && holder.branch.Position() == first.Position() {
			holder.store.Head, holder.store.Durable = first.Position(), first.Position()
		}
	}
}

func (c *testCluster) isBranchStart(position block.Position) bool {
	return slices.Contains(c.branchStarts, position)
}

func (c *testCluster) vouchFor(names string) {
	c.crashVoters(names)
	for _, voter := range c.selectVoters(names) {
		voter.disk.Witness.Permission = PermissionVouched
	}
	c.startVoters(names)
}

// loseMajority returns a cluster in which d and e lack blocks that a, b and c committed before their crash.
func loseMajority(t *testing.T, seed uint64) *testCluster {
	c := startTestCluster(t, seed)
	c.moveLeadership("a")
	c.isolatedStores = "de"
	c.partitionVoters("abc", "de")
	c.advanceTime(time.Second)
	c.crashVoters("abc")
	clear(c.blockedLinks)
	return c
}

func (c *testCluster) waitForBranch() {
	c.t.Helper()
	history := c.genesis.History
	c.waitUntil(30*time.Second, "a new history", func() bool { return c.genesis.History > history })
}

func TestVouchRestoresMajority(t *testing.T) {
	for _, keepsLog := range []bool{true, false} {
		c := startTestCluster(t, 1)
		c.moveLeadership("d")
		older := c.getVoter("c").copyDisk()
		c.advanceTime(time.Second)
		c.crashVoters("abc")
		for _, voter := range c.selectVoters("abc") {
			voter.disk.Log = Log{}
		}
		if keepsLog {
			c.getVoter("c").disk.Log = older.Log
		}
		c.startVoters("abc")
		c.assertNoElection(5 * time.Second)
		c.crashVoters("c")
		c.getVoter("c").disk.Witness.Permission = PermissionVouched
		c.startVoters("c")
		c.waitForConvergence()
		if witness := c.getVoter(
			"c",
		).disk.Witness; witness.ID != older.Log.ID ||
			witness.Permission != PermissionNormal {
			t.Errorf("witness = %+v, expected ID %d and PermissionNormal", witness, older.Log.ID)
		}
	}
}

func TestVouchKeepsBlocksThatOnlyStoresHold(t *testing.T) {
	c, _ := commitOnBareMajority(t)
	c.advanceTime(time.Second)
	c.getVoter("c").disk = DiskState{Witness: Witness{Permission: PermissionVouched}}
	c.startVoters("c")
	c.waitForConvergence()
}

func TestVouchNeverExtendsTheLostHistory(t *testing.T) {
	for seed := range uint64(10) {
		c := loseMajority(t, seed)
		c.getVoter("c").disk.Log, c.getVoter("c").store = Log{}, c.getVoter("d").store
		c.isolatedStores = "cde"
		c.vouchFor("c")
		c.waitForBranch()
		c.isolatedStores = ""
		c.waitForConvergence()
		// Their logs are longer than the one that the branch continues.
		c.startVoters("ab")
		c.assertVoters("abcde")
	}
}

func TestBranchAcceptsNoBlockUntilMajorityStoresIt(t *testing.T) {
	c := loseMajority(t, 1)
	c.getVoter("c").disk.Log, c.getVoter("c").store = Log{}, c.getVoter("d").store
	c.isolatedStores = "cde"
	c.vouchFor("c")
	c.waitForBranch()
	c.assertNoElection(20 * time.Second)
	c.isolatedStores = ""
	c.waitForConvergence()
}

func TestBranchStartsFromTheNewestStore(t *testing.T) {
	c := loseMajority(t, 1)
	c.isolatedStores = "cde"
	c.getVoter("c").disk.Log = Log{}
	expected := c.committed[len(c.committed)-1].Position()
	c.getVoter("c").store = StoreState{Head: expected, Durable: expected}
	c.vouchFor("c")
	c.waitForBranch()
	if c.genesis.Hash != expected.Hash {
		t.Errorf("the branch starts from block %d, expected %d", c.genesis.Sequence, expected.Sequence)
	}
}

func TestVouchForEveryVoter(t *testing.T) {
	c := startTestCluster(t, 1)
	c.vouchFor("abcde")
	c.waitForBranch()
	c.assertVoters("abcde")
}

func TestNeedlessVouchKeepsTheHistory(t *testing.T) {
	for _, stopped := range []string{"c", "abcde"} {
		c := startTestCluster(t, 1)
		previousID := c.getVoter("c").disk.Log.ID
		c.crashVoters(stopped)
		c.getVoter("c").disk.Log = Log{}
		c.vouchFor("c")
		c.startVoters(stopped)
		c.assertVoters("abcde")
		if id := c.getVoter("c").disk.Log.ID; c.genesis != block.Origin || id == previousID {
			t.Errorf("after stopping %s: history %d and ID %d, expected history 1 and a new ID", stopped,
				c.genesis.History, id)
		}
	}
}

// The vouched voter may vanish at any moment, and the lost voters may return with their logs.
func TestRandomFaultsDuringBranch(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := loseMajority(t, seed)
			c.isBatching, c.isReordering, c.loss = true, seed%2 == 0, 0.05
			c.getVoter("c").disk.Log, c.getVoter("c").store = Log{}, c.getVoter("d").store
			c.isolatedStores = "cde"
			c.vouchFor("c")
			for range 10 {
				c.advanceTime(c.drawDuration(2 * time.Second))
				name := c.voters[c.random.IntN(len(c.voters))].name
				c.crashVoters(name)
				if name > "b" || seed%3 == 0 {
					c.startVoters(name)
				}
				if c.genesis != block.Origin {
					c.isolatedStores = ""
				}
			}
			c.isolatedStores, c.isReordering = "", false
			c.startVoters("abcde")
			c.waitUntil(time.Minute, "a leader", func() bool { return c.findLeader() != nil })
			c.assertVoters("abcde")
		})
	}
}

// If the leader took these responses for a majority, it would retire the ID that the operator has vouched for.
func TestDelayedResponsesDoNotJustifyARemoval(t *testing.T) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	var delayed []Message
	c.isDropped = func(from *testVoter, message Message) bool {
		if from.name == "c" && message.To == "a" {
			delayed = append(delayed, message)
		}
		return false
	}
	c.advanceTime(200 * time.Millisecond)
	c.isDropped = nil
	c.crashVoters("cd")
	leader, requestTime := c.getVoter("a").core, c.now
	c.advanceTime(100 * time.Millisecond)
	for _, message := range delayed {
		_ = leader.Receive(c.now, "c", message.Payload) // It may reject any of them.
	}
	if _, err := leader.checkChange("e", nil, requestTime+heartbeatInterval, 0); !errors.Is(err, errVoterUnavailable) {
		t.Errorf("error = %v, expected errVoterUnavailable", err)
	}
}

func TestDelayedResponsesDoNotUndoAVouch(t *testing.T) {
	c := startTestCluster(t, 1)
	c.moveLeadership("a")
	var delayed []Message
	c.isDropped = func(from *testVoter, message Message) bool {
		if from.name == "c" && message.To == "a" {
			delayed = append(delayed, message)
		}
		return false
	}
	c.advanceTime(200 * time.Millisecond)
	c.isDropped = nil
	c.crashVoters("cde")
	for _, voter := range c.selectVoters("cde") {
		voter.disk.Log = Log{}
	}
	c.vouchFor("e")
	for range 20 {
		c.advanceTime(100 * time.Millisecond)
		for _, message := range delayed {
			_ = c.getVoter("a").core.Receive(c.now, "c", message.Payload) // It may reject any of them.
		}
	}
	c.startVoters("cd")
	c.waitForConvergence()
}

func TestVouchContinuesFromAStoreBehindTheCompactedLog(t *testing.T) {
	for seed := range uint64(5) {
		c := startClusterWithSpares(t, seed, "abc")
		c.appliedTerms = nil
		c.advanceTime(time.Second)
		expected := c.committed[len(c.committed)-1].Position()
		c.advanceTime(10 * time.Second) // The Raft logs are compacted.
		c.crashVoters("abc")
		c.destroyDisks("bc")
		c.isolatedStores = "abc"
		for _, voter := range c.selectVoters("abc") {
			voter.store = StoreState{Head: expected, Durable: expected}
		}
		c.vouchFor("abc")
		c.waitForBranch()
		if c.genesis.Hash != expected.Hash {
			t.Errorf("the branch starts from block %d, expected %d", c.genesis.Sequence, expected.Sequence)
		}
		c.isolatedStores = ""
		c.assertVoters("abc")
	}
}

func TestBranchCountsALearnerThatIsVouchedForLater(t *testing.T) {
	for seed := range uint64(5) {
		c := startClusterWithSpares(t, seed, "abc")
		c.appliedTerms, c.fullStores = nil, "b"
		c.moveLeadership("a")
		c.admitEmptiedVoters("c")
		c.crashVoters("bc")
		c.destroyDisks("b")
		c.vouchFor("b")
		c.waitUntil(30*time.Second, "a branch is requested", func() bool { return c.preparedBranchCount > 0 })
		c.vouchFor("c")
		c.waitForBranch()
		c.assertVoters("abc")
	}
}

func TestVouchContinuesFromStoresOfAnEarlierHistory(t *testing.T) {
	c := startClusterWithSpares(t, 1, "abc")
	c.appliedTerms = nil
	earlier := c.committed[len(c.committed)-1].Position()
	c.crashVoters("abc")
	c.destroyDisks("bc")
	c.vouchFor("abc")
	c.waitForBranch()
	c.assertVoters("abc")
	c.crashVoters("abc")
	c.destroyDisks("bc")
	c.isolatedStores = "abc"
	for _, voter := range c.selectVoters("abc") {
		voter.store = StoreState{Head: earlier, Durable: earlier}
	}
	history := c.genesis.History
	c.vouchFor("abc")
	c.waitUntil(time.Minute, "a new history", func() bool { return c.genesis.History > history })
	c.isolatedStores = ""
	c.waitForConvergence()
	c.assertVoters("abc")
}

func TestVouchedLeaderBranchesBeforeItsLogIfItsStoreFailsOnlyAtAGap(t *testing.T) {
	c := startClusterWithSpares(t, 1, "abc")
	c.moveLeadership("a")
	leader := c.getVoter("a").core
	behind := block.Position{History: 1, Sequence: 1, Index: 2}
	leader.log.compacted = block.Position{History: 2, Sequence: 5, Index: 100}
	for _, row := range []struct{ isVouched, hasGap, expected bool }{
		{false, true, false}, {true, false, false}, {true, true, true},
	} {
		if row.isVouched {
			leader.markVouched(Witness{})
		}
		leader.store = StoreState{Head: behind, Durable: behind, Failing: true, HasGap: row.hasGap}
		if actual := leader.isStoreUsable(); actual != row.expected {
			t.Errorf("%+v: isStoreUsable = %t", row, actual)
		}
	}
}

// Probe responses are datagrams, and the last one of a founder can precede the revocation of its ID.
func TestFirstLeaderKeepsAMajorityOfVotersWithARaftLog(t *testing.T) {
	for name, response := range map[string]*probe{"lost response": nil, "outdated request to rejoin": {joinID: 1}} {
		c := startClusterWithSpares(t, 1, "abc")
		c.moveLeadership("a")
		leader := c.getVoter("a").core
		leader.probes.peers["b"].response = response
		leader.ensurePeerID("c", 0) // It answers probes, but has sent no Raft response.
		leader.retireAbsentVoters()
		if leader.HasPendingChange() {
			t.Errorf("%s: the leader retires b, expected it to keep its only acknowledging follower", name)
		}
	}
}

func TestFirstLeaderRetiresAFounderThatStoppedWithoutALog(t *testing.T) {
	c := startClusterWithSpares(t, 1, "abc")
	c.moveLeadership("a")
	leader := c.getVoter("a").core
	leader.ensurePeerID("c", 0) // It has sent no Raft response, and its last probe response is recent.
	leader.probes.peers["c"].response = &probe{isFounding: true}
	leader.retireAbsentVoters()
	if !leader.HasPendingChange() {
		t.Error("c stays a voter, although it must rejoin to vote")
	}
}

// A founder answers heartbeats before its first write is durable, and must rejoin if it then loses power.
func TestFirstLeaderRetiresNoVoterInFavorOfOneWithoutADurableLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		c := newTestCluster(t, seed, "abc")
		unsynced := c.getVoter("c")
		unsynced.isDiskStalled = true
		c.startVoters("abc")
		follower := "a"
		hasCommitted := c.stepUntil(time.Minute, func() bool {
			return slices.ContainsFunc(c.voters, func(voter *testVoter) bool {
				follower = strings.Trim("ab", voter.name)
				return voter.core.leader != nil && voter.core.log.applied.Term > foundingTerm
			})
		})
		if !hasCommitted {
			t.Fatalf("seed %d: no leader has committed its first entry", seed)
		}
		c.partitionVoters(follower, "abc")
		c.waitUntil(time.Minute, "a leader", func() bool { return c.findLeader() != nil })
		clear(c.blockedLinks)
		c.advanceTime(time.Second)
		unsynced.writes, unsynced.isDiskStalled = nil, false
		c.crashVoters("c")
		c.startVoters("c")
		c.waitForConvergence()
	}
}

func TestFounderThatCrashesAtAnyMomentVotesOrIsListedAsALearner(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		c := newTestCluster(t, seed, "abcde")
		c.startVoters("abcde")
		c.advanceTime(time.Duration(seed) * 50 * time.Millisecond)
		crashed := c.voters[seed%5]
		c.crashVoters(crashed.name)
		c.waitUntil(time.Minute, "a leader", func() bool { return c.findLeader() != nil })
		c.advanceTime(time.Second)
		listed, _ := c.findLeader().core.newest.findMember(crashed.name)
		if canVote := crashed.disk.Log.HardState.Term > foundingTerm; !canVote && !listed.Learner {
			t.Errorf("seed %d: %s is listed as a voter, although it must rejoin to vote", seed, crashed.name)
		}
	}
}

func TestBranchWaitsBrieflyForItsLeadersOwnDisk(t *testing.T) {
	c := startTestCluster(t, 1)
	c.vouchFor("abcde")
	var leader *testVoter
	c.waitUntil(time.Minute, "a requested branch", func() bool {
		return slices.ContainsFunc(c.voters, func(voter *testVoter) bool {
			leader = voter
			return voter.core.leader != nil && voter.core.leader.isBranchRequested
		})
	})
	leader.isDiskStalled = true
	c.waitUntil(time.Minute, "a proposed branch", func() bool { return leader.core.leader.isBranchProposed })
	c.scheduleInput(leader, 500*time.Millisecond, func() { leader.isDiskStalled = false })
	c.waitForBranch()
	if c.advanceTime(time.Second); leader.core.stats.Recoveries > 0 {
		t.Error("the leader has given up its ID")
	}
}
