package overlay

import (
	"bytes"
	"iter"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

var allEntryKeys = system.GetAllOverlayEntryKeys()

// Effect is what an operation can do to the sites' states, besides changing the base.
type Effect uint8

const (
	// NoEffect is that of an operation on a user key or on an unrelated record.
	NoEffect Effect = iota
	// ChangesEntry means that the operation puts or deletes one entry.
	ChangesEntry
	// ChangesEntries means that it deletes a range of entries.
	ChangesEntries
	// ChangesStacks means that it may change which overlays a site sees.
	ChangesStacks
)

// ClassifyOp returns the Effect of op, and for ChangesEntry the entry's user key.
func ClassifyOp(op *kv.Op) (effect Effect, userKey []byte) {
	switch {
	case op.Space != kv.System:
	case op.Kind == kv.DeleteRange && op.Overlaps(allEntryKeys):
		return ChangesEntries, nil
	case system.IsOverlayEntryKey(op.Key):
		return ChangesEntry, op.Key[system.OverlayEntryPrefixSize:]
	case ChangesCatalog(op):
		return ChangesStacks, nil
	}
	return NoEffect, nil
}

// ListEntryKeys returns ascending sequences of the user keys, within keys, of the entries that only one of before and
// after sees. Those are the keys that a stage, an abort or a change of labels can change, although no operation
// names them. With includesShared it also has the entries of the overlays that both see.
func ListEntryKeys(before, after State, keys kv.Range, includesShared bool) (sequences []iter.Seq[[]byte]) {
	for _, pair := range [][2]State{{before, after}, {after, before}} {
		priorities := map[system.OverlayID]int{}
		for _, other := range pair[1].Stack.layers {
			priorities[other.record.ID] = other.record.Priority
		}
		for _, own := range pair[0].Stack.layers {
			priority, isShared := priorities[own.record.ID]
			isSame := isShared && priority == own.record.Priority
			if own.keys.Overlaps(keys) && (!isSame || includesShared) {
				sequences = append(sequences, scanEntryKeys(pair[0].View, own.record.ID, own.keys.Intersect(keys)))
			}
		}
	}
	return sequences
}

func scanEntryKeys(view View, id system.OverlayID, keys kv.Range) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for entry := range view.ScanRecords(kv.System, id.BuildEntryRange(keys)) {
			if !yield(entry.Key[system.OverlayEntryPrefixSize:]) {
				return
			}
		}
	}
}

// Differs reports whether a watcher must hear that a key has gone from previous to r. It reads both values.
//
// Within the base, every put counts, as it does without overlays. Once an overlay is involved only the value and
// its expiry do. So no watcher hears that a finished rollout has become the base, or of a write that an override hides.
func (r *Resolution) Differs(previous *Resolution) bool {
	switch {
	case !r.Found || !previous.Found:
		return r.Found != previous.Found
	case r.Source == nil && previous.Source == nil:
		return r.Record.ModIndex != previous.Record.ModIndex
	}
	return r.Record.ExpiresAt != previous.Record.ExpiresAt || r.Record.Value.Size != previous.Record.Value.Size ||
		!bytes.Equal(r.Record.Value.Decode(), previous.Record.Value.Decode())
}
