package applier

import (
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
)

// A node learns of attachments from the blocks that it applies. So one that is behind lacks those of the live
// blocks, and skips these blocks for catch-up to fetch complete. Two rules keep that from lasting.
const (
	// Within skipRunDuration of block time after such a block, the blocks between are skipped too. Otherwise
	// a long transaction would split the spool into thousands of ranges, each with a file and a request of its own.
	skipRunDuration = 2 * time.Second
	// A detached block within MaxGapWait of the store's head waits that long for catch-up to reach it. Catch-up
	// trails the live log by a round trip, so the node would otherwise return to gossip only after the transaction.
	MaxGapWait = 2 * time.Second
)

// SkipRun applies the rules above. It performs no I/O, and the simulator uses it too.
type SkipRun struct {
	// last is the header of the last block that lacked its attachments, and waitedAt the head at the last wait.
	last     block.Header
	waitedAt block.Position
}

// ShouldAwaitGap reports whether detached should wait for the store to reach it from head.
func (r *SkipRun) ShouldAwaitGap(detached *block.Block, head block.Position, headElapsed int64) bool {
	isNear := detached.History == head.History && detached.Elapsed-headElapsed < int64(MaxGapWait)
	return isNear && !detached.Follows(head) && head != r.waitedAt
}

// RecordSkip takes a block that lacked its attachments. Later ones do not wait until the store has left head.
func (r *SkipRun) RecordSkip(detached *block.Block, head block.Position) {
	r.last, r.waitedAt = detached.Header, head
}

// ShouldSkip reports whether a complete live block is left to catch-up too.
func (r *SkipRun) ShouldSkip(delivered *block.Block, head block.Position) bool {
	isInRun := delivered.History == r.last.History && delivered.Elapsed-r.last.Elapsed < int64(skipRunDuration)
	return isInRun && delivered.Previous().Compare(head) > 0 && r.last.Sequence > head.Sequence
}

// completeBlock returns the complete form of a live block, or false if the block is to be ignored.
func (a *Applier) completeBlock(delivered *block.Block) (complete *block.Block, isComplete bool) {
	target := a.config.Store
	if !delivered.IsDetached() {
		if a.skipRun.ShouldSkip(delivered, target.Head()) {
			a.reportSkip(delivered.Position())
			return nil, false
		}
		return delivered, true
	}
	if a.skipRun.ShouldAwaitGap(delivered, target.Head(), target.HeadStamp().Elapsed) {
		a.awaitHead(delivered.Previous())
	}
	head := target.Head()
	if delivered.Position().Compare(head) <= 0 { // Raft or catch-up has supplied it.
		return nil, false
	}
	if complete, isComplete = a.config.AwaitAttachments(delivered, delivered.Follows(head)); !isComplete {
		a.skipRun.RecordSkip(delivered, target.Head())
		a.reportSkip(delivered.Position())
	}
	return complete, isComplete
}

// reportSkip tells catch-up of a block that no disk holds. That may be the only sign of a higher history.
func (a *Applier) reportSkip(position block.Position) {
	a.spool.noteHistory(position.History)
	a.skipped.Store(&position)
	syncutil.Notify(a.gapOpened)
}

// awaitHead returns once the store has reached position, or after MaxGapWait.
func (a *Applier) awaitHead(position block.Position) {
	timeout := time.After(MaxGapWait)
	for changed := a.config.Store.Changed(); a.config.Store.Head().Compare(position) < 0; {
		select {
		case <-changed:
			changed = a.config.Store.Changed()
		case <-a.stopped:
			return
		case <-timeout:
			return
		}
	}
}
