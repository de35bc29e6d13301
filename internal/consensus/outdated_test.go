package consensus

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// restoreImagesAfterGrowth founds a cluster, grows it to five voters, crashes the first two
// founders and rolls their disks back to before the growth. It returns their names.
func restoreImagesAfterGrowth(t *testing.T, founders string) (*testCluster, string) {
	c := newTestCluster(t, 1, founders)
	c.config.RetainedEntryCount = 10_000
	c.startVoters(founders)
	c.waitForConvergence()
	restored := founders[:min(len(founders), maxRolledBackCount)]
	images := map[*testVoter]testVoter{}
	for _, voter := range c.selectVoters(restored) {
		images[voter] = testVoter{disk: voter.copyDisk(), store: voter.store}
	}
	for name := range strings.SplitSeq("abcde"[len(founders):], "") {
		c.addVoter(name)
		c.changeMembers("", new(buildTestMember(name)))
		c.startVoters(name)
		c.waitForConvergence()
	}
	// A restart of all voters makes them forget each other's acknowledgements.
	c.crashVoters("abcde")
	c.startVoters("abcde"[len(restored):])
	c.waitForConvergence()
	for voter, image := range images {
		voter.disk, voter.store = image.disk, image.store
	}
	return c, restored
}

// testCluster fails at a second leader in a term, and at a second block at a sequence.
func TestOldImageOfSmallerClusterDoesNotLead(t *testing.T) {
	for _, founders := range []string{"a", "ab", "abc"} {
		t.Run(founders, func(t *testing.T) {
			c, restored := restoreImagesAfterGrowth(t, founders)
			c.blockLinks("abcde"[len(restored):], restored)
			c.startVoters(restored)
			c.assertNoElection(probeTimeout / 2) // Sessions take time to open.
			clear(c.blockedLinks)
			c.assertNoElection(5 * time.Second)
			c.assertVoters("abcde")
		})
	}
}

func TestOldImageStopsLeadingOnceItHearsTheCurrentVoters(t *testing.T) {
	for _, founders := range []string{"a", "ab"} {
		t.Run(founders, func(t *testing.T) {
			c, restored := restoreImagesAfterGrowth(t, founders)
			c.isIdle = true
			clear(c.leaders)
			c.advanceTime(time.Second)
			c.committed = c.committed[:0] // The old images confirm an old position while they are cut off.
			c.partitionVoters("abcde"[len(restored):], restored)
			isLeading := func(voter *testVoter) bool { return voter.leadingTerm != 0 }
			hasLeader := func() bool { return slices.ContainsFunc(c.selectVoters(restored), isLeading) }
			c.startVoters(restored)
			c.waitUntil(5*time.Second, "a leader among the old images", hasLeader)
			clear(c.blockedLinks)
			c.advanceTime(2 * probeInterval)
			if c.stepUntil(5*time.Second, hasLeader) {
				t.Error("an old image leads although it reaches the current voters")
			}
		})
	}
}
