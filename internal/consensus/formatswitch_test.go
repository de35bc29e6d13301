package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// In these tests an old voter is a Core that is never told of the switch or of its peers' formats, and
// whose leader proposes blocks of format 2. That is how the release before format 3 behaves.

// reportStore also derives IsBeforeSwitch from the store's head.
func (c *testCluster) reportStore(voter *testVoter) {
	if c.hasOldVoters {
		count := int(voter.store.Head.Sequence)
		for voter.isOld && count > 0 && c.committed[count-1].IsAfterSwitch() {
			count-- // An old node cannot parse what gossip brings.
			voter.store.Head = c.committed[count].Previous()
		}
		voter.store.IsBeforeSwitch = !voter.isOld && (count == 0 || !c.committed[count-1].IsAfterSwitch())
	}
	voter.core.ReportStore(c.now, voter.store)
}

func startOldCluster(t *testing.T, seed uint64) *testCluster {
	c := newTestCluster(t, seed, "abcde")
	c.hasOldVoters = true
	for _, voter := range c.voters {
		voter.isOld = true
	}
	c.startVoters("abcde")
	c.waitForConvergence()
	return c
}

// restartVoters crashes voters, and starts them with the old release or the new one.
func (c *testCluster) restartVoters(names string, isOld bool) {
	c.crashVoters(names)
	c.advanceTime(100 * time.Millisecond) // No message outlives the sessions of its sender.
	for _, voter := range c.selectVoters(names) {
		voter.isOld = isOld
	}
	c.startVoters(names)
}

func (c *testCluster) hasSwitched() bool {
	return len(c.committed) > 0 && c.committed[len(c.committed)-1].IsAfterSwitch()
}

func (c *testCluster) listFollowers() string {
	return strings.Replace("abcde", c.findLeader().name, "", 1)
}

// checkFormats requires that the log never returns to format 2, and that no old voter stores format 3.
func (c *testCluster) checkFormats() {
	c.t.Helper()
	if !slices.IsSortedFunc(c.committed, func(a, b *block.Block) int { return int(a.Format) - int(b.Format) }) {
		c.t.Fatal("a block of format 2 has committed after the switch")
	}
	for _, voter := range c.voters {
		for _, entry := range voter.disk.Log.Entries {
			if held, _, _ := decodeEntry(entry); voter.isOld && held != nil && held.IsAfterSwitch() {
				c.t.Fatalf("old voter %s stores block %d of format 3", voter.name, held.Sequence)
			}
		}
	}
}

func (c *testCluster) waitForCommits(timeout time.Duration) {
	c.t.Helper()
	target := len(c.committed) + 5
	c.waitUntil(timeout, "new commits", func() bool { return len(c.committed) >= target })
}

func TestSwitchWaitsForTheLastOldVoter(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		c := startOldCluster(t, seed)
		order := c.random.Perm(5)
		for _, index := range order[:4] {
			c.restartVoters(c.voters[index].name, false)
			if c.stepUntil(time.Second, c.hasSwitched) { // The voters would not converge.
				t.Fatalf("seed %d: the log switched at a restart, although an old voter responds", seed)
			}
			c.waitForConvergence()
			c.getVoter(c.findLeader().name).core.stepDown("an election during the upgrade")
			c.waitForCommits(3 * time.Second)
			if c.hasSwitched() || !c.findLeader().isOld {
				t.Fatalf("seed %d: the log switched, or %s leads, although an old voter responds", seed,
					c.findLeader().name)
			}
		}
		last := c.voters[order[4]]
		last.core.BeginShutdown(c.now)
		c.advanceTime(200 * time.Millisecond)
		c.restartVoters(last.name, false)
		c.waitUntil(time.Second, "the switch", c.hasSwitched)
		c.waitForConvergence()
		c.checkFormats()
	}
}

func TestOldVotersThatMissedTheSwitchKeepTheirLogs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		c := startOldCluster(t, seed)
		followers := c.listFollowers()
		upgraded, old := followers[:3], followers[3:]+c.findLeader().name
		for _, name := range upgraded {
			c.restartVoters(string(name), false)
			c.waitForConvergence()
		}
		c.partitionVoters(old, upgraded)
		c.waitUntil(2*time.Second, "the switch", c.hasSwitched)
		c.advanceTime(c.drawDuration(time.Second))
		clear(c.blockedLinks)
		c.advanceTime(2 * time.Second)
		c.assertNoElection(5 * time.Second)
		c.waitForCommits(time.Second)
		c.checkFormats()
		for _, voter := range c.selectVoters(old) {
			id := voter.disk.Log.ID
			c.restartVoters(voter.name, false)
			c.waitForCommits(time.Second)
			c.waitUntil(5*time.Second, voter.name+" catches up", func() bool {
				return voter.core.log != nil && voter.core.log.applied.Position.Sequence+5 >= uint64(len(c.committed))
			})
			if voter.disk.Log.ID != id {
				t.Fatalf("seed %d: %s has ID %d after its upgrade, expected %d", seed, voter.name,
					voter.disk.Log.ID, id)
			}
		}
		c.waitForConvergence()
	}
}

func TestOldVoterIsNotAdmittedAfterTheSwitch(t *testing.T) {
	t.Parallel()
	c := startOldCluster(t, 1)
	old, upgraded := c.findLeader(), c.listFollowers()
	c.crashVoters(old.name)
	c.restartVoters(upgraded, false)
	c.waitUntil(10*time.Second, "the switch", c.hasSwitched)
	id := old.disk.Log.ID
	old.disk.Witness.Permission = PermissionRevoked
	c.startVoters(old.name)
	c.advanceTime(5 * time.Second)
	if old.disk.Log.ID != id {
		t.Fatalf("old voter %s has replaced its log", old.name)
	}
	c.restartVoters(old.name, false)
	c.waitForConvergence()
}

func TestOldVoterThatCannotLeadDelaysTheSwitchOnlyBriefly(t *testing.T) {
	t.Parallel()
	c := startOldCluster(t, 1)
	old := c.findLeader()
	for _, name := range c.listFollowers() {
		c.restartVoters(string(name), false)
		c.waitForConvergence()
	}
	old.store.Failing = true
	c.advanceTime(maxSwitchDelay)
	if c.hasSwitched() {
		t.Fatalf("the log switched within %s, although %s responds", maxSwitchDelay, old.name)
	}
	c.waitUntil(3*time.Second, "the switch", c.hasSwitched)
}

func TestSwitchWaitsForOldVotersThatStartLater(t *testing.T) {
	t.Parallel()
	c := startOldCluster(t, 1)
	c.crashVoters("de")
	c.restartVoters("abc", false)
	c.advanceTime(startupSwitchDelay - time.Second)
	c.startVoters("de")
	c.waitForConvergence()
	if c.hasSwitched() {
		t.Fatal("the log switched before the old voters had time to start")
	}
}

func TestNewClusterStartsInFormat3WithoutItsAbsentFounders(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 1, "abcde")
	c.hasOldVoters = true
	c.startVoters("abc")
	c.waitUntil(startupSwitchDelay/2, "the first block", c.hasSwitched)
}

// The cluster's own checks find any lost or forked block.
func TestRandomUpgradesAndFaultsLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		c := startOldCluster(t, seed)
		c.isBatching, c.loss = seed%2 == 0, float64(seed%3)/20
		for range 20 {
			voter := c.voters[c.random.IntN(5)]
			switch c.random.IntN(7) {
			case 0, 1:
				c.restartVoters(voter.name, false)
			case 2:
				// The only upgraded voter can go back, since it cannot have proposed the switch.
				isOtherUpgraded := func(other *testVoter) bool { return !other.isOld && other != voter }
				if !slices.ContainsFunc(c.voters, isOtherUpgraded) {
					c.restartVoters(voter.name, true)
				}
			case 3:
				c.crashVoters(voter.name)
			case 4:
				c.partitionVoters(voter.name, "abcde")
			default:
				clear(c.blockedLinks)
				c.startVoters("abcde")
			}
			c.advanceTime(c.drawDuration(2 * time.Second))
			c.checkFormats()
		}
		clear(c.blockedLinks)
		c.restartVoters("abcde", false)
		c.waitForConvergence()
		c.checkFormats()
		if !c.hasSwitched() {
			t.Fatalf("seed %d: the log has not switched, although every voter is upgraded", seed)
		}
	}
}
