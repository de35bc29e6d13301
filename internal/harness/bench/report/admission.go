package report

import (
	"slices"

	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// Admission summarizes the samples of whichever voter led. A field is nil if it has none.
type Admission struct {
	WithoutStaging *record.AdmissionSummary `json:"admission,omitempty"`
	DuringStaging  *record.AdmissionSummary `json:"staging_admission,omitempty"`
}

func (a *analysis) summarizeAdmission(windowIndexes []int) Admission {
	samplesByStaging := map[bool][]record.AdmissionSample{}
	for _, n := range a.nodes {
		for _, sample := range n.observed.Admissions {
			if isStaging := sample.StagingBytes > 0; slices.Contains(windowIndexes, a.plan.FindWindow(sample.At)) {
				samplesByStaging[isStaging] = append(samplesByStaging[isStaging], sample)
			}
		}
	}
	return Admission{
		WithoutStaging: record.SummarizeAdmission(samplesByStaging[false], record.UsageInterval),
		DuringStaging:  record.SummarizeAdmission(samplesByStaging[true], record.UsageInterval),
	}
}
