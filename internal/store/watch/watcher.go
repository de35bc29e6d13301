package watch

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/blocklog"
	"github.com/hulvane/epilog/internal/store/overlay"
)

const (
	// progressInterval spaces batches without events. It costs 10,000 quiet
	// watchers 10,000 wakeups per second.
	progressInterval = time.Second
	// A batch keeps the whole blocks of its events in memory. It ends with the block that takes the
	// events past maxBatchSize bytes, with a replayed block, or after reading maxBatchBlockCount.
	maxBatchSize, maxBatchBlockCount = 1 << 20, 256
	// opOverhead approximates the memory of a decoded operation without its bytes.
	opOverhead = 128
	// A watcher that is fewer blocks behind reads them from the cache, instead of
	// asking the store which ones it can skip.
	minSkippedBlockCount = 8
)

// Options selects the events of a Watcher.
type Options struct {
	Range kv.Range
	// FromIndex is the first index delivered. It may be in the future.
	FromIndex uint64
	// ToIndex, if not 0, is the last index delivered. Once Next has reported it as
	// progress, it returns at once and without events.
	ToIndex uint64
	// Site selects the state whose changes are delivered. The zero value selects the base.
	Site overlay.Site
}

// Watcher reads transactions from the log at its own pace. It is not safe for
// concurrent use, and must be closed.
type Watcher struct {
	store   Store
	options Options
	// position is the last block that was read. Its Hash is not maintained.
	position block.Position
	// reportedIndex was returned at reportedAt.
	reportedIndex uint64
	reportedAt    time.Time
	// hasReachedHead is set once a batch has ended at the newest block.
	hasReachedHead bool
	// subscription is nil before the first Next.
	subscription *subscription
}

// Open returns a Watcher, or blocklog.ErrCompacted if the log no longer has options.FromIndex.
func Open(store Store, options Options) (*Watcher, error) {
	options.FromIndex, options.Range = max(options.FromIndex, block.Origin.Index+1), cloneRange(options.Range)
	options.ToIndex = cmp.Or(options.ToIndex, math.MaxUint64)
	w := &Watcher{store: store, options: options, reportedAt: time.Now()}
	if err := w.useHub(w.findStart); err != nil {
		return nil, fmt.Errorf("watch from index %d: %w", options.FromIndex, err)
	}
	return w, nil
}

func (w *Watcher) findStart(hub *Hub) error {
	w.position, _ = hub.log.GetHead()
	if w.options.FromIndex > w.position.Index {
		return nil
	}
	sequence, err := hub.log.FindIndex(w.options.FromIndex)
	w.position.Sequence, w.position.Index = sequence-1, w.options.FromIndex-1
	return err
}

// useHub calls use until one generation was current throughout the call. It undoes the
// change of w.position by any other call, which may have mixed two generations.
func (w *Watcher) useHub(use func(*Hub) error) error {
	start := w.position
	hub, err := w.store.GetHub()
	for err == nil {
		used, useErr := hub, use(hub)
		hub, err = w.store.GetHub()
		if hub == used {
			return useErr
		}
		w.position = start
	}
	return err
}

// Next blocks until it can return the next events, in index order. Every event
// up to progressIndex has then been returned; that also holds with an error.
//
// It returns no events when it first reaches the newest block, and afterwards
// at most once per second if only progressIndex advanced. It returns
// blocklog.ErrCompacted rather than skip an event. After ctx.Err() it may be called again.
func (w *Watcher) Next(ctx context.Context) (events []Event, progressIndex uint64, err error) {
	return w.NextUntil(ctx, ctx)
}

// NextUntil is Next, but stops waiting when waitContext ends. Only ctx ends a replay
// of the log, which the next call would have to start again.
func (w *Watcher) NextUntil(ctx, waitContext context.Context) (events []Event, progressIndex uint64, err error) {
	events, err = w.waitForBatch(ctx, waitContext)
	return events, min(w.position.Index, w.options.ToIndex), err
}

// Close ends the watch.
func (w *Watcher) Close() {
	if w.subscription != nil {
		w.subscription.removeWatcher()
		w.subscription = nil
	}
}

func (w *Watcher) isFinished() bool { return w.position.Index >= w.options.ToIndex }

func (w *Watcher) waitForBatch(ctx, waitContext context.Context) ([]Event, error) {
	for {
		var events []Event
		var head block.Position
		var readErr error
		err := w.useHub(func(hub *Hub) error {
			w.subscribeTo(hub)
			head, _ = hub.log.GetHead()
			events, readErr = w.readEvents(ctx, hub.log, head)
			return nil
		})
		if err != nil {
			return nil, err
		}
		isAtHead := w.position.Sequence >= head.Sequence
		hasProgress := w.position.Index > w.reportedIndex && time.Since(w.reportedAt) >= progressInterval
		if len(events) > 0 || readErr == nil && (hasProgress || w.isFinished() || isAtHead && !w.hasReachedHead) {
			w.reportedIndex, w.reportedAt, w.hasReachedHead = w.position.Index, time.Now(), w.hasReachedHead || isAtHead
			return events, nil // The next call meets any error again.
		}
		if err := cmp.Or(readErr, waitContext.Err()); err != nil {
			return nil, err
		}
		if isAtHead {
			w.subscription.waitForMatch(waitContext, w.position.Sequence, w.subscription.hub.log.Closed())
		}
	}
}

func (w *Watcher) subscribeTo(hub *Hub) {
	if w.subscription == nil || w.subscription.hub != hub {
		w.Close()
		w.subscription = hub.addWatcher(w.options.Range)
	}
}

// CheckHistory returns blocklog.ErrCompacted unless position belongs to history.
func CheckHistory(position block.Position, history uint64) error {
	if position.History != history {
		return fmt.Errorf("history %d replaced history %d: %w", position.History, history, blocklog.ErrCompacted)
	}
	return nil
}

// readEvents advances w.position by a bounded number of whole blocks, up to head.
func (w *Watcher) readEvents(ctx context.Context, log Log, head block.Position) (events []Event, err error) {
	if err := CheckHistory(head, w.position.History); err != nil {
		return nil, err
	}
	if head.Index <= max(w.position.Index, w.options.FromIndex-1) {
		w.position = head // No block in between matters, even if it was trimmed.
	}
	overlaid, err := w.listOverlaidKeys(log)
	if err != nil {
		return nil, err
	}
	isCovered, size := w.subscription.skipBlocks(&w.position), 0
	for range maxBatchBlockCount {
		if size >= maxBatchSize || w.position.Sequence >= head.Sequence || w.isFinished() {
			break
		}
		// The store can rule out only operations on user keys, and an overlay changes a key without one.
		if !isCovered && len(overlaid) == 0 && w.position.Sequence+minSkippedBlockCount < head.Sequence {
			// The last block without a change is still read, to learn its index.
			lastUnchanged := min(head.Sequence, log.FindPossibleChange(w.options.Range, w.position.Sequence+1)-1)
			w.position.Sequence = max(w.position.Sequence+1, lastUnchanged) - 1
		}
		source, err := log.LoadBlock(w.position.Sequence + 1)
		if err != nil {
			return events, err
		}
		added, err := w.listEvents(ctx, log, source, overlaid)
		if err != nil {
			return events, err
		}
		for i := range added {
			size += kv.SumSizes(added[i].ops) + opOverhead*len(added[i].ops)
			// Staged operations take long to find, so they are not held back for others.
			if added[i].staged != nil || added[i].site != nil || source.IsReplayed {
				size += maxBatchSize
			}
		}
		events, w.position = append(events, added...), source.Position
		isCovered = w.subscription.skipBlocks(&w.position)
	}
	return events, nil
}

// listEvents returns the transactions of source that concern the watcher.
func (w *Watcher) listEvents(
	ctx context.Context, log Log, source *Block, overlaid []kv.Range,
) (events []Event, err error) {
	var replayed *Block
	if source.IsReplayed {
		replayed = source
	}
	for i := range source.Transactions {
		transaction := &source.Transactions[i]
		if !transaction.Modifies || transaction.Index < w.options.FromIndex || transaction.Index > w.options.ToIndex {
			continue
		}
		staged, err := w.findStagedOps(ctx, log, source.Position, transaction)
		if err != nil {
			return nil, err
		}
		ops := SelectOps(transaction.Ops, w.options.Range)
		hasChange := len(ops) > 0 || staged != nil
		if !hasChange && len(overlaid) == 0 {
			continue
		}
		events = append(events, Event{
			Index: transaction.Index, Time: source.Time, RequestID: transaction.RequestID,
			Author: transaction.Author, Message: transaction.Message, Override: transaction.Override,
			store: w.store, history: source.Position.History, keys: w.options.Range, staged: staged, ops: ops,
			replayed: replayed, mayDeleteAbsentKeys: mayDeleteAbsentKeys(transaction),
		})
		if len(overlaid) > 0 {
			hasChange, err = events[len(events)-1].resolveForSite(ctx, w.options.Site, transaction, overlaid,
				&w.subscription.hub.verdicts)
		}
		if err != nil {
			return nil, err
		} else if !hasChange {
			events = events[:len(events)-1]
		}
	}
	return events, nil
}

// findStagedOps returns nil unless transaction has a staged operation on the watched keys.
func (w *Watcher) findStagedOps(
	ctx context.Context, log Log, position block.Position, transaction *block.Transaction,
) (found StagedOps, err error) {
	if transaction.Staged == nil || log.FindPossibleChange(w.options.Range, position.Sequence) > position.Sequence {
		return nil, nil
	}
	staged := w.store.OpenStagedOps(position, transaction, w.options.Range)
	err = staged.VisitFragments(ctx, func([]kv.Op, ValueParts) bool {
		found = staged
		return false
	})
	return found, err
}
