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
	count := testing.AllocsPerRun(1000, func() {
		route, _, _ := view.MatchPrefix("route/", "a.com/api/v1")
		network, _, _ := view.MatchCIDR("net/", address)
		if !route.Value.Equal("own") || !network.Value.Equal("own") {
			t.Fatal("a lookup did not return the override")
		}
	})
	if count != 0 {
		t.Errorf("allocation count = %v, expected 0", count)
	}
}
