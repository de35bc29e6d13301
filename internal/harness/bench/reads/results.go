package reads

import (
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// sample is one round of one case.
type sample struct {
	// keyCount is the number of keys that were read, scanned or delivered in elapsed.
	keyCount uint64
	elapsed  time.Duration
	// latency has one entry per request, or per pipeline of requests.
	latency record.Histogram
	// generatorCores is the CPU use of this process, which includes the writer.
	serverCores, generatorCores float64
	// stealPercent is the share of the machine's busy time that it waited for a hypervisor.
	stealPercent int64
	note         string
}

type rowKey struct {
	caseName, system string
	coreCount        int
}

// results holds the samples of each row, and the rows in the order of their first sample.
type results struct {
	rows    []rowKey
	samples map[rowKey][]sample
}

func (r *results) addSample(key rowKey, added sample) {
	slog.Info("measured", "case", key.caseName, "system", key.system, "cores", key.coreCount, "result",
		added.formatResult())
	if r.samples == nil {
		r.samples = map[rowKey][]sample{}
	}
	if r.samples[key] == nil {
		r.rows = append(r.rows, key)
	}
	r.samples[key] = append(r.samples[key], added)
}

// formatResult returns a rate, or the duration of a case that reads no keys.
func (s *sample) formatResult() string {
	if s.keyCount == 0 {
		return fmt.Sprintf("%.2fs", s.elapsed.Seconds())
	}
	rate := float64(s.keyCount) / s.elapsed.Seconds() / 1000
	if rate < 100 {
		return fmt.Sprintf("%.1fk", rate)
	}
	return fmt.Sprintf("%.0fk", rate)
}

func (r *results) print(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table,
		"case\tsystem\tcores\tkeys/s by round\tp50/p99/p99.9 ms\tp99 by round\tsteal % by "+
			"round\tserver/generator cores")
	for _, key := range r.rows {
		var rounds, p99s, steals, notes []string
		var latency record.Histogram
		var serverCores, generatorCores float64
		samples := r.samples[key]
		for _, round := range samples {
			rounds, notes = append(rounds, round.formatResult()), append(notes, round.note)
			latency.Merge(round.latency)
			p99s, steals = append(p99s, formatQuantiles(round.latency, 0.99)),
				append(steals, fmt.Sprint(round.stealPercent))
			serverCores += round.serverCores / float64(len(samples))
			generatorCores += round.generatorCores / float64(len(samples))
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\t%s\t%.2f/%.1f\t%s\n", key.caseName, key.system, key.coreCount,
			strings.Join(rounds, " "), formatQuantiles(latency, 0.5, 0.99, 0.999), strings.Join(p99s, " "),
			strings.Join(steals, " "),
			serverCores, generatorCores, strings.Join(slices.Compact(notes), "; "))
	}
}

func formatQuantiles(latency record.Histogram, quantiles ...float64) string {
	if latency.Count() == 0 {
		return "-"
	}
	var milliseconds []string
	for _, quantile := range quantiles {
		milliseconds = append(milliseconds, fmt.Sprintf("%.2f", latency.GetQuantile(quantile).Seconds()*1000))
	}
	return strings.Join(milliseconds, "/")
}

func (s *sample) merge(other sample) {
	s.keyCount += other.keyCount
	s.latency.Merge(other.latency)
}
