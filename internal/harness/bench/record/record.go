// Package record defines what hosts observe during a run, and the compact files
// that carry it to the report. Times count from the start of the run on the
// clock of the host that took them.
package record

import (
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/clocksync"
	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/realtime"
)

// Extension ends the name of every record file.
const Extension = ".record"

// UsageInterval is the time between two samples of a node's process and status.
const UsageInterval = time.Second

// File holds either one host's observations or the writer's.
type File struct {
	PlanID string `json:"plan_id"`
	// StartTime distinguishes the runs of one plan.
	StartTime time.Time `json:"start_time"`
	Host      *Host     `json:"host,omitempty"`
	Writer    *Writer   `json:"writer,omitempty"`
}

// Host is what one host observed.
type Host struct {
	Index        int                `json:"index"`
	ClockSamples []clocksync.Sample `json:"clock_samples,omitempty"`
	// SharesClock is set if the host has the writer's clock.
	SharesClock bool `json:"shares_clock,omitempty"`
	// ObserverCPU is the CPU time of the benchmark's own process.
	ObserverCPU time.Duration `json:"observer_cpu"`
	// CoreCount is the number of cores that this process may use, each of which a Steal fault takes.
	CoreCount int `json:"core_count"`
	// Machine has one element for each window of the plan.
	Machine []MachineUsage `json:"machine"`
	// Loads has one element for each LoadInterval, from time 0.
	Loads []Load `json:"-"`
	// Pauses ascend in Start. There are none unless HasPauseMeter is set.
	Pauses        []realtime.Pause `json:"-"`
	HasPauseMeter bool             `json:"has_pause_meter,omitempty"`
	// ProbeDelays and ProbeMeasuredCount are those of probe.Result. There are none unless the host received datagrams.
	ProbeDelays        []time.Duration `json:"-"`
	ProbeMeasuredCount int             `json:"probe_measured_count,omitempty"`
	// ProbeCPU is the CPU time of the probe's process.
	ProbeCPU time.Duration `json:"probe_cpu,omitempty"`
	// Resolution is set by Encode. Progress times are rounded up to a multiple of it.
	Resolution time.Duration `json:"resolution"`
	Nodes      []Node        `json:"nodes"`
}

// Node is what a host observed of one node.
type Node struct {
	Name string `json:"name"`
	// Progress ascends in At. Its Index may fall after a restart.
	Progress []Progress `json:"-"`
	// Samples is a uniform sample of the reads that reported an index.
	Samples []Sample `json:"-"`
	Outages []Outage `json:"outages,omitempty"`
	// Usage has one element for each window of the plan.
	Usage []Usage `json:"usage"`
	// Admissions has a sample for each UsageInterval in which the node led.
	Admissions []AdmissionSample `json:"admissions,omitempty"`
	// RoundTrips holds the node's last measurement to a parent in each region.
	RoundTrips map[string]time.Duration `json:"round_trips,omitempty"`
	Checks     Checks                   `json:"checks"`
	// Failures are crashes, and steps of the plan that the host could not take.
	Failures Messages `json:"failures,omitzero"`
	// Final is nil if the node could not be scanned after the run.
	Final *FinalState `json:"final,omitempty"`
	// ScanUnsupported is set if that is a limit of the system, not a failure.
	ScanUnsupported bool `json:"scan_unsupported,omitempty"`
	// MemoryLimitError says why the host could not enforce the plan's memory limit.
	MemoryLimitError string `json:"memory_limit_error,omitempty"`
}

// Progress says that a node served Index at time At.
type Progress struct {
	At    time.Duration
	Index uint64
}

// Sample is the answer for one key at one index.
type Sample struct {
	Key   dataset.KeyID
	Index uint64
	Found bool
	// Version is 0 unless Found.
	Version uint64
}

// Outage is a fault as it was applied to one node.
type Outage struct {
	Action  plan.Action   `json:"action"`
	Start   time.Duration `json:"start"`
	End     time.Duration `json:"end"`
	Emptied bool          `json:"emptied,omitempty"`
}

// Usage is one node's cost and activity in one window.
type Usage struct {
	// Uptime is the period that CPU and Counters cover.
	Uptime          time.Duration             `json:"uptime"`
	CPU             time.Duration             `json:"cpu"`
	Counters        map[driver.Counter]uint64 `json:"counters,omitempty"`
	PeakMemoryMiB   int64                     `json:"peak_memory_mib"`
	PeakDiskMiB     int64                     `json:"peak_disk_mib"`
	Term            uint64                    `json:"term"`
	WasLeader       bool                      `json:"was_leader,omitempty"`
	DeadMemberCount int                       `json:"dead_member_count,omitempty"`
	// SystemCPU is the part of CPU that the process spent in the kernel.
	SystemCPU time.Duration `json:"system_cpu"`
	// PeakCgroupMiB includes the page cache. It is 0 without a memory limit.
	PeakCgroupMiB int64 `json:"peak_cgroup_mib,omitempty"`
	// WrittenBytes is what the process has sent to a block device.
	WrittenBytes int64 `json:"written_bytes,omitempty"`
	// LossPermille is the sum of LossSampleCount measurements of paths to parents.
	LossPermille    int `json:"loss_permille,omitempty"`
	LossSampleCount int `json:"loss_sample_count,omitempty"`
	// ReadLatency counts each read of the read load once.
	ReadLatency     Histogram `json:"read_latency,omitempty"`
	FailedReadCount uint64    `json:"failed_read_count,omitempty"`
}

// Checks counts the answers that a host validated by itself.
type Checks struct {
	ValueCount    uint64 `json:"value_count"`
	MinIndexCount uint64 `json:"min_index_count"`
	RuleSetCount  uint64 `json:"rule_set_count"`
	// RefusalCount counts the checking requests that got no answer.
	RefusalCount uint64   `json:"refusal_count"`
	WrongAnswers Messages `json:"wrong_answers,omitzero"`
}

// FinalState is the result of a full scan after the last write.
type FinalState struct {
	Index  uint64         `json:"index"`
	Digest dataset.Digest `json:"digest"`
}

// Writer is what the writer observed.
type Writer struct {
	Guarantees driver.Guarantees `json:"guarantees"`
	// Outcomes has one element for each scheduled transaction, in order.
	Outcomes []Outcome `json:"-"`
	// FailedAttempts were retried.
	FailedAttempts Messages `json:"failed_attempts,omitzero"`
	// Steps are those of the plan's operations, in order.
	Steps []Step `json:"steps,omitempty"`
}

// Step is one timed command of a plan.Operation.
type Step struct {
	// OperationIndex is an index of Plan.Operations.
	OperationIndex int           `json:"operation_index"`
	Name           string        `json:"name"`
	Start          time.Duration `json:"start"`
	End            time.Duration `json:"end"`
	// HasFailed is set if the command did not succeed, so that it may or may not have committed.
	HasFailed bool `json:"failed,omitempty"`
}

// Outcome is the result of one transaction. Its durations count from the scheduled time.
type Outcome struct {
	// Index is 0 if the transaction was never acknowledged.
	Index         uint64
	SendDelay     time.Duration
	CommitLatency time.Duration
	// Omission is 0 unless the transaction was certainly not applied.
	Omission Omission
}

// Omission is why a transaction above the rated load was not applied.
type Omission uint8

const (
	// Refused is an answer of the system.
	Refused Omission = 1 + iota
	// Unsent means that the writer had fallen behind its schedule.
	Unsent
)
