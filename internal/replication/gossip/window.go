package gossip

import (
	"cmp"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// WindowRetention is how long a block stays available for pulls. A node that
	// is further behind jumps, and catch-up fills the gap at background priority.
	WindowRetention = 10 * time.Second
	// The window, also while the store accepts nothing, and the unverified bytes may each take 1/bufferDivisor of
	// the memory limit, within these bounds. The least holds two of the largest blocks, or 10 s of the rated load.
	minBufferBytes, maxBufferBytes, bufferDivisor = 2 * block.MaxSize, 64 << 20, 16
	// heldBlockOverhead is the memory of a held block beyond its encoding.
	heldBlockOverhead = 512
)

type heldBlock struct {
	block   *block.Block
	addedAt time.Duration
	// holder, which may be nil, is a peer that sent the block as part of its own chain.
	holder *neighbor
}

// window holds the recent verified blocks of one history.
type window struct {
	// Invariant: blocks has every sequence in [first, head.Sequence], which form
	// a hash chain, and none below first or above highest.Sequence.
	blocks                  map[uint64]heldBlock
	first                   uint64
	head, highest           block.Position
	byteCount, maxByteCount int

	applied, delivered block.Position
	// received is the newest block that came from a peer. Later blocks came from
	// Raft, which applies them itself, and are delivered only up to overdue.
	received, overdue block.Position
}

// computeBufferSize takes a memoryLimit of 0 if there is none.
func computeBufferSize(memoryLimit int64) int {
	return int(min(max(cmp.Or(memoryLimit/bufferDivisor, maxBufferBytes), minBufferBytes), maxBufferBytes))
}

func newWindow(applied block.Position, maxByteCount int) window {
	return window{
		blocks: map[uint64]heldBlock{}, first: applied.Sequence + 1, head: applied, highest: applied, applied: applied,
		maxByteCount: maxByteCount,
	}
}

func selectNewer(a, b block.Position) block.Position {
	if b.Compare(a) > 0 {
		return b
	}
	return a
}

func (w *window) getBlock(id blockID) (heldBlock, bool) {
	held, isHeld := w.blocks[id.sequence]
	return held, isHeld && id.history == w.head.History
}

// isMissing reports whether id is beyond the head and not held.
func (w *window) isMissing(id blockID) bool {
	if id.history != w.head.History {
		return id.history > w.head.History
	}
	return id.sequence > w.head.Sequence && w.blocks[id.sequence].block == nil
}

func (w *window) getNextID() blockID { return blockID{w.head.History, w.head.Sequence + 1} }

// contradicts reports whether the window has another hash at position.
func (w *window) contradicts(position block.Position) bool {
	if position.Compare(w.head) == 0 {
		return position != w.head
	}
	held, isHeld := w.getBlock(getBlockID(position))
	return isHeld && held.block.Position() != position
}

// isOnChain reports whether position is the head, or that of a held block before it.
func (w *window) isOnChain(position block.Position) bool {
	held, isHeld := w.getBlock(getBlockID(position))
	return position == w.head || isHeld && position.Sequence < w.head.Sequence && held.block.Position() == position
}

// isLinkedToStore reports whether the chain up to the head continues the applied position, which a jump ends.
func (w *window) isLinkedToStore() bool {
	next := w.blocks[w.applied.Sequence+1].block
	return w.head == w.applied || next != nil && next.Follows(w.applied)
}

func (w *window) removeBeyondHead() {
	for sequence := range w.blocks {
		if sequence > w.head.Sequence {
			w.remove(sequence)
		}
	}
	if w.highest = w.head; w.received.Compare(w.head) > 0 {
		w.received = w.head
	}
}

func (w *window) add(added *block.Block, now time.Duration, holder *neighbor) {
	w.blocks[added.Sequence] = heldBlock{added, now, holder}
	w.byteCount += len(added.Bytes()) + heldBlockOverhead
	w.highest = selectNewer(w.highest, added.Position())
}

func (w *window) remove(sequence uint64) {
	w.byteCount -= len(w.blocks[sequence].block.Bytes()) + heldBlockOverhead
	delete(w.blocks, sequence)
}

// advanceHead moves the head over the held blocks that continue its hash chain.
func (w *window) advanceHead() {
	for {
		next := w.blocks[w.head.Sequence+1].block
		if next == nil || !next.Follows(w.head) {
			return
		}
		w.head = next.Position()
	}
}

// isDiverged reports whether a signed successor of the head does not follow it.
func (w *window) isDiverged() bool { return w.blocks[w.head.Sequence+1].block != nil }

// restartAt moves the head forward to a position whose block need not be held.
func (w *window) restartAt(head block.Position) {
	for sequence := range w.blocks {
		if head.History != w.head.History || sequence <= head.Sequence {
			w.remove(sequence)
		}
	}
	w.head, w.first, w.highest = head, head.Sequence+1, selectNewer(w.highest, head)
}

// findNewestRun returns the first block of the consecutive run that ends at
// highest, which must be beyond the head.
func (w *window) findNewestRun() *block.Block {
	sequence := w.highest.Sequence
	for w.blocks[sequence-1].block != nil {
		sequence--
	}
	return w.blocks[sequence].block
}

func (w *window) isFull() bool { return w.byteCount > w.maxByteCount }

// trim drops expired blocks, and undelivered ones only if the window is full. It
// keeps the block at the head.
func (w *window) trim(now time.Duration) {
	consumed := selectNewer(w.applied, w.delivered)
	for ; w.first < w.head.Sequence; w.first++ {
		oldest := w.blocks[w.first]
		if !w.isFull() && (now-oldest.addedAt < WindowRetention || oldest.block.Position().Compare(consumed) > 0) {
			return
		}
		w.remove(w.first)
	}
}

// getNextUnconsumed returns the first sequence that is neither applied nor delivered.
func (w *window) getNextUnconsumed() uint64 {
	if consumed := selectNewer(w.applied, w.delivered); consumed.History == w.head.History {
		return max(w.first, consumed.Sequence+1)
	}
	return w.first
}

// getBacklog returns for how long the next block has been waiting for the store.
func (w *window) getBacklog(now time.Duration) time.Duration {
	if sequence := w.getNextUnconsumed(); sequence <= w.head.Sequence {
		return now - w.blocks[sequence].addedAt
	}
	return 0
}

// releaseOverdueBlocks lets the blocks from Raft be delivered if one that was added
// before deadline is still not applied. Raft cannot apply to a store that has a gap
// or is damaged, and catch-up learns of the live log only from deliveries.
func (w *window) releaseOverdueBlocks(deadline time.Duration) {
	if sequence := w.getNextUnconsumed(); sequence <= w.head.Sequence && w.blocks[sequence].addedAt < deadline {
		w.overdue = w.head
	}
}

func (w *window) getNextDelivery() *block.Block {
	sequence, last := w.getNextUnconsumed(), selectNewer(w.received, w.overdue)
	if last.History != w.head.History || sequence > min(w.head.Sequence, last.Sequence) {
		return nil
	}
	return w.blocks[sequence].block
}

// measureLogRate returns the bytes per second of the blocks up to the head that were added in the last
// maxBlockInterval. That includes a heartbeat, so the rate of an idle log is above zero.
func (w *window) measureLogRate(now time.Duration) int {
	size := 0
	for sequence := w.head.Sequence; sequence >= w.first; sequence-- {
		held, isHeld := w.blocks[sequence]
		if !isHeld || now-held.addedAt > maxBlockInterval {
			break
		}
		size += len(held.block.Bytes())
	}
	return int(float64(size) / maxBlockInterval.Seconds())
}

// getHeldBeyond returns summary.heldBeyond.
func (w *window) getHeldBeyond() (bitmap uint64) {
	if w.isDiverged() {
		return 0
	}
	for offset := range min(w.highest.Sequence-w.head.Sequence, 64) {
		if w.blocks[w.head.Sequence+1+offset].block != nil {
			bitmap |= 1 << offset
		}
	}
	return bitmap
}
