package record

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// AdmissionColumns is the header of AdmissionSummary.FormatRow.
const AdmissionColumns = "staging s\twrite limit\tstaging limit\tqueue ms\tlimited\tmostly by"

// AdmissionSample is the leader's admission at one time.
type AdmissionSample struct {
	At time.Duration
	apitypes.Admission
}

// AdmissionSummary holds the means of samples that are evenly spaced in time.
type AdmissionSummary struct {
	// StagingSeconds is the time with a large transaction in progress, to within the samples' interval.
	StagingSeconds float64 `json:"staging_seconds,omitempty"`
	// The limits are in multiples of the rated load.
	WriteLimit   float64 `json:"write_limit"`
	StagingLimit float64 `json:"staging_limit"`
	// QueueDelayMs is the slowest site's lag beyond the usual.
	QueueDelayMs float64 `json:"queue_delay_ms"`
	// LimitingShares holds, by site name, the share of the samples in which that site lowered the limits.
	LimitingShares map[string]float64 `json:"limiting_shares"`
}

// SummarizeAdmission returns nil if there are no samples.
func SummarizeAdmission(samples []AdmissionSample, interval time.Duration) *AdmissionSummary {
	if len(samples) == 0 {
		return nil
	}
	summary, count := &AdmissionSummary{LimitingShares: map[string]float64{}}, float64(len(samples))
	for _, sample := range samples {
		if sample.StagingBytes > 0 {
			summary.StagingSeconds += interval.Seconds()
		}
		summary.WriteLimit += sample.WriteLimit / count
		summary.StagingLimit += sample.StagingLimit / count
		summary.QueueDelayMs += float64(sample.QueueDelayMs) / count
		if sample.IsLimiting {
			summary.LimitingShares[sample.SlowestSite] += 1 / count
		}
	}
	return summary
}

// FormatRow returns the cells under AdmissionColumns.
func (s *AdmissionSummary) FormatRow() string {
	const maxSiteCount = 3
	shares := s.LimitingShares
	var totalShare float64
	var descriptions []string
	for i, site := range slices.SortedFunc(maps.Keys(shares), func(a, b string) int {
		return cmp.Or(cmp.Compare(shares[b], shares[a]), cmp.Compare(a, b))
	}) {
		if totalShare += shares[site]; i < maxSiteCount {
			descriptions = append(descriptions, fmt.Sprintf("%s %.0f%%", site, 100*shares[site]))
		}
	}
	return fmt.Sprintf("%.1f\t%.1f\t%.1f\t%.0f\t%.0f%%\t%s", s.StagingSeconds, s.WriteLimit, s.StagingLimit,
		s.QueueDelayMs, 100*totalShare, cmp.Or(strings.Join(descriptions, ", "), "-"))
}
