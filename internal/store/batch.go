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
	var sources [MaxBatchSize]*chunk.Reader
	var isInDelta [MaxBatchSize]bool
	hashes := hashStorage[:len(lookups)]
	for i := range lookups {
		hashes[i] = chunk.HashKey(lookups[i].Key)
		for j := range v.layers {
			v.layers[j].PrefetchKey(hashes[i])
		}
		sources[i] = v.startLookup(lookups[i].Key, hashes[i])
	}
	for i := range v.layers {
		v.layers[i].PrefetchValues(hashes, isInDelta[:])
	}
	for i, hash := range hashes {
		if !isInDelta[i] {
			sources[i].PrefetchRecord(hash)
		}
	}
	for i, hash := range hashes {
		lookups[i].Value, _, lookups[i].Found = v.finishLookup(lookups[i].Key, hash, sources[i])
	}
}

// startLookup returns the base's reader for key, and starts loading its bucket.
func (v *View) startLookup(key []byte, hash uint64) *chunk.Reader {
	source := v.base.userReaders[v.base.userIndex.findRange(v.base.spaces[kv.User], key)]
	source.PrefetchKey(hash)
	return source
}
