package gossip_test

import (
	"math"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/overlay"
	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/replication/gossip"
)

// Sites are upgraded first, so their holders may be of the previous release.
func TestSiteRecoversFromAFullLinkAmongPeersThatReportNoLogRate(t *testing.T) {
	t.Parallel()
	fleet := startIdleFleet(simnet.RegionCount, simnet.RegionCount)
	for _, node := range fleet.Nodes {
		node.RewriteDatagram = gossip.OmitLogRate
	}
	fleet.Load = overlay.Load{BytesPerSecond: 1_500_000, BlockInterval: 20 * time.Millisecond}
	fleet.RunFor(5 * time.Second)
	site := fleet.Replicas[simnet.RegionCount-1]
	if logRate := site.Core.Stats().Link.LogRate; logRate > 1000 {
		t.Fatalf("LogRate = %.0f, expected that no peer reports the load", logRate)
	}
	site.Host.ExtraDelay, site.Host.LinkRate = 200*time.Millisecond, 250_000
	fleet.ScheduleAfter(time.Second, func() { site.Host.LinkRate = simnet.ReplicaLinkRate })
	expectFreshFleet(t, fleet, 3*time.Second)
}

func TestLinkStatusShowsWhatANarrowLinkCarries(t *testing.T) {
	t.Parallel()
	const linkRate = 500_000
	fleet := startIdleFleet(2, 1)
	fleet.Load = overlay.ReferenceLoad
	wide, narrow := fleet.Replicas[0], fleet.Replicas[1]
	narrow.Host.LinkRate = linkRate
	fleet.RunFor(12 * time.Second)
	logRate := float64(fleet.Load.BytesPerSecond)
	for node, expectedRate := range map[*overlay.Node]float64{wide: logRate, narrow: 0.8 * linkRate} {
		stats := node.Core.Stats()
		if math.Abs(stats.Link.ReceiveRate/expectedRate-1) > 0.2 || math.Abs(stats.Link.LogRate/logRate-1) > 0.2 ||
			stats.Link.IsPushSuspended != (node == narrow) || stats.Loss > 0.15 {
			t.Errorf("%s: link = %+v and loss = %.2f, expected about %.0f of %.0f bytes/s and 0.05", node.Info.Name,
				stats.Link, stats.Loss, expectedRate, logRate)
		}
	}
}
