package host

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
	"github.com/hulvane/epilog/internal/harness/bench/workload"
	"github.com/hulvane/epilog/internal/model/requestid"
)

const (
	// maxWritesInFlight covers 2 s of the reference load. Further transactions
	// wait, and the wait counts toward their latency.
	maxWritesInFlight = 4096
	// maxOverloadSendDelay is how late a transaction above the rated load may be sent. A host
	// that cannot generate such a load would otherwise delay every later window.
	maxOverloadSendDelay = 250 * time.Millisecond
	// writeAttemptTimeout only guards against a node that hangs. It is long because
	// a retry may be applied twice by a system without request IDs.
	writeAttemptTimeout = 30 * time.Second
	// Retries back off so that thousands of waiting writes do not starve an election of CPU.
	minRetryDelay, maxRetryDelay = 5 * time.Millisecond, 200 * time.Millisecond
)

// writer sends the plan's transactions through the nodes of its own host.
type writer struct {
	plan    *plan.Plan
	clients []driver.Client
	clock   timeline
	// failoverCount selects the current client.
	failoverCount atomic.Uint64
	// requestIDs is the generator of the Go client.
	requestIDs requestid.Generator

	mutex  sync.Mutex
	record record.Writer
}

// runWriter returns an outcome for every scheduled transaction, even if ctx ends early.
func runWriter(ctx context.Context, p *plan.Plan, clients []driver.Client, clock timeline) *record.Writer {
	ctx, cancel := context.WithDeadline(ctx, clock.start.Add(p.End()+plan.WriteDrainTime))
	defer cancel()
	w := &writer{plan: p, clients: clients, clock: clock}
	var inFlight errgroup.Group
	inFlight.SetLimit(maxWritesInFlight)
	windowIndex := 0
	for transaction := range workload.GenerateSchedule(p.Dataset, p.GetPhases()) {
		w.mutex.Lock()
		w.record.Outcomes = append(w.record.Outcomes, record.Outcome{})
		w.mutex.Unlock()
		if !clock.sleepUntil(ctx, transaction.ScheduledAt) {
			continue
		}
		// Each window starts at the voter, so that it does not inherit an earlier failover.
		if current := p.FindWindow(transaction.ScheduledAt); current != windowIndex {
			windowIndex = current
			w.failoverCount.Store(0)
		}
		if p.Windows[windowIndex].Load.IsAboveRated() && clock.now()-transaction.ScheduledAt > maxOverloadSendDelay {
			w.recordOutcome(transaction, record.Outcome{Omission: record.Unsent})
			continue
		}
		inFlight.Go(func() error {
			w.commitTransaction(ctx, transaction)
			return nil
		})
	}
	_ = inFlight.Wait() // Every task returns nil.
	return &w.record
}

// commitTransaction retries with one request ID until an attempt succeeds or ctx ends. Above
// the rated load, a refusal of the first attempt is final.
func (w *writer) commitTransaction(ctx context.Context, transaction workload.Transaction) {
	sendDelay := w.clock.now() - transaction.ScheduledAt
	requestID, ops := w.requestIDs.GenerateID(), BuildOps(w.plan.Dataset, transaction)
	mayBeRefused := w.plan.Windows[w.plan.FindWindow(transaction.ScheduledAt)].Load.IsAboveRated()
	for delay := time.Duration(0); syncutil.Sleep(ctx, delay); delay = min(max(2*delay, minRetryDelay), maxRetryDelay) {
		failoverCount := w.failoverCount.Load()
		attemptContext, cancel := context.WithTimeout(ctx, writeAttemptTimeout)
		index, err := w.clients[failoverCount%uint64(len(w.clients))].Write(attemptContext, requestID, ops)
		outcome := record.Outcome{
			Index: index, SendDelay: sendDelay, CommitLatency: w.clock.now() - transaction.ScheduledAt,
		}
		cancel()
		if mayBeRefused && delay == 0 && errors.Is(err, driver.ErrOverloaded) {
			outcome.Omission = record.Refused
		}
		if err == nil || outcome.Omission != 0 {
			w.recordOutcome(transaction, outcome)
			return
		}
		w.recordFailedAttempt(err)
		if !errors.Is(err, driver.ErrOverloaded) { // Every node would give the same refusal.
			w.failoverCount.CompareAndSwap(failoverCount, failoverCount+1)
		}
	}
}

func (w *writer) recordOutcome(transaction workload.Transaction, outcome record.Outcome) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.record.Outcomes[transaction.Version-1] = outcome
}

func (w *writer) recordFailedAttempt(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.record.FailedAttempts.Addf("%v", err)
}

// BuildOps returns the keys and values of transaction.
func BuildOps(data dataset.Dataset, transaction workload.Transaction) []driver.Op {
	// AppendValue writes one rule past the end before it truncates.
	const spareCapacity = 160
	data = data.WithIncompressible(transaction.IsIncompressible)
	ops := make([]driver.Op, len(transaction.Changes))
	for i, change := range transaction.Changes {
		ops[i].Key = string(data.AppendKey(nil, change.Key))
		if change.ValueSize > 0 {
			buffer := make([]byte, 0, change.ValueSize+spareCapacity)
			ops[i].Value = data.AppendValue(buffer, change.Key, transaction.Version, change.ValueSize)
		}
	}
	return ops
}
