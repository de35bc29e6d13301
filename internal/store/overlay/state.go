package overlay

import (
	"bytes"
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

// HasKeys reports whether any of keys exists. It does not retain the bounds.
func (s State) HasKeys(keys kv.Range) bool {
	for range s.Scan(kv.Range{Start: bytes.Clone(keys.Start), End: bytes.Clone(keys.End)}, false) {
		return true
	}
	return false
}
