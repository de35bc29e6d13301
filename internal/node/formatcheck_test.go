package node

import (
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestFirstUpgradedStartNamesTheSitesThatWouldGoStale(t *testing.T) {
	const silent = 0
	describe := func(role string, logFormat int) apitypes.SiteStatus {
		if logFormat == silent {
			return apitypes.SiteStatus{Name: "a", Role: role, State: apitypes.SiteUnreachable}
		}
		report := &apitypes.Status{LogFormat: logFormat}
		return apitypes.SiteStatus{Name: "a", Role: role, State: apitypes.SiteCurrent, Report: report}
	}
	for name, test := range map[string]struct {
		voterFormat, siteFormat int
		isInMaintenance         bool
		expected                []string
	}{
		"upgraded site":           {2, 3, false, nil},
		"old site":                {2, 2, false, []string{"a reads only log format 2"}},
		"old site, no old voter":  {3, 2, false, []string{"a reads only log format 2"}},
		"old site in maintenance": {2, 2, true, nil},
		"silent site":             {2, silent, false, []string{"a does not answer"}},
		"silent in maintenance":   {2, silent, true, nil},
		"upgrade with a stop":     {silent, silent, false, nil},
	} {
		site := describe("replica", test.siteFormat)
		site.Maintenance = test.isInMaintenance
		nodes := []apitypes.SiteStatus{describe("voter", test.voterFormat), site}
		if actual := listSitesToUpgrade(nodes); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: sites = %q, expected %q", name, actual, test.expected)
		}
		leader := describe("voter", 3)
		leader.Report.IsLeader = true
		if actual := listSitesToUpgrade(append(nodes, leader)); actual != nil {
			t.Errorf("%s: sites = %q after the switch, expected none", name, actual)
		}
	}
}
