package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// updateSite changes the record of nodes[position] at every node.
func (f *testFleet) updateSite(position int, update func(*system.Site)) {
	config := f.nodes[position].config
	site := system.Site{Name: config.Name, Address: config.Endpoint.LocalAddress().String()}
	update(&site)
	f.applyBlock(f.chain.SealOps(system.Sites.Put(site.Name, site)), f.nodes...)
}

func TestSelectorsChooseWhoMustPass(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 4, 4)
	f.updateSite(1, func(site *system.Site) { site.Region = "east" })
	f.updateSite(3, func(site *system.Site) { site.Region, site.Maintenance = "west", true })
	next := f.chain.SealOps(blocktest.Put("a", "1"))
	f.applyBlock(next, f.nodes[:2]...)
	tests := []struct {
		selector apitypes.SiteSelector
		expected string
	}{
		{apitypes.SiteSelector{MinPercent: 66}, "true 2/3 [node-3]"},
		{apitypes.SiteSelector{MinPercent: 67}, "false 2/3 [node-3]"},
		{apitypes.SiteSelector{}, "false 2/3 [node-3]"},
		{apitypes.SiteSelector{Regions: []string{"east", "west"}}, "true 1/1 [node-3]"},
		{apitypes.SiteSelector{Regions: []string{"east"}, Sites: []string{"node-0"}}, "true 2/2 []"},
		{apitypes.SiteSelector{Sites: []string{"node-3"}}, "false 0/1 []"},
		{apitypes.SiteSelector{Regions: []string{"west"}}, string(errcode.InvalidRequest)},
		{apitypes.SiteSelector{Regions: []string{"typo"}}, string(errcode.NotFound)},
		{apitypes.SiteSelector{Sites: []string{"old"}}, string(errcode.NotFound)},
	}
	for _, test := range tests {
		timeout := time.Minute
		if test.expected[0] == 'f' {
			timeout = 500 * time.Millisecond
		}
		query := apitypes.WaitQuery{Index: next.Index, SiteSelector: test.selector}
		result, err := f.nodes[0].WaitIndex(f.withTimeout(timeout), query)
		actual := fmt.Sprintf("%t %d/%d %v", result.Complete, result.ReachedCount, result.SiteCount, result.Maintenance)
		if err != nil {
			actual = string(errcode.Of(err))
		}
		if actual != test.expected {
			t.Errorf("selector %+v: result %q, expected %q", test.selector, actual, test.expected)
		}
	}
}

func TestVerifyComparesOneSiteWithTheVotersAndExcusesNoDifference(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3, 3)
	fork := *f.chain
	f.applyBlock(f.chain.SealOps(blocktest.Put("a", "1")), f.nodes[:2]...)
	f.applyBlock(fork.SealOps(blocktest.Put("a", "2")), f.nodes[2])
	for expected, selectors := range map[apitypes.Verdict][]apitypes.SiteSelector{
		apitypes.VerdictEqual:     {{Sites: []string{"node-1"}}},
		apitypes.VerdictDifferent: {{Sites: []string{"node-2"}}, {MinPercent: 10}},
	} {
		for _, selector := range selectors {
			result, err := f.nodes[2].VerifyState(t.Context(), selector, false)
			if err != nil || result.Verdict != expected {
				t.Errorf("selector %+v: result %+v, %v, expected %s", selector, result, err, expected)
			}
		}
	}
}

func TestWaitFollowsTheRenderersOfItsPrefix(t *testing.T) {
	t.Parallel()
	const index = 2
	tests := map[string]struct {
		renderer               apitypes.Renderer
		isComplete, isRejected bool
	}{
		"installed":      {apitypes.Renderer{Index: index}, true, false},
		"pending":        {apitypes.Renderer{Index: index - 1}, false, false},
		"failed":         {apitypes.Renderer{Index: index, Failure: apitypes.RenderCheck}, false, true},
		"failed earlier": {apitypes.Renderer{Index: index - 1, Failure: apitypes.RenderCheck}, false, false},
		"failed earlier, once": {
			apitypes.Renderer{Index: index - 1, Failure: apitypes.RenderCheck, Once: true}, true, false,
		},
		"other prefix": {apitypes.Renderer{Prefix: []byte("b/"), Failure: apitypes.RenderCheck}, true, false},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, timeout := startFleet(t, 2, 1), time.Minute
			f.nodes[1].renderers.Store(&[]apitypes.Renderer{test.renderer})
			if !test.isComplete && !test.isRejected {
				timeout = 500 * time.Millisecond
			}
			query := apitypes.WaitQuery{Index: index, RenderPrefix: new("a/")}
			result, err := f.nodes[0].WaitIndex(f.withTimeout(timeout), query)
			if err != nil || result.Complete != test.isComplete || result.IsRejected() != test.isRejected {
				t.Errorf("result %+v, %v, expected %+v", result, err, test)
			}
		})
	}
}

func TestSiteThatCannotBeCalledIsReachedThroughAVoter(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3, 3)
	f.updateSite(2, func(site *system.Site) { site.Address = f.network.NewAddress().String() })
	f.nodes[2].contactRelays(t.Context(), f.nodes[2].listVoterTargets(nil))
	f.nodes[0], f.nodes[1] = f.nodes[1], f.nodes[0] // The replica asks.
	f.waitForStates(apitypes.SiteCurrent, apitypes.SiteCurrent, apitypes.SiteCurrent)
	if result, err := f.nodes[0].VerifyState(t.Context(), everySite, false); result.Verdict != apitypes.VerdictEqual {
		t.Errorf("result %+v, %v, expected the verdict equal", result, err)
	}
}
