package report

import (
	"regexp"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/record"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestReportSeparatesAdmissionDuringStagingAndOmitsTheWarmUp(t *testing.T) {
	run := newFakeRun(t)
	run.hosts[0].Nodes[0].Admissions = []record.AdmissionSample{
		{At: time.Second, Admission: apitypes.Admission{WriteLimit: 1, StagingBytes: 1}},
		{At: 3 * time.Second, Admission: apitypes.Admission{WriteLimit: 20, StagingLimit: 9, SlowestSite: "near"}},
		{At: 4 * time.Second, Admission: apitypes.Admission{WriteLimit: 6, StagingLimit: 4, StagingBytes: 1}},
		{At: 5 * time.Second, Admission: apitypes.Admission{
			WriteLimit: 2, StagingLimit: 1, SlowestSite: "far", QueueDelayMs: 300, IsLimiting: true, StagingBytes: 1,
		}},
	}
	_, text := run.buildReport(t)
	for _, row := range []string{
		`without a staging +0.0 +20.0 +9.0 +0 +0% +-`, `during a staging +2.0 +4.0 +2.5 +150 +50% +far 50%`,
	} {
		if !regexp.MustCompile(row).MatchString(text) {
			t.Errorf("no row matches %q in:\n%s", row, text)
		}
	}
}
