package consensus

import (
	"testing"
	"time"
)

// reportSharesFor passes the shares of the writes that each voter takes to the leader, for
// duration, and returns the leaders in order.
func (c *testCluster) reportSharesFor(duration time.Duration, shares map[string]float64) (leaders string) {
	reported := WriteShares{ByNode: shares, ByRegion: map[string]float64{}}
	for _, member := range c.config.InitialMembers {
		reported.ByRegion[member.Region] += shares[member.Name]
	}
	for end := c.now + duration; c.now < end; c.advanceTime(time.Second) {
		if leader := c.findLeader(); leader != nil {
			leader.core.ReportWriteShares(reported)
			if leaders == "" || leaders[len(leaders)-1:] != leader.name {
				leaders += leader.name
			}
		}
	}
	return leaders
}

func TestLeadershipMovesToWhereWritesAreFastest(t *testing.T) {
	for _, test := range []struct {
		name            string
		shares          map[string]float64
		expectedLeaders string
	}{
		{"no writes", nil, "c"},
		{"writes from another coast", map[string]float64{"a": 1}, "ca"},
		{"writes from a neighbour", map[string]float64{"d": 1}, "c"},
		{"writes from both coasts", map[string]float64{"a": 0.6, "c": 0.4}, "c"},
		{"writes from a distant voter", map[string]float64{"e": 0.9}, "ce"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := startTestCluster(t, 1)
			c.moveLeadership("c")
			c.isIdle, c.loss = true, 0.05
			if leaders := c.reportSharesFor(2*placementDelay, test.shares); leaders != "c" {
				t.Errorf("leaders after a requested transfer = %q, expected c", leaders)
			}
			c.getVoter("c").core.election.requestedTerm = 0 // As if c had won an election.
			if leaders := c.reportSharesFor(4*placementDelay, test.shares); leaders != test.expectedLeaders {
				t.Errorf("leaders = %q, expected %q", leaders, test.expectedLeaders)
			}
		})
	}
}

func TestLeadershipReturnsToTheWritersVoterAfterAFailover(t *testing.T) {
	c, shares := newTestCluster(t, 1, "abcde"), map[string]float64{"a": 1}
	c.config.PreferredRegion, c.config.InitialMembers[1].Region = "region-a", "region-a"
	c.startVoters("abcde")
	c.waitForConvergence()
	c.moveLeadership("a")
	c.measureWriteGap(func(*testVoter) { c.crashVoters("a") })
	c.isIdle = true
	if leaders := c.reportSharesFor(2*placementDelay, map[string]float64{"e": 1}); leaders != "b" {
		t.Errorf("leaders while a is down = %q, expected b, in the preferred region", leaders)
	}
	c.startVoters("a")
	if leaders := c.reportSharesFor(4*placementDelay, shares); leaders != "ba" {
		t.Errorf("leaders after the restart = %q, expected b and then a", leaders)
	}
}
