package report

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/realtime"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

func TestPhasesAndBudgetDivideTheLatency(t *testing.T) {
	const blockInterval, replicaStep = 500 * time.Millisecond, 10 * time.Millisecond
	run := newFakeFleet(t, 10)
	// Host i serves a block fleetLatency and i steps after the end of its interval.
	for i, host := range run.hosts {
		for _, node := range host.Nodes {
			for j, event := range node.Progress {
				end := (event.At - fleetLatency).Truncate(blockInterval) + blockInterval
				node.Progress[j].At = end + fleetLatency + time.Duration(i)*replicaStep
			}
		}
	}
	report, text := run.buildReport(t)
	replicas := report.Total.Phases[1].Milestones
	if time.Duration(replicas[1].P50-replicas[0].P50) != 4*replicaStep || replicas[2] != report.Total.PublishToFleet ||
		time.Duration(replicas[2].P99-replicas[1].P99) != replicaStep {
		t.Errorf("expected the fifth, the ninth and the tenth of ten replicas in:\n%s", text)
	}
	var sum time.Duration
	for _, item := range report.Total.Budget {
		sum += time.Duration(item.Mean)
	}
	blockWait, expectedSum := time.Duration(report.Total.Budget[1].Mean), blockInterval/2+fleetLatency+9*replicaStep
	if (blockWait-blockInterval/2).Abs() > blockInterval/10 || (sum-expectedSum).Abs() > blockInterval/50 {
		t.Errorf("expected half of the block interval, and a sum of %v, in:\n%s", expectedSum, text)
	}
}

func TestTailCauses(t *testing.T) {
	setLoad := func(load record.Load) func(*fakeRun) {
		return func(r *fakeRun) {
			r.hosts[1].Loads = append(make([]record.Load, 12*time.Second/record.LoadInterval), load)
		}
	}
	tests := []struct {
		expected string
		change   func(*fakeRun)
	}{
		{"waiting for peers or lost packets", setLoad(record.Load{Busy: 40, Hypervisor: 5, CPUPressure: 20})},
		{"hypervisor", setLoad(record.Load{Busy: 100, Hypervisor: 50})},
		{"hypervisor", func(r *fakeRun) { r.hosts[1].Pauses = []realtime.Pause{{Start: 11e9, Duration: time.Second}} }},
		{"busy CPU", setLoad(record.Load{Busy: 95})},
		{"disk", setLoad(record.Load{IOPressure: 60})},
		{"fault", func(r *fakeRun) { r.addOutage(plan.Starve, false) }},
		{"late commit", func(r *fakeRun) {
			for i, transaction := range r.transactions {
				if transaction.ScheduledAt > 9*time.Second && transaction.ScheduledAt < 11*time.Second {
					r.writer.Outcomes[i].CommitLatency = 12*time.Second - transaction.ScheduledAt
				}
			}
		}},
	}
	for _, test := range tests {
		run := newFakeRun(t)
		run.stallReplica(10, 13)
		test.change(run)
		report, text := run.buildReport(t)
		if !slices.Equal(slices.Collect(maps.Keys(report.Total.TailCauses)), []string{test.expected}) {
			t.Errorf("expected only the cause %q in:\n%s", test.expected, text)
		}
	}
}

func TestTimeSharesDivideTheHostsTime(t *testing.T) {
	run := newFakeRun(t)
	run.hosts[1].Machine[2] = record.MachineUsage{
		All:         record.Ticks{Total: 1000, Busy: 400, Hypervisor: 50, IOWait: 20, CPUPressure: 300, IOPressure: 30},
		ObserverCPU: time.Second,
	}
	run.replica.Usage[2] = record.Usage{CPU: 2 * time.Second, SystemCPU: 600 * time.Millisecond}
	report, text := run.buildReport(t)
	if expected := (TimeShares{"other hosts", 14, 6, 10, 5, 5, 2, 58, 30, 3}); report.Total.TimeShares[1] != expected {
		t.Errorf("expected %v in:\n%s", expected, text)
	}
}
