package delta

import (
	"bytes"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/hulvane/epilog/internal/model/kv"
)

// tombstone is one range deletion.
type tombstone struct {
	versionID uint32
	// replaced holds, in key order, the older spans that this deletion overlapped.
	// Snapshots that predate it continue their search there.
	replaced []span
}

// span is a part of a tombstone's range.
type span struct {
	kv.Range
	tombstone *tombstone
}

// spanTree holds disjoint spans by their Start.
type spanTree = btree.Map[string, span]

// tombstoneSet maps each key to the newest range deletion that covers it. It
// supports one writer and lock-free readers.
type tombstoneSet struct {
	spans     *spanTree
	published atomic.Pointer[spanTree] // An immutable copy of spans, or nil.
}

// aliasString returns key as a string without copying it.
func aliasString(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

func (t *tombstoneSet) add(keys kv.Range, versionID uint32) {
	if t.spans == nil {
		const degree = 8 // Small nodes, because each deletion copies a path.
		t.spans = btree.NewMap[string, span](degree)
	}
	setSpan := func(start, end []byte, owner *tombstone) {
		t.spans.Set(aliasString(start), span{kv.Range{Start: start, End: end}, owner})
	}
	added := &tombstone{versionID: versionID, replaced: t.findOverlaps(keys)}
	for _, old := range added.replaced {
		t.spans.Delete(aliasString(old.Start))
		if bytes.Compare(old.Start, keys.Start) < 0 {
			setSpan(old.Start, keys.Start, old.tombstone)
		}
		if len(keys.End) > 0 && old.EndsAfter(keys.End) {
			setSpan(keys.End, old.End, old.tombstone)
		}
	}
	setSpan(keys.Start, keys.End, added)
	t.published.Store(t.spans.Copy())
}

// findContaining returns the span that contains key, or the zero span.
func findContaining(spans *spanTree, key []byte) (found span) {
	spans.Descend(aliasString(key), func(_ string, candidate span) bool {
		if candidate.EndsAfter(key) {
			found = candidate
		}
		return false
	})
	return found
}

// findOverlaps returns the newest spans that overlap keys, in key order.
func (t *tombstoneSet) findOverlaps(keys kv.Range) (overlaps []span) {
	spans, start := t.published.Load(), keys.Start
	if spans == nil {
		return nil
	}
	if first := findContaining(spans, start); first.tombstone != nil {
		start = first.Start
	}
	spans.Ascend(aliasString(start), func(_ string, candidate span) bool {
		if !keys.EndsAfter(candidate.Start) {
			return false
		}
		overlaps = append(overlaps, candidate)
		return true
	})
	return overlaps
}

// findSpan returns a span of the newest deletion of key whose version ID is at
// most limit, or the zero span.
func (t *tombstoneSet) findSpan(key []byte, limit uint32) span {
	spans := t.published.Load()
	if spans == nil {
		return span{}
	}
	found := findContaining(spans, key)
	for found.tombstone != nil && found.tombstone.versionID > limit {
		older := found.tombstone.replaced
		i := sort.Search(len(older), func(i int) bool { return older[i].EndsAfter(key) })
		if i == len(older) || !older[i].Contains(key) {
			return span{}
		}
		found = older[i]
	}
	return found
}

// findVersion returns the version ID of the deletion that findSpan finds, or 0.
func (t *tombstoneSet) findVersion(key []byte, limit uint32) uint32 {
	if found := t.findSpan(key, limit); found.tombstone != nil {
		return found.tombstone.versionID
	}
	return 0
}
