package writeset

import (
	"bytes"

	"github.com/hulvane/epilog/internal/model/kv"
)

// Layer is one sequenced transaction, or the net effect of several consecutive ones.
type Layer struct {
	*Set
	// Sequence is the block of the last transaction, and Index its index.
	Sequence, Index uint64
	// merged is nil for a single transaction.
	merged *mergedSet
}

// mergedSet is the net effect of two Layers.
type mergedSet struct {
	Set
	older, newer Layer
	// firstSequence is the block of the first transaction.
	firstSequence uint64
	// height is the binary logarithm of the number of transactions.
	height int
}

func (l *Layer) getHeight() int {
	if l.merged == nil {
		return 0
	}
	return l.merged.height
}

func (l *Layer) getFirstSequence() uint64 {
	if l.merged == nil {
		return l.Sequence
	}
	return l.merged.firstSequence
}

func mergeLayers(older, newer Layer) Layer {
	merged := &mergedSet{older: older, newer: newer, firstSequence: older.getFirstSequence()}
	merged.height, merged.hasPut = newer.getHeight()+1, older.hasPut || newer.hasPut
	for space := range merged.spaces {
		olderSet, newerSet := &older.spaces[space], &newer.spaces[space]
		merged.spaces[space] = spaceSet{
			deletedRanges: uniteRanges(olderSet.deletedRanges, newerSet.deletedRanges),
			points:        mergePoints(olderSet.points, newerSet, uint32(newer.Index-older.Index)),
		}
	}
	return Layer{Set: &merged.Set, Sequence: newer.Sequence, Index: newer.Index, merged: merged}
}

func uniteRanges(a, b []kv.Range) (united []kv.Range) {
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && bytes.Compare(b[0].Start, a[0].Start) < 0 {
			a, b = b, a
		}
		united, a = appendRange(united, a[0]), a[1:]
	}
	return united
}

// mergePoints returns the points that remain after applying newer to olderPoints,
// whose Layer's Index is indexDistance lower.
func mergePoints(olderPoints []point, newer *spaceSet, indexDistance uint32) []point {
	merged, newerPoints := make([]point, 0, len(olderPoints)+len(newer.points)), newer.points
	for _, older := range olderPoints {
		if len(newer.deletedRanges) > 0 && newer.isInDeletedRange(older.op.Key) {
			continue
		}
		for len(newerPoints) > 0 && bytes.Compare(newerPoints[0].op.Key, older.op.Key) < 0 {
			merged, newerPoints = append(merged, newerPoints[0]), newerPoints[1:]
		}
		older.modAge += indexDistance
		older.createAge += indexDistance
		if len(newerPoints) > 0 && bytes.Equal(newerPoints[0].op.Key, older.op.Key) {
			merged, newerPoints = append(merged, combinePoints(older, newerPoints[0])), newerPoints[1:]
		} else {
			merged = append(merged, older)
		}
	}
	return append(merged, newerPoints...)
}

// combinePoints returns the net effect of two points of one key.
func combinePoints(older, newer point) point {
	if newer.op.Kind == kv.Restate {
		return older.restate(newer.op)
	}
	if newer.followsDelete {
		return newer
	}
	newer.followsDelete = older.followsDelete
	if older.op.Kind == kv.Put {
		newer.putCount += older.putCount
		newer.createAge = older.createAge
	}
	return newer
}

// restate returns the net effect of p and a later kv.Restate of its key.
func (p point) restate(restatement *kv.Op) point {
	if p.op.Kind != kv.Delete {
		p.op = new(*p.op)
		p.op.SetAttributes(restatement.GetAttributes())
	}
	return p
}

// appendUnapplied appends the parts of l whose blocks come after sequence.
func (l *Layer) appendUnapplied(layers []Layer, sequence uint64) []Layer {
	switch {
	case l.Sequence <= sequence:
		return layers
	case l.getFirstSequence() > sequence:
		return append(layers, *l)
	default:
		return l.merged.newer.appendUnapplied(l.merged.older.appendUnapplied(layers, sequence), sequence)
	}
}

func (l *Layer) applyPoint(p *point, previous kv.Item, found bool) (kv.Item, bool) {
	if p.op.Kind == kv.Delete {
		return kv.Item{}, false
	}
	if p.op.Kind == kv.Restate {
		if found {
			previous.SetAttributes(p.op.GetAttributes())
		}
		return previous, found
	}
	if !found || p.followsDelete {
		previous = kv.Item{CreateIndex: l.Index - uint64(p.createAge)}
	}
	return kv.Item{
		Key: p.op.Key, Value: p.op.Value, ModIndex: l.Index - uint64(p.modAge), LeaseID: p.op.LeaseID,
		ExpiresAt: p.op.ExpiresAt, ElapsedDeadline: p.op.ElapsedDeadline, IsPublished: p.op.IsPublished,
		CreateIndex: previous.CreateIndex, Version: previous.Version + uint64(p.putCount),
	}, true
}
