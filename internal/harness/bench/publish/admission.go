package publish

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const admissionSampleInterval = 100 * time.Millisecond

// AdmissionSample is the leader's admission at one time.
type AdmissionSample struct {
	At time.Duration
	apitypes.Admission
}

// startAdmissionSampler records the admission of the local voter, while it leads, until stop is called.
func (r *runner) startAdmissionSampler(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() {
		administrator := r.config.System.Connect(r.voter)
		defer administrator.Close()
		for syncutil.Sleep(ctx, admissionSampleInterval) {
			if status, err := administrator.GetStatus(ctx); err == nil && status.Admission != nil {
				r.record.Admissions = append(r.record.Admissions, AdmissionSample{r.getTime(), *status.Admission})
			}
		}
	})
	return func() {
		cancel()
		sampler.Wait()
	}
}

// AdmissionSummary describes the samples of one case. For a publication, those are the samples during its staging.
type AdmissionSummary struct {
	// StagingSeconds is the mean duration of a publication's staging, to within admissionSampleInterval.
	StagingSeconds float64 `json:"staging_seconds,omitempty"`
	// The limits are means, in multiples of the rated load.
	WriteLimit   float64 `json:"write_limit"`
	StagingLimit float64 `json:"staging_limit"`
	// QueueDelayMs is the mean of the slowest site's lag beyond the usual.
	QueueDelayMs float64 `json:"queue_delay_ms"`
	// LimitingShares holds, by site name, the share of the samples in which that site lowered the limits.
	LimitingShares map[string]float64 `json:"limiting_shares"`
}

// summarizeAdmission returns nil if no sample falls within measurements.
func summarizeAdmission(measurements []Measurement, samples []AdmissionSample) *AdmissionSummary {
	samples = slices.DeleteFunc(slices.Clone(samples), func(sample AdmissionSample) bool {
		return !slices.ContainsFunc(measurements, func(m Measurement) bool {
			return sample.At >= m.Start && sample.At <= m.End && (!m.IsPublication || sample.StagingBytes > 0)
		})
	})
	if len(samples) == 0 {
		return nil
	}
	summary, count := &AdmissionSummary{LimitingShares: map[string]float64{}}, float64(len(samples))
	if measurements[0].IsPublication {
		summary.StagingSeconds = count * admissionSampleInterval.Seconds() / float64(len(measurements))
	}
	for _, sample := range samples {
		summary.WriteLimit += sample.WriteLimit / count
		summary.StagingLimit += sample.StagingLimit / count
		summary.QueueDelayMs += float64(sample.QueueDelayMs) / count
		if sample.IsLimiting {
			summary.LimitingShares[sample.SlowestSite] += 1 / count
		}
	}
	return summary
}

func printAdmission(table io.Writer, rows []Row) {
	const maxSiteCount = 3
	fmt.Fprintln(table, "\nadmission\tstaging s\twrite limit\tstaging limit\tqueue ms\tlimited\tmostly by")
	for _, row := range rows {
		summary := row.Admission
		if summary == nil {
			continue
		}
		shares := summary.LimitingShares
		var totalShare float64
		var descriptions []string
		for i, site := range slices.SortedFunc(maps.Keys(shares), func(a, b string) int {
			return cmp.Or(cmp.Compare(shares[b], shares[a]), cmp.Compare(a, b))
		}) {
			if totalShare += shares[site]; i < maxSiteCount {
				descriptions = append(descriptions, fmt.Sprintf("%s %.0f%%", site, 100*shares[site]))
			}
		}
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t%.0f\t%.0f%%\t%s\n", row.Name, summary.StagingSeconds,
			summary.WriteLimit, summary.StagingLimit, summary.QueueDelayMs, 100*totalShare,
			cmp.Or(strings.Join(descriptions, ", "), "-"))
	}
}
