package store

import (
	"runtime/debug"
	"sync"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/keyshape"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// typicalEntryKeySize is how much of an entry's key is assembled on the stack. A longer one is allocated.
const typicalEntryKeySize = system.OverlayEntryPrefixSize + 226

// SiteReader has the point lookups of View for the state of one site. Stack may be nil.
//
// overlay.State.Resolve defines their results. They are shortcuts for its usual case, a key under one overlay, in
// which they read only the record that decides. Any doubt is left to Resolve.
type SiteReader struct {
	View  *View
	Stack *overlay.Stack
}

func (r SiteReader) resolveKey(key []byte) overlay.Resolution {
	return overlay.State{View: r.View, Stack: r.Stack}.Resolve(key)
}

// mayBeTemporary reports false if the base has no expiring item of key. It reads no chunk.
func (r SiteReader) mayBeTemporary(key []byte) bool {
	shards, searches := r.View.base.Spaces[kv.User], []checkpoint.ShardSearch{{Key: key}}
	r.View.base.UserIndex.FindShards(shards, searches)
	return shards[searches[0].Index].HasExpiry() || r.View.mayHaveChanged(chunk.HashKey(key))
}

// isDecisive reports whether the entry of key certainly decides, given that it exists.
func (r SiteReader) isDecisive(shortcut *overlay.Shortcut, key []byte) bool {
	return !shortcut.IsRollout || !r.mayBeTemporary(key)
}

// getEntry is View.Get for the entry of key.
func (r SiteReader) getEntry(entryPrefix, key []byte) (stored codec.Value, modIndex uint64, found bool) {
	defer r.View.recoverFault(debug.SetPanicOnFault(true))
	entryKey := append(append(make([]byte, 0, typicalEntryKeySize), entryPrefix...), key...)
	hash := chunk.HashKey(entryKey)
	source := r.View.startLookup(kv.System, checkpoint.FindShard(r.View.base.Spaces[kv.System], entryKey), hash)
	return r.View.finishLookup(kv.System, entryKey, hash, source)
}

func convertEntryValue(stored codec.Value) (value codec.Value, isPut bool) {
	data, isPut := system.ParseOverlayEntryValue(stored.Data)
	return codec.Plain(data), isPut
}

// Get is View.Get.
func (r SiteReader) Get(key []byte) (value codec.Value, modIndex uint64, found bool) {
	if r.Stack == nil {
		return r.View.Get(key)
	}
	shortcut := r.Stack.FindShortcut(key)
	if !shortcut.IsOverlaid {
		return r.View.Get(key)
	} else if shortcut.EntryPrefix != nil {
		stored, modIndex, hasEntry := r.getEntry(shortcut.EntryPrefix, key)
		if !hasEntry {
			return r.View.Get(key)
		} else if value, found = convertEntryValue(stored); found && r.isDecisive(&shortcut, key) {
			return value, modIndex, true
		}
	}
	result := r.resolveKey(key)
	return result.Record.Value, result.Record.ModIndex, result.Found
}

// GetRecord is View.GetRecord for a user key.
func (r SiteReader) GetRecord(key []byte) (chunk.Record, bool) {
	if !r.Stack.Contains(key) {
		return r.View.GetRecord(kv.User, key)
	}
	if shortcut := r.Stack.FindShortcut(key); shortcut.EntryPrefix != nil {
		entryKey := append(append(make([]byte, 0, typicalEntryKeySize), shortcut.EntryPrefix...), key...)
		entry, hasEntry := r.View.GetRecord(kv.System, entryKey)
		if !hasEntry {
			return r.View.GetRecord(kv.User, key)
		} else if value, isPut := convertEntryValue(entry.Value); isPut && r.isDecisive(&shortcut, key) {
			return chunk.Record{
				Key: key, Value: value, ModIndex: entry.ModIndex, CreateIndex: entry.CreateIndex,
				Version: entry.Version, Attributes: entry.Attributes,
			}, true
		}
	}
	result := r.resolveKey(key)
	if result.Found {
		result.Record.Key = key
	}
	return result.Record, result.Found
}

// GetBatch is View.GetBatch.
func (r SiteReader) GetBatch(lookups []Lookup) {
	for i := 0; r.Stack != nil && i < len(lookups); i++ {
		if r.Stack.Contains(lookups[i].Key) {
			r.getOverlaidBatch(lookups)
			return
		}
	}
	r.View.GetBatch(lookups)
}

// getOverlaidBatch looks up all entries together, and then together the keys for which the base matters.
func (r SiteReader) getOverlaidBatch(lookups []Lookup) {
	var shortcuts [MaxBatchSize]overlay.Shortcut
	var batch [MaxBatchSize]Lookup
	// owners maps each element of batch to one of lookups.
	var owners [MaxBatchSize]int
	var isDecided, needsResolve [MaxBatchSize]bool
	buffer, count := entryKeyPool.Get().(*[]byte), 0
	defer entryKeyPool.Put(buffer)
	*buffer = (*buffer)[:0]
	for i := range lookups {
		if shortcuts[i] = r.Stack.FindShortcut(lookups[i].Key); shortcuts[i].EntryPrefix == nil {
			needsResolve[i] = shortcuts[i].IsOverlaid
			continue
		}
		start := len(*buffer)
		*buffer = append(append(*buffer, shortcuts[i].EntryPrefix...), lookups[i].Key...)
		batch[count].Key, owners[count] = (*buffer)[start:], i
		count++
	}
	r.View.getBatch(kv.System, batch[:count])
	for j, i := range owners[:count] {
		if batch[j].Found {
			lookups[i].Value, lookups[i].Found = convertEntryValue(batch[j].Value)
			isDecided[i] = r.isDecisive(&shortcuts[i], lookups[i].Key)
			needsResolve[i] = !isDecided[i]
		}
	}
	count = 0
	for i := range lookups {
		if !isDecided[i] {
			batch[count].Key, owners[count] = lookups[i].Key, i
			count++
		}
	}
	r.View.GetBatch(batch[:count]) // It also loads the records that Resolve needs into the processor's cache.
	for j, i := range owners[:count] {
		if lookups[i].Value, lookups[i].Found = batch[j].Value, batch[j].Found; needsResolve[i] {
			result := r.resolveKey(lookups[i].Key)
			lookups[i].Value, lookups[i].Found = result.Record.Value, result.Found
		}
	}
}

// entryKeyPool holds the keys of one batch of entries.
var entryKeyPool = sync.Pool{New: func() any { return new([]byte) }}

// GetKeyShapes implements match.State. The layers count the user keys of entries among their own.
func (r SiteReader) GetKeyShapes() keyshape.Set {
	shapes := r.View.GetKeyShapes()
	shapes.Merge(&r.View.base.EntryShapes)
	return shapes
}

// GetFirst implements match.State.
func (r SiteReader) GetFirst(keys [][]byte) (index int, value codec.Value, modIndex uint64) {
	for i, key := range keys {
		if value, modIndex, found := r.Get(key); found {
			return i, value, modIndex
		}
	}
	return -1, codec.Value{}, 0
}
