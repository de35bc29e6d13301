package apitypes_test

import (
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestSiteNeedsUpgradeOnlyIfItCannotReadTheLog(t *testing.T) {
	for name, test := range map[string]struct {
		state, expectedState  apitypes.SiteState
		siteFormat, logFormat int
	}{
		"upgraded":                {apitypes.SiteCurrent, apitypes.SiteCurrent, 3, 3},
		"old, before the switch":  {apitypes.SiteCurrent, apitypes.SiteCurrent, 2, 2},
		"old, after the switch":   {apitypes.SiteCurrent, apitypes.SiteBehind, 2, 3},
		"old, but no longer live": {apitypes.SiteUnreachable, apitypes.SiteUnreachable, 2, 3},
	} {
		site := apitypes.SiteStatus{State: test.state, Report: &apitypes.Status{LogFormat: test.siteFormat}}
		site.CheckLogFormat(test.logFormat)
		isExpected := test.expectedState == apitypes.SiteBehind
		if site.State != test.expectedState || site.NeedsUpgrade != isExpected ||
			strings.Contains(site.Reason, "upgrade") != isExpected {
			t.Errorf("%s: site = %+v, expected state %s and NeedsUpgrade=%t", name, site, test.expectedState,
				isExpected)
		}
	}
}
