package overlay

import (
	"bytes"
	"iter"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
)

// State is the user keys of one site at one index. Its bytes are those of View.
//
// A key that an entry decides has the indexes and the version of that entry. So they change only with a commit
// that writes the key or its entry, and they return to the base's once the site no longer sees the overlay.
type State struct {
	View  View
	Stack *Stack
}

// Resolution is the state of one key, and what has decided it.
type Resolution struct {
	Record chunk.Record
	Found  bool
	// Source is the overlay whose entry has decided, or nil for the base. It must not be modified.
	Source *system.Overlay
	// Hidden is the rollout whose entry a temporary key of the base hides, if any.
	Hidden *system.Overlay
}

// entryKeyPool keeps a lookup from allocating. It also keeps the caller's key from escaping to the heap through View.
var entryKeyPool = sync.Pool{New: func() any { return new([]byte) }}

// isTemporary reports whether record, which is of the base, hides the entry of a rollout. Such a key is an
// emergency block or the like. It has to reach the sites of a rollout too, and to leave their entry when it expires.
func isTemporary(record *chunk.Record) bool { return record.ExpiresAt != 0 && !record.IsPublished }

// convertEntry turns the record of an entry into that of its user key, and reports false for a tombstone.
// System records are never compressed, so the value is a slice of the entry's.
func convertEntry(record *chunk.Record) (isPut bool) {
	value, isPut := system.ParseOverlayEntryValue(record.Value.Data)
	record.Key, record.Value = record.Key[system.OverlayEntryPrefixSize:], codec.Plain(value)
	return isPut
}

// Resolve looks key up. The Key of the result's Record is not set. It does not allocate.
func (s State) Resolve(key []byte) (result Resolution) {
	buffer := entryKeyPool.Get().(*[]byte)
	defer entryKeyPool.Put(buffer)
	*buffer = append(append((*buffer)[:0], make([]byte, system.OverlayEntryPrefixSize)...), key...)
	entryKey, userKey := *buffer, (*buffer)[system.OverlayEntryPrefixSize:]
	for _, candidate := range s.Stack.findLayers(userKey) {
		copy(entryKey, candidate.entryPrefix)
		if entry, hasEntry := s.View.GetRecord(kv.System, entryKey); hasEntry {
			if result.Source, result.Found = candidate.record, convertEntry(&entry); result.Found {
				result.Record = entry
			}
			break
		}
	}
	if result.Source == nil || result.Source.Kind == system.OverlayRollout {
		if base, found := s.View.GetRecord(kv.User, userKey); result.Source == nil || isTemporary(&base) {
			result = Resolution{Record: base, Found: found, Hidden: result.Source}
		}
	}
	result.Record.Key = nil
	return result
}

// GetRecord returns the record of key.
func (s State) GetRecord(key []byte) (chunk.Record, bool) {
	result := s.Resolve(key)
	if result.Found {
		result.Record.Key = key
	}
	return result.Record, result.Found
}

// HasKeys reports whether any of keys exists. It does not retain the bounds.
func (s State) HasKeys(keys kv.Range) bool {
	for range s.Scan(kv.Range{Start: bytes.Clone(keys.Start), End: bytes.Clone(keys.End)}, false) {
		return true
	}
	return false
}

// Scan yields the records of keys, in ascending order or in reverse. Each is overwritten by the next one, but
// its bytes stay valid. As with View, the caller checks View.Err afterwards.
func (s State) Scan(keys kv.Range, isReverse bool) iter.Seq[*chunk.Record] {
	return func(yield func(*chunk.Record) bool) {
		segments := slices.Collect(s.Stack.splitRange(keys))
		if isReverse {
			slices.Reverse(segments)
		}
		for _, next := range segments {
			if merge := (segmentMerge{view: s.View, isReverse: isReverse}); !merge.run(next, yield) {
				return
			}
		}
	}
}

// segmentMerge merges the base with the entries of the layers of one segment.
type segmentMerge struct {
	view      View
	isReverse bool
	// cursors is in the order of the layers, and omits those that have no further entry.
	cursors []*entryCursor
	// base is the next record of the base, or nil.
	base *chunk.Record
	// chooseNext sets these. winner decides the next key that has an entry, unless the key of base precedes it.
	winner        *entryCursor
	baseHasWinner bool
}

// entryCursor stands at one entry, which has passed convertEntry.
type entryCursor struct {
	isRollout bool
	pull      func() (*chunk.Record, bool)
	record    chunk.Record
	isPut     bool
	// isConsumed is set if the cursor stands at the key of the winner.
	isConsumed bool
}

// advance reports whether there is another entry.
func (c *entryCursor) advance() bool {
	entry, found := c.pull()
	if found {
		c.record = *entry
		c.isPut = convertEntry(&c.record)
	}
	return found
}

func (m *segmentMerge) scanRecords(space kv.Space, keys kv.Range) iter.Seq[*chunk.Record] {
	if m.isReverse {
		return m.view.ScanRecordsReverse(space, keys)
	}
	return m.view.ScanRecords(space, keys)
}

// run reports whether the scan continues after merged.
func (m *segmentMerge) run(merged segment, yield func(*chunk.Record) bool) (canContinue bool) {
	for _, source := range merged.layers {
		pull, stop := iter.Pull(m.scanRecords(kv.System, source.record.ID.BuildEntryRange(merged.keys)))
		defer stop()
		cursor := &entryCursor{isRollout: source.record.Kind == system.OverlayRollout, pull: pull}
		if cursor.advance() {
			m.cursors = append(m.cursors, cursor)
		}
	}
	// yieldUpToBase yields what precedes m.base, and then the result for its key. Without m.base it yields the rest.
	chooseNext := m.chooseNext
	yieldUpToBase := func() bool {
		// Keys are compared only inside CatchFault. yield runs outside it, because it may be the body of a loop.
		for len(m.cursors) > 0 {
			if m.view.CatchFault(chooseNext) != nil || m.view.Err() != nil {
				return false
			} else if m.winner == nil {
				break
			}
			if m.baseHasWinner && m.winner.isRollout && isTemporary(m.base) {
				m.advanceConsumed()
				break
			} else if m.winner.isPut && !yield(&m.winner.record) {
				return false
			}
			if m.advanceConsumed(); m.baseHasWinner {
				return true
			}
		}
		// A cursor that has met damage ends early, which must not uncover the base.
		return m.view.Err() == nil && (m.base == nil || yield(m.base))
	}
	for m.base = range m.scanRecords(kv.User, merged.keys) {
		if !yieldUpToBase() {
			return false
		}
	}
	m.base = nil
	return yieldUpToBase()
}

// compareKeys is bytes.Compare in the order of the scan.
func (m *segmentMerge) compareKeys(a, b []byte) int {
	if m.isReverse {
		return bytes.Compare(b, a)
	}
	return bytes.Compare(a, b)
}

func (m *segmentMerge) chooseNext() {
	m.winner = m.cursors[0]
	for _, cursor := range m.cursors[1:] {
		if m.compareKeys(cursor.record.Key, m.winner.record.Key) < 0 {
			m.winner = cursor
		}
	}
	order := 1
	if m.base != nil {
		order = m.compareKeys(m.base.Key, m.winner.record.Key)
	}
	if m.baseHasWinner = order == 0; order < 0 {
		m.winner = nil
		return
	}
	for _, cursor := range m.cursors {
		cursor.isConsumed = cursor == m.winner || bytes.Equal(cursor.record.Key, m.winner.record.Key)
	}
}

func (m *segmentMerge) advanceConsumed() {
	m.cursors = slices.DeleteFunc(m.cursors, func(cursor *entryCursor) bool {
		return cursor.isConsumed && !cursor.advance()
	})
}
