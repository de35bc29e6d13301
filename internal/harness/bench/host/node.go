package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

const (
	// reconnectInterval bounds the error of the time from a restart to serving.
	reconnectInterval = 50 * time.Millisecond
	// requestTimeout exceeds the 3 s for which a read waits for its minimum index.
	requestTimeout = 5 * time.Second
	// finalScanTimeout lets several nodes scan 3 GB each on one shared core.
	finalScanTimeout = 10 * time.Minute
)

// nodeRunner runs one node, applies its faults and observes it.
type nodeRunner struct {
	Config
	node   plan.Node
	client driver.Client
	clock  timeline
	// process is nil while a fault has the node stopped.
	process atomic.Pointer[process]
	// servedIndex is the newest observed index, or 0 while the node does not serve.
	servedIndex atomic.Uint64
	// cgroup is "" unless the node has a memory limit.
	cgroup memoryCgroup

	mutex  sync.Mutex
	record record.Node
}

func newNodeRunner(config Config, node plan.Node, clock timeline) *nodeRunner {
	runner := &nodeRunner{Config: config, node: node, client: config.System.Connect(node), clock: clock}
	runner.record = record.Node{Name: node.Name, RoundTrips: map[string]time.Duration{}}
	for range config.Plan.Windows {
		runner.record.Usage = append(runner.record.Usage, record.Usage{Counters: map[driver.Counter]uint64{}})
	}
	return runner
}

// run returns when ctx ends, and leaves the node running for finish.
func (r *nodeRunner) run(ctx context.Context) {
	r.limitMemory()
	r.startNode()
	var tasks sync.WaitGroup
	tasks.Go(func() { r.applyFaults(ctx) })
	tasks.Go(func() { r.observeProgress(ctx) })
	tasks.Go(func() { r.sampleUsage(ctx) })
	tasks.Go(func() { newReader(r, checkStream).runChecks(ctx) })
	if r.node.HasReadLoad {
		tasks.Go(func() { newReader(r, loadStream).runLoad(ctx) })
	}
	tasks.Wait()
}

// finish scans the node's final state, stops the node and returns its record.
func (r *nodeRunner) finish(ctx context.Context) record.Node {
	ctx, cancel := context.WithTimeout(ctx, finalScanTimeout)
	defer cancel()
	final := new(record.FinalState)
	prefixes := []string{""}
	if r.node.Role.IsScoped() {
		prefixes = r.Plan.Dataset.ListScopePrefixes()
	}
	var err error
	for i := 0; i < len(prefixes) && err == nil; i++ {
		previousIndex := final.Index
		final.Index, err = r.client.Scan(ctx, prefixes[i], 0, func(key string, value []byte) {
			final.Digest.AddItem([]byte(key), value)
		})
		if err == nil && i > 0 && final.Index != previousIndex {
			// The node is still catching up. A digest of prefixes at two indexes would match no state.
			*final, i = record.FinalState{}, -1
		}
	}
	r.client.Close()
	r.stopNode()
	r.cgroup.remove()
	switch {
	case err == nil:
		r.record.Final = final
	case errors.Is(err, errors.ErrUnsupported):
		r.record.ScanUnsupported = true
	default:
		r.reportFailure(fmt.Errorf("scan final state: %w", err))
	}
	slices.SortFunc(r.record.Samples, func(a, b record.Sample) int { return cmp.Compare(a.Index, b.Index) })
	return r.record
}

func (r *nodeRunner) startNode() {
	started, err := startProcess(r.System.BuildCommand(r.node), r.GetNodeDirectory(r.node), r.reportFailure)
	if err == nil {
		err = r.cgroup.addProcess(started.Pid)
	}
	if err != nil {
		r.reportFailure(err)
	}
	r.process.Store(started)
}

func (r *nodeRunner) stopNode() {
	if running := r.process.Swap(nil); running != nil {
		running.kill()
	}
}

func (r *nodeRunner) updateRecord(update func(*record.Node)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.record)
}

// updateUsage changes the usage of the window that contains at, if any does.
func (r *nodeRunner) updateUsage(at time.Duration, update func(*record.Usage)) {
	if windowIndex := r.Plan.FindWindow(at); windowIndex < len(r.Plan.Windows) {
		r.updateRecord(func(node *record.Node) { update(&node.Usage[windowIndex]) })
	}
}

func (r *nodeRunner) reportFailure(err error) {
	r.Logger.Error("node failure", "node", r.node.Name, "error", err)
	r.updateRecord(func(node *record.Node) { node.Failures.Addf("at %.1f s: %v", r.clock.now().Seconds(), err) })
}

func (r *nodeRunner) reportWrongAnswer(err error) {
	r.updateRecord(func(node *record.Node) {
		node.Checks.WrongAnswers.Addf("at %.1f s: %v", r.clock.now().Seconds(), err)
	})
}

// observeProgress records when the node first serves each index.
func (r *nodeRunner) observeProgress(ctx context.Context) {
	for syncutil.Sleep(ctx, reconnectInterval) {
		// A failure shows in the record as missing progress.
		_ = r.client.WatchProgress(ctx, func(index uint64) {
			event := record.Progress{At: r.clock.now(), Index: index}
			if previous := r.servedIndex.Swap(index); index > previous {
				r.updateRecord(func(node *record.Node) { node.Progress = append(node.Progress, event) })
			} else if index < previous {
				r.reportWrongAnswer(fmt.Errorf("the served index fell from %d to %d", previous, index))
			}
		})
		r.servedIndex.Store(0)
	}
}

// takeLeadership moves the leader to this voter during the startup time, so
// that runs do not differ by which voter won the first election.
func (r *nodeRunner) takeLeadership(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, r.clock.start.Add(r.Plan.StartupTime))
	defer cancel()
	taker, canTake := r.client.(driver.LeadershipTaker)
	for canTake && syncutil.Sleep(ctx, time.Second) {
		if status, err := r.getStatus(ctx); err == nil && !status.IsLeader {
			_ = taker.TakeLeadership(ctx) // It is retried, and the report names the leaders.
		}
	}
}
