package consensus

import (
	"testing"
	"time"
)

func TestRejoinDoesNotPromoteALearnerWithoutData(t *testing.T) {
	c := startClusterWithSpares(t, 1, "abcd")
	c.moveLeadership("a")
	c.advanceTime(5 * time.Second) // The Raft logs are compacted.
	c.isolatedStores = "e"
	requireNoError(t, c.beginChange("", "e"))
	c.advanceTime(3 * time.Second)
	c.destroyDisks("d")
	c.startVoters("d")
	c.advanceTime(10 * time.Second)
	if actual := listVoterNames(c.findLeader().core.Status().Members); actual != "abcd" {
		t.Errorf("voters = %s, expected abcd", actual)
	}
	c.isolatedStores = ""
	c.assertVoters("abcde")
}
