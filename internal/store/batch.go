package store

import (
	"runtime/debug"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/delta"
)

// MaxBatchSize is the most lookups of one GetBatch.
const MaxBatchSize = delta.MaxPrefetchCount

// Lookup is one key of GetBatch and its result.
type Lookup struct {
	Key   []byte
	Value codec.Value
	Found bool
}

// GetBatch is Get for up to MaxBatchSize keys. A lookup is a chain of dependent
// cache misses; advancing all chains one step at a time overlaps them.
func (v *View) GetBatch(lookups []Lookup) {
	defer v.recoverFault(debug.SetPanicOnFault(true))
	var hashStorage [MaxBatchSize]uint64
	var searches [MaxBatchSize]rangeSearch
	var sources [MaxBatchSize]*shard
	var isInDelta [MaxBatchSize]bool
	hashes := hashStorage[:len(lookups)]
	for i := range lookups {
		hashes[i], searches[i].key = chunk.HashKey(lookups[i].Key), lookups[i].Key
	}
	v.base.userIndex.findRanges(v.base.spaces[kv.User], searches[:len(lookups)])
	// A prefetch waits for its page walk, so only those in a short loop overlap.
	for i, hash := range hashes {
		sources[i] = v.startLookup(searches[i].index, hash)
	}
	for i := range v.layers {
		for _, hash := range hashes {
			v.layers[i].PrefetchKey(hash)
		}
	}
	for i := range v.layers {
		v.layers[i].PrefetchValues(hashes, isInDelta[:])
	}
	for i, hash := range hashes {
		if !isInDelta[i] {
			sources[i].prefetchRecord(hash)
		}
	}
	for i, hash := range hashes {
		lookups[i].Value, _, lookups[i].Found = v.finishLookup(lookups[i].Key, hash, sources[i])
	}
}

// startLookup returns a shard of user keys, and starts loading the buckets of hash.
func (v *View) startLookup(rangeIndex int, hash uint64) *shard {
	source := &v.base.spaces[kv.User][rangeIndex]
	source.prefetchKey(hash)
	return source
}
