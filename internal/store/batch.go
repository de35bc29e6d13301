package store

import (
	"runtime/debug"

	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/delta"
)

// MaxBatchSize is the most lookups of one GetBatch.
const MaxBatchSize = delta.MaxPrefetchCount

// Lookup is one key of GetBatch and its result.
type Lookup struct {
	Key, Value []byte
	Found      bool
}

// GetBatch is Get for up to MaxBatchSize keys. A lookup is a chain of dependent
// cache misses; advancing all chains one step at a time overlaps them.
func (v *View) GetBatch(lookups []Lookup) {
	defer v.recoverFault(debug.SetPanicOnFault(true))
	var hashStorage [MaxBatchSize]uint64
	var sources [MaxBatchSize]*baseRange
	var isInDelta [MaxBatchSize]bool
	hashes := hashStorage[:len(lookups)]
	for i := range lookups {
		hashes[i], sources[i] = v.startLookup(lookups[i].Key)
	}
	for i := range v.layers {
		v.layers[i].PrefetchValues(hashes, isInDelta[:])
	}
	for i, hash := range hashes {
		if !isInDelta[i] && sources[i].chunk != nil {
			sources[i].chunk.reader.PrefetchRecord(hash)
		}
	}
	for i, hash := range hashes {
		lookups[i].Value, _, lookups[i].Found = v.finishLookup(lookups[i].Key, hash, sources[i])
	}
}

// startLookup overlaps the cache misses on the layers' slots with the search for
// the base range, and with the miss on its bucket.
func (v *View) startLookup(key []byte) (hash uint64, source *baseRange) {
	hash, ranges := chunk.HashKey(key), v.base.spaces[kv.User]
	for i := range v.layers {
		v.layers[i].PrefetchKey(hash)
	}
	source = &ranges[v.base.userIndex.findRange(ranges, key)]
	if source.chunk != nil {
		source.chunk.reader.PrefetchKey(hash)
	}
	return hash, source
}
