package publish

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

const admissionSampleInterval = 100 * time.Millisecond

// startAdmissionSampler records the admission of the local voter, while it leads, until stop is called.
func (r *runner) startAdmissionSampler(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sampler sync.WaitGroup
	sampler.Go(func() {
		administrator := r.config.System.Connect(r.voter)
		defer administrator.Close()
		for syncutil.Sleep(ctx, admissionSampleInterval) {
			if status, err := administrator.GetStatus(ctx); err == nil && status.Admission != nil {
				r.record.Admissions = append(r.record.Admissions,
					record.AdmissionSample{At: r.getTime(), Admission: *status.Admission})
			}
		}
	})
	return func() {
		cancel()
		sampler.Wait()
	}
}

// summarizeAdmission describes one case, or returns nil if it has no sample. For a publication, it takes the samples
// during its staging, and StagingSeconds is the mean of measurements.
func summarizeAdmission(measurements []Measurement, samples []record.AdmissionSample) *record.AdmissionSummary {
	samples = slices.DeleteFunc(slices.Clone(samples), func(sample record.AdmissionSample) bool {
		return !slices.ContainsFunc(measurements, func(m Measurement) bool {
			return sample.At >= m.Start && sample.At <= m.End && (!m.IsPublication || sample.StagingBytes > 0)
		})
	})
	summary := record.SummarizeAdmission(samples, admissionSampleInterval)
	if summary != nil {
		summary.StagingSeconds /= float64(len(measurements))
	}
	return summary
}

func printAdmission(table io.Writer, rows []Row) {
	fmt.Fprintln(table, "\nadmission\t"+record.AdmissionColumns)
	for _, row := range rows {
		if row.Admission != nil {
			fmt.Fprintf(table, "%s\t%s\n", row.Name, row.Admission.FormatRow())
		}
	}
}
