package catchup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store"
)

// ErrSpoolFull reports a live block that must be delivered again later.
var ErrSpoolFull = errors.New("the catch-up spool is full")

// applyBatchSize is how much of the spool is read, applied and trimmed at a time.
const applyBatchSize = 1 << 20

// Deliver applies a verified block to the store. If earlier blocks are missing or
// the store is damaged, it spools the block and Run closes the gap.
func (r *Runner) Deliver(delivered *block.Block) error {
	err := r.config.Store.Apply(delivered)
	if err == nil || !errors.Is(err, store.ErrGap) && r.config.Store.CheckIntegrity() == nil {
		return err
	}
	state := r.spool.getState()
	err = ErrSpoolFull
	if !state.isFull || delivered.History != state.history {
		err = r.spool.addBlock(delivered)
	}
	if err != nil {
		return fmt.Errorf("spool block %d: %w", delivered.Sequence, err)
	}
	if len(state.spans) == 0 {
		syncutil.Notify(r.stateChanged)
	}
	syncutil.Notify(r.spoolChanged)
	return nil
}

// runApplier moves blocks from the spool to the store. It also wakes by itself,
// because on a voter Raft can close the gap.
func (r *Runner) runApplier(ctx context.Context) {
	for ctx.Err() == nil {
		changed, delay := r.spoolChanged, idleInterval
		if err := r.applySpooledBlocks(ctx); err != nil {
			r.config.Logger.Error("cannot apply a spooled block", "error", err)
			r.discardDivergedSpool(err)
			changed, delay = nil, localRetryDelay
		}
		r.cache.clearIfExpired()
		select {
		case <-changed:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// applySpooledBlocks leaves the spool of a damaged store to the snapshot that repairs it.
func (r *Runner) applySpooledBlocks(ctx context.Context) error {
	for target := r.config.Store; ctx.Err() == nil && target.CheckIntegrity() == nil; {
		head := target.Head()
		if r.unreadableSequence.Load() == 0 {
			r.spool.trimThrough(head)
		}
		blocks, _ := r.spool.ReadBlocks(head.Sequence+1, applyBatchSize) // What is unreadable is fetched.
		if len(blocks) == 0 || blocks[0].History != head.History {
			break
		}
		for _, spooled := range blocks {
			if err := target.Apply(spooled); err != nil {
				return err
			}
		}
	}
	return nil
}

// discardDivergedSpool empties the spool if err says that it does not continue
// the store's hash chain. Two chains are never merged.
func (r *Runner) discardDivergedSpool(err error) {
	if errors.Is(err, store.ErrDiverged) {
		r.spool.dropRuns(func(*run) bool { return true })
	}
}
