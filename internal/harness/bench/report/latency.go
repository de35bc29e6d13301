package report

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// Latency holds the figures of a set of transactions. Unless stated otherwise,
// times count from the scheduled send, and are never if it was not acknowledged.
type Latency struct {
	// RefusedCount and UnsentCount count the transactions with each record.Omission. The other
	// figures omit them. AcceptedShare is the share of the scheduled ones that committed.
	RefusedCount  int     `json:"refused_count"`
	UnsentCount   int     `json:"unsent_count"`
	AcceptedShare float64 `json:"accepted_share"`
	// PublishToFleet ends when the last eligible replica serves the transaction.
	PublishToFleet Distribution `json:"publish_to_fleet"`
	// AcknowledgementToFleet is the same from the acknowledgement, as are LaterThan1s and LaterThan3s.
	AcknowledgementToFleet Distribution `json:"acknowledgement_to_fleet"`
	// Undisturbed omits the replicas that a fault touches in the same window.
	Undisturbed Distribution `json:"undisturbed"`
	// TenthLast ends when all but nine eligible replicas serve the transaction.
	TenthLast Distribution `json:"tenth_last"`
	// Floor is what PublishToFleet would be with only the reference round trips and the hosts' measured pauses.
	Floor Distribution `json:"floor"`
	// Commit ends at the acknowledgement.
	Commit Distribution `json:"commit"`
	// SendDelay is the part of every latency that passed inside the load generator.
	SendDelay    Distribution   `json:"send_delay"`
	LaterThan1s  int            `json:"later_than_1s"`
	LaterThan3s  int            `json:"later_than_3s"`
	LateReplicas map[string]int `json:"late_replicas,omitempty"`
	// Worst10s is the 10 s period with the highest p99.
	Worst10s            Distribution `json:"worst_10s"`
	Worst10sStartSecond int          `json:"worst_10s_start_second"`
	// WriteGap is the longest time with a write waiting and none acknowledged.
	WriteGap Milliseconds    `json:"write_gap_ms"`
	BySize   []SizeLatency   `json:"by_size"`
	ByRegion []RegionLatency `json:"by_region"`
}

// SizeLatency is the publish-to-fleet latency of transactions of similar size.
type SizeLatency struct {
	Size string `json:"size"`
	Distribution
}

// RegionLatency is the latency budget of one region's last eligible replica.
type RegionLatency struct {
	Region string       `json:"region"`
	Total  Distribution `json:"total"`
	// Spread counts from the acknowledgement.
	Spread Distribution `json:"spread"`
}

// collectLatencies omits the transactions for which getEnd returns 0.
func collectLatencies(transactions []*transaction, getEnd func(*transaction) time.Duration) []time.Duration {
	var latencies []time.Duration
	for _, t := range transactions {
		if end := getEnd(t); end != 0 {
			latencies = append(latencies, getElapsed(t.ScheduledAt, end))
		}
	}
	return latencies
}

func (a *analysis) summarizeLatency(transactions []*transaction, windowIndexes []int) Latency {
	summarizeArrivals := func(getEnd func(fleetArrival) time.Duration) Distribution {
		return newDistribution(collectLatencies(transactions, func(t *transaction) time.Duration {
			return getEnd(a.getArrival(t))
		}))
	}
	latency := Latency{
		PublishToFleet: newDistribution(collectLatencies(transactions, a.getFleetArrival)),
		Undisturbed:    summarizeArrivals(func(arrival fleetArrival) time.Duration { return arrival.undisturbed }),
		TenthLast:      summarizeArrivals(func(arrival fleetArrival) time.Duration { return arrival.tenthLast }),
		Floor:          summarizeArrivals(func(arrival fleetArrival) time.Duration { return arrival.floor }),
		Commit:         newDistribution(collectLatencies(transactions, (*transaction).getAcknowledgementTime)),
		SendDelay: newDistribution(collectLatencies(transactions, func(t *transaction) time.Duration {
			return t.ScheduledAt + t.SendDelay
		})),
		LateReplicas: map[string]int{},
		BySize:       a.summarizeSizes(transactions),
	}
	var spreads []time.Duration
	for _, t := range transactions {
		if arrival := a.getFleetArrival(t); arrival != 0 {
			spreads = append(spreads, getElapsed(t.getAcknowledgementTime(), arrival))
		}
	}
	latency.AcknowledgementToFleet = newDistribution(spreads)
	latency.LaterThan1s, latency.LaterThan3s = countAbove(spreads, time.Second), countAbove(spreads, freshnessLimit)
	a.measureAcceptance(&latency, transactions, windowIndexes)
	for _, i := range windowIndexes {
		latency.WriteGap = max(latency.WriteGap, Milliseconds(a.writeGaps[i]))
	}
	for _, region := range a.regions {
		latency.ByRegion = append(latency.ByRegion, summarizeRegion(transactions, region))
	}
	for _, node := range a.nodes {
		for _, i := range windowIndexes {
			if count := node.lateCounts[i].Load(); count > 0 {
				latency.LateReplicas[node.getReportedName()] += int(count)
			}
		}
	}
	for i, period := range a.summarizePeriods(transactions, 10*time.Second) {
		if period.P99 > latency.Worst10s.P99 {
			latency.Worst10s, latency.Worst10sStartSecond = period, 10*i
		}
	}
	return latency
}

func (a *analysis) measureAcceptance(latency *Latency, transactions []*transaction, windowIndexes []int) {
	counts := map[record.Omission]int{}
	for _, t := range a.history.omitted {
		if slices.Contains(windowIndexes, t.windowIndex) {
			counts[t.Omission]++
		}
	}
	latency.RefusedCount, latency.UnsentCount = counts[record.Refused], counts[record.Unsent]
	committedCount := 0
	for _, t := range transactions {
		if t.isCommitted() {
			committedCount++
		}
	}
	scheduledCount := len(transactions) + latency.RefusedCount + latency.UnsentCount
	latency.AcceptedShare = 1
	if scheduledCount > 0 {
		latency.AcceptedShare = float64(committedCount) / float64(scheduledCount)
	}
}

func countAbove(sorted []time.Duration, limit time.Duration) int {
	first, _ := slices.BinarySearch(sorted, limit+1)
	return len(sorted) - first
}

// summarizePeriods returns the publish-to-fleet latency of each period from time 0.
func (a *analysis) summarizePeriods(transactions []*transaction, period time.Duration) (distributions []Distribution) {
	for end := period; len(transactions) > 0; end += period {
		count, _ := slices.BinarySearchFunc(transactions, end, func(t *transaction, end time.Duration) int {
			return cmp.Compare(t.ScheduledAt, end)
		})
		distributions = append(distributions,
			newDistribution(collectLatencies(transactions[:count], a.getFleetArrival)))
		transactions = transactions[count:]
	}
	return distributions
}

func (a *analysis) summarizeSizes(transactions []*transaction) (sizes []SizeLatency) {
	for _, class := range []struct {
		name               string
		minCount, maxCount int
	}{{"1 key", 1, 1}, {"2-9 keys", 2, 9}, {"10-99 keys", 10, 99}, {"100+ keys", 100, math.MaxInt}} {
		members := slices.DeleteFunc(slices.Clone(transactions), func(t *transaction) bool {
			return len(t.Changes) < class.minCount || len(t.Changes) > class.maxCount
		})
		if len(members) > 0 {
			sizes = append(sizes, SizeLatency{
				class.name, newDistribution(collectLatencies(members, a.getFleetArrival)),
			})
		}
	}
	return sizes
}

func summarizeRegion(transactions []*transaction, region *groupArrivals) RegionLatency {
	var totals, spreads []time.Duration
	for _, t := range transactions {
		if t.isCommitted() && region.eligible[t.rank] != 0 {
			totals = append(totals, getElapsed(t.ScheduledAt, region.eligible[t.rank]))
			spreads = append(spreads, getElapsed(t.getAcknowledgementTime(), region.eligible[t.rank]))
		}
	}
	return RegionLatency{region.name, newDistribution(totals), newDistribution(spreads)}
}

// findWriteGaps returns the longest write gap that starts in each window. A gap
// after the last window belongs to it.
func (a *analysis) findWriteGaps() []time.Duration {
	ordered := slices.SortedFunc(slices.Values(a.history.transactions), func(x, y *transaction) int {
		return cmp.Compare(x.getAcknowledgementTime(), y.getAcknowledgementTime())
	})
	gaps := make([]time.Duration, len(a.plan.Windows))
	waitingSince := never
	for i, t := range slices.Backward(ordered) {
		waitingSince = min(waitingSince, t.ScheduledAt)
		start := waitingSince
		if i > 0 {
			start = max(start, ordered[i-1].getAcknowledgementTime())
		}
		windowIndex := min(a.plan.FindWindow(start), len(gaps)-1)
		gaps[windowIndex] = max(gaps[windowIndex], getElapsed(start, t.getAcknowledgementTime()))
	}
	return gaps
}
