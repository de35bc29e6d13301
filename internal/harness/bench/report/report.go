// Package report merges the record files of one run, checks every recorded
// answer against the history, and computes the benchmark's figures.
//
// Build needs only the plan and the records, so it runs after the hosts have stopped and
// adds no load to the measurement.
package report

import (
	"math"
	"strconv"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// never is the time of an event that did not happen, and the latency up to it.
const never = time.Duration(math.MaxInt64)

// Milliseconds is a duration that appears in milliseconds, or as "never".
type Milliseconds time.Duration

func (m Milliseconds) String() string {
	if time.Duration(m) == never {
		return "never"
	}
	precision := 1
	if time.Duration(m).Abs() < 10*time.Millisecond {
		precision = 2
	}
	return strconv.FormatFloat(float64(m)/float64(time.Millisecond), 'f', precision, 64)
}

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if time.Duration(m) == never {
		return strconv.AppendQuote(nil, m.String()), nil
	}
	return []byte(m.String()), nil
}

// Report holds the figures of one run.
type Report struct {
	plan.Settings
	HostCount     int `json:"host_count"`
	VoterCount    int `json:"voter_count"`
	ReplicaCount  int `json:"replica_count"`
	FollowerCount int `json:"follower_count,omitempty"`
	// Notes say how the run differs from the reference scenario.
	Notes            []string `json:"notes,omitempty"`
	CompressionRatio float64  `json:"compression_ratio"`
	// Passed is set if no record is missing, no answer is wrong, no node failed, every window accepted
	// its plan.Window.MinAcceptedShare, and no measured commit was later than 3 s at an eligible replica.
	Passed       bool         `json:"passed"`
	Verification Verification `json:"verification"`
	Accuracy     Accuracy     `json:"accuracy"`
	// Total covers all of Windows, which excludes startup and warm-up.
	Total   Window   `json:"total"`
	Windows []Window `json:"windows"`

	plan *plan.Plan
	// timeline holds the publish-to-fleet latency of each second of the run.
	timeline []Distribution
}

// Verification says what was checked and what was wrong.
type Verification struct {
	record.Checks
	// SampleCount counts the answers compared with the history at their index.
	SampleCount int `json:"sample_count"`
	// OperationIndexCount counts the indexes without an acknowledgement that are attributed to operations.
	OperationIndexCount uint64          `json:"operation_index_count,omitempty"`
	EqualDigestCount    int             `json:"equal_digest_count"`
	MissingRecords      record.Messages `json:"missing_records"`
	Failures            record.Messages `json:"failures"`
	// RetriedWrites are failed attempts, which cost latency but are not wrong.
	RetriedWrites record.Messages `json:"retried_writes"`
}

// Accuracy holds the worst value among the hosts; see clocksync.Estimate.
type Accuracy struct {
	ClockErrorBound Milliseconds `json:"clock_error_bound_ms"`
	ClockResidual   Milliseconds `json:"clock_residual_ms"`
	ClockDriftPPM   float64      `json:"clock_drift_ppm"`
	// Resolution is the most by which rounding overstates a latency.
	Resolution Milliseconds `json:"resolution_ms"`
	// ObserverCores is the benchmark's own CPU use on each host, without its Steal faults.
	ObserverCores Spread `json:"observer_cores"`
	// PauseMeterCount is the number of hosts that measured their pauses.
	PauseMeterCount int           `json:"pause_meter_count"`
	LongestPause    Milliseconds  `json:"longest_pause_ms"`
	Probe           ProbeAccuracy `json:"probe"`
}

// Window holds the figures for the transactions scheduled in a period.
type Window struct {
	Name             string  `json:"name"`
	Seconds          float64 `json:"seconds"`
	ChangesPerSecond float64 `json:"changes_per_second"`
	Latency
	Breakdown
	Cost
	Recoveries []Recovery `json:"recoveries,omitempty"`
	Sites
	Admission
	Steps []Step `json:"steps,omitempty"`
}

// Build computes the report from the record files in or under recordPaths.
func Build(p *plan.Plan, recordPaths []string) (*Report, error) {
	report := &Report{
		Settings: p.Settings, HostCount: len(p.Hosts), VoterCount: len(p.GetVoters()),
		FollowerCount:    len(p.FilterNodes(func(node plan.Node) bool { return node.Role.IsFollower() })),
		CompressionRatio: p.Dataset.MeasureCompressionRatio(), plan: p,
	}
	report.ReplicaCount = len(p.Nodes) - report.VoterCount - report.FollowerCount
	hosts, writer, err := loadRecords(p, recordPaths, &report.Verification.MissingRecords)
	if err != nil {
		return nil, err
	}
	history, err := buildHistory(p, writer)
	if err != nil {
		return nil, err
	}
	nodes := report.collectNodes(hosts)
	report.Verification.RetriedWrites = writer.FailedAttempts
	report.Verification.verifyRun(history, nodes)
	report.addNotes(nodes)
	report.checkDiskLimit(nodes)
	for _, node := range nodes {
		node.findRecoveries(p, history)
	}
	analysis := analysis{plan: p, history: history, nodes: nodes, compressionRatio: report.CompressionRatio}
	report.Accuracy.Probe = analysis.summarizeProbeAccuracy()
	analysis.computeArrivals()
	analysis.blockEnds = analysis.findBlockEnds()
	analysis.writeGaps = analysis.findWriteGaps()

	var measured []int
	for i, window := range p.Windows {
		if !window.WarmUp {
			measured = append(measured, i)
			summary := analysis.summarizeWindows(window.Name, []int{i})
			report.Windows = append(report.Windows, summary)
			if summary.AcceptedShare < window.MinAcceptedShare {
				report.Verification.Failures.Addf("window %q accepted %.2f%% of its load, expected at least %.2f%%",
					window.Name, 100*summary.AcceptedShare, 100*window.MinAcceptedShare)
			}
		}
	}
	report.Total = analysis.summarizeWindows("total", measured)
	report.timeline = analysis.summarizePeriods(history.transactions, time.Second)
	verification := &report.Verification
	report.Passed = report.Total.LaterThan3s == 0 &&
		verification.WrongAnswers.Count+verification.MissingRecords.Count+verification.Failures.Count == 0
	return report, nil
}

// analysis holds a run's observations on the writer's clock.
type analysis struct {
	plan             *plan.Plan
	history          *history
	nodes            []*node
	compressionRatio float64
	// arrivals is indexed by a transaction's rank.
	arrivals       []fleetArrival
	regions, roles []*groupArrivals
	writeGaps      []time.Duration
	// phases has one element for each role, and the last is for all replicas and followers together.
	phases []*phase
	// blockEnds holds, by rank, when the last transaction of the same block was sent.
	blockEnds []time.Duration
}

func (a *analysis) summarizeWindows(name string, windowIndexes []int) Window {
	window := Window{Name: name}
	var transactions []*transaction
	for _, i := range windowIndexes {
		planned := a.plan.Windows[i]
		window.Seconds += planned.Duration.Seconds()
		transactions = append(transactions, a.history.getScheduledBetween(planned.Start, planned.End())...)
	}
	for _, transaction := range transactions {
		window.ChangesPerSecond += float64(len(transaction.Changes)) / window.Seconds
	}
	window.Latency = a.summarizeLatency(transactions, windowIndexes)
	window.Breakdown = a.summarizeBreakdown(transactions, windowIndexes, window.Latency)
	window.Cost = a.summarizeCost(windowIndexes)
	window.Recoveries = a.summarizeRecoveries(windowIndexes)
	window.Sites = a.summarizeSites(transactions, windowIndexes)
	window.Admission = a.summarizeAdmission(windowIndexes)
	window.Steps = a.listSteps(windowIndexes)
	return window
}
