package rejoin

import (
	"flag"
	"fmt"
	"testing"
	"time"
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

func TestSeedDeterminesReport(t *testing.T) {
	change := func(s *Scenario) { s.ChunkCount, s.CorruptShare, s.CrashInterval = 30, 0.2, time.Second }
	if first, second := runScenario(t, change), runScenario(t, change); first != second {
		t.Error("two runs of one seed differ")
	}
}
