package service_test

import (
	"fmt"
	"maps"
	"sync"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// An earlier release stored labels for each entry, and only those of the first took effect.
func TestRosterOfAnEarlierReleaseKeepsTheLabelsInEffect(t *testing.T) {
	t.Parallel()
	node := servicetest.Start(t, servicetest.Options{})
	for name, labels := range map[string]map[string]string{
		"fra-a": {"site": "fra", "tier": "large"}, "fra-b": {"site": "fra", "tier": "small", "ring": "canary"},
	} {
		node.CommitOps(system.Sites.Put(name, system.Site{Name: name, Address: "a:1", Region: name, Labels: labels}))
	}
	_, err := node.Service.RetireSite(t.Context(), node.Admin, "fra-a")
	testutil.RequireNoError(t, err)
	expected := map[string]string{"site": "fra", "tier": "large", "region": "fra-a"}
	if actual := system.BuildSiteLabels(listSites(t, node))["fra"]; !maps.Equal(actual, expected) {
		t.Errorf("labels = %v, expected %v", actual, expected)
	}
}

// An earlier release, and a restore, retire a site without revoking its tokens.
func TestReusedSiteNameDoesNotReviveAJoinToken(t *testing.T) {
	t.Parallel()
	node, sites := servicetest.Start(t, servicetest.Options{}), buildSites(0, 2)
	_, err := node.Service.AddSites(t.Context(), node.Admin, sites)
	testutil.RequireNoError(t, err)
	request := apitypes.TokenRequest{Token: apitypes.Token{Name: "servers", Join: "site-0"}}
	created, err := node.Service.CreateToken(t.Context(), node.Admin, request)
	testutil.RequireNoError(t, err)
	sites[0].Retired = true
	node.CommitOps(system.Sites.Put("site-0", sites[0]))
	_, err = node.Service.LabelSite(t.Context(), node.Admin, "site-1", map[string]string{"site": "site-0"})
	testutil.RequireNoError(t, err)
	if _, err := node.Service.AuthenticateFollower(t.Context(), created.Secret); err == nil {
		t.Error("the join token of the retired site is valid for its successor")
	}
}

func TestConcurrentChangesLeaveNoSiteInconsistent(t *testing.T) {
	t.Parallel()
	const pairCount = 30
	node := servicetest.Start(t, servicetest.Options{})
	_, err := node.Service.AddSites(t.Context(), node.Admin, buildSites(0, 2*pairCount))
	testutil.RequireNoError(t, err)
	for pair := range pairCount {
		kept, merged := fmt.Sprint("site-", 2*pair), fmt.Sprint("site-", 2*pair+1)
		var labelErr, mergeErr, tokenErr error
		var changes sync.WaitGroup
		changes.Go(func() {
			_, labelErr = node.Service.LabelSite(t.Context(), node.Admin, kept, map[string]string{"tier": "large"})
		})
		changes.Go(func() {
			_, mergeErr = node.Service.LabelSite(t.Context(), node.Admin, merged, map[string]string{"site": kept})
		})
		changes.Go(func() {
			request := apitypes.TokenRequest{Token: apitypes.Token{Name: merged, Join: merged}}
			_, tokenErr = node.Service.CreateToken(t.Context(), node.Admin, request)
		})
		changes.Wait()
		if labelErr != nil || (mergeErr == nil) == (tokenErr == nil) {
			t.Errorf("errors of the label, the merge and the token = %v, %v, %v, expected one of the last two",
				labelErr, mergeErr, tokenErr)
		}
	}
	entries := listSites(t, node)
	labelsBySite := system.BuildSiteLabels(entries)
	for _, entry := range entries {
		if expected := labelsBySite[entry.GetSiteName()]; !maps.Equal(entry.ListLabels(), expected) {
			t.Errorf("%s has the labels %v, expected those of its site: %v", entry.Name, entry.ListLabels(), expected)
		}
	}
}
