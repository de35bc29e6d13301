package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/wire"
)

// startClusterWithSpares starts founders, which are the first letters of the alphabet,
// and adds stopped voters up to g.
func startClusterWithSpares(t *testing.T, seed uint64, founders string) *testCluster {
	c := newTestCluster(t, seed, founders)
	c.appliedTerms = map[uint64]uint64{}
	for _, name := range "abcdefg"[len(founders):] {
		c.addVoter(string(name))
	}
	c.startVoters(founders)
	c.waitForConvergence()
	return c
}

func listVoterNames(members []Member) (names string) {
	for _, member := range members {
		if !member.Learner {
			names += member.Name
		}
	}
	return names
}

// findChange returns the index of the first entry after startIndex that has the given voters, or 0.
func findChange(entries []*raftpb.Entry, startIndex uint64, voters string) uint64 {
	for _, entry := range entries {
		if _, members, _ := decodeEntry(entry); entry.GetIndex() > startIndex && listVoterNames(members) == voters {
			return entry.GetIndex()
		}
	}
	return 0
}

// interruptedChange says who learns how much of a member change that the leader a proposes.
type interruptedChange struct {
	// voters are the names of the voters after the change.
	voters string
	// holders receive its entry. Of those, informed learn of its commit, and advanced receive later entries.
	holders, informed, advanced string
}

// interruptChange drops messages of a accordingly. It returns a condition that holds once the
// holders have synced the entry. Call it before the change begins.
func (c *testCluster) interruptChange(change interruptedChange) (isHeld func() bool) {
	leader := c.getVoter("a")
	startIndex, changeIndex := leader.disk.Log.getLastIndex(), uint64(0)
	c.isDropped = func(from *testVoter, message Message) bool {
		if from != leader {
			return false
		}
		var entries []*raftpb.Entry
		if message.Payload[0] == kindRaft {
			_, decoded, err := decodeRaftMessage(wire.NewReader(message.Payload[1:]))
			requireNoError(c.t, err)
			entries = decoded.GetEntries()
		}
		if changeIndex == 0 {
			changeIndex = findChange(entries, startIndex, change.voters)
		}
		switch {
		case changeIndex == 0:
			return false
		case leader.core.log.applied.Index >= changeIndex:
			return !strings.Contains(change.informed, message.To) || len(entries) > 0
		case len(entries) == 0:
			return false
		case entries[0].GetIndex() > changeIndex:
			return !strings.Contains(change.advanced, message.To)
		default:
			return !strings.Contains(change.holders, message.To)
		}
	}
	return func() bool {
		return changeIndex != 0 && !slices.ContainsFunc(c.selectVoters(change.holders), func(voter *testVoter) bool {
			return voter.disk.Log.getLastIndex() < changeIndex
		})
	}
}

// beginChange removes, adds or replaces a member. With equal names, that voter loses its disk instead.
func (c *testCluster) beginChange(removedName, addedName string) error {
	if removedName == addedName {
		c.destroyDisks(removedName)
		c.startVoters(addedName)
		return nil
	}
	var added *Member
	if addedName != "" {
		added = new(buildTestMember(addedName))
	}
	err := c.findLeader().core.ChangeMembers(c.now, removedName, added)
	if err == nil {
		c.startVoters(addedName)
	}
	return err
}

func (c *testCluster) destroyDisks(names string) {
	c.crashVoters(names)
	for _, voter := range c.selectVoters(names) {
		voter.disk.Log = Log{}
	}
}

// runInterruptedChange returns once the leader a has committed the change, if the holders are enough for that.
func runInterruptedChange(t *testing.T, founders, removed, added string, change interruptedChange) *testCluster {
	c := startClusterWithSpares(t, 1, founders)
	c.moveLeadership("a")
	isHeld := c.interruptChange(change)
	requireNoError(t, c.beginChange(removed, added))
	c.waitUntil(10*time.Second, "the change in the logs of "+change.holders, isHeld)
	c.advanceTime(200 * time.Millisecond)
	return c
}

func TestMajorityOfNewVotersElectsWithoutKnowingOfCommit(t *testing.T) {
	tests := []struct {
		name, founders, removed, added string
		change                         interruptedChange
		lost                           string
	}{
		{"rejoin", "abc", "c", "c", interruptedChange{voters: "abc", holders: "bc"}, "a"},
		{"rejoin, learner lacks the entry", "abc", "c", "c", interruptedChange{voters: "abc", holders: "b"}, "a"},
		{
			"rejoin, learner has the longest log", "abc", "b", "b",
			interruptedChange{voters: "abc", holders: "bc", informed: "c", advanced: "b"}, "a",
		},
		{"rejoin, follower lacks the entry", "abc", "c", "c", interruptedChange{voters: "abc", holders: "c"}, "a"},
		{"rejoin, follower is lost", "abc", "c", "c", interruptedChange{voters: "abc", holders: "c"}, "b"},
		{"replacement", "abc", "c", "d", interruptedChange{voters: "abd", holders: "bd"}, "a"},
		{"addition to one", "a", "", "b", interruptedChange{voters: "ab", holders: "b"}, ""},
		{"addition to two", "ab", "", "c", interruptedChange{voters: "abc", holders: "bc"}, "a"},
		{
			"addition to three, learner has the longest log", "abc", "", "d",
			interruptedChange{voters: "abcd", holders: "cd", informed: "c", advanced: "d"}, "a",
		},
		{"addition to four", "abcd", "", "e", interruptedChange{voters: "abcde", holders: "bc"}, "ab"},
		{"removal from two", "ab", "b", "", interruptedChange{voters: "a"}, ""},
		{"removal from four", "abcd", "d", "", interruptedChange{voters: "abc", holders: "bd"}, "a"},
		{"removal from six", "abcdef", "f", "", interruptedChange{voters: "abcde", holders: "bcf"}, "ab"},
		{"rejoin of one of five", "abcde", "e", "e", interruptedChange{voters: "abcde", holders: "bce"}, "ab"},
		{"replacement of one of five", "abcde", "e", "f", interruptedChange{voters: "abcdf", holders: "bc"}, "ab"},
	}
	for _, test := range tests {
		for suffix, losesPower := range map[string]bool{"": false, ", then power loss": true} {
			t.Run(test.name+suffix, func(t *testing.T) {
				t.Parallel()
				c := runInterruptedChange(t, test.founders, test.removed, test.added, test.change)
				c.destroyDisks(test.lost)
				if test.removed != test.added {
					c.crashVoters(test.removed)
				}
				c.isDropped = nil
				for _, voter := range c.voters {
					if losesPower && voter.core != nil {
						c.crashVoters(voter.name)
						voter.disk.Log.HardState.Commit = 0 // The WAL does not sync it.
						c.startVoters(voter.name)
					}
				}
				c.waitForConvergence()
				c.startVoters(test.lost)
				c.assertVoters(test.change.voters)
			})
		}
	}
}

// Lost appends delay the first commit beyond quorumTimeout.
func TestLeaderElectedWithPendingChangeCountsItsMajority(t *testing.T) {
	c := runInterruptedChange(t, "abc", "c", "c", interruptedChange{voters: "abc", holders: "b"})
	c.destroyDisks("a")
	c.isDropped = func(_ *testVoter, message Message) bool { return !message.Datagram }
	core := c.getVoter("b").core
	c.waitUntil(5*time.Second, "the election of b", func() bool { return core.leader != nil })
	c.assertNoCampaign("b", 3*quorumTimeout)
}

func TestRemovedVoterWithLongestLogIsElected(t *testing.T) {
	c := runInterruptedChange(t, "abcd", "d", "", interruptedChange{voters: "abc", holders: "d"})
	c.destroyDisks("a")
	c.isDropped = nil
	c.waitUntil(10*time.Second, "the removal of d", func() bool { return c.getVoter("d").core.Status().Recovering })
	c.crashVoters("d")
	c.assertVoters("abc")
}

func TestRevivedIDCountsTowardNoMajority(t *testing.T) {
	c := startClusterWithSpares(t, 1, "abc")
	c.moveLeadership("a")
	replaced := c.getVoter("c")
	image := replaced.copyDisk()
	isHeld := c.interruptChange(interruptedChange{voters: "abd", holders: "bd"})
	requireNoError(t, c.beginChange("c", "d"))
	c.waitUntil(10*time.Second, "the promotion in the logs of b and d", isHeld)
	c.crashVoters("abcd")
	replaced.disk = image

	// No probe tells c of its replacement.
	c.isDropped = func(_ *testVoter, message Message) bool {
		return message.To == "c" && message.Payload[0] == kindProbe
	}
	c.startVoters("bc")
	replaced.core.activateVoter()
	c.assertNoCampaign("b", 5*time.Second)
	c.startVoters("d")
	expected := len(c.committed) + 20
	c.waitUntil(10*time.Second, "commits by b and d", func() bool { return len(c.committed) >= expected })
	if term := replaced.core.Status().Term; term != image.Log.HardState.Term {
		t.Errorf("term of c = %d, expected the image's term %d", term, image.Log.HardState.Term)
	}
}

// abandonChange leaves a promotion in the log of a alone. It heals the network once a
// campaigns with it, and b or c leads.
func abandonChange(t *testing.T) *testCluster {
	c := runInterruptedChange(t, "abc", "", "d", interruptedChange{voters: "abcd"})
	c.crashVoters("d")
	c.partitionVoters("a", "bc")
	c.isDropped = nil
	c.waitUntil(10*time.Second, "a campaign among four voters, and another leader", func() bool {
		return c.getVoter("a").core.log.active.countVoters() == 4 && c.findLeader() != nil
	})
	clear(c.blockedLinks)
	return c
}

func TestReplacedChangeNoLongerCounts(t *testing.T) {
	c := abandonChange(t)
	c.assertVoters("abc")
	c.crashVoters(removeNames("bc", c.findLeader().name))
	c.moveLeadership("a")
}

func TestChangeDoesNotCountWhileItsReplacementIsUnsynced(t *testing.T) {
	c := abandonChange(t)
	former := c.getVoter("a")
	if !c.stepUntil(time.Second, func() bool {
		return slices.ContainsFunc(former.core.pendingWrites, pendingWrite.changesLog)
	}) {
		t.Fatal("a received no entries of the new leader")
	}
	former.core.activatePendingConfiguration()
	if count := former.core.log.active.countVoters(); count != 3 {
		t.Errorf("a would campaign among %d voters, expected 3", count)
	}
}

// After two promotions, a, d and e would be a majority of five voters, while b and c are a
// majority of the three that b has applied. The test makes b campaign with those.
func TestConsecutiveChangesCommitOneLog(t *testing.T) {
	for name, hasBarrier := range map[string]bool{"with a barrier": true, "without a barrier": false} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithSpares(t, 1, "abc")
			c.moveLeadership("a")
			for _, learner := range c.selectVoters("de") {
				learner.store.Failing = true
				c.startVoters(learner.name)
				c.changeMembers("", new(buildTestMember(learner.name)))
			}
			leader := c.getVoter("a").core
			c.getVoter("d").store.Failing, c.getVoter("e").store.Failing = false, false
			// Neither is promoted before both have caught up.
			leader.leader.isChangePending = true
			c.advanceTime(3 * time.Second)
			leader.leader.isChangePending = false
			c.interruptChange(interruptedChange{voters: "abce", holders: "bde", informed: "de"})
			if !c.stepUntil(time.Second, func() bool { return listVoterNames(leader.Status().Members) == "abce" }) {
				t.Fatalf("members = %+v, expected the promotion of e", leader.Status().Members)
			}
			c.partitionVoters("ade", "bc")
			c.isDropped = nil
			if !hasBarrier {
				promoted, _ := leader.newest.findMember("d")
				promoted.Learner = false
				members := leader.newest.replaceMember("d", promoted).Members
				leader.proposeConfChange(&raftpb.ConfChange{Context: appendMembers(nil, members)})
			}
			c.advanceTime(leaderLeaseDuration + 50*time.Millisecond)
			outdated := c.getVoter("b")
			requireNoError(t, outdated.core.log.node.Campaign())
			c.waitUntil(time.Second, "a commit by b and c", func() bool {
				return outdated.core.log.applied.Term > leader.log.applied.Term
			})
			c.advanceTime(5 * time.Second)
			clear(c.blockedLinks)
			c.assertVoters("abcde")
		})
	}
}

// Equal ranks split the vote again and again, because the round trip to e exceeds the jitter.
func TestCandidatesWithPendingChangeCampaignInOrder(t *testing.T) {
	for seed := range uint64(5) {
		c := startClusterWithSpares(t, seed, "abcd")
		c.moveLeadership("a")
		isHeld := c.interruptChange(interruptedChange{voters: "abcde", holders: "cde"})
		requireNoError(t, c.beginChange("", "e"))
		c.waitUntil(10*time.Second, "the promotion in the logs of c, d and e", isHeld)
		c.crashVoters("abcde")
		c.isDropped = nil
		c.startVoters("cde")
		expected := c.getVoter("c").core.Status().Term + 1
		c.waitUntil(time.Minute, "a leader", func() bool { return c.findLeader() != nil })
		if actual := c.findLeader().leadingTerm; actual != expected {
			t.Errorf("seed %d: term = %d, expected %d", seed, actual, expected)
		}
	}
}
