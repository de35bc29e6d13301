package report

import (
	"encoding/json"
	"encoding/xml"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/clocksync"
	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/realtime"
	"github.com/hulvane/epilog/internal/harness/bench/record"
	"github.com/hulvane/epilog/internal/harness/bench/workload"
)

const commitLatency, fleetLatency = 60 * time.Millisecond, 200 * time.Millisecond

// fakeRun is the records of a correct 62 s run with constant latencies.
type fakeRun struct {
	plan         *plan.Plan
	transactions []workload.Transaction
	writer       *record.Writer
	hosts        []*record.Host
	// replica is replica-2, the only node of hosts[1].
	replica *record.Node
}

func newFakeRun(t *testing.T) *fakeRun { return newFakeFleet(t, 2) }

func newFakeFleet(t *testing.T, replicaCount int) *fakeRun {
	return newFakeHosts(t, plan.BuildReferenceHosts(1, replicaCount, strconv.Itoa), 100)
}

func newFakeHosts(t *testing.T, hosts []plan.Host, keyCount uint64) *fakeRun {
	p, err := plan.New(plan.Settings{
		Dataset: dataset.Dataset{Seed: 1, KeyCount: keyCount, MeanItemSize: 200}, ChangesPerSecond: 60,
		StartupTime: time.Second, WarmUpTime: time.Second, LogRetention: time.Minute, BasePort: 7000,
	}, hosts, []plan.Window{{Name: "steady", Duration: time.Minute}})
	if err != nil {
		t.Fatal(err)
	}
	run := &fakeRun{plan: p, writer: &record.Writer{Guarantees: driver.Guarantees{ExactlyOnce: true}}}
	run.transactions = slices.Collect(workload.GenerateSchedule(p.Dataset, p.GetPhases()))
	var progress []record.Progress
	for _, transaction := range run.transactions {
		run.writer.Outcomes = append(run.writer.Outcomes, record.Outcome{
			Index: transaction.Version, CommitLatency: commitLatency,
		})
		progress = append(progress, record.Progress{
			At: transaction.ScheduledAt + fleetLatency, Index: transaction.Version,
		})
	}
	for i := range p.Hosts {
		host := &record.Host{Index: i, SharesClock: true, Machine: make([]record.MachineUsage, len(p.Windows))}
		for _, node := range p.GetHostNodes(i) {
			host.Nodes = append(host.Nodes, record.Node{
				Name: node.Name, Progress: slices.Clone(progress), Usage: make([]record.Usage, len(p.Windows)),
				Final: run.replayTransactions(node.Role),
			})
		}
		run.hosts = append(run.hosts, host)
	}
	run.replica = &run.hosts[1].Nodes[0]
	return run
}

func (r *fakeRun) replayTransactions(role plan.Role) *record.FinalState {
	data, items := r.plan.Dataset, map[string][]byte{}
	for key, value := range data.GenerateItems() {
		items[string(key)] = slices.Clone(value)
	}
	for _, transaction := range r.transactions {
		for _, change := range transaction.Changes {
			key := string(data.AppendKey(nil, change.Key))
			delete(items, key)
			if change.ValueSize > 0 {
				items[key] = data.AppendValue(nil, change.Key, transaction.Version, change.ValueSize)
			}
		}
	}
	final := &record.FinalState{Index: uint64(len(r.transactions))}
	for key, value := range items {
		hasPrefix := func(prefix string) bool { return strings.HasPrefix(key, prefix) }
		if !role.IsScoped() || slices.ContainsFunc(data.ListScopePrefixes(), hasPrefix) {
			final.Digest.AddItem([]byte(key), value)
		}
	}
	return final
}

// stallReplica delays to endSecond what the replica served from startSecond on.
func (r *fakeRun) stallReplica(startSecond, endSecond time.Duration) {
	for i, event := range r.replica.Progress {
		if event.At >= startSecond*time.Second {
			r.replica.Progress[i].At = max(event.At, endSecond*time.Second)
		}
	}
}

// addOutage records a fault from 10 s to 15 s.
func (r *fakeRun) addOutage(action plan.Action, emptied bool) {
	r.replica.Outages = []record.Outage{
		{Action: action, Start: 10 * time.Second, End: 15 * time.Second, Emptied: emptied},
	}
}

func (r *fakeRun) writeRecords(t *testing.T, startTime time.Time) string {
	directory := t.TempDir()
	files := []record.File{{Writer: r.writer}}
	for _, host := range r.hosts {
		files = append(files, record.File{Host: host})
	}
	for i, file := range files {
		file.PlanID, file.StartTime = r.plan.ID, startTime
		data, err := record.Encode(file, 0)
		if err := errors.Join(err,
			os.WriteFile(filepath.Join(directory, strconv.Itoa(i)+record.Extension), data, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

// buildReport returns the report and its text, after checking its other formats.
func (r *fakeRun) buildReport(t *testing.T) (*Report, string) {
	directory := r.writeRecords(t, time.Unix(1, 0))
	report, err := Build(r.plan, []string{directory})
	if err != nil {
		t.Fatal(err)
	}
	var text, jsonText, plot strings.Builder
	if err := errors.Join(report.WriteText(&text), report.WriteJSON(&jsonText), report.WritePlot(&plot),
		json.Unmarshal([]byte(jsonText.String()), new(any)),
		xml.Unmarshal([]byte(plot.String()), new(struct{}))); err != nil {
		t.Fatal(err)
	}
	return report, text.String()
}

func TestEligibility(t *testing.T) {
	tests := []struct {
		name        string
		change      func(*fakeRun)
		expectedMax time.Duration
	}{
		{"no fault", func(*fakeRun) {}, fleetLatency},
		{"a stall without a fault counts", func(r *fakeRun) { r.stallReplica(10, 20) }, 10 * time.Second},
		{
			"a killed replica is excused until it is current",
			func(r *fakeRun) { r.addOutage(plan.Kill, false); r.stallReplica(10, 40) }, fleetLatency,
		},
		{
			"the wait before a kill counts", func(r *fakeRun) { r.addOutage(plan.Kill, false); r.stallReplica(5, 20) },
			5 * time.Second,
		},
		{
			"a stall after becoming current counts",
			func(r *fakeRun) { r.addOutage(plan.Kill, false); r.stallReplica(20, 26) }, 6 * time.Second,
		},
		{
			"the deadline ends the recovery",
			func(r *fakeRun) { r.addOutage(plan.Isolate, false); r.stallReplica(10, 52) }, 7 * time.Second,
		},
		{
			"a snapshot has a later deadline",
			func(r *fakeRun) { r.addOutage(plan.Kill, true); r.stallReplica(10, 52) }, fleetLatency,
		},
		{
			"a starved replica stays eligible",
			func(r *fakeRun) { r.addOutage(plan.Starve, false); r.stallReplica(10, 15) }, 5 * time.Second,
		},
		{
			"a replica that loses its core stays eligible",
			func(r *fakeRun) { r.addOutage(plan.Steal, false); r.stallReplica(10, 15) }, 5 * time.Second,
		},
		{
			"a replica with other paths stays eligible",
			func(r *fakeRun) { r.addOutage(plan.Cut, false); r.stallReplica(10, 15) }, 5 * time.Second,
		},
		{"a commit that never arrives", func(r *fakeRun) { r.replica.Progress = r.replica.Progress[:100] }, never},
		{"a write that never commits", func(r *fakeRun) { r.writer.Outcomes[500] = record.Outcome{} }, never},
		{"a clock offset is corrected", func(r *fakeRun) {
			r.hosts[1].ClockSamples = []clocksync.Sample{{Offset: time.Second, RoundTrip: time.Millisecond}}
		}, time.Second + fleetLatency},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			run := newFakeRun(t)
			test.change(run)
			report, text := run.buildReport(t)
			// A stall also holds the commits that were in flight when it began.
			latency := report.Total.PublishToFleet
			if (time.Duration(latency.Max)-test.expectedMax).Abs() > fleetLatency ||
				time.Duration(latency.P50) < fleetLatency ||
				report.Passed != (test.expectedMax < freshnessLimit) {
				t.Errorf("expected a maximum of %v in:\n%s", test.expectedMax, text)
			}
		})
	}
}

func TestRefusalsAreCountedBesideTheLatency(t *testing.T) {
	run := newFakeRun(t)
	acceptedCount := len(run.transactions) - 600
	run.transactions = run.transactions[:acceptedCount]
	for i := range run.writer.Outcomes[acceptedCount:] {
		run.writer.Outcomes[acceptedCount+i] = record.Outcome{Omission: record.Refused + record.Omission(i%2)}
	}
	for _, host := range run.hosts {
		for i := range host.Nodes {
			host.Nodes[i].Final = run.replayTransactions(plan.Replica)
		}
	}
	run.plan.Windows[2].MinAcceptedShare = 0.8
	if report, text := run.buildReport(t); report.Passed || !strings.Contains(text, "expected at least 80.00%") {
		t.Errorf("expected a failure for the accepted share in:\n%s", text)
	}
	run.plan.Windows[2].MinAcceptedShare = 0.7
	report, text := run.buildReport(t)
	total := report.Total
	if !report.Passed || total.RefusedCount != 300 || total.UnsentCount != 300 ||
		total.AcceptedShare < 0.7 || total.AcceptedShare > 0.8 ||
		time.Duration(total.PublishToFleet.Max) > 2*fleetLatency {
		t.Errorf("expected a pass with 300 refused and 300 unsent, a quarter of the writes, in:\n%s", text)
	}
}

func TestLatenessCountsFromTheAcknowledgement(t *testing.T) {
	run := newFakeRun(t)
	run.stallReplica(10, 15)
	for i, transaction := range run.transactions {
		acknowledgedAt := transaction.ScheduledAt + commitLatency
		if acknowledgedAt > 9*time.Second {
			run.writer.Outcomes[i].CommitLatency = max(acknowledgedAt, 13*time.Second) - transaction.ScheduledAt
		}
	}
	report, text := run.buildReport(t)
	if total := report.Total; !report.Passed || total.LaterThan1s == 0 || total.PublishToFleet.Max < 5e9 {
		t.Errorf("expected a pass with a maximum of 5 s, 2 s after the acknowledgement, in:\n%s", text)
	}
}

func TestTailIsAttributedToTheStalledHost(t *testing.T) {
	run := newFakeRun(t)
	run.stallReplica(10, 12)
	report, text := run.buildReport(t)
	if hosts := report.Total.TailHosts; len(hosts) != 1 || hosts["host 1"] < report.Total.PublishToFleet.Count/100 {
		t.Errorf("expected 1%% of the commits at host 1 in:\n%s", text)
	}
}

func TestTenthLastReplica(t *testing.T) {
	run := newFakeFleet(t, 13)
	for hostIndex, host := range run.hosts[1:] {
		for i := range host.Nodes[0].Progress {
			host.Nodes[0].Progress[i].At += time.Duration(hostIndex*5%12) * 10 * time.Millisecond
		}
	}
	report, text := run.buildReport(t)
	last, tenthLast := report.Total.PublishToFleet.P99, report.Total.TenthLast.P99
	if time.Duration(last-tenthLast) != 90*time.Millisecond {
		t.Errorf("expected the tenth-last replica 90 ms before the last in:\n%s", text)
	}
}

func TestFloorIncludesThePausesOfEligibleHosts(t *testing.T) {
	const pathDelay = 30 * time.Millisecond // From us-east to us-west.
	for name, test := range map[string]struct {
		hostIndex   int
		pauseSecond time.Duration
		expectedMax time.Duration
	}{
		"the writer": {0, 30, 2 * time.Second}, "a replica": {1, 30, 2 * time.Second},
		"a killed one": {1, 11, pathDelay},
	} {
		run := newFakeRun(t)
		run.addOutage(plan.Kill, false)
		run.hosts[test.hostIndex].Pauses = []realtime.Pause{{Start: test.pauseSecond * time.Second, Duration: 2e9}}
		report, text := run.buildReport(t)
		floor := report.Total.Floor
		if time.Duration(floor.P50) != pathDelay || (time.Duration(floor.Max)-test.expectedMax).Abs() > fleetLatency {
			t.Errorf("%s: expected a floor of %v, and %v at most, in:\n%s", name, pathDelay, test.expectedMax, text)
		}
	}
}

func TestHostUsageOmitsStealFaults(t *testing.T) {
	run := newFakeFleet(t, 3)
	run.addOutage(plan.Steal, false)
	run.hosts[1].Machine[2] = record.MachineUsage{
		All: record.Ticks{Total: 1000, Busy: 700}, OutsideSteals: record.Ticks{Total: 400, Busy: 100, Nice: 20},
	}
	run.hosts[2].Machine[2].OutsideSteals = record.Ticks{Total: 1000, Busy: 400, Hypervisor: 10}
	report, text := run.buildReport(t)
	expected := []HostGroupUsage{
		{"replica hosts without a steal fault", 1, Spread{40, 40}, Spread{40, 40}, Spread{}, Spread{1, 1}},
		{"replica hosts between steal faults", 1, Spread{25, 25}, Spread{20, 20}, Spread{5, 5}, Spread{}},
	}
	if !slices.Equal(report.Total.HostGroups, expected) || report.Total.MachineBusyPercent.Max != 70 {
		t.Errorf("expected %v and a busiest machine at 70%% in:\n%s", expected, text)
	}
}

func TestViolationsAreReported(t *testing.T) {
	for expected, change := range map[string]func(*fakeRun){
		"both acknowledged at index": func(r *fakeRun) { r.writer.Outcomes[9].Index++ },
		"after a higher index": func(r *fakeRun) {
			r.writer.Outcomes[9].Index, r.writer.Outcomes[999].Index = 1000, 10
		},
		"1 indexes belong to no":     func(r *fakeRun) { r.writer.Outcomes[len(r.transactions)-1].Index++ },
		"replica-2: the final state": func(r *fakeRun) { r.replica.Final.Digest.Sum++ },
		"no final digest of":         func(r *fakeRun) { r.replica.Final = nil },
		"no record of replica-2":     func(r *fakeRun) { r.hosts = r.hosts[:1] },
		"host 1 has no clock offset": func(r *fakeRun) { r.hosts[1].SharesClock = false },
		"replica-2: partial scan":    func(r *fakeRun) { r.replica.Checks.WrongAnswers.Addf("partial scan") },
		"replica-2: crashed":         func(r *fakeRun) { r.replica.Failures.Addf("crashed") },
		"version 0, expected found=true and version 7": func(r *fakeRun) {
			r.replica.Samples = []record.Sample{{Key: r.transactions[6].Changes[0].Key, Index: 7, Found: true}}
		},
	} {
		run := newFakeRun(t)
		change(run)
		if report, text := run.buildReport(t); report.Passed || !strings.Contains(text, expected) {
			t.Errorf("expected a failure with %q in:\n%s", expected, text)
		}
	}
}

func TestWriteGapElectionsAndRecovery(t *testing.T) {
	run := newFakeRun(t)
	for i, transaction := range run.transactions {
		if transaction.ScheduledAt > 30*time.Second {
			run.writer.Outcomes[i].CommitLatency = max(commitLatency, 32*time.Second-transaction.ScheduledAt)
		}
	}
	run.hosts[0].Nodes[0].Usage = []record.Usage{{Term: 2}, {Term: 2}, {Term: 3}}
	run.addOutage(plan.Kill, true)
	run.stallReplica(10, 19)
	report, text := run.buildReport(t)
	total := report.Total
	if time.Duration(total.WriteGap).Round(time.Second/2) != 2*time.Second || total.Elections != 1 ||
		len(total.Recoveries) != 1 || total.Recoveries[0].Kind != "snapshot" ||
		total.Recoveries[0].Current.Max != Milliseconds(4*time.Second) {
		t.Errorf("expected a gap of 2 s, one election and a snapshot recovery of 4 s in:\n%s", text)
	}
}

func TestRecordsOfTwoRunsAreRefused(t *testing.T) {
	run := newFakeRun(t)
	_, err := Build(run.plan, []string{run.writeRecords(t, time.Unix(1, 0)), run.writeRecords(t, time.Unix(2, 0))})
	if err == nil {
		t.Error("records with different start times were merged")
	}
}
