package service_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"sync"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/store/overlay"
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
	expected := map[string]string{"site": "fra", "tier": "large", "region": "fra-a"}
	read, err := node.Service.OpenRead(t.Context(), node.Admin, &service.ReadOptions{})
	testutil.RequireNoError(t, err)
	listed, err := read.ListSites()
	read.Release()
	testutil.RequireNoError(t, err)
	if actual := listed[1].ListLabels(); !maps.Equal(actual, expected) {
		t.Errorf("fra-b is listed with the labels %v, expected %v", actual, expected)
	}
	_, err = node.Service.RetireSite(t.Context(), node.Admin, "fra-a")
	testutil.RequireNoError(t, err)
	if actual := system.BuildSiteLabels(listSites(t, node))["fra"]; !maps.Equal(actual, expected) {
		t.Errorf("labels = %v, expected %v", actual, expected)
	}

	// That release takes the label from the member "region" of the record.
	view := node.Store.Acquire()
	defer view.Release()
	item, _ := view.GetItem(kv.System, system.Sites.Key("fra-b"))
	var stored struct{ Region string }
	testutil.RequireNoError(t, json.Unmarshal(item.Value, &stored))
	if ownRegion := listSites(t, node)[1].Region; stored.Region != "fra-a" || ownRegion != "fra-b" {
		t.Errorf("stored and own region = %q and %q, expected fra-a and fra-b", stored.Region, ownRegion)
	}
}

func TestRenamedSiteWithARetiredReplicaDoesNotPassForRetired(t *testing.T) {
	t.Parallel()
	node, sites := servicetest.Start(t, servicetest.Options{}), buildSites(0, 2)
	for i := range sites {
		sites[i].Labels = map[string]string{system.SiteLabel: "fra"}
	}
	_, addErr := node.Service.AddSites(t.Context(), node.Admin, sites)
	_, retireErr := node.Service.RetireSite(t.Context(), node.Admin, "site-0")
	_, labelErr := node.Service.LabelSite(t.Context(), node.Admin, "site-1", map[string]string{"site": "frankfurt"})
	testutil.RequireNoError(t, errors.Join(addErr, retireErr, labelErr))
	view := node.Store.Acquire()
	defer view.Release()
	if labels, isKnown, err := system.ResolveSiteLabels(view, "fra"); isKnown || err != nil {
		t.Errorf("the previous name has the labels %v and the error %v, expected an unknown site", labels, err)
	}
}

func TestWatchThatKeepsItsSiteNameEndsWhenItsFollowerMoves(t *testing.T) {
	t.Parallel()
	node := servicetest.Start(t, servicetest.Options{})
	node.Service.SetSite(overlay.Site{Name: "site-0", IsNode: true})
	watch, err := node.Service.OpenWatch(t.Context(), node.Admin, service.WatchOptions{KeepsSiteName: true},
		&service.ReadOptions{})
	testutil.RequireNoError(t, err)
	defer watch.Close()
	node.Service.SetSite(overlay.Site{Name: "site-1"})
	node.CommitOps(kv.Op{Kind: kv.Put, Key: []byte("key")})
	if _, err := watch.Next(t.Context()); errcode.Of(err) != errcode.Compacted {
		t.Errorf("error = %v, expected the code %v", err, errcode.Compacted)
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
