package consensus

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// diskRetryInterval paces the rewrites of the Raft log on a full disk.
	diskRetryInterval = 500 * time.Millisecond
	// slowWriteDuration exceeds a whole commit across a continent. The mean duration
	// in Stats hides such writes.
	slowWriteDuration = 100 * time.Millisecond
	// storePollInterval paces the retries of Apply and the checks for damage.
	storePollInterval = 100 * time.Millisecond
	// storeSyncInterval keeps each sync of the store small: a large one delays the
	// WAL's syncs on the same file system.
	storeSyncInterval = time.Second
)

// storeTracker merges what the apply and sync goroutines know about the store.
type storeTracker struct {
	head, durable     block.Position
	applyErr, syncErr error
	isImpaired        bool
	hasGap            bool
	knownHead         block.Position
}

func (r *Runner) reportStore(update func(*storeTracker)) {
	r.updateCore(func(now time.Duration) {
		update(&r.store)
		r.core.ReportStore(now, StoreState{
			Head: r.store.head, Durable: r.store.durable, Failing: r.store.applyErr != nil || r.store.syncErr != nil,
			IsImpaired: r.store.isImpaired, KnownHead: r.store.knownHead,
			HasGap:         r.store.hasGap && r.store.syncErr == nil,
			IsBeforeSwitch: !r.config.Store.HeadStamp().IsAfterSwitch(), IsLowOnSpace: r.config.Store.IsLowOnSpace(),
		})
	})
}

// runDisk makes all queued Writes durable with one sync.
func (r *Runner) runDisk(ctx context.Context) {
	slowWrites := rate.Sometimes{Interval: 5 * time.Second}
	if r.isLogUnread {
		r.rereadLog(ctx)
	}
	for r.writes.signal.wait(ctx, nil) {
		writes := r.writes.takeItems()
		if len(writes) == 0 {
			continue
		}
		if !r.stageWrites(ctx, writes) {
			return
		}
		startTime := time.Now()
		addedCount, isDurable := r.flushUntilDurable(ctx)
		if !isDurable {
			return
		}
		duration := time.Since(startTime)
		if duration > slowWriteDuration {
			slowWrites.Do(func() { r.logger.Warn("a write to the Raft log was slow", "duration", duration) })
		}
		r.updateCore(func(now time.Duration) {
			r.core.stats.DiskWrites++
			r.core.stats.DiskWriteTime += duration
			r.core.CompleteWrites(now, len(writes)+addedCount)
		})
	}
}

// stageWrites returns false if ctx has ended.
func (r *Runner) stageWrites(ctx context.Context, writes []Write) bool {
	return !slices.ContainsFunc(writes, func(write Write) bool { return !r.stageWrite(ctx, write) })
}

// isFailedCall reports whether damage is a failed system call, as opposed to invalid content or a missing file.
func isFailedCall(damage error) bool {
	errno, found := errors.AsType[syscall.Errno](damage)
	return found && errno != syscall.ENOENT
}

// rereadLog repeats a read that failed at the start, until it succeeds or the voter has begun a new
// log. The error may be transient, and no majority may be left that could admit a new ID.
func (r *Runner) rereadLog(ctx context.Context) {
	for isDone := false; !isDone && syncutil.Sleep(ctx, diskRetryInterval); {
		state, err := r.disk.readState(r.config.Paths)
		r.updateCore(func(now time.Duration) {
			isDone = r.core.recovery.phase != phaseRejoining || len(r.core.pendingWrites) > 0
			if !isDone && err == nil && !isFailedCall(state.Damage) {
				r.diskLogMutex.Lock()
				r.disk.setState(state)
				r.diskLogMutex.Unlock()
				r.core.now, r.core.recovery, isDone = now, recoveryState{startedAt: now}, true
				r.core.inspectDisk(state)
			}
		})
	}
}

// flushUntilDurable retries until ctx is cancelled. To Core, a failing disk is a
// stalled one: nothing is acknowledged meanwhile. Each retry includes the Writes that were
// queued since, which addedCount counts, because a compaction may be what lets the log fit.
func (r *Runner) flushUntilDurable(ctx context.Context) (addedCount int, isDurable bool) {
	var previous error
	for {
		err := r.disk.flushWrites()
		r.logTransition("write to the Raft log", previous, err)
		previous = err
		if err == nil {
			return addedCount, true
		}
		r.config.Store.ReportWriteError(err)
		r.updateCore(func(time.Duration) { r.core.stats.DiskErrors++ })
		if !syncutil.Sleep(ctx, diskRetryInterval) {
			return addedCount, false
		}
		added := r.writes.takeItems()
		if addedCount += len(added); !r.stageWrites(ctx, added) {
			return addedCount, false
		}
	}
}

// logTransition logs the first failure of operation, and its recovery.
func (r *Runner) logTransition(operation string, previous, current error) {
	if previous == nil && current != nil {
		r.logger.Warn("operation failed and is being retried", "operation", operation, "error", current)
	} else if previous != nil && current == nil {
		r.logger.Info("operation succeeds again", "operation", operation)
	}
}

// runApply applies committed blocks, and reports each change of the store.
func (r *Runner) runApply(ctx context.Context) {
	ticker := time.NewTicker(storePollInterval)
	defer ticker.Stop()
	var backlog []*block.Block
	var previous error
	for ctx.Err() == nil {
		changed := r.config.Store.Changed()
		backlog = append(backlog, r.blocks.takeItems()...)
		err := r.config.Store.CheckIntegrity()
		hasGap := err == nil && len(backlog) > 0 && backlog[0].Previous().Compare(r.config.Store.Head()) > 0
		if err == nil && len(backlog) > 0 {
			if err = r.config.Store.Apply(backlog[0]); err == nil {
				backlog[0], backlog = nil, backlog[1:]
			} else {
				r.config.Store.ReportWriteError(err)
			}
		}
		head, isImpaired := r.config.Store.Head(), r.config.Store.CheckCheckpoints() != nil
		knownHead := r.config.Store.GetKnownHead()
		r.reportStore(func(store *storeTracker) {
			store.head, store.applyErr, store.isImpaired, store.knownHead = head, err, isImpaired, knownHead
			store.hasGap = hasGap
		})
		r.logTransition("apply a committed block", previous, err)
		previous = err
		if err == nil && len(backlog) > 0 {
			continue
		}
		for len(backlog) > 0 && backlog[0].History < head.History {
			backlog[0], backlog = nil, backlog[1:]
		}
		select {
		case <-ctx.Done():
		case <-r.blocks.signal:
		case <-changed:
		case <-ticker.C:
		}
	}
}

func (r *Runner) runStoreSync(ctx context.Context) {
	ticker := time.NewTicker(storeSyncInterval)
	defer ticker.Stop()
	for r.syncSignal.wait(ctx, ticker.C) {
		r.syncStore()
	}
}

func (r *Runner) syncStore() {
	durable, err := r.config.Store.Sync()
	var previous error
	r.reportStore(func(store *storeTracker) {
		previous, store.syncErr = store.syncErr, err
		if err == nil {
			store.durable = durable
		}
	})
	r.logTransition("sync the store", previous, err)
}
