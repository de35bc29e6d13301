package control

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
)

// Small fleets reuse their sessions, so their traffic cannot be compared. simulateFleet checks the rest.
func TestSmallFleetSurvivesLossAndACrashWithoutAnElection(t *testing.T) {
	testutil.SkipSimulationUnderRace(t)
	virtualtime.RunTest(t, func(t *testing.T) {
		actual := (&Command{Loss: 0.05, Duration: startWindow}).simulateFleet(t, 18)
		const maxRate = 20_000
		if actual.maxReplicaRate > maxRate {
			t.Errorf("result: %v; expected at most %d B/s at a replica", actual, maxRate)
		}
	})
}
