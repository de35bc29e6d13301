package rejoin

import (
	"flag"
	"testing"
	"time"
)

var isFullSize = flag.Bool("full", false, "simulate 900 replicas and 3 GB, and measure each mechanism")

func runScenario(t *testing.T, change func(*Scenario)) Report {
	t.Helper()
	scenario := NewReferenceScenario()
	if !*isFullSize {
		scenario.ReplicasPerRegion, scenario.RejoiningCount = 20, 20
		scenario.ChunkCount, scenario.CheckpointAge = 300, time.Minute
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
		{"within retention", 1.6, func(s *Scenario) { s.Outage = 8 * time.Minute }},
		{"one replica", 1.5, func(s *Scenario) { s.RejoiningCount = 1 }},
		{"one replica after 20 s", 1.5, func(s *Scenario) { s.RejoiningCount, s.Outage = 1, 20*time.Second }},
		{"busiest sources killed", 3, func(s *Scenario) { s.KillInterval = 3 * time.Second }},
		{"receivers crash", 3, func(s *Scenario) { s.CrashInterval = 500 * time.Millisecond }},
		{"corrupt and slow sources", 3, func(s *Scenario) { s.CorruptShare, s.SlowShare = 0.2, 0.2 }},
		{"next checkpoint", 3, func(s *Scenario) { s.CheckpointInterval = s.CheckpointAge + time.Second }},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			report := runScenario(t, test.change)
			if float64(report.Last) > test.maxFloorRatio*float64(report.Floor) || report.MaxServed > 3 ||
				report.VoterShare > 0.02 {
				t.Errorf("expected at most %.1fx the floor, 3 downloads served by one node and 2%% by voters",
					test.maxFloorRatio)
			}
		})
	}
}

func TestTransferOutlastsRetentionAndCheckpoints(t *testing.T) {
	report := runScenario(t, func(s *Scenario) {
		s.ReplicasPerRegion, s.RejoiningCount, s.ChunkCount = 2, 1, 700
		s.ReplicaBytesPerSecond, s.CheckpointAge, s.CheckpointInterval = 2.5e6, time.Minute, 2*time.Minute
	})
	if report.Last < retention || report.InstallCount != 1 {
		t.Errorf("expected one installation that takes longer than %v", retention)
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

func TestMechanismsAlone(t *testing.T) {
	if !*isFullSize {
		t.Skip("needs -full")
	}
	for name, change := range map[string]func(*Scenario){
		"none": func(s *Scenario) {
			s.WithoutAdmission, s.WithoutPeerServing, s.WithoutReplicaSources = true, true, true
		},
		"only admission":          func(s *Scenario) { s.WithoutPeerServing, s.WithoutReplicaSources = true, true },
		"only peer serving":       func(s *Scenario) { s.WithoutAdmission, s.WithoutReplicaSources = true, true },
		"only replica sources":    func(s *Scenario) { s.WithoutAdmission, s.WithoutPeerServing = true, true },
		"without admission":       func(s *Scenario) { s.WithoutAdmission = true },
		"without replica sources": func(s *Scenario) { s.WithoutReplicaSources = true },
		"without regions":         func(s *Scenario) { s.WithoutRegions = true },
		"a tenth of the keys":     func(s *Scenario) { s.ChunkCount /= 10 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if report := runScenario(t, change); report.InstallCount != 300 {
				t.Error("expected 300 installations")
			}
		})
	}
}
