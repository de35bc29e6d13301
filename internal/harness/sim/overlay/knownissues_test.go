package overlay

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/harness/sim/simnet"
)

func TestRelayStaysFreshWhenItsUplinkAlmostStops(t *testing.T) {
	t.Parallel()
	fleet := startLoadedFleet(buildConfig(10, 1))
	site := fleet.Replicas[0]
	site.Host.UplinkRate, site.Host.UplinkQueueDelay = 128_000/8, time.Minute
	staleness := measureFleet(t, fleet, 12*time.Second).MaxStaleness
	testutil.ExpectFailure(t, "An uplink that collapses into a deep queue makes its site stale once", func() error {
		if staleness > freshnessPromise {
			return fmt.Errorf("staleness = %v, expected at most %v", staleness, freshnessPromise)
		}
		return nil
	})
	requireAtMost(t, "staleness after the queue has drained", measureFleet(t, fleet, 5*time.Second).MaxStaleness,
		freshnessPromise)
}

func TestDistantSiteStaysFreshAfterItsLinkWasFull(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "A distant site can briefly pass 3 s after its link was full", func() error {
		// Most seeds fail.
		for seed := range uint64(8) {
			fleet := startLosslessFleet(seed, floorLoad)
			site := fleet.Replicas[simnet.RegionCount-1]
			setSiteLoss(fleet, site, 0.05)
			fleet.RunFor(5 * time.Second)
			site.Host.ExtraDelay = 200 * time.Millisecond
			staleness := measureCongestion(t, fleet, site).MaxStaleness
			requireAtMost(t, "staleness afterwards", measureFleet(t, fleet, time.Second).MaxStaleness, freshnessPromise)
			if staleness > freshnessPromise {
				return fmt.Errorf("seed %d: staleness = %v, expected at most %v", seed, staleness, freshnessPromise)
			}
		}
		return nil
	})
}
