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

// maxSearchDepth bounds the later deletions that a search passes before it turns to pastSpans.
const maxSearchDepth = 32

// tombstoneSet maps each key to the newest range deletion that covers it. It supports one writer, and
// readers that take no lock unless more than maxSearchDepth deletions of their key follow their snapshot.
type tombstoneSet struct {
	spans     *spanTree
	deletions []span
	published atomic.Pointer[publishedTombstones] // It is nil before the first deletion.
	past      pastSpans
}

// publishedTombstones is immutable.
type publishedTombstones struct {
	spans *spanTree
	// deletions holds the whole range of each tombstone, oldest first.
	deletions []span
}

// aliasString returns key as a string without copying it.
func aliasString(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

func (t *tombstoneSet) add(keys kv.Range, versionID uint32) {
	if t.spans == nil {
		const degree = 8 // Small nodes, because each deletion copies a path.
		t.spans = btree.NewMap[string, span](degree)
	}
	added := span{keys, &tombstone{versionID: versionID, replaced: t.findOverlaps(keys)}}
	insertSpan(t.spans, added, added.tombstone.replaced)
	t.deletions = append(t.deletions, added)
	t.published.Store(&publishedTombstones{spans: t.spans.Copy(), deletions: t.deletions})
}

// insertSpan puts added in the place of the parts of overlaps that it covers.
func insertSpan(spans *spanTree, added span, overlaps []span) {
	setSpan := func(start, end []byte, owner *tombstone) {
		spans.Set(aliasString(start), span{kv.Range{Start: start, End: end}, owner})
	}
	for _, old := range overlaps {
		spans.Delete(aliasString(old.Start))
		if bytes.Compare(old.Start, added.Start) < 0 {
			setSpan(old.Start, added.Start, old.tombstone)
		}
		if len(added.End) > 0 && old.EndsAfter(added.End) {
			setSpan(added.End, old.End, old.tombstone)
		}
	}
	setSpan(added.Start, added.End, added.tombstone)
}

// searchSpans returns the one of the disjoint, ordered spans that contains key, or the zero span.
func searchSpans(spans []span, key []byte) span {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].EndsAfter(key) })
	if i == len(spans) || !spans[i].Contains(key) {
		return span{}
	}
	return spans[i]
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
func (t *tombstoneSet) findOverlaps(keys kv.Range) []span {
	if published := t.published.Load(); published != nil {
		return listOverlaps(published.spans, keys)
	}
	return nil
}

// mayOverlap reports false if no deletion overlaps keys. Unlike findOverlaps, it takes one search.
func (t *tombstoneSet) mayOverlap(keys kv.Range) (isFound bool) {
	published := t.published.Load()
	if published == nil {
		return false
	}
	published.spans.Ascend(aliasString(keys.Start), func(_ string, next span) bool {
		isFound = keys.EndsAfter(next.Start)
		return false
	})
	return isFound || findContaining(published.spans, keys.Start).tombstone != nil
}

func listOverlaps(spans *spanTree, keys kv.Range) (overlaps []span) {
	start := keys.Start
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
	published := t.published.Load()
	if published == nil {
		return span{}
	}
	if only := &published.deletions[0]; len(published.deletions) == 1 { // As in the layer of a publication.
		if only.tombstone.versionID <= limit && only.Contains(key) {
			return *only
		}
		return span{}
	}
	found := findContaining(published.spans, key)
	for depth := 0; found.tombstone != nil && found.tombstone.versionID > limit; depth++ {
		if depth == maxSearchDepth {
			return t.past.findSpan(published.deletions, key, limit)
		}
		found = searchSpans(found.tombstone.replaced, key)
	}
	return found
}

// hasVersionAfter reports whether a deletion of any range has a version ID above id. It compares no keys.
func (t *tombstoneSet) hasVersionAfter(id uint32) bool {
	published := t.published.Load()
	return published != nil && published.deletions[len(published.deletions)-1].tombstone.versionID > id
}

// findVersion returns the version ID of the deletion that findSpan finds, or 0.
func (t *tombstoneSet) findVersion(key []byte, limit uint32) uint32 {
	if found := t.findSpan(key, limit); found.tombstone != nil {
		return found.tombstone.versionID
	}
	return 0
}
