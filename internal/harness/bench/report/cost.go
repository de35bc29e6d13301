package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// Cost holds the figures that come from process accounting and the nodes' counters.
type Cost struct {
	Groups     []GroupCost      `json:"groups"`
	HostGroups []HostGroupUsage `json:"host_groups"`
	// MachineBusyPercent is the CPU use of a node's whole machine in its busiest
	// window. Near 100, latencies measure the wait for a core.
	MachineBusyPercent Spread `json:"machine_busy_percent"`
	// Elections is the growth of the voters' term.
	Elections uint64   `json:"elections"`
	Leaders   []string `json:"leaders"`
	// Counters are sums over all nodes.
	Counters map[driver.Counter]uint64 `json:"counters"`
	// DeadMembers is how many peers a node believed dead when the period ended.
	DeadMembers Spread `json:"dead_members"`
	// SnapshotsServed is the chunks that a node served, whole or as differences, in snapshots.
	SnapshotsServed  Spread  `json:"snapshots_served"`
	VoterServedShare float64 `json:"voter_served_share"`
	// VoterSnapshotsServed is the sum of SnapshotsServed over the voters.
	VoterSnapshotsServed float64 `json:"voter_snapshots_served"`
	// MeasuredLoss and RoundTripsMs are the nodes' own measurements of the paths
	// to their parents: the mean, and the whole run's median for each pair of regions.
	MeasuredLoss    float64            `json:"measured_loss"`
	RoundTripsMs    map[string]float64 `json:"round_trips_ms"`
	ReadLatency     Distribution       `json:"read_latency"`
	FailedReadCount uint64             `json:"failed_read_count"`
}

// GroupCost is the cost of each node of one kind while it ran.
type GroupCost struct {
	Name                     string `json:"name"`
	NodeCount                int    `json:"node_count"`
	Cores                    Spread `json:"cores"`
	AnonymousMemoryMiB       Spread `json:"anonymous_memory_mib"`
	DiskMiB                  Spread `json:"disk_mib"`
	SentMbitPerSecond        Spread `json:"sent_mbit_per_second"`
	ReceivedPacketsPerSecond Spread `json:"received_packets_per_second"`
	ReceivedPerLogByte       Spread `json:"received_per_log_byte"`
	// TotalMemoryMiB includes the page cache. With a memory limit it is the cgroup's peak. Otherwise it is
	// the anonymous memory and all of the node's files, as if each were cached.
	TotalMemoryMiB  Spread `json:"total_memory_mib"`
	WrittenGBPerDay Spread `json:"written_gb_per_day"`
}

func addUsage(total *record.Usage, usage record.Usage) {
	if total.Counters == nil {
		total.Counters = map[driver.Counter]uint64{}
	}
	for name, count := range usage.Counters {
		total.Counters[name] += count
	}
	total.Uptime += usage.Uptime
	total.CPU += usage.CPU
	total.SystemCPU += usage.SystemCPU
	total.PeakMemoryMiB = max(total.PeakMemoryMiB, usage.PeakMemoryMiB)
	total.PeakDiskMiB = max(total.PeakDiskMiB, usage.PeakDiskMiB)
	total.PeakCgroupMiB = max(total.PeakCgroupMiB, usage.PeakCgroupMiB)
	total.WrittenBytes += usage.WrittenBytes
	total.WasLeader = total.WasLeader || usage.WasLeader
	total.DeadMemberCount = usage.DeadMemberCount
	total.LossPermille += usage.LossPermille
	total.LossSampleCount += usage.LossSampleCount
	total.ReadLatency.Merge(usage.ReadLatency)
	total.FailedReadCount += usage.FailedReadCount
}

func (a *analysis) summarizeCost(windowIndexes []int) Cost {
	cost := Cost{
		HostGroups: a.summarizeHostUsage(windowIndexes), Elections: a.countElections(windowIndexes),
		RoundTripsMs: a.summarizeRoundTrips(),
	}
	var fleet, allVoters record.Usage
	groups := map[string][]record.Usage{}
	var busyPercents, deadMembers, snapshotsServed []float64
	for _, node := range a.nodes {
		var usage record.Usage
		var busyPercent int64
		for _, i := range windowIndexes {
			addUsage(&usage, node.observed.Usage[i])
			ticks := node.host.Machine[i].All
			busyPercent = max(busyPercent, 100*ticks.Busy/max(1, ticks.Total))
		}
		busyPercents = append(busyPercents, float64(busyPercent))
		addUsage(&fleet, usage)
		groups[node.getGroupName()] = append(groups[node.getGroupName()], usage)
		if node.Role == plan.Voter {
			addUsage(&allVoters, usage)
		}
		if node.Role.IsFollower() {
			continue // It has no view of the members, and serves no snapshot.
		}
		if usage.WasLeader {
			cost.Leaders = append(cost.Leaders, node.Name+" ("+node.Region+")")
		}
		deadMembers = append(deadMembers, float64(usage.DeadMemberCount))
		snapshotsServed = append(snapshotsServed, float64(usage.Counters[driver.SnapshotPermilleServed])/1000)
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if group := summarizeGroup(name, groups[name]); group.NodeCount > 0 {
			cost.Groups = append(cost.Groups, group)
		}
	}
	cost.VoterSnapshotsServed = float64(allVoters.Counters[driver.SnapshotPermilleServed]) / 1000
	cost.Counters, cost.FailedReadCount = fleet.Counters, fleet.FailedReadCount
	cost.MachineBusyPercent, cost.DeadMembers, cost.SnapshotsServed = newSpread(busyPercents), newSpread(deadMembers),
		newSpread(snapshotsServed)
	cost.VoterServedShare = divideOrZero(float64(allVoters.Counters[driver.BytesServed]),
		float64(fleet.Counters[driver.BytesServed]))
	cost.MeasuredLoss = divideOrZero(float64(fleet.LossPermille)/1000, float64(fleet.LossSampleCount))
	cost.ReadLatency = buildDistribution(int(fleet.ReadLatency.Count()), fleet.ReadLatency.GetQuantile)
	return cost
}

func (n *node) getGroupName() string {
	switch {
	case n.FollowerCount > 0:
		return fmt.Sprintf("upstreams of %d", n.FollowerCount)
	case n.HasReadLoad:
		return string(n.Role) + "s with reads"
	case n.Role == plan.Replica || n.Role == plan.Follower:
		return string(n.Role) + "s without reads"
	}
	return string(n.Role) + "s"
}

func summarizeGroup(name string, usages []record.Usage) GroupCost {
	var cores, memory, disk, sent, packets, overhead, totalMemory, written []float64
	for _, usage := range usages {
		if seconds := usage.Uptime.Seconds(); seconds > 0 {
			cores = append(cores, usage.CPU.Seconds()/seconds)
			memory = append(memory, float64(usage.PeakMemoryMiB))
			totalMemory = append(totalMemory,
				float64(cmp.Or(usage.PeakCgroupMiB, usage.PeakMemoryMiB+usage.PeakDiskMiB)))
			written = append(written, float64(usage.WrittenBytes)/1e9/(usage.Uptime.Hours()/24))
			disk = append(disk, float64(usage.PeakDiskMiB))
			sent = append(sent, float64(usage.Counters[driver.BytesSent])*8/1e6/seconds)
			packets = append(packets, float64(usage.Counters[driver.PacketsReceived])/seconds)
			overhead = append(overhead,
				divideOrZero(float64(usage.Counters[driver.BytesReceived]), float64(usage.Counters[driver.LogBytes])))
		}
	}
	return GroupCost{
		name, len(cores), newSpread(cores), newSpread(memory), newSpread(disk), newSpread(sent), newSpread(packets),
		newSpread(overhead), newSpread(totalMemory), newSpread(written),
	}
}

// countElections takes windows after the first, which is always the startup.
func (a *analysis) countElections(windowIndexes []int) (count uint64) {
	terms := make([]uint64, len(a.plan.Windows))
	for _, node := range a.nodes {
		for i, usage := range node.observed.Usage {
			if node.Role == plan.Voter {
				terms[i] = max(terms[i], usage.Term)
			}
		}
	}
	for _, i := range windowIndexes {
		count += slices.Max(terms[:i+1]) - slices.Max(terms[:i])
	}
	return count
}

func (a *analysis) summarizeRoundTrips() map[string]float64 {
	measurements := map[string][]float64{}
	for _, node := range a.nodes {
		for region, roundTrip := range node.observed.RoundTrips {
			pair := min(node.Region, region) + " / " + max(node.Region, region)
			measurements[pair] = append(measurements[pair], roundTrip.Seconds()*1000)
		}
	}
	medians := map[string]float64{}
	for pair, values := range measurements {
		medians[pair] = newSpread(values).Median
	}
	return medians
}
