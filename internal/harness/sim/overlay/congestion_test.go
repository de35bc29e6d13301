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

// measureCongestion limits the link of site to 2 Mbit/s for a second.
func measureCongestion(t *testing.T, fleet *Fleet, site *Node) Report {
	site.Host.LinkRate = 2_000_000 / 8
	fleet.ScheduleAfter(time.Second, func() { site.Host.LinkRate = simnet.ReplicaLinkRate })
	return measureFleet(t, fleet, 7*time.Second)
}

func TestLossySiteRecoversFromCongestion(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		siteIndex int
		loss      float64
		load      Load
	}{{0, 0.1, floorLoad}, {0, 0.2, floorLoad}, {int(simnet.RegionCount) - 1, 0.2, ReferenceLoad}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			forEachSeed(t, nil, func(t *testing.T, seed uint64) {
				fleet := startLosslessFleet(seed, test.load)
				site := fleet.Replicas[test.siteIndex]
				setSiteLoss(fleet, site, test.loss)
				fleet.RunFor(5 * time.Second)
				requireFresh(t, measureCongestion(t, fleet, site).MaxStaleness)
			})
		})
	}
}

// Push has measured no loss, so its parity is far too low at first.
func TestDistantSiteStaysFreshWhenLossBegins(t *testing.T) {
	forEachSeed(t, nil, func(t *testing.T, seed uint64) {
		fleet := startLosslessFleet(seed, floorLoad)
		fleet.RunFor(5 * time.Second)
		setSiteLoss(fleet, fleet.Replicas[simnet.RegionCount-1], 0.25)
		requireFresh(t, measureFleet(t, fleet, 7*time.Second).MaxStaleness)
	})
}

func TestDistantSiteStaysFreshAfterItsLinkWasFull(t *testing.T) {
	forEachSeed(t, []uint64{0, 1, 2, 3, 4, 5, 6, 7}, func(t *testing.T, seed uint64) {
		fleet := startLosslessFleet(seed, floorLoad)
		site := fleet.Replicas[simnet.RegionCount-1]
		setSiteLoss(fleet, site, 0.05)
		fleet.RunFor(5 * time.Second)
		site.Host.ExtraDelay = 200 * time.Millisecond
		staleness := measureCongestion(t, fleet, site).MaxStaleness
		requireFresh(t, max(staleness, measureFleet(t, fleet, time.Second).MaxStaleness))
	})
}

func TestSiteRecoversFromCongestionOnALongerRoute(t *testing.T) {
	forEachSeed(t, nil, func(t *testing.T, seed uint64) {
		fleet := startLosslessFleet(seed, floorLoad)
		fleet.RunFor(5 * time.Second)
		site := fleet.Replicas[0]
		site.Host.ExtraDelay = 60 * time.Millisecond
		requireFresh(t, measureCongestion(t, fleet, site).MaxStaleness)
	})
}

func TestSiteStaysFreshWhenItsRouteBecomesMuchLonger(t *testing.T) {
	forEachSeed(t, []uint64{0, 1, 2, 3, 4, 5, 6, 7}, func(t *testing.T, seed uint64) {
		fleet := startLosslessFleet(seed, Load{BytesPerSecond: 2_000_000, BlockInterval: 50 * time.Millisecond})
		fleet.RunFor(3 * time.Second)
		site := fleet.Replicas[0]
		site.Host.ExtraDelay = 600 * time.Millisecond
		staleness := measureFleet(t, fleet, 10*time.Second).MaxStaleness
		requireFresh(t, max(staleness, measureCongestion(t, fleet, site).MaxStaleness))
	})
}

// Shards that arrive out of order must not count as random loss, whose parity would fill the link.
func TestNarrowLinkWithJitterWorksOffABacklog(t *testing.T) {
	forEachSeed(t, nil, func(t *testing.T, seed uint64) {
		config := buildConfig(2, 1)
		config.Seed, config.Conditions = seed, simnet.Conditions{Jitter: 2 * time.Millisecond}
		fleet := startLoadedFleet(config)
		fleet.RunFor(3 * time.Second)
		site := fleet.Replicas[1]
		narrowLink(fleet, site)
		restartNode(fleet, site, 3*time.Second)
		fleet.RunFor(15 * time.Second)
		requireFresh(t, measureFleet(t, fleet, time.Second).MaxStaleness)
	})
}

// The round trip is constant, and the link has neither loss nor a rate limit.
func TestSiteWithALongRoundTripStaysFresh(t *testing.T) {
	t.Parallel()
	for _, extraDelay := range []time.Duration{time.Second, 1400 * time.Millisecond} {
		t.Run(extraDelay.String(), func(t *testing.T) {
			forEachSeed(t, nil, func(t *testing.T, seed uint64) {
				config := buildConfig(simnet.RegionCount, simnet.RegionCount)
				config.Seed, config.Conditions.Loss = seed, 0
				fleet := NewFleet(config)
				fleet.Replicas[0].Host.ExtraDelay = extraDelay
				fleet.RunFor(10 * time.Second)
				fleet.Load = floorLoad
				fleet.RunFor(5 * time.Second)
				requireFresh(t, measureFleet(t, fleet, 10*time.Second).MaxStaleness)
			})
		})
	}
}

func TestSiteRecoversWhenItsRoundTripRisesAboveASecond(t *testing.T) {
	forEachSeed(t, []uint64{62}, func(t *testing.T, seed uint64) {
		fleet := startLosslessFleet(seed, floorLoad)
		fleet.RunFor(3 * time.Second)
		fleet.Replicas[0].Host.ExtraDelay = 1200 * time.Millisecond
		fleet.RunFor(12 * time.Second)
		requireFresh(t, measureFleet(t, fleet, 5*time.Second).MaxStaleness)
	})
}

// The site loses 25% of its packets in intervals of 10 ms, beside 2 MB of log a second.
func TestSiteStaysFreshWithHeavyCorrelatedLoss(t *testing.T) {
	forEachSeed(t, []uint64{0, 3, 4, 7, 33, 40, 52}, func(t *testing.T, seed uint64) {
		fleet := startLosslessFleet(seed, Load{BytesPerSecond: 2_000_000, BlockInterval: 20 * time.Millisecond})
		site := fleet.Replicas[0]
		site.Host.ExtraDelay = 40 * time.Millisecond
		fleet.RunFor(3 * time.Second)
		setCorrelatedSiteLoss(fleet, site, 0.25, 10*time.Millisecond)
		requireFresh(t, measureFleet(t, fleet, 20*time.Second).MaxStaleness)
	})
}

func TestFleetStaysFreshWithHeavyRandomLossOnAllPaths(t *testing.T) {
	forEachSeed(t, nil, func(t *testing.T, seed uint64) {
		config := buildConfig(10, 2)
		config.Seed, config.Conditions.Loss = seed, 0
		fleet := NewFleet(config)
		for _, node := range fleet.Nodes {
			node.Host.ExtraDelay = 30 * time.Millisecond
		}
		fleet.RunFor(3 * time.Second)
		fleet.Load = ReferenceLoad
		fleet.RunFor(2 * time.Second)
		fleet.Conditions.Loss = 0.4
		requireFresh(t, measureFleet(t, fleet, 15*time.Second).MaxStaleness)
	})
}
