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

func startIdleFleet(replicaCount, regionCount int) *overlay.Fleet {
	fleet := overlay.NewFleet(overlay.Config{
		Seed: 1, VoterCount: 5, ReplicaCount: replicaCount, RegionCount: regionCount,
		Conditions: simnet.Conditions{Loss: 0.05},
	})
	fleet.RunFor(3 * time.Second)
	return fleet
}

// The fleet checks every reported staleness against the commit times.
func TestFalseAgeDeceivesNoNodeOfAnIsland(t *testing.T) {
	for _, name := range []string{"false age", "false age without a proof", "false proof"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startIdleFleet(12, 1)
			faulty, restarted := fleet.Replicas[0], fleet.Replicas[1]
			faulty.RewriteDatagram = gossip.BuildFaults()[name]
			fleet.IsBlocked = func(from, to *simnet.Host) bool {
				return from.Index < len(fleet.Voters) != (to.Index < len(fleet.Voters))
			}
			fleet.RunFor(3 * time.Second)
			restarted.Stop()
			restarted.Start()
			fleet.RunFor(6 * time.Second)
			if err := fleet.Err(); err != nil {
				t.Error(err)
			}
			if staleness, isKnown := restarted.Core.Staleness(fleet.Now()); isKnown {
				t.Errorf("staleness after a restart = %v, expected it to be unknown", staleness)
			}
		})
	}
}

func TestRegionWithoutVotersFollowsTheirRestarts(t *testing.T) {
	t.Parallel()
	fleet := startIdleFleet(36, simnet.RegionCount)
	isCut := func(replica, voter *simnet.Host) bool {
		return voter.Index < len(fleet.Voters) && replica.Index >= len(fleet.Voters) &&
			replica.Region == simnet.RegionCount-1
	}
	fleet.IsBlocked = func(from, to *simnet.Host) bool { return isCut(from, to) || isCut(to, from) }
	fleet.RunFor(3 * time.Second)
	for _, voter := range fleet.Voters {
		voter.Stop()
		voter.Start()
	}
	expectFreshFleet(t, fleet, 3*time.Second)
}

func expectFreshFleet(t *testing.T, fleet *overlay.Fleet, maximum time.Duration) {
	t.Helper()
	if report, err := fleet.Measure(8 * time.Second); err != nil || report.MaxStaleness > maximum {
		t.Errorf("staleness = %v and error = %v, expected at most %v and none", report.MaxStaleness, err, maximum)
	}
}
