package overlay

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
)

// narrowLink leaves the link of site a quarter more than it receives.
func narrowLink(fleet *Fleet, site *Node) {
	initialBytes := site.Host.BytesReceived
	fleet.RunFor(2 * time.Second)
	site.Host.LinkRate = (site.Host.BytesReceived - initialBytes) / 2 * 5 / 4
}

// runAdmittedBurst commits what admission lets through before it has a report, and then the floor.
func runAdmittedBurst(fleet *Fleet) {
	fleet.Load.BytesPerSecond = 3 * ReferenceLoad.BytesPerSecond
	fleet.ScheduleAfter(700*time.Millisecond, func() {
		fleet.Load.BytesPerSecond = ReferenceLoad.BytesPerSecond * 11 / 10
	})
}

// forEachNarrowLink runs test in fleets of several shapes, after narrowLink.
func forEachNarrowLink(t *testing.T, test func(t *testing.T, fleet *Fleet, site *Node)) {
	t.Parallel()
	for _, size := range []struct{ replicaCount, regionCount int }{{2, 1}, {6, simnet.RegionCount}, {12, 1}} {
		for _, loss := range []float64{0, 0.05} {
			t.Run(fmt.Sprint(size, loss), func(t *testing.T) {
				forEachSeed(t, nil, func(t *testing.T, seed uint64) {
					config := buildConfig(size.replicaCount, size.regionCount)
					config.Seed, config.Conditions.Loss = seed, loss
					fleet := startLoadedFleet(config)
					site := fleet.Replicas[size.replicaCount-1]
					narrowLink(fleet, site)
					test(t, fleet, site)
				})
			})
		}
	}
}

// startDistantSite returns a site that is alone in its region, after narrowLink.
func startDistantSite(seed uint64, loss float64) (*Fleet, *Node) {
	config := buildConfig(simnet.RegionCount, simnet.RegionCount)
	config.Seed, config.Conditions.Loss = seed, loss
	fleet := startLoadedFleet(config)
	site := fleet.Replicas[config.ReplicaCount-1]
	narrowLink(fleet, site)
	return fleet, site
}

// measureRecoveryFromBurst checks freshness in a burst, and returns the median latency once the link has widened.
func measureRecoveryFromBurst(t *testing.T, fleet *Fleet, site *Node) time.Duration {
	runAdmittedBurst(fleet)
	report := measureFleet(t, fleet, 6*time.Second)
	requireFresh(t, report.MaxStaleness)
	requireAtMost(t, "jumps", report.JumpCount, 0)

	site.Host.LinkRate = simnet.ReplicaLinkRate
	fleet.RunFor(3 * time.Second)
	return measureFleet(t, fleet, time.Second).P50
}

const maxWideLinkLatency = 200 * time.Millisecond

func TestNarrowLinkRecoversFromBurstInOrder(t *testing.T) {
	forEachNarrowLink(t, func(t *testing.T, fleet *Fleet, site *Node) {
		requireAtMost(t, "latency on a wide link", measureRecoveryFromBurst(t, fleet, site), maxWideLinkLatency)
	})
}

func TestNarrowLinkCarriesBlocksLargerThanItsQueue(t *testing.T) {
	forEachSeed(t, nil, func(t *testing.T, seed uint64) {
		config := buildConfig(2, 1)
		config.Seed, config.Conditions.Loss = seed, 0
		fleet := startLoadedFleet(config)
		narrowLink(fleet, fleet.Replicas[1])
		fleet.Load.BlockInterval = 200 * time.Millisecond
		requireFresh(t, measureFleet(t, fleet, 15*time.Second).MaxStaleness)
	})
}

// Admission allows this burst once the link has carried it.
func measureBurstOnNarrowingLink(t *testing.T, fleet *Fleet, site *Node) Report {
	narrowRate := site.Host.LinkRate
	site.Host.LinkRate, fleet.Load.BytesPerSecond = simnet.ReplicaLinkRate, 5*ReferenceLoad.BytesPerSecond
	fleet.RunFor(time.Second)
	site.Host.LinkRate = narrowRate
	fleet.ScheduleAfter(600*time.Millisecond, func() { fleet.Load = ReferenceLoad })
	return measureFleet(t, fleet, 5*time.Second)
}

func TestLinkThatNarrowsDuringBurstStaysFresh(t *testing.T) {
	forEachNarrowLink(t, func(t *testing.T, fleet *Fleet, site *Node) {
		report := measureBurstOnNarrowingLink(t, fleet, site)
		requireFresh(t, report.MaxStaleness)
		requireAtMost(t, "jumps", report.JumpCount, 0)
	})
}

// A new process asks for more parity than a link without loss has room for.
func TestNarrowLinkRecoversFromRestart(t *testing.T) {
	forEachNarrowLink(t, func(t *testing.T, fleet *Fleet, site *Node) {
		restartNode(fleet, site, 2*time.Second)
		fleet.RunFor(10 * time.Second)
		report := measureFleet(t, fleet, 5*time.Second)
		requireFresh(t, report.Max)
		requireAtMost(t, "jumps", site.Core.Stats().Jumps, 0)
	})
}

// The uplink is not configured, so the replica starts as a relay.
func TestRelayWithNarrowUplinkStaysFresh(t *testing.T) {
	t.Parallel()
	for _, queueDelay := range []time.Duration{50 * time.Millisecond, 20 * time.Second} {
		fleet := NewFleet(buildConfig(10, 1))
		for _, site := range fleet.Replicas[:2] {
			site.Host.UplinkRate, site.Host.UplinkQueueDelay = 500_000/8, queueDelay
		}
		fleet.RunFor(3 * time.Second)
		fleet.Load = ReferenceLoad
		report := measureFleet(t, fleet, 12*time.Second)
		requireAtMost(t, "latency", report.Max, freshnessPromise)
		requireFresh(t, report.MaxStaleness)
	}
}

func TestRelayStaysFreshWhenItsUplinkNarrows(t *testing.T) {
	for _, replicaCount := range []int{5, 10, 40} {
		for _, loss := range []float64{0, 0.05} {
			t.Run(fmt.Sprint(replicaCount, loss), func(t *testing.T) {
				t.Parallel()
				config := buildConfig(replicaCount, 1)
				config.Conditions.Loss = loss
				fleet := startLoadedFleet(config)
				site := fleet.Replicas[0]
				site.Host.UplinkRate, site.Host.UplinkQueueDelay = 500_000/8, 20*time.Second
				report := measureFleet(t, fleet, 8*time.Second)
				requireAtMost(t, "latency", report.Max, freshnessPromise)
				requireFresh(t, report.MaxStaleness)
			})
		}
	}
}

func measureBurstWithPauses(t *testing.T, fleet *Fleet, site *Node) Report {
	fleet.ScheduleEvery(800*time.Millisecond, func() { site.Host.Pause(200 * time.Millisecond) })
	runAdmittedBurst(fleet)
	return measureFleet(t, fleet, 6*time.Second)
}

func TestPausingReplicaOnNarrowLinkStaysFreshInBurst(t *testing.T) {
	forEachNarrowLink(t, func(t *testing.T, fleet *Fleet, site *Node) {
		requireFresh(t, measureBurstWithPauses(t, fleet, site).MaxStaleness)
	})
}

func TestDistantSiteRecoversFromBurst(t *testing.T) {
	forEachSeed(t, []uint64{42}, func(t *testing.T, seed uint64) {
		fleet, site := startDistantSite(seed, 0.05)
		requireAtMost(t, "latency on a wide link", measureRecoveryFromBurst(t, fleet, site), maxWideLinkLatency)
	})
}

func TestDistantNarrowLinkStaysFreshWithAnyQueue(t *testing.T) {
	t.Parallel()
	measureLargeBlocks := func(t *testing.T, fleet *Fleet, _ *Node) Report {
		fleet.Load.BlockInterval = 200 * time.Millisecond
		return measureFleet(t, fleet, 10*time.Second)
	}
	const shortQueue, defaultQueue, longQueue = 15 * time.Millisecond, 0, 500 * time.Millisecond
	for name, test := range map[string]struct {
		queueDelay      time.Duration
		loss            float64
		regressionSeeds []uint64
		measure         func(*testing.T, *Fleet, *Node) Report
	}{
		"short queue, large blocks":           {shortQueue, 0, nil, measureLargeBlocks},
		"short queue, narrowing link":         {shortQueue, 0, nil, measureBurstOnNarrowingLink},
		"short queue, pauses":                 {shortQueue, 0, nil, measureBurstWithPauses},
		"default queue, pauses":               {defaultQueue, 0, []uint64{9, 52}, measureBurstWithPauses},
		"default queue, narrowing link, loss": {defaultQueue, 0.05, []uint64{127}, measureBurstOnNarrowingLink},
		"long queue, narrowing link":          {longQueue, 0, nil, measureBurstOnNarrowingLink},
		"long queue, pauses":                  {longQueue, 0, nil, measureBurstWithPauses},
		"long queue, narrowing link, loss":    {longQueue, 0.05, []uint64{9, 77, 131}, measureBurstOnNarrowingLink},
		"long queue, pauses, loss":            {longQueue, 0.05, []uint64{10, 69}, measureBurstWithPauses},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, test.regressionSeeds, func(t *testing.T, seed uint64) {
				fleet, site := startDistantSite(seed, test.loss)
				site.Host.QueueDelay = test.queueDelay
				requireFresh(t, test.measure(t, fleet, site).MaxStaleness)
			})
		})
	}
}

func TestPacedPullsKeepUpWithSmallBlocks(t *testing.T) {
	forEachSeed(t, nil, func(t *testing.T, seed uint64) {
		config := buildConfig(2, 1)
		config.Seed = seed
		fleet := startFleet(config)
		site := fleet.Replicas[1]
		fleet.Load = Load{BytesPerSecond: 10_000, BlockInterval: 5 * time.Millisecond}
		fleet.RunFor(time.Second)
		// This loss suspends push.
		fleet.IsBlocked = func(_, to *simnet.Host) bool { return to == site.Host && fleet.Random.Float64() < 0.85 }
		fleet.ScheduleAfter(time.Second, func() { fleet.IsBlocked = nil })
		report := measureFleet(t, fleet, 8*time.Second)
		requireFresh(t, report.MaxStaleness)
		requireAtMost(t, "jumps", report.JumpCount, 0)
	})
}

// limitBusiestPath limits the path from the peer that sends site the most packets in the next 400 ms.
func limitBusiestPath(fleet *Fleet, site *Node, packetsPerSecond int) {
	var busiest *simnet.Host
	packetCounts := map[*simnet.Host]int{}
	fleet.IsBlocked = func(from, to *simnet.Host) bool {
		if to == site.Host {
			if packetCounts[from]++; packetCounts[from] > packetCounts[busiest] {
				busiest = from
			}
		}
		return false
	}
	fleet.RunFor(400 * time.Millisecond)
	var freeAt time.Duration
	fleet.IsBlocked = func(from, to *simnet.Host) bool {
		if from != busiest || to != site.Host {
			return false
		}
		if freeAt-fleet.Now() > 50*time.Millisecond {
			return true
		}
		freeAt = max(freeAt, fleet.Now()) + time.Second/time.Duration(packetsPerSecond)
		return false
	}
}

func TestSiteReplacesSlowHolder(t *testing.T) {
	t.Parallel()
	for _, packetsPerSecond := range []int{90, 220, 400} {
		for _, isWidened := range []bool{false, true} {
			t.Run(fmt.Sprint(packetsPerSecond, isWidened), func(t *testing.T) {
				forEachSeed(t, nil, func(t *testing.T, seed uint64) {
					config := buildConfig(2, 1)
					config.Seed, config.Conditions.Loss = seed, 0
					fleet := startLoadedFleet(config)
					site := fleet.Replicas[1]
					narrowLink(fleet, site)
					runAdmittedBurst(fleet)
					fleet.RunFor(800 * time.Millisecond)
					fleet.Load = ReferenceLoad
					limitBusiestPath(fleet, site, packetsPerSecond)
					if isWidened {
						site.Host.LinkRate = simnet.ReplicaLinkRate
					}
					requireFresh(t, measureFleet(t, fleet, 10*time.Second).MaxStaleness)
				})
			})
		}
	}
}
