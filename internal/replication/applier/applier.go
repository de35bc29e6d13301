// Package applier is the one way from a committed block to the store. Raft, gossip
// and catch-up all feed it, in any order and with duplicates. It applies a block that
// follows the store's head at once, and keeps others in a spool on disk until the gap
// is closed. It also switches the store to a downloaded snapshot.
//
// Invariants:
//   - Every block that it is given has been verified.
//   - The spool holds one history, and never a block of a second hash chain for long:
//     it is emptied when it fails to continue the store.
package applier

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store"
)

// ErrSpoolFull reports a live block that must be delivered again later.
var ErrSpoolFull = errors.New("the catch-up spool is full")

const (
	// DefaultMaxSpoolSize holds almost two hours of the reference load.
	DefaultMaxSpoolSize = 4 << 30
	// applyBatchSize is how much of the spool is read, applied and trimmed at a time.
	applyBatchSize = 1 << 20
	// retryInterval is how often the spool is examined without a new block.
	retryInterval = time.Second
)

// Config configures an Applier.
type Config struct {
	Store *store.Store
	// Directory holds the spool.
	Directory    string
	MaxSpoolSize int64
	Logger       *slog.Logger
	// OnApply, if not nil, is called with each block once it is readable. It must not block.
	OnApply func(*block.Block)
	// AwaitAttachments completes a detached block, or returns false. It may wait if the block isNext, which
	// means that it follows the store's head. It is required if Deliver gets such blocks.
	AwaitAttachments func(detached *block.Block, isNext bool) (*block.Block, bool)
}

// Applier is safe for concurrent use.
type Applier struct {
	config Config
	spool  *spool
	// spoolChanged wakes Run, and gapOpened the reader of GapOpened.
	spoolChanged, gapOpened chan struct{}
	// stopped is closed when Run returns.
	stopped chan struct{}
	// unreadableSequence is the store's head when an installation lacked a block that
	// the store's log should have had, or 0. The log up to it counts as missing.
	unreadableSequence atomic.Uint64
	// forkedHead is the argument of SetForkedHead.
	forkedHead atomic.Pointer[block.Position]

	// skipped is the last live block that was left to catch-up, or nil. skipRun belongs to Deliver.
	skipped atomic.Pointer[block.Position]
	skipRun SkipRun

	appliedBytes, term atomic.Uint64
	appliedAt          atomic.Value
	liveRate           logRateMeter
	failure            atomic.Pointer[error]
}

// Open recovers the spool.
func Open(config Config) (*Applier, error) {
	recovered, err := openSpool(config.Directory, config.MaxSpoolSize)
	if err != nil {
		return nil, fmt.Errorf("open catch-up spool: %w", err)
	}
	return &Applier{
		config: config, spool: recovered, spoolChanged: make(chan struct{}, 1), gapOpened: make(chan struct{}, 1),
		stopped: make(chan struct{}),
	}, nil
}

// Apply takes a block from Raft, which keeps its own backlog. It is store.Store.Apply.
func (a *Applier) Apply(committed *block.Block) error {
	err := a.applyBlock(committed)
	if err == nil && !a.spool.isEmpty() {
		syncutil.Notify(a.spoolChanged)
	}
	return err
}

func (a *Applier) applyBlock(committed *block.Block) error {
	isNew := committed.Position().Compare(a.config.Store.Head()) > 0
	err := a.config.Store.Apply(committed)
	if err == nil && isNew {
		a.failure.Store(nil)
		a.term.Store(committed.Term)
		a.appliedAt.Store(time.Now())
		a.appliedBytes.Add(uint64(len(committed.Bytes())))
		if a.config.OnApply != nil {
			a.config.OnApply(committed)
		}
	}
	return err
}

// GetLastApplyTime returns when a block was last applied, or the zero time.
func (a *Applier) GetLastApplyTime() time.Time {
	appliedAt, _ := a.appliedAt.Load().(time.Time)
	return appliedAt
}

// Deliver takes a live block from gossip. It spools the block if earlier ones are
// missing, or the store is damaged or stopped. A detached block that cannot be
// completed is left to catch-up, so no disk ever holds one.
func (a *Applier) Deliver(delivered *block.Block) error {
	a.liveRate.addBlock(delivered)
	delivered, isComplete := a.completeBlock(delivered)
	if !isComplete {
		return nil
	}
	err := a.applyBlock(delivered)
	isDamaged := err != nil && a.config.Store.CheckIntegrity() != nil
	isStopped := errors.Is(err, store.ErrApplyPanic) || errors.Is(err, store.ErrMemoryFull)
	if isDamaged || isStopped || errors.Is(err, store.ErrGap) {
		err = a.spoolLiveBlock(delivered)
	}
	if err != nil {
		a.failure.Store(new(err))
	}
	return err
}

func (a *Applier) spoolLiveBlock(delivered *block.Block) error {
	state, err := a.spool.getState(), ErrSpoolFull
	if !state.isFull || delivered.History != state.history {
		err = a.spool.addBlock(delivered)
	}
	if err != nil {
		return fmt.Errorf("spool block %d: %w", delivered.Sequence, err)
	}
	a.failure.Store(nil)
	if len(state.spans) == 0 {
		syncutil.Notify(a.gapOpened)
	}
	syncutil.Notify(a.spoolChanged)
	return nil
}

// AddBlocks takes consecutive blocks from catch-up. Those that the store can apply at
// once bypass the spool.
func (a *Applier) AddBlocks(blocks []*block.Block) error {
	defer syncutil.Notify(a.spoolChanged)
	for _, fetched := range blocks {
		if fetched.Follows(a.config.Store.Head()) && a.applyBlock(fetched) == nil {
			continue
		}
		if err := a.spool.addBlock(fetched); err != nil {
			return fmt.Errorf("spool block %d: %w", fetched.Sequence, err)
		}
	}
	return nil
}

// GapOpened returns a channel that receives when a live block enters the empty spool, or is skipped.
func (a *Applier) GapOpened() <-chan struct{} { return a.gapOpened }

// Run moves blocks from the spool to the store until ctx ends.
func (a *Applier) Run(ctx context.Context) error {
	defer close(a.stopped)
	for ctx.Err() == nil {
		changed := a.spoolChanged
		if err := a.applySpooledBlocks(ctx); err != nil {
			a.config.Logger.Error("cannot apply a spooled block", "error", err)
			a.discardDivergedSpool(err)
			changed = nil
		}
		select {
		case <-changed:
		case <-time.After(retryInterval):
		case <-ctx.Done():
		}
	}
	return nil
}

// Close releases the spool. Call it after Run has returned, and after the last block was passed.
func (a *Applier) Close() error { return a.spool.close() }

// applySpooledBlocks leaves the spool of a damaged or stopped store to the snapshot that replaces it.
func (a *Applier) applySpooledBlocks(ctx context.Context) error {
	for target := a.config.Store; ctx.Err() == nil && !target.NeedsSnapshot() && target.CheckStopped() == nil; {
		head := target.Head()
		if a.isForked(head) {
			return a.replayOtherLog(ctx, head) // The spool collects that log, also before the head.
		}
		a.unreadableSequence.Store(0)
		a.spool.trimThrough(head)
		blocks, _ := a.spool.readBlocks(head.Sequence+1, applyBatchSize) // What is unreadable is fetched.
		if len(blocks) == 0 || blocks[0].History != head.History {
			break
		}
		for _, spooled := range blocks {
			if err := a.applyBlock(spooled); err != nil {
				return err
			}
		}
	}
	return nil
}

// discardDivergedSpool empties the spool if err says that it does not continue
// the store's hash chain. Two chains are never merged.
func (a *Applier) discardDivergedSpool(err error) {
	if errors.Is(err, store.ErrDiverged) {
		a.spool.dropSegments(func(*spoolSegment) bool { return true })
	}
}
