package store

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/kv"
)

const (
	// progressInterval spaces batches without events. It costs 10,000 quiet
	// watchers 10,000 wakeups per second.
	progressInterval = time.Second
	// A batch ends with the block that takes it past maxBatchSize bytes.
	maxBatchSize = 1 << 20
	// A watcher that is fewer blocks behind reads them from the cache, instead of
	// asking the layers which ones it can skip.
	minSkippedBlockCount = 8
)

// WatchOptions selects the events of a Watcher.
type WatchOptions struct {
	Range kv.Range
	// FromIndex is the first index delivered. It may be in the future.
	FromIndex uint64
	// ToIndex, if not 0, is the last index delivered. Once Next has reported it as
	// progress, it returns at once and without events.
	ToIndex uint64
	// Detailed fills Event.Changes. It reaches back only as far as AcquireAt.
	Detailed bool
}

// Watcher reads transactions from the log at its own pace. It is not safe for
// concurrent use, and must be closed.
type Watcher struct {
	store   *Store
	options WatchOptions
	// position is the last block that was read. Its Hash is not maintained.
	position block.Position
	// reportedIndex was returned at reportedAt.
	reportedIndex uint64
	reportedAt    time.Time
	// hasReachedHead is set once a batch has ended at the newest block.
	hasReachedHead bool
	lease          eventLease
	// subscription is nil before the first Next.
	subscription *subscription
}

// Watch returns a Watcher, or ErrCompacted if the log no longer has options.FromIndex.
func (s *Store) Watch(options WatchOptions) (*Watcher, error) {
	options.FromIndex, options.Range = max(options.FromIndex, block.Origin.Index+1), cloneRange(options.Range)
	options.ToIndex = cmp.Or(options.ToIndex, math.MaxUint64)
	w := &Watcher{store: s, options: options, reportedAt: time.Now()}
	err := s.useGeneration(func(g *generation) error {
		if w.position = g.view.Load().position; options.FromIndex > w.position.Index {
			return nil
		}
		sequence, err := g.log.FindIndex(options.FromIndex)
		w.position.Sequence, w.position.Index = sequence-1, options.FromIndex-1
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("watch from index %d: %w", options.FromIndex, err)
	}
	return w, nil
}

// Next blocks until it can return the next events, in index order. Every event
// up to progressIndex has then been returned; that also holds with an error.
//
// It returns no events when it first reaches the newest block, and afterwards
// at most once per second if only progressIndex advanced. It returns
// ErrCompacted rather than skip an event. After ctx.Err() it may be called again.
func (w *Watcher) Next(ctx context.Context) (events []Event, progressIndex uint64, err error) {
	return w.NextUntil(ctx, ctx)
}

// NextUntil is Next, but stops waiting when waitContext ends. Only ctx ends a replay
// of the log, which the next call would have to start again.
func (w *Watcher) NextUntil(ctx, waitContext context.Context) (events []Event, progressIndex uint64, err error) {
	w.lease.release()
	w.lease = eventLease{budget: w.store.eventBudget, waitContext: waitContext}
	if events, err = w.waitForBatch(ctx, waitContext); len(events) == 0 {
		w.lease.release()
	}
	return events, min(w.position.Index, w.options.ToIndex), err
}

// Close ends the watch. It gives the memory budget of the last events to other
// watchers, as the next call of Next would.
func (w *Watcher) Close() {
	w.lease.release()
	w.endSubscription()
}

func (w *Watcher) endSubscription() {
	if w.subscription != nil {
		w.subscription.removeWatcher()
		w.subscription = nil
	}
}

func (w *Watcher) isFinished() bool { return w.position.Index >= w.options.ToIndex }

func (w *Watcher) waitForBatch(ctx, waitContext context.Context) ([]Event, error) {
	for {
		g, start := w.store.generation.Load(), w.position
		if w.subscription == nil || w.subscription.hub != g.hub {
			w.endSubscription()
			w.subscription = g.addWatcher(w.options.Range)
		}
		head := g.view.Load().position
		events, err := w.readEvents(ctx, g, head)
		if g.isClosed() || g != w.store.generation.Load() {
			// The batch may mix two generations, so it is read again.
			if w.position = start; g == w.store.generation.Load() {
				return nil, ErrClosed
			}
			continue
		}
		isAtHead := w.position.Sequence >= head.Sequence
		hasProgress := w.position.Index > w.reportedIndex && time.Since(w.reportedAt) >= progressInterval
		if len(events) > 0 || err == nil && (hasProgress || w.isFinished() || isAtHead && !w.hasReachedHead) {
			w.reportedIndex, w.reportedAt, w.hasReachedHead = w.position.Index, time.Now(), w.hasReachedHead || isAtHead
			return events, nil // The next call meets any error again.
		}
		if err == nil {
			err = waitContext.Err()
		}
		if err != nil {
			return nil, err
		}
		if isAtHead {
			w.subscription.waitForMatch(waitContext, w.position.Sequence, g.closed)
		}
	}
}

// readEvents advances w.position by a bounded number of whole blocks, up to head.
func (w *Watcher) readEvents(ctx context.Context, g *generation, head block.Position) (events []Event, err error) {
	const maxBlocksPerBatch = 256
	if head.History != w.position.History {
		return nil, fmt.Errorf("history %d replaced history %d: %w", head.History, w.position.History, ErrCompacted)
	}
	if head.Index <= max(w.position.Index, w.options.FromIndex-1) {
		w.position = head // No block in between matters, even if it was trimmed.
	}
	if isCovered := g.skipBlocks(w.subscription, &w.position); !isCovered && w.position.Sequence+minSkippedBlockCount < head.Sequence {
		// The last block without a change is still read, to learn its index.
		lastUnchanged := min(head.Sequence, g.view.Load().findPossibleChange(w.options.Range, w.position.Sequence+1)-1)
		w.position.Sequence = max(w.position.Sequence+1, lastUnchanged) - 1
	}
	for size, count := 0, 0; size < maxBatchSize && count < maxBlocksPerBatch && w.position.Sequence < head.Sequence && !w.isFinished(); count++ {
		source, err := g.loadBlock(w.position.Sequence + 1)
		if err != nil {
			return events, err
		}
		previousCount := len(events)
		for i := range source.Transactions {
			event, err := w.buildEvent(ctx, g, source, &source.Transactions[i])
			if err != nil {
				return events[:previousCount], err
			}
			if len(event.Ops) > 0 {
				events, size = append(events, event), size+estimateEventSize(&event)
			}
		}
		w.position = source.position
		g.skipBlocks(w.subscription, &w.position)
	}
	return events, nil
}

// findPossibleChange returns the first block, from sequence on, that may have an
// operation on the user keys in keys. The layers rule out blocks between the base and v.
func (v *View) findPossibleChange(keys kv.Range, sequence uint64) uint64 {
	if sequence <= v.base.oldest.Sequence {
		return sequence
	}
	defer v.Release()
	for i, layer := range slices.Backward(v.layers) {
		if endsEarlier := i > 0 && v.layers[i-1].firstSequence < sequence; !endsEarlier && layer.MayChange(kv.User, keys) {
			return max(sequence, layer.firstSequence)
		}
	}
	return max(sequence, v.position.Sequence+1)
}

func estimateEventSize(event *Event) int {
	size := estimateDecodedSize(kv.SumSizes(event.Ops), len(event.Ops))
	for i := range event.Changes {
		size += event.Changes[i].estimateSize()
	}
	return size
}

// buildEvent returns an event without Ops if transaction does not concern the watcher.
func (w *Watcher) buildEvent(ctx context.Context, g *generation, source *decodedBlock, transaction *block.Transaction) (event Event, err error) {
	if !transaction.Modifies || transaction.Index < w.options.FromIndex || transaction.Index > w.options.ToIndex {
		return event, nil
	}
	event = Event{
		Index: transaction.Index, Time: source.time, RequestID: transaction.RequestID, Author: transaction.Author,
		Message: transaction.Message, Override: transaction.Override, Ops: selectOps(transaction.Ops, w.options.Range),
	}
	if transaction.Staged != nil {
		staged, err := w.store.loadStagedOps(ctx, g, source.position.Sequence, transaction, w.options.Range, &w.lease)
		if err != nil {
			return event, err
		}
		event.Ops = append(staged, event.Ops...)
	}
	if w.options.Detailed && len(event.Ops) > 0 {
		event.Changes, err = w.store.describeChanges(ctx, &event, w.options.Range, &w.lease)
	}
	return event, err
}
