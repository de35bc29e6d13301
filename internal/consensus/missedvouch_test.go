package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestVoterThatMissedAVouchCanVoteIfListed(t *testing.T) {
	c := startTestCluster(t, 1)
	c.crashVoters("cde")
	c.getVoter("c").disk.Log = Log{}
	c.vouchFor("c")
	c.waitForBranch()
	c.advanceTime(10 * time.Second)
	hasLeader := func() bool { return c.findLeader() != nil }
	c.waitUntil(30*time.Second, "a leader of the new history", hasLeader)
	listed, _ := c.getVoter("a").core.log.applied.Configuration.findMember("d")
	c.crashVoters("b")
	c.startVoters("de")
	c.advanceTime(10 * time.Second)
	testutil.ExpectFailure(t, "A voter that missed a vouch is listed before it can vote", func() error {
		if !listed.Learner && !c.stepUntil(30*time.Second, hasLeader) {
			return errors.New("four listed voters with intact disks elect no leader")
		}
		return nil
	})
	c.startVoters("b")
	c.assertVoters("abcde")
}
