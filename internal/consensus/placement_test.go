package consensus

import (
	"testing"
	"time"
)

// reportSharesFor passes shares to each leader for duration, and returns the leaders in order.
func (c *testCluster) reportSharesFor(duration time.Duration, shares map[string]float64) (leaders string) {
	for end := c.now + duration; c.now < end; c.advanceTime(time.Second) {
		if leader := c.findLeader(); leader != nil {
			leader.core.ReportWriteShares(shares)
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
		{"writes from another coast", map[string]float64{"region-a": 1}, "ca"},
		{"writes from a neighbour", map[string]float64{"region-d": 1}, "c"},
		{"writes from both coasts", map[string]float64{"region-a": 0.6, "region-c": 0.4}, "c"},
		{"writes from a distant voter", map[string]float64{"region-e": 0.9}, "ce"},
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

func TestLeadershipReturnsAfterAFailover(t *testing.T) {
	c, shares := startTestCluster(t, 1), map[string]float64{"region-c": 1}
	c.moveLeadership("c")
	c.measureWriteGap(func(*testVoter) { c.crashVoters("c") })
	c.isIdle = true
	c.reportSharesFor(2*placementDelay, shares)
	c.startVoters("c")
	if leaders := c.reportSharesFor(3*placementDelay, shares); len(leaders) != 2 || leaders[1] != 'c' {
		t.Errorf("leaders after the restart = %q, expected one transfer, to c", leaders)
	}
}
