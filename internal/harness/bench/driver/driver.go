// Package driver is the interface between the benchmark and a system under test.
//
// A System starts the nodes of a Deployment, and a Client talks to one of them. Each
// program passes its drivers to package command in a Registry. The benchmark uses only
// these interfaces, so every system gets the same load and the same checks.
package driver

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// Deployment locates a plan's files on one host. All paths are absolute.
type Deployment struct {
	Plan          *plan.Plan
	PlanDirectory string
	// BinaryDirectory holds the server programs.
	BinaryDirectory string
	// WorkDirectory holds a directory for each of the host's nodes.
	WorkDirectory string
}

// GetNodeDirectory returns the directory for a node's configuration and log.
func (d Deployment) GetNodeDirectory(node plan.Node) string {
	return filepath.Join(d.WorkDirectory, node.Name)
}

// GetDataDirectory returns the directory for a node's replicated state, which a fault may empty.
func (d Deployment) GetDataDirectory(node plan.Node) string {
	return filepath.Join(d.GetNodeDirectory(node), "data")
}

// Registry maps each value of plan.Settings.System to its constructor.
type Registry map[string]func(Deployment) System

// System deploys one kind of server.
type System interface {
	// PreparePlan adds the files that all hosts share to the plan directory.
	PreparePlan(ctx context.Context) error
	// Preload configures one host's nodes and gives them the initial data. Their
	// data directories exist and are empty.
	Preload(ctx context.Context, nodes []plan.Node) error
	// BuildCommand returns the command that starts or restarts a node.
	BuildCommand(node plan.Node) *exec.Cmd
	// Connect returns a client of a node on this host, which need not be running.
	Connect(node plan.Node) Client
	// GetGuarantees says which answers the benchmark may treat as wrong.
	GetGuarantees() Guarantees
}

// Administrator is a System that has followers and operations.
type Administrator interface {
	// EnrollFollower gives a follower what it needs to start. The cluster is running. It is safe to
	// repeat, but not to call concurrently.
	EnrollFollower(ctx context.Context, node plan.Node) error
	// RunOperation runs operation through a voter on this host. It calls timeStep for each step, with a
	// function that runs that step.
	RunOperation(ctx context.Context, voter plan.Node, operation plan.Operation, timeStep StepTimer) error
}

// StepTimer calls run, records its duration under name, and returns its error.
type StepTimer func(name string, run func() error) error

// Guarantees are the promises in which the systems differ.
type Guarantees struct {
	// AtomicReads is set if reads see whole transactions and report their exact index.
	AtomicReads bool `json:"atomic_reads"`
	// ExactlyOnce is set if each transaction adds exactly 1 to the index, however often it is retried.
	ExactlyOnce bool `json:"exactly_once"`
	// MinIndex is set if Read and Scan honor minIndex, and if Scan is atomic and
	// costs only as much as its result.
	MinIndex bool `json:"min_index"`
}

// Op puts Value, or deletes Key if Value is nil.
type Op struct {
	Key   string
	Value []byte
}

// ErrWrongAnswer marks an error of a Client as a violation instead of a refusal.
var ErrWrongAnswer = errors.New("wrong answer")

// ErrOverloaded marks a write that the system refused because of its load, and did not apply.
var ErrOverloaded = errors.New("refused as overloaded")

// Client talks to one node, never retries, and is safe for concurrent use. An
// index is the system's own position in its order of writes. In the result of a
// read, values[i] belongs to keys[i] and is nil if that key is absent.
type Client interface {
	// Write returns the index from which a node serves all of ops.
	Write(ctx context.Context, requestID string, ops []Op) (index uint64, err error)
	// WatchProgress reports the index that the node serves, at once and whenever
	// it grows, until it fails.
	WatchProgress(ctx context.Context, report func(index uint64)) error
	// GetValues reads keys by the cheapest path, not necessarily at one index.
	GetValues(ctx context.Context, keys []string) (values [][]byte, err error)
	// Read reads keys at one index.
	Read(ctx context.Context, keys []string, minIndex uint64) (values [][]byte, index uint64, err error)
	// Scan visits the items under prefix in any order. It returns
	// errors.ErrUnsupported if the node cannot read its own copy without the others.
	Scan(
		ctx context.Context, prefix string, minIndex uint64, visit func(key string, value []byte),
	) (index uint64, err error)
	GetStatus(ctx context.Context) (Status, error)
	Close()
}

// LeadershipTaker is a Client that can make its voter the leader. The other
// systems place their leader by themselves.
type LeadershipTaker interface {
	TakeLeadership(ctx context.Context) error
}

// PollProgress implements Client.WatchProgress with empty reads. Its precision
// suffices for a voter, whose progress is not part of any latency.
func PollProgress(ctx context.Context, client Client, report func(index uint64)) error {
	const pollInterval = 200 * time.Millisecond
	var highestIndex uint64
	for ; ; time.Sleep(pollInterval) {
		_, index, err := client.Read(ctx, nil, 0)
		if err != nil {
			return err
		}
		highestIndex = max(highestIndex, index)
		report(highestIndex)
	}
}

// Counter names a number that only grows during the life of a process.
type Counter string

// The counters that the report uses. A system reports those that it has.
const (
	BytesSent          Counter = "bytes_sent"
	BytesReceived      Counter = "bytes_received"
	PacketsReceived    Counter = "packets_received"
	LogBytes           Counter = "log_bytes"
	BytesServed        Counter = "bytes_served"
	SnapshotsInstalled Counter = "snapshots_installed"
	Checkpoints        Counter = "checkpoints"
	Suspicions         Counter = "suspicions"
	DeclaredDead       Counter = "declared_dead"
	// SnapshotPermilleServed counts served chunks, in thousandths of their snapshot.
	SnapshotPermilleServed Counter = "snapshot_permille_served"
)

// Status is what a node reports about itself.
type Status struct {
	IsLeader bool
	Term     uint64
	// DeadMemberCount is the number of peers that the node now believes dead.
	DeadMemberCount int
	Counters        map[Counter]uint64
	Parents         []Parent
	// Admission is nil except on the leader of an Epilog cluster.
	Admission *apitypes.Admission
}

// Parent is a node from which another receives the log, with the measured path to it.
type Parent struct {
	Region    string
	RoundTrip time.Duration
	Loss      float64
}
