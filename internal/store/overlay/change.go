package overlay

import (
	"bytes"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/chunk"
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
// names them. With includesChanged it also has the changed entries of the overlays that both see.
func ListEntryKeys(before, after State, keys kv.Range, includesChanged bool) (sequences []iter.Seq[[]byte]) {
	for _, pair := range [][2]State{{before, after}, {after, before}} {
		priorities := map[system.OverlayID]int{}
		for _, other := range pair[1].Stack.layers {
			priorities[other.record.ID] = other.record.Priority
		}
		for _, own := range pair[0].Stack.layers {
			if !own.keys.Overlaps(keys) {
				continue
			}
			entryKeys := own.record.ID.BuildEntryRange(own.keys.Intersect(keys))
			if priority, isShared := priorities[own.record.ID]; !isShared || priority != own.record.Priority {
				sequences = append(sequences, scanEntryKeys(pair[0].View, entryKeys, nil))
			} else if includesChanged && pair[0] == after {
				sequences = append(sequences, listChangedEntries(before.View, after.View, entryKeys)...)
			}
		}
	}
	return sequences
}

// listChangedEntries returns ascending sequences of the user keys whose entries within entryKeys differ between two
// consecutive indexes.
func listChangedEntries(before, after View, entryKeys kv.Range) []iter.Seq[[]byte] {
	if !after.MayHaveJustChanged(kv.System, entryKeys) {
		return nil
	}
	index := after.Position().Index
	wasPut := func(record *chunk.Record) bool { return record.ModIndex == index }
	wasDeleted := func(record *chunk.Record) bool {
		_, found := after.GetRecord(kv.System, record.Key)
		return !found
	}
	return []iter.Seq[[]byte]{scanEntryKeys(after, entryKeys, wasPut), scanEntryKeys(before, entryKeys, wasDeleted)}
}

// scanEntryKeys yields the user keys of the entries that pass isSelected, which may be nil.
func scanEntryKeys(view View, entryKeys kv.Range, isSelected func(*chunk.Record) bool) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for record := range view.ScanRecords(kv.System, entryKeys) {
			if (isSelected == nil || isSelected(record)) && !yield(record.Key[system.OverlayEntryPrefixSize:]) {
				return
			}
		}
	}
}

// ScanDifferences yields, in ascending order, the keys within watched for which Differs holds. The base may
// differ only within span. It merges a scan of each state, so it takes constant memory, and for each key a fraction
// of the time of the lookups. It reads mapped memory, so the caller must guard it.
func ScanDifferences(before, after State, watched, span kv.Range) iter.Seq[[]byte] {
	for _, source := range slices.Concat(before.Stack.layers, after.Stack.layers) {
		if source.keys.Overlaps(watched) {
			span = span.Extend(source.keys.Intersect(watched))
		}
	}
	return func(yield func([]byte) bool) {
		pullPrevious, stop := iter.Pull2(before.scanSources(span, false))
		defer stop()
		previous, wasEntry, hasPrevious := pullPrevious()
		for current, isEntry := range after.scanSources(span, false) {
			isChanged := true
			for hasPrevious && bytes.Compare(previous.Key, current.Key) <= 0 {
				if bytes.Equal(previous.Key, current.Key) {
					isChanged = differ(previous, current, wasEntry || isEntry)
				} else if !yield(previous.Key) {
					return
				}
				previous, wasEntry, hasPrevious = pullPrevious()
			}
			if isChanged && !yield(current.Key) {
				return
			}
		}
		for hasPrevious && yield(previous.Key) {
			previous, _, hasPrevious = pullPrevious()
		}
	}
}

// Differs reports whether a watcher must hear that a key has gone from previous to r. It reads both values.
//
// Within the base, every put counts, as it does without overlays. Once an overlay is involved only the value and
// its expiry do. So no watcher hears that a finished rollout has become the base, or of a write that an override hides.
func (r *Resolution) Differs(previous *Resolution) bool {
	if !r.Found || !previous.Found {
		return r.Found != previous.Found
	}
	return differ(&previous.Record, &r.Record, r.Source != nil || previous.Source != nil)
}

func differ(previous, current *chunk.Record, involvesEntry bool) bool {
	if !involvesEntry {
		return current.ModIndex != previous.ModIndex
	}
	return current.ExpiresAt != previous.ExpiresAt || current.Value.Size != previous.Value.Size ||
		!bytes.Equal(current.Value.Decode(), previous.Value.Decode())
}
