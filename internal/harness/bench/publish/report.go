package publish

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"text/tabwriter"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/clocksync"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// never is the latency of a write that did not commit, or did not reach a replica.
const never = time.Duration(math.MaxInt64)

// Row is the result of one case, over all its repetitions.
type Row struct {
	Name string `json:"name"`
	// Seconds holds the time of each publication, in ascending order.
	Seconds []float64 `json:"seconds,omitempty"`
	// The percentiles are of one-key writes, from their scheduled time until the last replica serves them.
	// MaxSpreadMs is the longest time from any acknowledgement to the last replica. -1 means never.
	P50Ms       float64 `json:"p50_ms"`
	P99Ms       float64 `json:"p99_ms"`
	MaxSpreadMs float64 `json:"max_spread_ms"`
	// CommitP99Ms ends at the acknowledgement instead.
	CommitP99Ms float64 `json:"commit_p99_ms"`
	// RefusedCount counts the writes within the rated load that got "overloaded" at least once.
	RefusedCount int `json:"refused_count"`
	// The remaining fields describe a burst. The shares are of its scheduled changes.
	AcceptedPerSecond float64 `json:"accepted_per_second,omitempty"`
	AcceptedShare     float64 `json:"accepted_share,omitempty"`
	UnsentShare       float64 `json:"unsent_share,omitempty"`

	Admission *record.AdmissionSummary `json:"admission,omitempty"`
}

// BuildReport returns a row for each case. The replicas in excluded do not count in the latencies.
func BuildReport(p *plan.Plan, records []HostRecord, excluded []string) (rows []Row, err error) {
	var writer *WriterRecord
	arrivals := map[string][]record.Progress{}
	for _, hostRecord := range records {
		if hostRecord.Writer != nil {
			writer = hostRecord.Writer
		}
		clock := clocksync.NewEstimate(hostRecord.ClockSamples)
		for name, local := range hostRecord.Arrivals {
			for _, arrival := range local {
				arrival.At = clock.ConvertTime(arrival.At)
				arrivals[name] = append(arrivals[name], arrival)
			}
		}
	}
	if writer == nil {
		return nil, errors.New("the record of the writer's host is missing")
	}
	var fleet fleetArrivals
	for _, node := range p.Nodes {
		if node.Role != plan.Replica || slices.Contains(excluded, node.Name) {
			continue
		}
		if arrivals[node.Name] == nil {
			return nil, fmt.Errorf("the record of %s, on host %d, is missing", node.Name, node.HostIndex)
		}
		fleet = append(fleet, arrivals[node.Name])
	}
	for remaining := writer.Measurements; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && remaining[count].Name == remaining[0].Name {
			count++
		}
		row := buildRow(remaining[:count], writer.Writes, fleet)
		row.Admission = summarizeAdmission(remaining[:count], writer.Admissions)
		rows, remaining = append(rows, row), remaining[count:]
	}
	return rows, nil
}

type fleetArrivals [][]record.Progress

// measureLatency returns the time from start until the last replica served index.
func (f fleetArrivals) measureLatency(start time.Duration, index uint64) (latency time.Duration) {
	for _, arrivals := range f {
		i := sort.Search(len(arrivals), func(i int) bool { return arrivals[i].Index >= index })
		if index == 0 || i == len(arrivals) {
			return never
		}
		latency = max(latency, arrivals[i].At-start)
	}
	return latency
}

func buildRow(measurements []Measurement, writes []Write, fleet fleetArrivals) Row {
	row := Row{Name: measurements[0].Name}
	var latencies, commitLatencies []time.Duration
	var maxSpread time.Duration
	var seconds, scheduledCount, acceptedCount, unsentCount float64
	for _, measurement := range measurements {
		seconds += (measurement.End - measurement.Start).Seconds()
		if measurement.IsPublication {
			row.Seconds = append(row.Seconds, (measurement.End - measurement.Start).Seconds())
		}
		for _, write := range writes {
			if write.ScheduledAt < measurement.Start || write.ScheduledAt > measurement.End {
				continue
			}
			if write.IsBurst {
				scheduledCount += float64(write.ChangeCount)
				if write.Index > 0 {
					acceptedCount += float64(write.ChangeCount)
				} else if write.IsUnsent {
					unsentCount += float64(write.ChangeCount)
				}
			} else if write.IsRefused {
				row.RefusedCount++
			}
			if write.IsBurst && (write.IsRefused || write.IsUnsent) {
				continue
			}
			maxSpread = max(maxSpread, fleet.measureLatency(write.AnsweredAt, write.Index))
			if write.IsTimed {
				latencies = append(latencies, fleet.measureLatency(write.ScheduledAt, write.Index))
				commitLatencies = append(commitLatencies, write.AnsweredAt-write.ScheduledAt)
			}
		}
	}
	slices.Sort(row.Seconds)
	slices.Sort(latencies)
	slices.Sort(commitLatencies)
	if count := len(latencies); count > 0 {
		p99Index := (99*count+99)/100 - 1
		row.P50Ms, row.P99Ms = convertToMs(latencies[(count-1)/2]), convertToMs(latencies[p99Index])
		row.CommitP99Ms = convertToMs(commitLatencies[p99Index])
	}
	row.MaxSpreadMs = convertToMs(maxSpread)
	if scheduledCount > 0 {
		row.AcceptedPerSecond = acceptedCount / seconds
		row.AcceptedShare, row.UnsentShare = acceptedCount/scheduledCount, unsentCount/scheduledCount
	}
	return row
}

func convertToMs(latency time.Duration) float64 {
	if latency == never {
		return -1
	}
	return float64(latency.Milliseconds())
}

// CheckFreshness reports the first row in which a commit took more than the promised 3 s to reach a replica.
func CheckFreshness(rows []Row) error {
	for _, row := range rows {
		if row.MaxSpreadMs < 0 || row.MaxSpreadMs > 3000 {
			return fmt.Errorf("in %s, the longest spread is %s ms, expected at most 3000",
				row.Name, formatMs(row.MaxSpreadMs))
		}
	}
	return nil
}

func formatMs(milliseconds float64) string {
	if milliseconds < 0 {
		return "never"
	}
	return fmt.Sprintf("%.0f", milliseconds)
}

// PrintTable writes rows, of which the first is the steady load, and then the leader's admission during each.
func PrintTable(output io.Writer, rows []Row) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "case\tresult\tp50 ms\tp99 ms\tof steady\tcommit p99 ms\tmax spread ms\trefused")
	for _, row := range rows {
		result := "-"
		switch count := len(row.Seconds); {
		case count > 1:
			result = fmt.Sprintf("%.2f s (%.2f to %.2f)",
				row.Seconds[(count-1)/2], row.Seconds[0], row.Seconds[count-1])
		case count == 1:
			result = fmt.Sprintf("%.2f s", row.Seconds[0])
		case row.Name != steadyCaseName:
			result = fmt.Sprintf("%.0f/s, %.1f%% (%.1f%% unsent)", row.AcceptedPerSecond, 100*row.AcceptedShare,
				100*row.UnsentShare)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%.2f\t%s\t%s\t%d\n", row.Name, result, formatMs(row.P50Ms),
			formatMs(row.P99Ms), row.P99Ms/rows[0].P99Ms, formatMs(row.CommitP99Ms), formatMs(row.MaxSpreadMs),
			row.RefusedCount)
	}
	printAdmission(table, rows)
	return table.Flush()
}
