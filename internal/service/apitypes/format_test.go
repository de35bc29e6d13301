package apitypes_test

import (
	"testing"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestCommonLogFormatWaitsForEveryNodeOutsideMaintenance(t *testing.T) {
	upgraded := apitypes.SiteStatus{State: apitypes.SiteCurrent, Report: &apitypes.Status{LogFormat: 3}}
	for name, test := range map[string]struct {
		site            apitypes.SiteStatus
		expectedVersion int
	}{
		"upgraded":       {upgraded, 3},
		"older":          {apitypes.SiteStatus{State: apitypes.SiteCurrent, Report: &apitypes.Status{LogFormat: 2}}, 2},
		"unreachable":    {apitypes.SiteStatus{State: apitypes.SiteUnreachable}, 0},
		"in maintenance": {apitypes.SiteStatus{State: apitypes.SiteUnreachable, Maintenance: true}, 3},
	} {
		fleet := apitypes.FleetStatus{Node: *upgraded.Report, Sites: []apitypes.SiteStatus{upgraded, test.site}}
		version, isKnown := fleet.FindCommonLogFormat()
		if version != test.expectedVersion || isKnown != (version > 0) {
			t.Errorf("%s: version = %d and isKnown = %t, expected version %d", name, version, isKnown,
				test.expectedVersion)
		}
	}
}
