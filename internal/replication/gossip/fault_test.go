package gossip_test

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/overlay"
	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/replication/gossip"
)

func TestFaultyEntryCostsOnlyRepairs(t *testing.T) {
	for name, rewrite := range gossip.BuildFaults() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := overlay.NewFleet(overlay.Config{
				Seed: 1, VoterCount: 3, ReplicaCount: 16, RegionCount: 1, Conditions: simnet.Conditions{Loss: 0.05},
			})
			fleet.Load = overlay.Load{BytesPerSecond: 150_000, BlockInterval: 30 * time.Millisecond}
			fleet.RunFor(2 * time.Second)
			faulty := fleet.FilterReplicas(func(n *overlay.Node) bool { return n.Core.Stats().IsEntry })[0]
			faulty.RewriteDatagram, faulty.IsExcluded = rewrite, true

			report, err := fleet.Measure(8 * time.Second)
			if err != nil {
				t.Fatal(err)
			}
			if report.Max > 500*time.Millisecond || report.JumpCount > 0 ||
				report.MaxStaleness > 1500*time.Millisecond {
				t.Errorf("simulated latency %v, staleness %v and %d jumps, expected at most 500ms, 1.5s and none",
					report.Max, report.MaxStaleness, report.JumpCount)
			}
			for _, node := range fleet.FilterReplicas(func(n *overlay.Node) bool { return n != faulty }) {
				isCurrent, stats := node.Core.IsCurrent(fleet.Now()), node.Core.Stats()
				if !isCurrent || stats.PeersBanned > 1 || node.Core.KnownHead().Compare(fleet.Head()) > 0 {
					t.Errorf("%s: current %t, known head %d, %+v", node.Info.Name, isCurrent,
						node.Core.KnownHead().Sequence, stats)
				}
			}
		})
	}
}
