package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// The least record.Load, in percent, at which a resource counts as the cause of a late arrival.
const (
	minHypervisorLoad = 15
	minBusyLoad       = 80
	minCPUPressure    = 50
	minIOPressure     = 25
)

// maxTailHostCount limits the hosts that get their own row of TimeShares.
const maxTailHostCount = 3

// explainTail counts the transactions by the host of their last server and by cause. It also returns the
// indexes of the hosts with the highest counts.
func (a *analysis) explainTail(tail []*transaction, latency Latency) (hosts, causes map[string]int, hostIndexes []int) {
	nodesByName := map[string]*node{}
	for _, n := range a.nodes {
		nodesByName[n.Name] = n
	}
	hosts, causes = map[string]int{}, map[string]int{}
	counts := map[int]int{}
	for _, t := range tail {
		hostIndex := a.getArrival(t).lastReplica.HostIndex
		counts[hostIndex]++
		hosts[formatHostName(hostIndex)]++
		causes[a.findTailCause(t, latency, nodesByName)]++
	}
	hostIndexes = slices.SortedFunc(maps.Keys(counts), func(x, y int) int { return cmp.Or(counts[y]-counts[x], x-y) })
	return hosts, causes, hostIndexes[:min(len(hostIndexes), maxTailHostCount)]
}

func formatHostName(hostIndex int) string { return fmt.Sprint("host ", hostIndex) }

// findTailCause blames an earlier stage, the commit or a follower's upstream, if that explains half of the
// time by which t exceeded the median. Otherwise it blames what the last server's host lacked meanwhile.
func (a *analysis) findTailCause(t *transaction, latency Latency, nodesByName map[string]*node) string {
	arrival := a.getArrival(t)
	excess := getElapsed(t.ScheduledAt, arrival.last) - time.Duration(latency.PublishToFleet.P50)
	if t.CommitLatency-time.Duration(latency.Commit.P50) > excess/2 {
		return "late commit"
	}
	last, end := arrival.lastReplica, min(arrival.last, a.plan.End())
	if last.Role.IsFollower() {
		if upstream := nodesByName[a.plan.Nodes[last.Upstreams[0]].Name]; upstream != nil {
			cursor := replicaCursor{progress: upstream.observed.Progress}
			if arrival.last-cursor.advanceTo(t.Index) < excess/2 {
				return "upstream: " + upstream.findShortage(t.getAcknowledgementTime(), end)
			}
		}
	}
	return last.findShortage(t.getAcknowledgementTime(), end)
}

// findShortage names what delayed the node between start and end, as far as its host measured it.
func (n *node) findShortage(start, end time.Duration) string {
	var peak record.Load
	loads := n.host.Loads
	for i := int(start / record.LoadInterval); i <= int(end/record.LoadInterval) && i < len(loads); i++ {
		peak = record.Load{
			Busy: max(peak.Busy, loads[i].Busy), Hypervisor: max(peak.Hypervisor, loads[i].Hypervisor),
			CPUPressure: max(peak.CPUPressure, loads[i].CPUPressure),
			IOPressure:  max(peak.IOPressure, loads[i].IOPressure),
		}
	}
	var pausedTime time.Duration
	pauses := n.host.Pauses
	for i := sort.Search(len(pauses), func(i int) bool { return pauses[i].End() > start }); i < len(pauses) &&
		pauses[i].Start < end; i++ {
		pausedTime += min(end, pauses[i].End()) - max(start, pauses[i].Start)
	}
	switch {
	case n.isDisturbed(plan.Window{Start: start, Duration: end - start}):
		return "fault"
	case peak.Hypervisor >= minHypervisorLoad || 100*pausedTime > minHypervisorLoad*max(0, end-start):
		return "hypervisor"
	case peak.Busy >= minBusyLoad || peak.CPUPressure >= minCPUPressure:
		return "busy CPU"
	case peak.IOPressure >= minIOPressure:
		return "disk"
	}
	return "waiting for peers or lost packets"
}

// TimeShares divides the time of some hosts' cores, in percent. The fields up to Idle sum to 100.
type TimeShares struct {
	Name string `json:"name"`
	// ServerUser is the servers' computing. ServerKernel is their system calls, which mostly send and receive.
	ServerUser   float64 `json:"server_user"`
	ServerKernel float64 `json:"server_kernel"`
	Benchmark    float64 `json:"benchmark"`
	// Other is every other process, and the kernel's own threads.
	Other      float64 `json:"other"`
	Hypervisor float64 `json:"hypervisor"`
	DiskWait   float64 `json:"disk_wait"`
	Idle       float64 `json:"idle"`
	// CPUPressure and IOPressure overlap the others; see record.Ticks.
	CPUPressure float64 `json:"cpu_pressure"`
	IOPressure  float64 `json:"io_pressure"`
}

func (a *analysis) summarizeTimeShares(windowIndexes, tailHostIndexes []int) []TimeShares {
	hasVoter := func(hostIndex int) bool { return a.plan.Hosts[hostIndex].VoterCount > 0 }
	shares := []TimeShares{
		a.computeTimeShares("voter hosts", windowIndexes, hasVoter),
		a.computeTimeShares("other hosts", windowIndexes, func(i int) bool { return !hasVoter(i) }),
	}
	for _, hostIndex := range tailHostIndexes {
		name := fmt.Sprintf("  %s (%s), often last", formatHostName(hostIndex), a.plan.Hosts[hostIndex].Region)
		shares = append(shares, a.computeTimeShares(name, windowIndexes, func(i int) bool { return i == hostIndex }))
	}
	return shares
}

func (a *analysis) computeTimeShares(
	name string, windowIndexes []int, includesHost func(hostIndex int) bool,
) TimeShares {
	var ticks record.Ticks
	var serverCPU, serverSystemCPU, observerCPU time.Duration
	isCounted := map[int]bool{}
	for _, n := range a.nodes {
		if !includesHost(n.HostIndex) {
			continue
		}
		for _, i := range windowIndexes {
			serverCPU += n.observed.Usage[i].CPU
			serverSystemCPU += n.observed.Usage[i].SystemCPU
			if !isCounted[n.HostIndex] {
				ticks, observerCPU = ticks.Add(n.host.Machine[i].All), observerCPU+n.host.Machine[i].ObserverCPU
			}
		}
		isCounted[n.HostIndex] = true
	}
	convertTicks := func(count int64) float64 { return divideOrZero(100*float64(count), float64(ticks.Total)) }
	convertTime := func(cpu time.Duration) float64 { return convertTicks(int64(cpu / record.TickDuration)) }
	return TimeShares{
		Name: name, ServerUser: convertTime(serverCPU - serverSystemCPU), ServerKernel: convertTime(serverSystemCPU),
		Benchmark:  convertTime(observerCPU),
		Other:      convertTicks(ticks.Busy-ticks.Hypervisor) - convertTime(serverCPU+observerCPU),
		Hypervisor: convertTicks(ticks.Hypervisor), DiskWait: convertTicks(ticks.IOWait),
		Idle:        convertTicks(ticks.Total - ticks.Busy - ticks.IOWait),
		CPUPressure: convertTicks(ticks.CPUPressure), IOPressure: convertTicks(ticks.IOPressure),
	}
}
