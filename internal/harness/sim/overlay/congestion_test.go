package overlay

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
)

// floorLoad is the log of 2,000 incompressible values a second, which is within the floor.
var floorLoad = Load{BytesPerSecond: 1_500_000, BlockInterval: ReferenceLoad.BlockInterval}

// startLosslessFleet returns a fleet with one replica in each region.
func startLosslessFleet(seed uint64, load Load) *Fleet {
	config := buildConfig(simnet.RegionCount, simnet.RegionCount)
	config.Seed, config.Conditions.Loss = seed, 0
	fleet := startFleet(config)
	fleet.Load = load
	return fleet
}

func setSiteLoss(fleet *Fleet, site *Node, loss float64) {
	fleet.IsBlocked = func(from, to *simnet.Host) bool {
		return (from == site.Host || to == site.Host) && fleet.Random.Float64() < loss
	}
}

// setCorrelatedSiteLoss drops every packet of site in intervals of meanDuration, which cover the fraction loss.
func setCorrelatedSiteLoss(fleet *Fleet, site *Node, loss float64, meanDuration time.Duration) {
	isLossy := false
	var toggleLoss func()
	toggleLoss = func() {
		isLossy = !isLossy
		mean := float64(meanDuration)
		if !isLossy {
			mean *= (1 - loss) / loss
		}
		fleet.ScheduleAfter(time.Duration(fleet.Random.ExpFloat64()*mean), toggleLoss)
	}
	toggleLoss()
	fleet.IsBlocked = func(from, to *simnet.Host) bool { return isLossy && (from == site.Host || to == site.Host) }
}

// measureCorrelatedLoss returns the highest staleness of a site with 25% loss, beside 2 MB of log a second.
func measureCorrelatedLoss(seed uint64) time.Duration {
	fleet := startLosslessFleet(seed, Load{BytesPerSecond: 2_000_000, BlockInterval: 20 * time.Millisecond})
	site := fleet.Replicas[0]
	site.Host.ExtraDelay = 40 * time.Millisecond
	fleet.RunFor(3 * time.Second)
	setCorrelatedSiteLoss(fleet, site, 0.25, 10*time.Millisecond)
	fleet.maxStaleness = 0
	fleet.RunFor(20 * time.Second)
	return fleet.maxStaleness
}

// measureCongestion limits the link of site to 2 Mbit/s for a second.
func measureCongestion(t *testing.T, fleet *Fleet, site *Node) Report {
	site.Host.LinkRate = 2_000_000 / 8
	fleet.ScheduleAfter(time.Second, func() { site.Host.LinkRate = simnet.ReplicaLinkRate })
	return measureFleet(t, fleet, 7*time.Second)
}

func TestLossySiteRecoversFromCongestion(t *testing.T) {
	for _, test := range []struct {
		siteIndex int
		loss      float64
		load      Load
	}{{0, 0.1, floorLoad}, {0, 0.2, floorLoad}, {int(simnet.RegionCount) - 1, 0.2, ReferenceLoad}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			fleet := startLosslessFleet(*seedFlag, test.load)
			site := fleet.Replicas[test.siteIndex]
			setSiteLoss(fleet, site, test.loss)
			fleet.RunFor(5 * time.Second)
			requireAtMost(t, "staleness", measureCongestion(t, fleet, site).MaxStaleness, freshnessPromise)
		})
	}
}

// Push has measured no loss, and the loss itself suspends it.
func TestDistantSiteStaysFreshWhenLossBegins(t *testing.T) {
	t.Parallel()
	fleet := startLosslessFleet(*seedFlag, floorLoad)
	fleet.RunFor(5 * time.Second)
	setSiteLoss(fleet, fleet.Replicas[simnet.RegionCount-1], 0.25)
	requireAtMost(t, "staleness", measureFleet(t, fleet, 7*time.Second).MaxStaleness, freshnessPromise)
}

func TestSiteRecoversFromCongestionOnALongerRoute(t *testing.T) {
	t.Parallel()
	fleet := startLosslessFleet(*seedFlag, floorLoad)
	fleet.RunFor(5 * time.Second)
	site := fleet.Replicas[0]
	site.Host.ExtraDelay = 60 * time.Millisecond
	requireAtMost(t, "staleness", measureCongestion(t, fleet, site).MaxStaleness, freshnessPromise)
}

// Shards that arrive out of order must not count as random loss, whose parity would fill the link.
func TestNarrowLinkWithJitterWorksOffABacklog(t *testing.T) {
	t.Parallel()
	config := buildConfig(2, 1)
	config.Conditions = simnet.Conditions{Jitter: 2 * time.Millisecond}
	fleet := startLoadedFleet(config)
	fleet.RunFor(3 * time.Second)
	site := fleet.Replicas[1]
	narrowLink(fleet, site)
	restartNode(fleet, site, 3*time.Second)
	fleet.RunFor(15 * time.Second)
	requireAtMost(t, "staleness", measureFleet(t, fleet, time.Second).MaxStaleness, freshnessPromise)
}

// The round trip is constant, and the link has neither loss nor a rate limit.
func TestSiteWithALongRoundTripStaysFresh(t *testing.T) {
	for _, extraDelay := range []time.Duration{time.Second, 1400 * time.Millisecond} {
		t.Run(extraDelay.String(), func(t *testing.T) {
			t.Parallel()
			config := buildConfig(simnet.RegionCount, simnet.RegionCount)
			config.Seed, config.Conditions.Loss = *seedFlag, 0
			fleet := NewFleet(config)
			fleet.Replicas[0].Host.ExtraDelay = extraDelay
			fleet.RunFor(10 * time.Second)
			fleet.Load = floorLoad
			fleet.RunFor(5 * time.Second)
			requireAtMost(t, "staleness", measureFleet(t, fleet, 10*time.Second).MaxStaleness, freshnessPromise)
		})
	}
}

func TestSiteRecoversWhenItsRoundTripRisesAboveASecond(t *testing.T) {
	t.Parallel()
	fleet := startLosslessFleet(*seedFlag, floorLoad)
	fleet.RunFor(3 * time.Second)
	fleet.Replicas[0].Host.ExtraDelay = 1200 * time.Millisecond
	fleet.RunFor(12 * time.Second)
	requireAtMost(t, "staleness", measureFleet(t, fleet, 5*time.Second).MaxStaleness, freshnessPromise)
}

// Each seed once exceeded the promise.
func TestNoisyLossSamplesDoNotKeepSiteBehind(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{3, 7} {
		requireAtMost(t, "staleness", measureCorrelatedLoss(seed), freshnessPromise)
	}
}

// Each seed once exceeded the promise, after the site had suspended push.
func TestCorrelatedLossDoesNotPassForAFullLink(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 4} {
		requireAtMost(t, "staleness", measureCorrelatedLoss(seed), freshnessPromise)
	}
}
