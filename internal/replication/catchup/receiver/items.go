package receiver

import (
	"iter"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// pieceLength is the number of blocks in a log piece: up to 0.8 MB at the reference load.
	// Pieces are aligned, so that all receivers divide the log alike.
	pieceLength = 64
	// maxPieceCount is the range of pieces that may be fetched in any order. It keeps the
	// spool within its number of files.
	maxPieceCount = 512
)

// itemKind orders items by urgency: reads fail for want of a repair, and sources trim the log.
type itemKind uint8

const (
	repairItem itemKind = iota
	pieceItem
	chunkItem
)

// itemKey identifies a chunk by its hash, or a log piece by its number.
type itemKey struct {
	kind        itemKind
	pieceNumber uint64
	hash        block.Hash
}

// item is a missing chunk or log piece.
type item struct {
	key   itemKey
	chunk Chunk
	// span is the first missing part of a log piece.
	span block.Span
	// holders is the sources whose offers include the item.
	holders     slotMask
	isRequested bool
	// listedAt is when a log piece was found missing.
	listedAt time.Duration
}

func sumSizes(chunks []*item) (size uint64) {
	for _, missing := range chunks {
		size += missing.chunk.Size
	}
	return size
}

// workList holds what is missing.
type workList struct {
	// gaps is the required log that is missing, and pieces its first maxPieceCount pieces.
	gaps                    block.Spans
	repairs, pieces, chunks []*item
	// chunkBytes is the sum of the sizes of chunks.
	chunkBytes uint64
}

func (l *workList) countBlocks() (count uint64) {
	for _, gap := range l.gaps {
		count += gap.CountBlocks()
	}
	return count
}

func (l *workList) isEmpty() bool { return len(l.repairs)+len(l.pieces)+len(l.chunks) == 0 }

// scan yields all items by urgency. It starts the pieces at pieceOffset, a fraction in [0, 1).
func (l *workList) scan(pieceOffset float64) iter.Seq[*item] {
	split := int(pieceOffset * float64(len(l.pieces)))
	return func(yield func(*item) bool) {
		for _, items := range [...][]*item{l.repairs, l.pieces[split:], l.pieces[:split], l.chunks} {
			for _, missing := range items {
				if !yield(missing) {
					return
				}
			}
		}
	}
}

// selectHolders returns the sources that hold an accepted item which is not requested yet, among those in mask.
func (l *workList) selectHolders(mask slotMask, isAccepted func(*item) bool) (holders slotMask) {
	for missing := range l.scan(0) {
		if missing.holders&mask&^holders != 0 && !missing.isRequested && isAccepted(missing) {
			if holders |= missing.holders & mask; holders == mask {
				break
			}
		}
	}
	return holders
}

// addItem fills in what the sources and the running transfers say about an item.
func (c *Core) addItem(items []*item, added *item) []*item {
	added.holders = c.sources.selectSlots(func(s *source) bool { return c.offersItem(s, added) })
	for i := range c.transfers {
		if running := &c.transfers[i]; running.key == added.key {
			running.item, added.isRequested = added, true
		}
	}
	return append(items, added)
}

func (c *Core) offersItem(s *source, missing *item) bool {
	switch {
	case missing.key.kind == pieceItem:
		_, found := s.offer.Log.FindSpan(missing.span.First)
		return found && (!c.local.IsForked || c.isAhead(s.offer.Head)) // Other voters may have the forked blocks too.
	case missing.key.kind == repairItem:
		return c.isCurrent(s) // Every node builds the same chunks.
	case s.offerRequest.Hash == c.installation.Target.ManifestHash:
		return s.offer.Chunks.Contains(missing.chunk.Index)
	default:
		return s.offer.Checkpoint == c.installation.Target && c.isCurrent(s)
	}
}

// resetChunks lists the missing chunks of the installation. Each replica of a region starts
// at another part of the manifest, so that their first imports differ.
func (c *Core) resetChunks() {
	c.missing.chunks, c.missing.chunkBytes = nil, 0
	if c.installation == nil {
		return
	}
	chunks := c.installation.MissingChunks
	split := int(c.sources.regionOffset * float64(len(chunks)))
	for _, chunk := range slices.Concat(chunks[split:], chunks[:split]) {
		c.missing.chunks = c.addItem(c.missing.chunks, &item{
			key: itemKey{kind: chunkItem, hash: chunk.Hash}, chunk: chunk,
		})
		c.missing.chunkBytes += chunk.Size
	}
}

func (c *Core) updateRepairs() {
	c.missing.repairs = nil
	for _, chunk := range c.local.DamagedChunks {
		c.missing.repairs = c.addItem(c.missing.repairs,
			&item{key: itemKey{kind: repairItem, hash: chunk.Hash}, chunk: chunk})
	}
}

// updatePieces recomputes the gaps and pieces from the local state.
func (c *Core) updatePieces(now time.Duration) {
	required := block.Span{First: c.local.Head.Sequence + 1, Last: c.local.Log.GetLast().Last}
	switch {
	case c.installation != nil && c.installation.Target.Position.History == c.local.History:
		required.First = c.installation.Target.Position.Sequence + 1
		required.Last = max(required.Last, c.getSpliceSequence())
	case c.local.IsForked && c.sources.find(c.offersOnlyLog) != nil:
		required = block.Span{First: 1, Last: c.local.Head.Sequence + 1}
	case c.needsSnapshot():
		required.Last = 0
	case c.local.IsSpoolFull:
		// Only what the store can apply at once may exceed the spool's limit.
		required.Last = min(required.Last, c.local.Head.Sequence+pieceLength)
	}
	gaps := c.local.Log.ListGaps(required)
	if slices.Equal(gaps, c.missing.gaps) {
		return
	}
	previous, pieces := c.missing.pieces, []*item(nil)
	for span := range splitIntoPieces(gaps) {
		if c.local.IsSpoolFull && len(pieces) > 0 {
			break // The first piece extends a segment of the spool instead of adding one.
		}
		for len(previous) > 0 && previous[0].span.First < span.First {
			previous = previous[1:]
		}
		if len(previous) > 0 && previous[0].span == span {
			pieces = append(pieces, previous[0])
		} else {
			key := itemKey{kind: pieceItem, pieceNumber: span.First / pieceLength}
			pieces = c.addItem(pieces, &item{key: key, span: span, listedAt: now})
		}
	}
	c.missing.gaps, c.missing.pieces = gaps, pieces
}

// splitIntoPieces yields the first missing span of each of the first maxPieceCount pieces.
func splitIntoPieces(gaps block.Spans) iter.Seq[block.Span] {
	return func(yield func(block.Span) bool) {
		var nextPieceStart uint64
		for _, gap := range gaps {
			for first := max(gap.First, nextPieceStart); first <= gap.Last; first = nextPieceStart {
				nextPieceStart = (first/pieceLength + 1) * pieceLength
				if first-gaps[0].First >= maxPieceCount*pieceLength ||
					!yield(block.Span{First: first, Last: min(gap.Last, nextPieceStart-1)}) {
					return
				}
			}
		}
	}
}
