package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/clocksync"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/probe"
)

// Limit compares the last server's latency with the least that the probe's datagrams show to be possible.
type Limit struct {
	// LastHost is, for each commit, the maximum over the eligible servers of the floor of the round
	// trips plus the probe's delay on the server's host at that time.
	LastHost Distribution `json:"last_host"`
	// P50Ratio and P99Ratio are Latency.PublishToFleet over LastHost, or 0 if the former is never.
	P50Ratio float64 `json:"p50_ratio"`
	P99Ratio float64 `json:"p99_ratio"`
	// TailHosts counts the commits at or above the p99 of LastHost, by the host that set it.
	TailHosts map[string]int `json:"tail_hosts,omitempty"`
	// Hosts are those whose servers were most often last.
	Hosts []HostDelay `json:"hosts,omitempty"`
}

// HostDelay compares the delays of one host, beyond the floor of the round trips.
type HostDelay struct {
	Name string `json:"name"`
	// Server is that of the host's last eligible server. Both cover the same commits.
	Server Distribution `json:"server"`
	Probe  Distribution `json:"probe"`
	// ServerTailMean and ProbeTailMean cover the TailCount commits at or above the p99 for which this host was last.
	TailCount      int          `json:"tail_count"`
	ServerTailMean Milliseconds `json:"server_tail_mean_ms"`
	ProbeTailMean  Milliseconds `json:"probe_tail_mean_ms"`
}

// ProbeAccuracy describes the hosts that have senders in the plan.
type ProbeAccuracy struct {
	PlannedHostCount  int `json:"planned_host_count"`
	MeasuredHostCount int `json:"measured_host_count"`
	// MissingPercent is the share of a host's intervals that lacked a datagram on some path.
	MissingPercent Spread `json:"missing_percent"`
	Cores          Spread `json:"cores"`
}

func findProbeInterval(at time.Duration) int { return int((at + probe.Interval/2) / probe.Interval) }

// convertProbeDelays moves a host's delays to the intervals of the writer's clock.
func convertProbeDelays(delays []time.Duration, clock clocksync.Estimate) []time.Duration {
	converted := make([]time.Duration, len(delays))
	for i, delay := range delays {
		if j := findProbeInterval(clock.ConvertTime(time.Duration(i) * probe.Interval)); j >= 0 && j < len(converted) {
			converted[j] = delay
		}
	}
	return converted
}

// getProbeDelay returns the delay of the host when a transaction from scheduledAt could first have reached it.
func (c *replicaCursor) getProbeDelay(scheduledAt time.Duration) time.Duration {
	if i := findProbeInterval(scheduledAt + c.minLatency); i < len(c.host.ProbeDelays) {
		return c.host.ProbeDelays[i]
	}
	return 0
}

func (a *analysis) summarizeProbeAccuracy() (accuracy ProbeAccuracy) {
	var missingPercents, cores []float64
	isCounted := map[int]bool{}
	for _, n := range a.nodes {
		if count := len(n.host.ProbeDelays); count > 0 && !isCounted[n.HostIndex] {
			missingPercents = append(missingPercents, 100*float64(count-n.host.ProbeMeasuredCount)/float64(count))
			cores = append(cores, float64(n.host.ProbeCPU)/float64(time.Duration(count)*probe.Interval))
		}
		isCounted[n.HostIndex] = true
	}
	for i := range a.plan.Hosts {
		if len(a.plan.ListProbeSenders(i)) > 0 {
			accuracy.PlannedHostCount++
		}
	}
	accuracy.MeasuredHostCount = len(cores)
	accuracy.MissingPercent, accuracy.Cores = newSpread(missingPercents), newSpread(cores)
	return accuracy
}

// summarizeLimit takes the served commits, and those of them at or above the p99. It returns nil if no host
// has a probe.
func (a *analysis) summarizeLimit(served, tail []*transaction, latency Latency, tailHostIndexes []int) *Limit {
	if !slices.ContainsFunc(a.nodes, func(n *node) bool { return len(n.host.ProbeDelays) > 0 }) {
		return nil
	}
	limit := &Limit{TailHosts: map[string]int{}}
	limit.LastHost = newDistribution(collectLatencies(served, func(t *transaction) time.Duration {
		return a.getArrival(t).limit
	}))
	computeRatio := func(actual, least Milliseconds) float64 {
		if time.Duration(actual) == never {
			return 0
		}
		return divideOrZero(float64(actual), float64(least))
	}
	limit.P50Ratio = computeRatio(latency.PublishToFleet.P50, limit.LastHost.P50)
	limit.P99Ratio = computeRatio(latency.PublishToFleet.P99, limit.LastHost.P99)
	for _, t := range served {
		if arrival := a.getArrival(t); arrival.limit-t.ScheduledAt >= time.Duration(limit.LastHost.P99) {
			limit.TailHosts[formatHostName(arrival.limitHostIndex)]++
		}
	}
	ordered := slices.SortedFunc(slices.Values(served), func(x, y *transaction) int {
		return cmp.Compare(x.rank, y.rank)
	})
	for _, hostIndex := range tailHostIndexes {
		limit.Hosts = append(limit.Hosts, a.summarizeHostDelay(hostIndex, ordered, tail))
	}
	return limit
}

// summarizeHostDelay requires that served ascends in rank, and that the host has a replica or a follower.
func (a *analysis) summarizeHostDelay(hostIndex int, served, tail []*transaction) HostDelay {
	var cursors []replicaCursor
	voters := a.plan.GetVoters()
	for _, n := range a.nodes {
		if n.HostIndex == hostIndex && n.Role != plan.Voter {
			cursors = append(cursors, replicaCursor{
				node: n, progress: n.observed.Progress, minLatency: plan.ComputeMinLatency(voters, n.Node),
			})
		}
	}
	first := &cursors[0] // The servers of a host have one floor and one probe.
	var serverDelays, probeDelays []time.Duration
	for _, t := range served {
		var last time.Duration
		for i := range cursors {
			if cursor := &cursors[i]; t.isInScope || !cursor.Role.IsScoped() {
				last = max(last, cursor.applyEligibility(t.ScheduledAt, cursor.advanceTo(t.Index)))
			}
		}
		if last != 0 {
			serverDelays = append(serverDelays, getElapsed(t.ScheduledAt+first.minLatency, last))
			probeDelays = append(probeDelays, first.getProbeDelay(t.ScheduledAt))
		}
	}
	delay := HostDelay{
		Name:   fmt.Sprintf("%s (%s)", formatHostName(hostIndex), first.Region),
		Server: newDistribution(serverDelays), Probe: newDistribution(probeDelays),
	}
	var serverSum, probeSum time.Duration
	for _, t := range tail {
		if arrival := a.getArrival(t); arrival.lastReplica.HostIndex == hostIndex && arrival.last != never {
			delay.TailCount++
			serverSum += arrival.last - t.ScheduledAt - first.minLatency
			probeSum += first.getProbeDelay(t.ScheduledAt)
		}
	}
	count := time.Duration(max(1, delay.TailCount))
	delay.ServerTailMean, delay.ProbeTailMean = Milliseconds(serverSum/count), Milliseconds(probeSum/count)
	return delay
}
