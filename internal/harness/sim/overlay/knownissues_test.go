package overlay

import (
	"fmt"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/harness/sim/simnet"
)

func TestDistantPausingReplicaOnNarrowLinkStaysFreshInBurst(t *testing.T) {
	t.Parallel()
	config := buildConfig(simnet.RegionCount, simnet.RegionCount)
	config.Seed, config.Conditions.Loss = 9, 0 // Most seeds pass.
	fleet := startLoadedFleet(config)
	site := fleet.Replicas[config.ReplicaCount-1]
	narrowLink(fleet, site)
	report := measureBurstWithPauses(t, fleet, site)
	testutil.ExpectFailure(t, "A flood can delay a distant, pausing site with a narrow link", func() error {
		if report.MaxStaleness > freshnessPromise {
			return fmt.Errorf("staleness = %v, expected at most %v", report.MaxStaleness, freshnessPromise)
		}
		return nil
	})
}
