package fleet

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/replication/membership"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// isolateBehindPeer lets nodes[1] exchange packets only with nodes[2], through which its tunnels lead to the voter.
// It returns nodes[1].
func (f *testFleet) isolateBehindPeer() *testNode {
	var addresses []netip.AddrPort
	for _, node := range f.nodes {
		addresses = append(addresses, node.config.Endpoint.LocalAddress())
	}
	for i, nextHop := range []netip.AddrPort{{}, addresses[2], addresses[0]} {
		f.nodes[i].config.Endpoint.RouteTunnels(func(netip.AddrPort) netip.AddrPort { return nextHop })
	}
	f.network.SetConditions(transporttest.Conditions{Drop: func(from, to netip.AddrPort, _ []byte) bool {
		ends := []netip.AddrPort{from, to}
		return slices.Contains(ends, addresses[1]) && !slices.Contains(ends, addresses[2])
	}})
	return f.nodes[1]
}

// contactRelays reports whether the voter has answered node through a tunnel.
func (f *testFleet) contactRelays(node *testNode) (isRelayed bool) {
	voters := node.listVoterTargets(nil)
	node.contactRelays(f.t.Context(), voters)
	return voters[0].isRelayed.Load()
}

func TestSiteWithoutVoterRouteReachesAnotherSiteThroughItsRelay(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 4, 1)
	asked := f.isolateBehindPeer()
	f.contactRelays(f.nodes[3])
	isNotCurrent := func(s apitypes.SiteStatus) bool { return s.State != apitypes.SiteCurrent }
	for ctx := f.withTimeout(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		status, err := asked.GetStatus(ctx, apitypes.StatusQuery{})
		if err != nil || ctx.Err() != nil {
			t.Fatalf("status %+v, %v, expected only current nodes", status, err)
		} else if !slices.ContainsFunc(status.Sites, isNotCurrent) {
			return
		}
	}
}

// SWIM can declare a live voter dead at a site that has no route to it.
func TestOnlyAFreshSiteTriesTheTunnelToAVoterThatItConsidersDead(t *testing.T) {
	t.Parallel()
	for stalenessMs, expected := range map[int64]bool{100: true, 9000: false} {
		t.Run(time.Duration(stalenessMs*1e6).String(), func(t *testing.T) {
			t.Parallel()
			f := startFleet(t, 3, 1)
			asked := f.isolateBehindPeer()
			asked.config.FindMember = func(string) (membership.Member, bool) {
				return membership.Member{DiedAt: time.Now()}, true
			}
			asked.adjustReport.Store(new(func(report *apitypes.Status) { report.StalenessMs = &stalenessMs }))
			f.contactRelays(asked)
			if isRelayed := f.contactRelays(asked); isRelayed != expected {
				t.Errorf("isRelayed = %t at the second contact, expected %t", isRelayed, expected)
			}
		})
	}
}
