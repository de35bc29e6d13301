package rejoin

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
)

var isFullSize = flag.Bool("full", false, "simulate 900 replicas and the reference data")

func runScenario(t *testing.T, change func(*Scenario)) Report {
	t.Helper()
	scenario := NewReferenceScenario()
	if !*isFullSize {
		scenario.ReplicasPerRegion, scenario.RejoiningCount, scenario.ChunkCount = 20, 40, 100
	}
	change(&scenario)
	report, err := Run(scenario)
	if err != nil {
		t.Fatal(err)
	}
	t.Log(report)
	return report
}

func TestRejoinSpreadsLoad(t *testing.T) {
	tests := []struct {
		name string
		// maxFloorRatio bounds virtual time, which does not depend on the machine.
		maxFloorRatio float64
		change        func(*Scenario)
	}{
		{"snapshot", 1.5, func(*Scenario) {}},
		{"fast hosts", 1.5, func(s *Scenario) { s.CoreCount = 8 }},
		{"away for 90 s", 1.6, func(s *Scenario) { s.Outage, s.KeepsData = 90*time.Second, true }},
		{"away for 3 minutes", 1.6, func(s *Scenario) { s.Outage, s.KeepsData = 3*time.Minute, true }},
		{"away for 8 minutes", 1.6, func(s *Scenario) { s.Outage, s.KeepsData = 8*time.Minute, true }},
		{"away for 40 minutes", 1.6, func(s *Scenario) { s.KeepsData = true }},
		{"one replica", 1.5, func(s *Scenario) { s.RejoiningCount = 1 }},
		{"one replica after 20 s", 1.5, func(s *Scenario) { s.RejoiningCount, s.Outage = 1, 20*time.Second }},
		{"busiest sources killed", 3, func(s *Scenario) { s.KillInterval = 3 * time.Second }},
		{"receivers crash", 3, func(s *Scenario) { s.CrashInterval = 500 * time.Millisecond }},
		{"corrupt and slow sources", 3, func(s *Scenario) { s.CorruptShare, s.SlowShare = 0.2, 0.2 }},
		{"next checkpoint", 3, func(s *Scenario) { s.CheckpointAge = 5 * time.Second }},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			report := runScenario(t, test.change)
			if float64(report.Last) > test.maxFloorRatio*float64(report.Floor) || report.MaxServed > 3 ||
				report.VoterShare > 0.02 || report.SaturatedShare > 0.01 {
				t.Errorf("expected at most %.1fx the floor, 3 downloads served by one node, 2%% by voters, and "+
					"sources saturated for 1%% of the time", test.maxFloorRatio)
			}
		})
	}
}

// The default must be near the better fixed policy, whichever that is.
func TestPeerServingSuitsOpenAndNarrowLinks(t *testing.T) {
	links := []float64{0, 200}
	if *isFullSize {
		links = append(links, 1000)
	}
	for _, megabits := range links {
		t.Run(fmt.Sprint(megabits, " Mbit"), func(t *testing.T) {
			t.Parallel()
			var last [3]time.Duration
			for _, policy := range []PeerServing{ServeWithSpareCPU, ServeNever, ServeAlways} {
				if policy == ServeNever && megabits == 200 && *isFullSize {
					last[policy] = timeLimit // The link needs 90 minutes for a copy per receiver.
					continue
				}
				last[policy] = runScenario(t, func(s *Scenario) {
					s.RegionBytesPerSecond, s.PeerServing = megabits*1e6/8, policy
				}).Last
			}
			if best := min(last[ServeNever], last[ServeAlways]); last[ServeWithSpareCPU] > best*5/4 {
				t.Errorf("the default took %v, expected at most 1.25 times %v", last[ServeWithSpareCPU], best)
			}
		})
	}
}

func TestTransferOutlastsRetentionAndCheckpoints(t *testing.T) {
	report := runScenario(t, func(s *Scenario) {
		s.ReplicasPerRegion, s.RejoiningCount, s.ChunkCount, s.ReplicaBytesPerSecond = 2, 1, 300, 2.2e6
	})
	if report.Last < logRetention || report.InstallCount != 1 {
		t.Errorf("expected one installation that takes longer than %v", logRetention)
	}
}

func TestVotersServeWhenNoReplicaCan(t *testing.T) {
	report := runScenario(t, func(s *Scenario) { s.ReplicasPerRegion, s.RejoiningCount, s.ChunkCount = 4, 24, 50 })
	if report.VoterShare == 0 || report.InstallCount != 24 {
		t.Error("expected 24 installations with data from the voters")
	}
}

// emptyFleet empties every replica. With -full those are 900 with the reference data.
func emptyFleet(s *Scenario) {
	if !*isFullSize {
		s.ReplicasPerRegion = 5
	}
	s.RejoiningCount = s.ReplicasPerRegion * simnet.RegionCount
}

func TestEmptyFleetTakesFewCopiesFromVoters(t *testing.T) {
	tests := []struct {
		name string
		// Each replica also sends a copy, so the floor of a one-core host doubles.
		maxFloorRatio, maxVoterCopies float64
		change                        func(*Scenario)
	}{
		{"one core", 2.2, 2, func(*Scenario) {}},
		{"eight cores", 2, 2, func(s *Scenario) { s.CoreCount = 8 }},
		{"a voter and the busiest sources killed", 2.5, 3, func(s *Scenario) { s.KillInterval = 3 * time.Second }},
		{"half stay down", 3, 3, func(s *Scenario) {
			s.ReplicasPerRegion *= 2
			s.RejoiningCount, s.AbsentShare, s.CoreCount = 2*s.RejoiningCount, 0.5, 8
		}},
		// The first replicas are alone, and the model's two checkpoints share no chunk.
		{"started across a checkpoint", 3.2, 10, func(s *Scenario) { s.StartSpread = 40 * time.Second }},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			report := runScenario(t, func(s *Scenario) { emptyFleet(s); test.change(s) })
			if *isFullSize {
				test.maxVoterCopies *= 4 // An item takes more hops, during which more replicas import it.
			}
			if float64(report.Last) > test.maxFloorRatio*float64(report.Floor) ||
				report.VoterCopies > test.maxVoterCopies {
				t.Errorf("expected at most %.1fx the floor, and %g copies from the voters", test.maxFloorRatio,
					test.maxVoterCopies)
			}
		})
	}
}

func TestTenTimesTheData(t *testing.T) {
	if !*isFullSize {
		t.Skip("needs -full")
	}
	const chunkCount = 2700
	report := runScenario(t, func(s *Scenario) {
		s.ReplicasPerRegion, s.RejoiningCount, s.ChunkCount, s.CoreCount = 5, 30, chunkCount, 2
	})
	if report.Last > 10*time.Minute || report.VoterCopies > 2 {
		t.Error("expected an empty fleet to be current in 10 minutes, with 2 copies from the voters")
	}
	report = runScenario(t, func(s *Scenario) {
		s.RejoiningCount, s.ChunkCount, s.ReplicaBytesPerSecond = 1, chunkCount, 3.6e6
		s.ReplicasPerRegion = 10
	})
	if report.Last < 40*time.Minute || report.InstallCount != 1 {
		t.Error("expected one installation that takes over 40 minutes")
	}
}

func TestSiteSharesItsDownload(t *testing.T) {
	for rejoiningCount, maxSiteCopies := range map[int]float64{1: 0.1, 12: 1.9} {
		report := runScenario(t, func(s *Scenario) {
			s.ReplicasPerRegion, s.ReplicasPerSite, s.RejoiningCount, s.CoreCount = 6, 3, rejoiningCount, 8
		})
		if report.SiteCopies > maxSiteCopies {
			t.Errorf("%d emptied replicas in sites of 3: expected at most %g copies into a site", rejoiningCount,
				maxSiteCopies)
		}
	}
}

func TestSeedDeterminesReport(t *testing.T) {
	change := func(s *Scenario) { s.ChunkCount, s.CorruptShare, s.CrashInterval = 30, 0.2, time.Second }
	if first, second := runScenario(t, change), runScenario(t, change); first != second {
		t.Error("two runs of one seed differ")
	}
}

func TestStarvedReplicasOfAnEmptyFleetDoNotServe(t *testing.T) {
	report := runScenario(t, func(s *Scenario) {
		s.Seed, s.ReplicasPerRegion, s.ChunkCount, s.HasSteal = 2, 6, 200, true
		if *isFullSize {
			s.ReplicasPerRegion, s.ChunkCount = 150, 335
		}
		s.RejoiningCount = s.ReplicasPerRegion * simnet.RegionCount
	})
	if report.MaxStarvedServed == 0 || report.MaxStarvedServed > 0.1 {
		t.Error("expected a starved replica that serves at most a tenth of a download")
	}
}
