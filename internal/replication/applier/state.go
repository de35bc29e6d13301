package applier

import (
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store"
)

// State is what the store and the spool hold together.
type State struct {
	// Head is the store's applied position.
	Head block.Position
	// History is the highest one seen in a verified block, and at least Head's.
	History uint64
	// Log is the blocks of History on disk, applied or spooled.
	Log         block.Spans
	IsSpoolFull bool
	// IsForked is set while Head is that of Applier.SetForkedHead. Log then has only the spooled blocks.
	IsForked bool
	// SkippedSequence is a block of History that exists although Log may end before it, or 0.
	SkippedSequence uint64
	// LiveBytesPerSecond is the recent rate of the log that gossip has delivered, or zero.
	LiveBytesPerSecond float64
}

// GetState returns the current State.
func (a *Applier) GetState() State {
	// The spool is read first, so a block that moves to the store is never missed.
	spooled, applied := a.spool.getState(), a.config.Store
	state := State{Head: applied.Head(), IsSpoolFull: spooled.isFull, LiveBytesPerSecond: a.liveRate.getRate()}
	state.History = max(state.Head.History, spooled.history)
	if spooled.history == state.History {
		state.Log = spooled.spans
	}
	state.IsForked = a.isForked(state.Head)
	if state.Head.History == state.History && !state.IsForked {
		state.Log = append(state.Log, block.Span{
			First: max(applied.FirstSequence(), a.unreadableSequence.Load()+1), Last: state.Head.Sequence,
		})
	}
	if skipped := a.skipped.Load(); skipped != nil && skipped.History == state.History {
		state.SkippedSequence = skipped.Sequence
	}
	state.Log = block.MergeSpans(state.Log)
	return state
}

// GetHistory returns State.History alone.
func (a *Applier) GetHistory() uint64 {
	return max(a.spool.getHistory(), a.config.Store.Head().History)
}

// ReadBlocks returns consecutive blocks, applied or spooled, or none if block from is not held. If the spool and
// the store have different histories, it prefers history.
func (a *Applier) ReadBlocks(history, from uint64, maxBytes int) []*block.Block {
	// The spool is read first, because blocks move from it to the store.
	blocks, _ := a.spool.readBlocks(from, maxBytes)
	if len(blocks) == 0 || blocks[0].History != history {
		blocks, _ = a.config.Store.ReadBlocks(from, maxBytes)
	}
	return blocks
}

// NeedsLaterSnapshot reports whether the store cannot apply the log after its head, although a snapshot beyond
// the head would let it continue: the disk or the memory is full, or the next block has caused a panic.
func (a *Applier) NeedsLaterSnapshot() bool {
	return store.IsDiskFull(a.Stats().Failure) || a.config.Store.CheckStopped() != nil
}

// Stats describes the Applier's work since the start.
type Stats struct {
	// AppliedBytes is the size of the applied blocks, and Term that of the last one.
	AppliedBytes, Term uint64
	SpoolBytes         int64
	// Failure is why the last live block was refused, such as a full disk, or nil.
	Failure error
}

// Stats returns the current counters.
func (a *Applier) Stats() Stats {
	stats := Stats{AppliedBytes: a.appliedBytes.Load(), Term: a.term.Load(), SpoolBytes: a.spool.getState().size}
	if failure := a.failure.Load(); failure != nil {
		stats.Failure = *failure
	}
	return stats
}
