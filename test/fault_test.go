// Package test runs the fault scenarios that need no privileges. docs/design/fault-testing.md has the others.
package test

import (
	"os"
	"testing"

	"github.com/hulvane/epilog/internal/harness/faults"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

func TestGuaranteesHoldUnderFaults(t *testing.T) {
	for _, name := range []string{"kill-leader", "kill-all", "two-rolled-back-voters"} {
		t.Run(name, func(t *testing.T) {
			scenario, err := faults.FindScenario(name)
			if err != nil {
				t.Fatal(err)
			}
			result := faults.RunScenario(t.Context(), scenario, faults.Options{
				Executable: testcluster.GetExecutable(), Directory: t.ArtifactDir(),
				LoopbackPort: testcluster.ReservePorts(t),
				// These rates leave most of two cores to the other packages' tests.
				LoadFlags: faults.LoadFlags{Seed: 1, WriteRate: 50, ReadRate: 4, FeedRate: 200},
			})
			if !result.HasPassed() {
				t.Errorf("-artifacts keeps the history and the nodes' logs\n%s", result)
			}
		})
	}
}
