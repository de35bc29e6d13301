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

// Four seeds in five break the promise in the 7 s after the link was full, and one in twenty still does in the eighth.
// Any change of a packet's size selects other seeds, so the recovery is asserted over all of them.
func TestDistantSiteStaysFreshAfterItsLinkWasFull(t *testing.T) {
	t.Parallel()
	const seedCount, maxSlowRecoveryCount = 8, 2
	var violation error
	var slowSeeds []uint64
	for seed := range uint64(seedCount) {
		fleet := startLosslessFleet(seed, floorLoad)
		site := fleet.Replicas[simnet.RegionCount-1]
		setSiteLoss(fleet, site, 0.05)
		fleet.RunFor(5 * time.Second)
		site.Host.ExtraDelay = 200 * time.Millisecond
		if staleness := measureCongestion(t, fleet, site).MaxStaleness; staleness > freshnessPromise {
			violation = fmt.Errorf("seed %d: staleness = %v, expected at most %v", seed, staleness, freshnessPromise)
		}
		if measureFleet(t, fleet, time.Second).MaxStaleness > freshnessPromise {
			slowSeeds = append(slowSeeds, seed)
			fleet.RunFor(4 * time.Second)
			requireAtMost(t, "staleness after a slow recovery", measureFleet(t, fleet, time.Second).MaxStaleness,
				freshnessPromise)
		}
	}
	if len(slowSeeds) > maxSlowRecoveryCount {
		t.Errorf("seeds %v are stale in the eighth second, expected at most %d", slowSeeds, maxSlowRecoveryCount)
	}
	testutil.ExpectFailure(t, "A distant site can briefly pass 3 s after its link was full",
		func() error { return violation })
}

func TestSiteStaysFreshWithHeavyCorrelatedLoss(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "Heavy loss in bursts can delay a site beside a large log", func() error {
		// About one seed in twenty fails, as these do.
		for _, seed := range []uint64{52, 40, 33} {
			if staleness := measureCorrelatedLoss(seed); staleness > freshnessPromise {
				return fmt.Errorf("seed %d: staleness = %v, expected at most %v", seed, staleness, freshnessPromise)
			}
		}
		return nil
	})
}

func TestSiteStaysFreshWhenItsRouteBecomesMuchLonger(t *testing.T) {
	t.Parallel()
	testutil.ExpectFailure(t, "A route that becomes much longer can delay its site", func() error {
		for seed := range uint64(8) {
			fleet := startLosslessFleet(seed, Load{BytesPerSecond: 2_000_000, BlockInterval: 50 * time.Millisecond})
			fleet.RunFor(3 * time.Second)
			site := fleet.Replicas[0]
			site.Host.ExtraDelay = 600 * time.Millisecond
			fleet.RunFor(10 * time.Second)
			if staleness := measureCongestion(t, fleet, site).MaxStaleness; staleness > freshnessPromise {
				return fmt.Errorf("seed %d: staleness = %v, expected at most %v", seed, staleness, freshnessPromise)
			}
		}
		return nil
	})
}
