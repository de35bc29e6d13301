package node

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/testutil"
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
		if actual := listSitesToUpgrade(nodes, false); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: sites = %q, expected %q", name, actual, test.expected)
		}
		// An earlier check excuses only silence.
		isRefused := test.expected != nil && test.siteFormat != silent
		if actual := listSitesToUpgrade(nodes, true); (actual != nil) != isRefused {
			t.Errorf("%s: sites = %q after an earlier check", name, actual)
		}
		leader := describe("voter", 3)
		leader.Report.IsLeader = true
		if actual := listSitesToUpgrade(append(nodes, leader), false); actual != nil {
			t.Errorf("%s: sites = %q after the switch, expected none", name, actual)
		}
	}
}

func TestCheckOfTheSitesEndsWhenAnotherReleaseHasRun(t *testing.T) {
	path, checkedAt := filepath.Join(t.TempDir(), formatCheckFileName), time.Now().UnixNano()
	testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	if _, isValid := loadFormatCheck(path, checkedAt); isValid {
		t.Error("an empty file passes for a check")
	}
	testutil.RequireNoError(t, fsutil.WriteJSON(path, formatCheck{BlockTime: checkedAt, IsForced: true}, 0o600))
	for laterLog, expected := range map[time.Duration]bool{0: true, 2 * settingsInterval: true, time.Minute: false} {
		check, isValid := loadFormatCheck(path, checkedAt+int64(laterLog))
		if isValid != expected || check.IsForced != expected {
			t.Errorf("after %v more of log: check = %+v, isValid = %t; expected %t", laterLog, check, isValid, expected)
		}
	}
}
