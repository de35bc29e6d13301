package overlay

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
)

// All times in these tests are simulated, so no limit depends on the machine.

const freshnessPromise = 3 * time.Second

var testLoad = Load{BytesPerSecond: 60_000, BlockInterval: 40 * time.Millisecond}

func startFleet(config Config) *Fleet {
	fleet := NewFleet(config)
	fleet.Load = testLoad
	fleet.RunFor(3 * time.Second)
	return fleet
}

func requireAtMost[T time.Duration | float64 | int | uint64](t *testing.T, name string, actual, limit T) {
	t.Helper()
	if actual > limit {
		t.Errorf("%s = %v, expected at most %v", name, actual, limit)
	}
}

func TestScenariosKeepFreshnessPromise(t *testing.T) {
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			s.load = testLoad
			report := runScenario(t, s, buildConfig(36, 3), 2*time.Second, 8*time.Second)
			requireAtMost(t, "latency", report.Max, freshnessPromise)
			requireAtMost(t, "recovery time", report.SlowestRecovery, 2*time.Second)
		})
	}
}

func TestPushNeedsFewRepairsAndBytes(t *testing.T) {
	t.Parallel()
	for loss, maxRatio := range map[float64]float64{0: 1.4, 0.05: 1.7} {
		report := runScenario(t, scenario{configure: setLoss(loss)}, buildConfig(16, 1), 3*time.Second, 3*time.Second)
		requireAtMost(t, "bytes per log byte", report.PayloadRatio, maxRatio)
		requireAtMost(t, "repaired fraction", report.RepairFraction, 0.005)
		requireAtMost(t, "median latency", report.P50, 45*time.Millisecond)
	}
}

// A suspension makes a relay a leaf for a long time, and so adds a hop to the ordinary path.
func TestOrdinaryLossSuspendsNoPush(t *testing.T) {
	forEachSeed(t, []uint64{2}, func(t *testing.T, seed uint64) {
		config := buildConfig(120, simnet.RegionCount)
		config.Seed = seed
		fleet := NewFleet(config)
		fleet.ScheduleAfter(3*time.Second, func() { fleet.Load = testLoad })
		for fleet.Now() < 5*time.Second {
			fleet.RunFor(500 * time.Millisecond)
			suspended := fleet.FilterReplicas(func(n *Node) bool { return n.Core.Stats().Link.IsPushSuspended })
			if len(suspended) > 0 {
				t.Fatalf("%s has suspended push at %v", suspended[0].Info.Name, fleet.Now())
			}
		}
	})
}

func TestLargestBlockNeedsNoCatchUp(t *testing.T) {
	t.Parallel()
	fleet := startFleet(buildConfig(6, 1))
	fleet.ScheduleAfter(0, func() { fleet.CommitBlock(largestValueSize) })
	report := measureFleet(t, fleet, time.Second)
	requireAtMost(t, "latency", report.Max, freshnessPromise)
	requireAtMost(t, "jumps", report.JumpCount, 0)
	requireAtMost(t, "bytes per log byte", report.PayloadRatio, 1.7)
}

func TestSameSeedGivesSameReport(t *testing.T) {
	t.Parallel()
	s := scenario{load: testLoad, disturb: killReplicas(500 * time.Millisecond)}
	first := runScenario(t, s, buildConfig(24, 3), time.Second, 3*time.Second)
	if second := runScenario(t, s, buildConfig(24, 3), time.Second, 3*time.Second); first != second {
		t.Errorf("reports differ:\n%+v\n%+v", first, second)
	}
}

func TestIdleFleetReportsFresh(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(buildConfig(48, simnet.RegionCount))
	fleet.RunFor(3 * time.Second)
	requireAtMost(t, "staleness", measureFleet(t, fleet, 10*time.Second).MaxStaleness, 1200*time.Millisecond)
}

// The fleet itself checks every reported staleness against the commit times.
func TestPausesNeverUnderstateStaleness(t *testing.T) {
	t.Parallel()
	fleet := startFleet(buildConfig(16, 2))
	for range 40 {
		fleet.Nodes[fleet.Random.IntN(len(fleet.Nodes))].Host.Pause(
			time.Duration(fleet.Random.IntN(7000)) * time.Millisecond)
		fleet.RunFor(300 * time.Millisecond)
	}
	fleet.RunFor(8 * time.Second)
	requireAtMost(t, "latency after the pauses", measureFleet(t, fleet, 2*time.Second).Max, freshnessPromise)
}

func TestIslandReportsStalenessAndRejoins(t *testing.T) {
	t.Parallel()
	fleet := startFleet(buildConfig(20, 2))
	island := fleet.Replicas[:8]
	blockPairs(fleet, func(a, b *Node) bool { return slices.Contains(island, a) && !slices.Contains(island, b) })
	fleet.RunFor(5 * time.Second)
	for _, node := range island {
		if staleness, isKnown := node.Core.Staleness(fleet.Now()); !isKnown || staleness < 5*time.Second {
			t.Errorf("%s reports staleness %v (known: %t) after 5 s of isolation", node.Info.Name, staleness, isKnown)
		}
		restartNode(fleet, node, 0)
	}
	fleet.Load = Load{}
	fleet.RunFor(40 * time.Second)
	for _, node := range island {
		if _, isKnown := node.Core.Staleness(fleet.Now()); isKnown || node.Core.IsCurrent(fleet.Now()) {
			t.Errorf("%s knows its staleness after its whole island restarted", node.Info.Name)
		}
	}
	fleet.IsBlocked = nil
	fleet.RunFor(4 * time.Second)
	requireAtMost(t, "replicas that are not current",
		len(fleet.FilterReplicas(func(n *Node) bool { return !n.Core.IsCurrent(fleet.Now()) })), 0)
	requireAtMost(t, "latency after healing", measureFleet(t, fleet, 2*time.Second).Max, freshnessPromise)
}

// In one region of 36 the replica loses half of its parents, and otherwise all of them.
func TestHalfConnectedReplicaSurvivesLossOfParents(t *testing.T) {
	t.Parallel()
	for _, config := range []Config{buildConfig(36, 1), buildConfig(36, simnet.RegionCount), buildConfig(110, 1)} {
		for _, isEntry := range slices.Compact([]bool{config.ReplicaCount == 36, true}) {
			fleet, regionCount := startFleet(config), config.RegionCount
			subject := fleet.FilterReplicas(func(n *Node) bool {
				return isFarthest(fleet, n) && n.Core.Stats().IsEntry == isEntry
			})[0]
			unreachable, unreachableCount := map[string]bool{}, len(fleet.Replicas)*49/100
			for _, parent := range subject.Core.Stats().Parents {
				if strings.HasPrefix(parent.Name, string(peer.Replica)) && len(unreachable) < unreachableCount {
					unreachable[parent.Name] = true
				}
			}
			for len(unreachable) < unreachableCount {
				unreachable[fleet.Replicas[fleet.Random.IntN(len(fleet.Replicas))].Info.Name] = true
			}
			blockPairs(fleet, func(a, b *Node) bool {
				return a == subject && (isVoter(fleet, b) || unreachable[b.Info.Name])
			})
			report := measureFleet(t, fleet, 5*time.Second)
			requireAtMost(t, "latency", report.Max, freshnessPromise)
			requireAtMost(t, "reported staleness", report.MaxStaleness, 2*time.Second)
			if len(subject.Core.Stats().Parents) == 0 {
				t.Errorf("%d regions, entry %t: the replica found no new parent", regionCount, isEntry)
			}
		}
	}
}

func TestOneWayPartitionsKeepFreshnessPromise(t *testing.T) {
	t.Parallel()
	fleet := startFleet(buildConfig(36, 3))
	fleet.IsBlocked = func(from, to *simnet.Host) bool { return fleet.HashPath(from, to, 0) < 0.2 }
	requireAtMost(t, "latency", measureFleet(t, fleet, 8*time.Second).Max, freshnessPromise)
}

func TestReplicaJumpsWithoutLeader(t *testing.T) {
	t.Parallel()
	fleet := startFleet(buildConfig(6, 1))
	behind := fleet.Replicas[0]
	behind.Stop()
	fleet.RunFor(2 * time.Second)
	fleet.SetLeader(nil)
	fleet.RunFor(time.Second)
	for _, node := range fleet.Nodes {
		restartNode(fleet, node, 0)
	}
	fleet.RunFor(2 * time.Second)
	if jumps := behind.Core.Stats().Jumps; behind.Applied != fleet.Head() || jumps != 1 {
		t.Errorf("at block %d after %d jumps, expected block %d after one", behind.Applied.Sequence, jumps,
			fleet.Head().Sequence)
	}
}

func TestHigherHistoryWins(t *testing.T) {
	t.Parallel()
	fleet := startFleet(buildConfig(12, 2))
	restartNode(fleet, fleet.Replicas[0], time.Second)
	fleet.SetHead(block.Position{History: 2, Sequence: 7, Index: 1000})
	measureFleet(t, fleet, 3*time.Second)
	requireAtMost(t, "replicas that are not current in history 2", len(fleet.FilterReplicas(func(n *Node) bool {
		return n.Applied.History != 2 || !n.Core.IsCurrent(fleet.Now())
	})), 0)
}

func TestDivergedReplicaRaisesAlarmAndNeverMerges(t *testing.T) {
	t.Parallel()
	fleet := startFleet(buildConfig(8, 1))
	diverged := findFarthestEntries(fleet)[0]
	diverged.Applied.Hash[0]++
	expected := diverged.Applied
	restartNode(fleet, diverged, 0)
	fleet.RunFor(10 * time.Second)
	stats := diverged.Core.Stats()
	if !stats.IsDiverged || stats.HashMismatches == 0 || diverged.Applied != expected ||
		diverged.Core.IsCurrent(fleet.Now()) {
		t.Errorf("at block %d with %+v, expected an alarm at block %d", diverged.Applied.Sequence, stats,
			expected.Sequence)
	}
	requireAtMost(t, "children of the diverged replica", diverged.Core.Stats().ChildCount, 0)
}

func TestStalledVoterSubscribesUntilRaftResumes(t *testing.T) {
	t.Parallel()
	fleet := startFleet(buildConfig(6, 3))
	voter := fleet.Voters[2]
	for _, isStalled := range []bool{true, false} {
		voter.IsRaftStalled = isStalled
		fleet.RunFor(3 * time.Second)
		hasParents := len(voter.Core.Stats().Parents) > 0
		if hasParents != isStalled || !fleet.WaitForHead(time.Second) {
			t.Errorf("stalled %t: has parents %t at block %d of %d", isStalled, hasParents, voter.Applied.Sequence,
				fleet.Head().Sequence)
		}
	}
}

func TestCongestionDoesNotRaiseParity(t *testing.T) {
	forEachSeed(t, nil, func(t *testing.T, seed uint64) {
		config := buildConfig(6, 1)
		config.Seed, config.Conditions.Loss = seed, 0
		fleet := NewFleet(config)
		fleet.Load = ReferenceLoad
		fleet.RunFor(3 * time.Second)
		congested := fleet.Replicas[0]
		congested.Host.LinkRate = 780_000
		requireAtMost(t, "latency", measureFleet(t, fleet, 8*time.Second).Max, freshnessPromise)
		if congested.Host.OverflowCount < 300 {
			t.Fatalf("the link dropped only %d packets", congested.Host.OverflowCount)
		}
		requireAtMost(t, "loss that sizes parity", congested.Core.Stats().Loss, 0.02)
	})
}

func TestMostlyDeadRosterStillGetsPush(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(buildConfig(200, 1))
	fleet.RunFor(100 * time.Millisecond)
	stopNodes(fleet.Replicas[5:])
	fleet.Load = testLoad
	fleet.RunFor(3 * time.Second)
	requireAtMost(t, "latency", measureFleet(t, fleet, 10*time.Second).P99, 200*time.Millisecond)
}
