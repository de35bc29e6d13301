package overlay

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/block"
)

var (
	seedFlag     = flag.Uint64("seed", 1, "seed of every simulation")
	replicasFlag = flag.Int("replicas", 900, "number of replicas in BenchmarkScenario")
	warmupFlag   = flag.Duration("warmup", 30*time.Second, "simulated time in which the overlay of a benchmark forms")
	settleFlag   = flag.Duration("settle", 0, "simulated time from the start of a disturbance to the measurement")
	durationFlag = flag.Duration("duration", 10*time.Second, "simulated time that each benchmark measures")
)

// scenario is a change to the reference fleet. Tests run it on a small fleet, and
// benchmarks on 900 replicas.
type scenario struct {
	name      string
	configure func(*Config)
	load      Load
	// disturb runs at the start of the measurement.
	disturb func(*Fleet)
}

func setLoss(loss float64) func(*Config) { return func(c *Config) { c.Conditions.Loss = loss } }

func addCPUCost(c *Config) { c.HasCPUCost = true }

// runBurst raises the log to the incompressible burst of the reference benchmark.
func runBurst(f *Fleet, duration time.Duration) {
	previous := f.Load
	f.Load.BytesPerSecond = 2_200_000
	f.ScheduleAfter(duration, func() { f.Load = previous })
}

var scenarios = []scenario{
	{name: "reference", disturb: killReplicas(10 * time.Second)},
	{name: "loss-0", configure: setLoss(0), disturb: killReplicas(time.Second)},
	{name: "loss-1", configure: setLoss(0.01), disturb: killReplicas(time.Second)},
	{name: "loss-5", disturb: killReplicas(time.Second)},
	{name: "loss-20", configure: setLoss(0.2), disturb: killReplicas(time.Second)},
	{name: "loss-bursts", disturb: killReplicas(time.Second), configure: func(c *Config) {
		c.Conditions = simnet.Conditions{BurstLoss: 0.05, BurstDuration: 20 * time.Millisecond}
	}},
	{name: "jitter", configure: func(c *Config) {
		c.Conditions = simnet.Conditions{Loss: 0.05, Duplication: 0.02, Reordering: 0.05, Jitter: 5 * time.Millisecond}
	}},
	{name: "one-voter", configure: func(c *Config) { c.VoterCount = 1 }},
	{name: "no-region-labels", configure: func(c *Config) { c.OmitRegionLabels = true }},
	{name: "four-per-host", configure: func(c *Config) { c.NodesPerDomain = 4 }},
	{name: "one-host-per-region", configure: func(c *Config) { c.NodesPerDomain = c.ReplicaCount }},
	{name: "pull-only", configure: func(c *Config) { c.DisablePush = true }},
	{name: "one-entry-dies", disturb: func(f *Fleet) { findFarthestEntries(f)[0].Stop() }},
	{name: "third-of-entries-die", disturb: func(f *Fleet) {
		entries := findFarthestEntries(f)
		stopNodes(entries[:len(entries)/3])
	}},
	{name: "all-entries-die", disturb: func(f *Fleet) { stopNodes(findFarthestEntries(f)) }},
	{name: "follower-dies", disturb: func(f *Fleet) { f.Voters[2].Stop() }},
	{name: "leader-dies", disturb: func(f *Fleet) {
		f.Voters[0].Stop()
		f.ScheduleAfter(time.Second, func() { f.SetLeader(f.Voters[4]) })
	}},
	{
		name:    "followers-stall",
		disturb: func(f *Fleet) { f.Voters[2].IsRaftStalled, f.Voters[3].IsRaftStalled = true, true },
	},
	{name: "starved-replicas", disturb: starveReplicas},
	{name: "region-loses-voters", disturb: func(f *Fleet) {
		blockPairs(f, func(a, b *Node) bool { return isFarthest(f, a) && !isVoter(f, a) && isVoter(f, b) })
	}},
	{name: "third-restarts", disturb: func(f *Fleet) {
		for _, node := range f.FilterReplicas(func(n *Node) bool {
			return int(n.Host.Region) >= f.config.RegionCount*2/3
		}) {
			restartNode(f, node, 6*time.Second)
		}
	}},
}

const largestValueSize = block.MaxBodySize - 1024

// loadScenarios run as benchmarks only.
var loadScenarios = []scenario{
	{name: "interval-5ms", load: Load{650_000, 5 * time.Millisecond}},
	{name: "interval-20ms", load: Load{650_000, 20 * time.Millisecond}},
	{name: "incompressible", disturb: func(f *Fleet) { f.Load.BytesPerSecond = 2_300_000 }},
	{name: "slow-hosts", configure: addCPUCost, disturb: killReplicas(10 * time.Second)},
	{name: "slow-hosts-burst", configure: addCPUCost, disturb: func(f *Fleet) { runBurst(f, *durationFlag) }},
	{name: "largest-block", disturb: commitRuleSet(1, largestValueSize, 1)},
	{name: "rule-set-2MB-in-64KB", disturb: commitRuleSet(2<<20, 64<<10, 20e6)},
	{name: "rule-set-2MB-in-256KB", disturb: commitRuleSet(2<<20, 256<<10, 20e6)},
	{name: "rule-set-2MB-paced", disturb: commitRuleSet(2<<20, 32<<10, 3e6)},
	{name: "staging", disturb: stageRuleSet(simnet.ReplicaLinkRate)},
	{name: "staging-half-links", disturb: stageRuleSet(simnet.ReplicaLinkRate / 2)},
	{name: "rule-set-7MB-in-64KB", disturb: commitRuleSet(7<<20, 64<<10, 20e6)},
}

func isVoter(f *Fleet, n *Node) bool    { return n.Host.Index < len(f.Voters) }
func isFarthest(f *Fleet, n *Node) bool { return int(n.Host.Region) == f.config.RegionCount-1 }

func findFarthestEntries(f *Fleet) []*Node {
	return f.FilterReplicas(func(n *Node) bool { return isFarthest(f, n) && n.Core.Stats().IsEntry })
}

func stopNodes(nodes []*Node) {
	for _, node := range nodes {
		node.Stop()
	}
}

func restartNode(f *Fleet, node *Node, downtime time.Duration) {
	node.Stop()
	f.ScheduleAfter(downtime, node.Start)
}

// blockPairs cuts both directions between the nodes that satisfy isCut.
func blockPairs(f *Fleet, isCut func(a, b *Node) bool) {
	f.IsBlocked = func(from, to *simnet.Host) bool {
		a, b := f.Nodes[from.Index], f.Nodes[to.Index]
		return isCut(a, b) || isCut(b, a)
	}
}

// killReplicas kills a replica in each interval, for two intervals.
func killReplicas(interval time.Duration) func(*Fleet) {
	return func(f *Fleet) {
		killReplica := func() {
			running := f.FilterReplicas(func(*Node) bool { return true })
			restartNode(f, running[f.Random.IntN(len(running))], 2*interval)
		}
		killReplica()
		f.ScheduleEvery(interval, killReplica)
	}
}

// starveReplicas lets 5% of the replicas, and one entry, run for 20 ms in every
// 200. The figures are those of the other replicas.
func starveReplicas(f *Fleet) {
	entry := findFarthestEntries(f)[0]
	for _, node := range f.FilterReplicas(func(n *Node) bool { return n == entry || f.Random.IntN(20) == 0 }) {
		node.IsExcluded = true
		f.ScheduleAfter(time.Duration(f.Random.IntN(200))*time.Millisecond, func() {
			f.ScheduleEvery(200*time.Millisecond, func() { node.Host.Pause(180 * time.Millisecond) })
		})
	}
}

func commitRuleSet(size, fragmentSize int, bytesPerSecond float64) func(*Fleet) {
	return func(f *Fleet) {
		for offset := 0; offset < size; offset += fragmentSize {
			f.ScheduleAfter(time.Duration(float64(offset)/bytesPerSecond*float64(time.Second)), func() {
				f.CommitBlock(fragmentSize)
			})
		}
	}
}

// stageRuleSet fills the log to the sequencer's default pace for 2 MiB of fragments.
// The replicas do not know linkRate.
func stageRuleSet(linkRate int64) func(*Fleet) {
	const bytesPerSecond, blockCount = 2_100_000, 145
	return func(f *Fleet) {
		for _, node := range f.FilterReplicas(func(*Node) bool { return true }) {
			node.Host.LinkRate = linkRate
		}
		f.Load = Load{}
		commitRuleSet(blockCount*bytesPerSecond/100, bytesPerSecond/100, bytesPerSecond)(f)
		f.ScheduleAfter(blockCount*time.Second/100, func() { f.Load = ReferenceLoad })
	}
}

func buildConfig(replicaCount, regionCount int) Config {
	return Config{
		Seed: *seedFlag, VoterCount: 5, ReplicaCount: replicaCount, RegionCount: regionCount,
		Conditions: simnet.Conditions{Loss: 0.05},
	}
}

// runScenario lets the overlay form while idle and under load, each for warmup.
func runScenario(t testing.TB, s scenario, config Config, warmup, duration time.Duration) Report {
	if s.configure != nil {
		s.configure(&config)
	}
	fleet := NewFleet(config)
	fleet.RunFor(warmup)
	fleet.Load = cmp.Or(s.load, ReferenceLoad)
	fleet.RunFor(min(warmup, 2*time.Second))
	if s.disturb != nil {
		s.disturb(fleet)
	}
	if *settleFlag > 0 {
		fleet.RunFor(*settleFlag)
	}
	return measureFleet(t, fleet, duration)
}

func measureFleet(t testing.TB, fleet *Fleet, duration time.Duration) Report {
	t.Helper()
	report, err := fleet.Measure(duration)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func runBenchmark(b *testing.B, s scenario, replicaCount int) {
	var r Report
	for b.Loop() {
		r = runScenario(b, s, buildConfig(replicaCount, simnet.RegionCount), *warmupFlag, *durationFlag)
	}
	for unit, value := range map[string]time.Duration{
		"p50": r.P50, "p99": r.P99, "max": r.Max, "staleness": r.MaxStaleness, "recovery": r.SlowestRecovery,
	} {
		b.ReportMetric(float64(value.Milliseconds()), "ms-"+unit)
	}
	for unit, value := range map[string]float64{
		"x-payload": r.PayloadRatio, "x-wire": r.WireRatio, "x-replica-egress": r.MaxReplicaEgress,
		"x-voter-egress": r.MaxVoterEgress,
		"datagrams/s":    r.DatagramRate, "control/s": r.ControlRate, "repairs/1e6": r.RepairFraction * 1e6,
		"grafts": float64(r.GraftCount), "jumps": float64(r.JumpCount),
		"x-max-wire": r.MaxWireRatio, "ns/op": 0,
	} {
		b.ReportMetric(value, unit)
	}
}

func BenchmarkScenario(b *testing.B) {
	for _, s := range slices.Concat(scenarios, loadScenarios) {
		b.Run(s.name, func(b *testing.B) { runBenchmark(b, s, *replicasFlag) })
	}
}

func BenchmarkGrowth(b *testing.B) {
	for _, replicaCount := range []int{36, 100, 1000, 3000, 10_000} {
		b.Run(fmt.Sprint(replicaCount), func(b *testing.B) { runBenchmark(b, scenario{}, replicaCount) })
	}
}
