package replica

import (
	"net/netip"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/store/overlay"
)

func TestLookupsUnderAnOverrideDoNotAllocate(t *testing.T) {
	r, node := startReplica(t)
	sites := []system.Site{{Name: "edge", Address: "edge.invalid:7000"}}
	_, err := node.Service.AddSites(t.Context(), node.Admin, sites)
	testutil.RequireNoError(t, err)
	node.Service.SetSite(overlay.Site{Name: "edge", IsNode: true})
	for _, put := range []kv.Op{buildPut("net/10.1.0.0/16", "own"), buildPut("route/a.com/api", "own")} {
		_, err = node.Service.Write(t.Context(), node.Admin, &txn.Request{
			Ops:     []kv.Op{put},
			Overlay: &txn.OverlayChange{Action: txn.ChangeOverride, Selectors: []string{"site=edge"}},
		})
		testutil.RequireNoError(t, err)
	}
	view, address := requireView(t, r), netip.MustParseAddr("10.1.2.3")
	for name, isOverridden := range map[string]func() bool{
		"MatchPrefix": func() bool {
			route, _, _ := view.MatchPrefix("route/", "a.com/api/v1")
			return route.Value.Equal("own")
		},
		"MatchCIDR": func() bool {
			network, _, _ := view.MatchCIDR("net/", address)
			return network.Value.Equal("own")
		},
	} {
		if count := testing.AllocsPerRun(1000, func() { isOverridden() }); count != 0 || !isOverridden() {
			t.Errorf("%s: %v allocations, returns the override: %t; expected 0 and true", name, count, isOverridden())
		}
	}
}
