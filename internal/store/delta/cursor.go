package delta

import (
	"unsafe"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/mapped"
)

const cursorBatchSize = 128

// Cursor visits in order the keys that a layer puts or deletes individually.
// It may also visit keys that are Unchanged in its snapshot.
type Cursor struct {
	snapshot *Snapshot
	space    kv.Space
	keys     kv.Range
	reverse  bool
	// batch[offset:count] are the next key IDs, copied so that no lock is held
	// between calls.
	batch         [cursorBatchSize]uint32
	offset, count int
	key           []byte
	isValid       bool
	// hasDeletedRanges is false if no range deletion of the snapshot overlaps the keys of NewCursor.
	hasDeletedRanges bool
}

// NewCursor returns a Cursor at the first key of keys, or the last if reverse is set. That of an empty
// snapshot is never valid, so a scan of the state before a large transaction does not visit its keys.
func (s *Snapshot) NewCursor(space kv.Space, keys kv.Range, reverse bool) *Cursor {
	s.sortSpace(space, true)
	cursor := &Cursor{snapshot: s, space: space, reverse: reverse}
	if s.limit > 0 {
		cursor.hasDeletedRanges = s.layer.tombstones[space].mayOverlap(keys)
		cursor.Reset(keys)
	}
	return cursor
}

// Reset restarts the cursor on keys.
func (c *Cursor) Reset(keys kv.Range) {
	layer := c.snapshot.layer
	order := &layer.orders[c.space]
	c.keys, c.offset = keys, 0
	order.mutex.RLock()
	switch {
	case len(order.pages) == 0:
		c.count = 0
	case c.reverse:
		c.count = order.copyDescending(&layer.keys, keys.End, c.batch[:])
	default:
		c.count = order.copyAscending(&layer.keys, keys.Start, c.batch[:])
	}
	order.mutex.RUnlock()
	c.loadKey()
}

func (c *Cursor) loadKey() {
	c.isValid = c.offset < c.count
	if c.isValid {
		c.key = c.snapshot.layer.keys.getKey(c.batch[c.offset])
		c.isValid = c.keys.Contains(c.key)
	}
}

// IsValid reports whether the cursor is at a key.
func (c *Cursor) IsValid() bool { return c.isValid }

// Key returns the current key.
func (c *Cursor) Key() []byte { return c.key }

// HasDeletedRanges reports false if Snapshot.FindDeletedRange finds none for any of the keys of NewCursor.
func (c *Cursor) HasDeletedRanges() bool { return c.hasDeletedRanges }

// Advance moves to the next key.
func (c *Cursor) Advance() {
	c.prefetchAhead()
	c.advanceOffset()
}

// AdvanceKey is Advance for a caller that reads no items.
func (c *Cursor) AdvanceKey() {
	const distance, typicalKeySize = 12, 64
	if c.offset+distance < c.count {
		head := c.snapshot.layer.keys.getHead(c.batch[c.offset+distance])
		mapped.PrefetchLines(unsafe.Pointer(head), typicalKeySize+1)
	}
	c.advanceOffset()
}

func (c *Cursor) advanceOffset() {
	previous := c.key
	c.offset++
	c.loadKey()
	// The last key of a full batch becomes the first of the next batch.
	switch {
	case !c.isValid || c.offset < cursorBatchSize-1:
	case c.reverse:
		c.Reset(kv.Range{Start: c.keys.Start, End: previous})
	default:
		c.Reset(kv.Range{Start: c.key, End: c.keys.End})
	}
}

// prefetchAhead overlaps the cache misses of a scan. Keys, versions and values are
// stored in order of arrival, and each is found through the one before.
func (c *Cursor) prefetchAhead() {
	const distance = 3
	if c.offset+1+3*distance >= c.count {
		return
	}
	s, ahead := c.snapshot, c.batch[c.offset+1:]
	mapped.PrefetchLines(unsafe.Pointer(s.layer.keys.getHead(ahead[3*distance])), 1)
	if id := s.layer.keys.getHead(ahead[2*distance]).Load(); id <= s.limit {
		mapped.PrefetchLines(unsafe.Pointer(s.layer.versions.get(id)), 2*int(unsafe.Sizeof(version{})))
	}
	if id := s.layer.keys.getHead(ahead[distance]).Load(); id <= s.limit {
		if v := s.layer.versions.get(id); v.size > 0 {
			mapped.PrefetchStart(s.getStoredBytes(v))
		}
	}
}

// MergeItem is Snapshot.MergeItem for the current key.
func (c *Cursor) MergeItem(item *chunk.Record) (State, error) {
	return c.snapshot.mergeItem(c.space, c.batch[c.offset], item)
}
