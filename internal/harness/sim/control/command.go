// Package control simulates the control plane of a large fleet in virtual time: SWIM, lag reports and Raft, over
// the transport with its handshakes. All of those are the production code, with their goroutines, in a
// testing/synctest bubble. So a run is not repeatable, and computing takes no time.
package control

import (
	"fmt"
	"os"
	"runtime/debug"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
)

// maxTrafficRatio is how much more traffic a node may have in the large fleet than in the small one.
const maxTrafficRatio = 1.3

// Command is `epilog-bench simulate-control`.
type Command struct {
	Small    int           `default:"1000" help:"Number of sites of the small fleet."`
	Large    int           `default:"5000" help:"Number of sites of the large fleet. The memory grows with its square, and is about 30 GB at 5,000."`
	Loss     float64       `default:"0.05" help:"Probability that a packet is lost."`
	Duration time.Duration `default:"3m" help:"Virtual time for which traffic is measured. Declaring a site dead can take over two minutes."`
}

// Validate checks the flags.
func (c *Command) Validate() error {
	const maxSiteCount = 16_000
	if min(c.Small, c.Large) < minSiteCount || max(c.Small, c.Large) > maxSiteCount || c.Duration < startWindow {
		return fmt.Errorf("--small (%d) and --large (%d) must be from %d to %d, and --duration (%v) at least %v",
			c.Small, c.Large, minSiteCount, maxSiteCount, c.Duration, startWindow)
	}
	return nil
}

// Run exits the process, with status 1 if a check fails. Only a test can start a bubble, so it runs as one.
func (c *Command) Run() error {
	debug.SetGCPercent(40)
	os.Args = os.Args[:1]
	matchAll := func(_, _ string) (bool, error) { return true, nil }
	testing.Main(matchAll, []testing.InternalTest{{Name: "ControlPlane", F: c.compareFleets}}, nil, nil)
	return nil
}

func (c *Command) compareFleets(t *testing.T) {
	var results [2]result
	for i, siteCount := range []int{c.Small, c.Large} {
		virtualtime.RunTest(t, func(t *testing.T) { results[i] = c.simulateFleet(t, siteCount) })
		fmt.Printf("%d sites: %v\n", siteCount, results[i])
	}
	for _, figure := range []struct {
		name         string
		small, large float64
	}{
		{"mean replica", results[0].meanReplicaRate, results[1].meanReplicaRate},
		{"busiest replica", results[0].maxReplicaRate, results[1].maxReplicaRate},
		{"busiest voter", results[0].maxVoterRate, results[1].maxVoterRate},
	} {
		ratio := figure.large / figure.small
		fmt.Printf("the traffic of the %s grows by a factor of %.2f\n", figure.name, ratio)
		if ratio > maxTrafficRatio {
			t.Errorf("traffic of the %s: factor %.2f, expected at most %v", figure.name, ratio, maxTrafficRatio)
		}
	}
}
