package cli

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestFleetSummaryNamesOnlyASiteThatLimitsAdmission(t *testing.T) {
	const expected = "Admission: up to 2.6 times the rated load, limited by site-17, which is 340ms further behind"
	for _, isLimiting := range []bool{false, true} {
		leader := client.Status{Admission: &apitypes.Admission{
			WriteLimit: 2.6, SlowestSite: "site-17", QueueDelayMs: 340, IsLimiting: isLimiting,
		}}
		fleet := client.FleetStatus{Sites: []client.SiteStatus{{State: client.SiteCurrent, Report: &leader}}}
		if summary := summarizeFleet(&fleet); strings.Contains(summary, expected) != isLimiting {
			t.Errorf("IsLimiting is %t, and the summary is %q", isLimiting, summary)
		}
	}
}
