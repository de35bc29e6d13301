package catchup

import (
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// pieceLength is the number of blocks in a log piece: up to 1.5 MB at the reference load.
	// Pieces are aligned, so that all receivers divide the log alike.
	pieceLength = 128
	// maxPieceCount is the window of pieces that may be fetched in any order:
	// eleven minutes at 200 blocks a second.
	maxPieceCount = 512
)

// itemKey identifies a chunk by its manifest index, or a log piece by its number.
type itemKey struct {
	kind   ActionKind
	number uint64
}

// item is a missing chunk or log piece.
type item struct {
	key itemKey
	// span is the first missing part of a log piece.
	span Span
	// holders is the sources whose offers include the item.
	holders slotMask
	// importRank caches getImportRank. Zero means not computed.
	importRank int
}

func (c *Core) newItem(key itemKey, span Span) item {
	created := item{key: key, span: span}
	created.holders = c.sources.selectSlots(func(s *source) bool { return c.offersItem(s, &created) })
	return created
}

// scanItems yields the log pieces in order, then the chunks in this node's random order.
func (c *Core) scanItems() iter.Seq[*item] {
	return func(yield func(*item) bool) {
		for _, items := range [...][]item{c.pieces, c.chunks} {
			for i := range items {
				if !yield(&items[i]) {
					return
				}
			}
		}
	}
}

func (c *Core) offersItem(s *source, missing *item) bool {
	if missing.key.kind == FetchLog {
		_, found := s.offer.Log.FindSpan(missing.span.First)
		return found
	}
	if target := &c.installation.Target; s.offerRequest.Hash != target.ManifestHash {
		return s.offer.Checkpoint.ManifestHash == target.ManifestHash && c.isCurrent(s)
	}
	return s.offer.Chunks.Contains(int(missing.key.number))
}

func (c *Core) holdsMissingItem(s *source) bool {
	for missing := range c.scanItems() {
		if missing.holders&s.slot != 0 {
			return true
		}
	}
	return false
}

// getImportRank returns this node's position, from 1, in the order in which the
// region's replicas fetch the item from outside. It is a rendezvous hash, so
// nodes agree on it without messages, even if their peer lists differ a little.
func (c *Core) getImportRank(missing *item) int {
	if missing.importRank == 0 {
		itemHash := rand.NewPCG(uint64(missing.key.kind), missing.key.number).Uint64()
		computeScore := func(nameHash uint64) uint64 { return rand.NewPCG(nameHash, itemHash).Uint64() }
		ownScore := computeScore(xxhash.Sum64String(c.self.Name))
		missing.importRank = 1
		for _, nameHash := range c.sources.nearHashes {
			if computeScore(nameHash) > ownScore {
				missing.importRank++
			}
		}
	}
	return missing.importRank
}

// updatePieces recomputes gaps and pieces from the local state.
func (c *Core) updatePieces() {
	required := Span{c.local.Head.Sequence + 1, c.local.Log.getLast().Last}
	switch {
	case c.installation != nil && c.installation.Target.Position.History == c.local.History:
		required = Span{c.installation.OldestSequence + 1, max(required.Last, c.getSpliceSequence())}
	case c.needsSnapshot():
		required.Last = 0
	case c.local.SpoolFull:
		// Only what the store can apply at once may exceed the spool's limit.
		required.Last = min(required.Last, c.local.Head.Sequence+pieceLength)
	}
	gaps := c.local.Log.listGaps(required)
	if slices.Equal(gaps, c.gaps) {
		return
	}
	previous := c.pieces
	c.gaps, c.pieces = gaps, make([]item, 0, len(previous))
	for span := range splitIntoPieces(gaps) {
		if c.local.SpoolFull && len(c.pieces) > 0 {
			break // The first piece extends a run of the spool instead of adding one.
		}
		for len(previous) > 0 && previous[0].span.First < span.First {
			previous = previous[1:]
		}
		if len(previous) > 0 && previous[0].span == span {
			c.pieces = append(c.pieces, previous[0])
		} else {
			c.pieces = append(c.pieces, c.newItem(itemKey{FetchLog, span.First / pieceLength}, span))
		}
	}
}

// splitIntoPieces yields the first missing span of each piece in the window.
func splitIntoPieces(gaps Spans) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		var nextPieceStart uint64
		for _, gap := range gaps {
			for first := max(gap.First, nextPieceStart); first <= gap.Last; first = nextPieceStart {
				nextPieceStart = (first/pieceLength + 1) * pieceLength
				if first-gaps[0].First >= maxPieceCount*pieceLength ||
					!yield(Span{first, min(gap.Last, nextPieceStart-1)}) {
					return
				}
			}
		}
	}
}
