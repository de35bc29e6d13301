package overlay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/gossip"
)

func startLoadedFleet(config Config) *Fleet {
	fleet := startFleet(config)
	fleet.Load = ReferenceLoad
	fleet.RunFor(2 * time.Second)
	return fleet
}

func TestBurstsOfLossNeedFewRepairs(t *testing.T) {
	t.Parallel()
	config := buildConfig(48, 1)
	config.Conditions = simnet.Conditions{BurstLoss: 0.05, BurstDuration: 20 * time.Millisecond}
	report := measureFleet(t, startLoadedFleet(config), 3*time.Second)
	requireAtMost(t, "repaired fraction", report.RepairFraction, 0.002)
	requireAtMost(t, "latency", report.P99, 80*time.Millisecond)
	requireAtMost(t, "bytes per log byte", report.WireRatio, 1.8)
	requireAtMost(t, "egress of the busiest replica per log byte", report.MaxReplicaEgress, 2)
}

func TestSecondLevelBoundsVoterEgress(t *testing.T) {
	t.Parallel()
	measureRegion := func(replicaCount int) Report {
		fleet := startFleet(buildConfig(replicaCount, 1))
		fleet.Load = Load{BytesPerSecond: 100_000, BlockInterval: 100 * time.Millisecond}
		fleet.RunFor(2 * time.Second)
		return measureFleet(t, fleet, 2*time.Second)
	}
	oneLevel, twoLevels := measureRegion(150), measureRegion(330)
	requireAtMost(t, "growth of voter egress", twoLevels.MaxVoterEgress/oneLevel.MaxVoterEgress, 1.3)
	requireAtMost(t, "growth of datagrams", twoLevels.DatagramRate/oneLevel.DatagramRate, 1.1)
	// One more hop, and another for a shard that a relay had to rebuild.
	requireAtMost(t, "added latency", twoLevels.P50-oneLevel.P50, 25*time.Millisecond)
}

func TestSlowHostRelaysNothing(t *testing.T) {
	t.Parallel()
	config := buildConfig(16, 1)
	config.HasCPUCost = true
	fleet := NewFleet(config)
	slow := fleet.Replicas[0]
	slow.Host.Slowdown = 2 * maxSlowdown
	fleet.Load = ReferenceLoad
	fleet.RunFor(8 * time.Second)
	report := measureFleet(t, fleet, 2*time.Second)
	requireAtMost(t, "children of the slow host", slow.Core.Stats().ChildCount, 0)
	requireAtMost(t, "latency", report.P99, 100*time.Millisecond)
}

// Relays that sent several times the log ran out of CPU under this load, and then fell behind for
// as long as it lasted. The simulator admits all of it.
func TestIncompressibleBurstDoesNotCollapseSlowHosts(t *testing.T) {
	t.Parallel()
	const duration = 10 * time.Second
	config := buildConfig(16, 1)
	config.HasCPUCost = true
	fleet := startLoadedFleet(config)
	runBurst(fleet, duration)
	report := measureFleet(t, fleet, duration)
	requireAtMost(t, "latency", report.Max, freshnessPromise)
	requireAtMost(t, "jumps", report.JumpCount, 0)
	requireAtMost(t, "bytes per log byte at the worst replica", report.MaxWireRatio, 1.8)
}

func TestReplicaThatFallsBehindSpendsLess(t *testing.T) {
	t.Parallel()
	config := buildConfig(12, 1)
	config.HasCPUCost = true
	fleet := startLoadedFleet(config)
	slow := fleet.Replicas[0]
	countPackets := func(duration time.Duration) (packetCount uint64, report Report) {
		before := slow.Core.Stats()
		report = measureFleet(t, fleet, duration)
		after := slow.Core.Stats()
		packetCount = after.DatagramsSent + after.DatagramsReceived - before.DatagramsSent - before.DatagramsReceived
		return 1e6 * packetCount / (after.BlockBytesReceived - before.BlockBytesReceived), report
	}
	healthyCount, _ := countPackets(2 * time.Second)

	slow.Host.Slowdown, slow.IsExcluded = 12, true
	fleet.RunFor(3 * time.Second)
	behindCount, report := countPackets(5 * time.Second)
	if staleness, _ := slow.Core.Staleness(fleet.Now()); staleness < 2*time.Second {
		t.Fatalf("staleness of the slow replica = %v, expected at least 2s", staleness)
	}
	requireAtMost(t, "packets for each MB of log", behindCount, healthyCount*3/4)
	requireAtMost(t, "latency of the other replicas", report.Max, 300*time.Millisecond)

	slow.Host.Slowdown = 1
	fleet.RunFor(2 * time.Second)
	slow.IsExcluded = false
	requireAtMost(t, "latency after recovery", measureFleet(t, fleet, time.Second).Max, 300*time.Millisecond)
	requireAtMost(t, "jumps", slow.Core.Stats().Jumps, 0)
}

// The log takes half of the link, and with parity two thirds.
func TestSlowLinkRecoversFromOutage(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{2 * time.Second, 6 * time.Second, 12 * time.Second} {
		fleet := startFleet(buildConfig(6, 1))
		fleet.Load.BytesPerSecond, fleet.Load.BlockInterval = 1_250_000, ReferenceLoad.BlockInterval
		slow := fleet.Replicas[0]
		slow.Host.LinkRate, slow.IsExcluded = 2_500_000, true
		fleet.RunFor(2 * time.Second)
		blockPairs(fleet, func(a, _ *Node) bool { return a == slow })
		fleet.RunFor(outage)
		fleet.IsBlocked = nil
		fleet.RunFor(12 * time.Second)
		slow.IsExcluded = false
		requireAtMost(t, "latency after an outage of "+outage.String(), measureFleet(t, fleet, time.Second).Max,
			time.Second)
		requireAtMost(t, "jumps after an outage of "+outage.String(), slow.Core.Stats().Jumps, 1)
	}
}

func TestPausedReplicaOnlyLearnsTheHead(t *testing.T) {
	t.Parallel()
	fleet := startLoadedFleet(buildConfig(12, 1))
	paused := fleet.Replicas[0]
	paused.Core.SetPaused(true)
	paused.IsExcluded = true
	fleet.RunFor(2 * time.Second)
	before := paused.Core.Stats()
	requireAtMost(t, "latency of the other replicas", measureFleet(t, fleet, 14*time.Second).Max, 100*time.Millisecond)
	requireAtMost(t, "received bytes", paused.Core.Stats().BytesReceived-before.BytesReceived,
		uint64(ReferenceLoad.BytesPerSecond))
	requireAtMost(t, "age of the known head", fleet.Now()-fleet.findCommit(paused.Core.KnownHead()).time, 8*time.Second)

	paused.Core.SetPaused(false)
	fleet.RunFor(2 * time.Second)
	paused.IsExcluded = false
	requireAtMost(t, "latency after resuming", measureFleet(t, fleet, time.Second).Max, 200*time.Millisecond)
}

// startFleetWithLeaf returns a loaded fleet, and a replica that is slow enough to have left its mesh.
func startFleetWithLeaf() (*Fleet, *Node) { return startFleetWithSlowReplica(*seedFlag) }

// startFleetWithSlowReplica returns a replica that has been slow for 6 s. It takes 5 to 7 s to leave its mesh.
func startFleetWithSlowReplica(seed uint64) (*Fleet, *Node) {
	config := buildConfig(24, 1)
	config.Seed, config.HasCPUCost = seed, true
	fleet := startLoadedFleet(config)
	leaf := fleet.Replicas[0]
	leaf.Host.Slowdown = 2 * maxSlowdown
	fleet.RunFor(6 * time.Second)
	return fleet, leaf
}

func TestLeafTakesTheLogFromTwoFeedersAndSurvivesTheirLoss(t *testing.T) {
	for seed := *seedFlag; seed < *seedFlag+3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkLossOfFeeders(t, seed) })
	}
}

func checkLossOfFeeders(t *testing.T, seed uint64) {
	t.Parallel()
	fleet, leaf := startFleetWithSlowReplica(seed)
	// The replica leaves its mesh at a random time, and then hands over its stripes.
	fleet.RunUntil(2*time.Second, func() bool {
		stats := leaf.Core.Stats()
		return len(stats.Parents) == 2 && stats.ChildCount == 0
	})
	for range 3 {
		stats := leaf.Core.Stats()
		if len(stats.Parents) != 2 || stats.ChildCount != 0 {
			t.Fatalf("parents = %v and %d children, expected two and none", stats.Parents, stats.ChildCount)
		}
		stopNodes(fleet.FilterReplicas(func(n *Node) bool { return n.Info.Name == stats.Parents[0].Name }))
		requireAtMost(t, "latency after the loss of a feeder", measureFleet(t, fleet, 2*time.Second).Max,
			300*time.Millisecond)
	}
}

func TestLeavesOfASmallGroupAreNoLaterThanItsMesh(t *testing.T) {
	forEachSeed(t, nil, func(t *testing.T, seed uint64) {
		const leafCount = 4
		config := buildConfig(11, 1)
		config.Seed = seed
		fleet := startLoadedFleet(config)
		withoutLeaves := measureFleet(t, fleet, 2*time.Second)
		for _, leaf := range fleet.Replicas[:leafCount] {
			leaf.Core.NoteSpare(capacity.Spare{Recent: 0.4, Sustained: 0.4})
		}
		fleet.RunFor(5 * time.Second) // No member leaves while the log counts as rising.
		for _, leaf := range fleet.Replicas[:leafCount] {
			if stats := leaf.Core.Stats(); !stats.IsBusy || stats.ChildCount != 0 {
				t.Fatalf("IsBusy = %t with %d children, expected a leaf without any", stats.IsBusy, stats.ChildCount)
			}
		}
		// A hop takes 10 ms.
		withLeaves := measureFleet(t, fleet, 2*time.Second)
		requireAtMost(t, "added latency", withLeaves.P50-withoutLeaves.P50, 3*time.Millisecond)
		stopNodes(fleet.FilterReplicas(fleet.Replicas[0].hasParent)[:2])
		requireAtMost(t, "latency after the loss of two relays", measureFleet(t, fleet, 2*time.Second).Max,
			300*time.Millisecond)
	})
}

// With these seeds, the replica still relays when it loses the first of its parents.
func TestReplicaThatIsLeavingItsMeshSurvivesTheLossOfParents(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{5, 8} {
		fleet, replica := startFleetWithSlowReplica(seed)
		for range 2 {
			stopNodes(fleet.FilterReplicas(replica.hasParent)[:1])
			requireAtMost(t, "latency after the loss of a parent", measureFleet(t, fleet, 2*time.Second).Max,
				300*time.Millisecond)
		}
		if !replica.Core.Stats().IsBusy {
			t.Errorf("seed %d: IsBusy = false, expected the slow replica to be a leaf", seed)
		}
	}
}

// A starved host pauses more often than a timeout lasts.
func TestLeafThatKeepsPausingReplacesBothFeeders(t *testing.T) {
	t.Parallel()
	const pause = 200 * time.Millisecond
	fleet := startLoadedFleet(buildConfig(24, 1))
	leaf := fleet.Replicas[0]
	leaf.Core.NoteSpare(capacity.Spare{})
	fleet.RunFor(8 * time.Second)
	fleet.ScheduleEvery(pause*5/4, func() { leaf.Host.Pause(pause) })
	fleet.RunFor(time.Second)
	feeders := fleet.FilterReplicas(leaf.hasParent)
	if len(feeders) != 2 {
		t.Fatalf("parents = %v, expected two", leaf.Core.Stats().Parents)
	}
	stopNodes(feeders)
	requireAtMost(t, "latency during the change", measureFleet(t, fleet, 3*time.Second).Max, freshnessPromise)
	requireAtMost(t, "latency afterwards", measureFleet(t, fleet, 3*time.Second).Max, 2*pause)
}

// The late shards of a starved feeder raised the time for which its leaves waited before they pulled.
func TestLeafWithSpareDoesNotWaitForAStarvedFeeder(t *testing.T) {
	t.Parallel()
	fleet := startLoadedFleet(buildConfig(24, 1))
	leaf := fleet.Replicas[0]
	leaf.Core.NoteSpare(capacity.Spare{})
	fleet.RunFor(8 * time.Second)
	leaf.Core.NoteSpare(capacity.Spare{Recent: 0.75, Sustained: 0.75})
	feeders := fleet.FilterReplicas(leaf.hasParent)
	if len(feeders) != 2 {
		t.Fatalf("parents = %v, expected two", leaf.Core.Stats().Parents)
	}
	for _, other := range fleet.Replicas[1:] {
		other.IsExcluded = true
	}
	healthyLatency := measureFleet(t, fleet, time.Second).Max
	for i := range time.Duration(10) {
		fleet.ScheduleAfter(i*200*time.Millisecond, func() { feeders[0].Host.Pause((i + 2) * 15 * time.Millisecond) })
	}
	// The leaf waits for 25 ms, and may need two pulls of 20 ms each.
	requireAtMost(t, "latency", measureFleet(t, fleet, 2*time.Second).Max, healthyLatency+80*time.Millisecond)
}

func (n *Node) hasParent(other *Node) bool {
	return slices.ContainsFunc(n.Core.Stats().Parents, func(p gossip.Parent) bool { return p.Name == other.Info.Name })
}

func TestLeafReplacesFeedersThatAnswerButSendNoShards(t *testing.T) {
	t.Parallel()
	const maxControlSize = 300
	fleet, leaf := startFleetWithLeaf()
	faultyFeeders := fleet.FilterReplicas(leaf.hasParent)
	for _, feeder := range faultyFeeders {
		feeder.RewriteDatagram = func(payload []byte) []byte {
			if len(payload) > maxControlSize {
				return nil
			}
			return payload
		}
	}
	requireAtMost(t, "latency", measureFleet(t, fleet, 4*time.Second).Max, freshnessPromise)
	if len(faultyFeeders) != 2 || slices.ContainsFunc(faultyFeeders, leaf.hasParent) {
		t.Errorf("parents = %v, expected none of the %d faulty feeders", leaf.Core.Stats().Parents, len(faultyFeeders))
	}
}

func TestGroupWithAmpleSpareHasNoLeaves(t *testing.T) {
	t.Parallel()
	fleet := startLoadedFleet(buildConfig(24, 1))
	fleet.RunFor(4 * time.Second)
	requireAtMost(t, "leaves", len(fleet.FilterReplicas(func(n *Node) bool { return n.Core.Stats().IsBusy })), 0)
}

// A region returns from an outage. Each replica resumes its gossip while a replay still takes its
// core, so the first to finish must not become the relay of all the others.
func TestResumingGroupSharesTheRelaying(t *testing.T) {
	t.Parallel()
	config := buildConfig(32, 1)
	config.HasCPUCost = true
	fleet := startFleet(config)
	for i, node := range fleet.Replicas {
		node.Core.SetPaused(true)
		node.IsExcluded = true
		resumeDelay := 3*time.Second + time.Duration(i)*100*time.Millisecond
		busyDuration := time.Second + time.Duration(i)*time.Second/4
		fleet.ScheduleAfter(resumeDelay-time.Second, func() { node.Host.Compute(busyDuration, func() {}) })
		fleet.ScheduleAfter(resumeDelay, func() { node.Core.SetPaused(false) })
	}
	fleet.RunFor(5 * time.Second)
	fleet.Load, fleet.Replicas[0].IsExcluded = ReferenceLoad, false
	report := measureFleet(t, fleet, 5*time.Second)
	requireAtMost(t, "latency of the first replica", report.Max, 200*time.Millisecond)
	requireAtMost(t, "shares that the busiest replica sends", report.MaxReplicaEgress/1.55, 3)
}

// Members that left the mesh as a burst began overloaded the others for as long as it lasted.
func TestBurstDoesNotShrinkTheMesh(t *testing.T) {
	t.Parallel()
	config := buildConfig(20, 1)
	config.HasCPUCost = true
	fleet := startFleet(config)
	fleet.Load = Load{BytesPerSecond: ReferenceLoad.BytesPerSecond, BlockInterval: 2 * ReferenceLoad.BlockInterval}
	fleet.RunFor(14 * time.Second)
	countLeaves := func() int { return len(fleet.FilterReplicas(func(n *Node) bool { return n.Core.Stats().IsBusy })) }
	leafCount := countLeaves()
	runBurst(fleet, time.Minute)
	fleet.RunFor(2 * time.Second)
	requireAtMost(t, "leaves", countLeaves(), leafCount+1)
	requireAtMost(t, "latency", measureFleet(t, fleet, 6*time.Second).Max, freshnessPromise)
}
