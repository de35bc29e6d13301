package service_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

func buildSites(first, count int) (sites []system.Site) {
	for i := first; i < first+count; i++ {
		name := fmt.Sprint("site-", i)
		sites = append(sites, system.Site{Name: name, Address: name + ".invalid:7000"})
	}
	return sites
}

func listSites(t *testing.T, node *servicetest.Node) []system.Site {
	view := node.Store.Acquire()
	defer view.Release()
	sites, err := system.Sites.List(view)
	testutil.RequireNoError(t, err)
	return sites
}

func TestConcurrentEnrolmentsDoNotConflict(t *testing.T) {
	t.Parallel()
	const siteCount = 200
	node := servicetest.Start(t, servicetest.Options{})
	var enrolments sync.WaitGroup
	for i := range siteCount {
		enrolments.Go(func() {
			sites := buildSites(i, 1)
			if i%2 == 0 {
				sites[0].Labels = map[string]string{system.SiteLabel: fmt.Sprint("city-", i)}
			}
			if _, err := node.Service.AddSites(t.Context(), node.Admin, sites); err != nil {
				t.Error(err)
			}
		})
	}
	enrolments.Wait()
	if actual := len(listSites(t, node)); actual != siteCount {
		t.Errorf("the roster has %d sites, expected %d", actual, siteCount)
	}
}

func TestConcurrentTokenCreationsConflictOnlyOnTheirNames(t *testing.T) {
	t.Parallel()
	const nameCount, attemptsPerName = 100, 2
	node := servicetest.Start(t, servicetest.Options{})
	var creations sync.WaitGroup
	var successCounts [nameCount]atomic.Int32
	for i := range nameCount * attemptsPerName {
		creations.Go(func() {
			token := apitypes.Token{Name: fmt.Sprint("token-", i/attemptsPerName), ReadPrefixes: []string{"a/"}}
			_, err := node.Service.CreateToken(t.Context(), node.Admin, apitypes.TokenRequest{Token: token})
			if err == nil {
				successCounts[i/attemptsPerName].Add(1)
			} else if !strings.Contains(err.Error(), "already exists") {
				t.Error(err)
			}
		})
	}
	creations.Wait()
	for i := range successCounts {
		if actual := successCounts[i].Load(); actual != 1 {
			t.Errorf("token-%d was created %d times, expected once", i, actual)
		}
	}
}

func TestConcurrentChangesOfOneSiteAreAllKept(t *testing.T) {
	t.Parallel()
	const labelCount = 8
	node := servicetest.Start(t, servicetest.Options{})
	_, err := node.Service.AddSites(t.Context(), node.Admin, buildSites(0, 1))
	testutil.RequireNoError(t, err)
	var changes sync.WaitGroup
	for i := range labelCount {
		changes.Go(func() {
			labels := map[string]string{fmt.Sprint("label", i): "set"}
			if _, err := node.Service.LabelSite(t.Context(), node.Admin, "site-0", labels); err != nil {
				t.Error(err)
			}
		})
	}
	changes.Wait()
	if actual := listSites(t, node)[0].Labels; len(actual) != labelCount {
		t.Errorf("labels = %v, expected %d", actual, labelCount)
	}
}

func TestRosterRefusesReplicasBeyondTheMemberTable(t *testing.T) {
	t.Parallel()
	node := servicetest.Start(t, servicetest.Options{})
	_, err := node.Service.AddSites(t.Context(), node.Admin, buildSites(0, 1))
	testutil.RequireNoError(t, err)
	_, err = node.Service.AddSites(t.Context(), node.Admin, buildSites(1, peer.MaxReplicaCount))
	if actual := len(listSites(t, node)); errcode.Of(err) != errcode.TooLarge || actual != 1 {
		t.Errorf("error = %v with %d sites on the roster, expected too_large and 1", err, actual)
	}
}
