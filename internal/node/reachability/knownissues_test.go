package reachability

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestOutageOfTheVotersFailsNoSiteOfASmallMajority(t *testing.T) {
	const siteCount, seedCount = 900, 300
	replicas := buildNodes("site", siteCount)
	isReachable := selectNames(replicas[:siteCount*3/5])
	testutil.ExpectFailure(t, "The readiness check can fail healthy sites while the voters are down", func() error {
		for seed := range uint64(seedCount) {
			s := startSimulation(seed, replicas, isReachable)
			if s.advanceTime(time.Minute); !s.monitor.IsConnected(s.now) {
				return fmt.Errorf("seed %d: a site that reaches 60%% of the sites is not connected", seed)
			}
		}
		return nil
	})
}
