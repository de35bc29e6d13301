package store

import (
	"runtime/debug"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/checkpoint"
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
func (v *View) GetBatch(lookups []Lookup) { v.getBatch(kv.User, lookups) }

func (v *View) getBatch(space kv.Space, lookups []Lookup) {
	defer v.recoverFault(debug.SetPanicOnFault(true))
	var batch lookupBatch
	for i := range lookups {
		batch.searches[i].Key = lookups[i].Key
	}
	v.startLookups(space, &batch, len(lookups))
	var isInDelta [MaxBatchSize]bool
	for i := range v.layers {
		v.layers[i].PrefetchValues(batch.hashes[:len(lookups)], isInDelta[:])
	}
	for i := range lookups {
		if !isInDelta[i] && batch.sources[i] != nil {
			batch.sources[i].PrefetchRecord(batch.hashes[i])
		}
	}
	for i := range lookups {
		lookup := &lookups[i]
		lookup.Value, _, lookup.Found = v.finishLookup(space, lookup.Key, batch.hashes[i], batch.sources[i])
	}
}

// GetFirst returns the index of the first of up to MaxBatchSize user keys that exists, or -1. It
// suits keys of which most are absent.
func (v *View) GetFirst(keys [][]byte) (index int, value codec.Value, modIndex uint64) {
	index = -1 // The result after a fault.
	defer v.recoverFault(debug.SetPanicOnFault(true))
	var batch lookupBatch
	for i, key := range keys {
		batch.searches[i].Key = key
	}
	v.startLookups(kv.User, &batch, len(keys))
	for i, key := range keys {
		if batch.sources[i] == nil && !v.mayHaveChanged(batch.hashes[i]) {
			continue
		}
		if value, modIndex, found := v.finishLookup(kv.User, key, batch.hashes[i], batch.sources[i]); found {
			return i, value, modIndex
		}
	}
	return -1, codec.Value{}, 0
}

func (v *View) mayHaveChanged(hash uint64) bool {
	for i := range v.layers {
		if v.layers[i].MayHaveKey(hash) {
			return true
		}
	}
	return false
}

// lookupBatch is the state of concurrent lookups. The caller sets the keys of searches.
type lookupBatch struct {
	searches [MaxBatchSize]checkpoint.ShardSearch
	hashes   [MaxBatchSize]uint64
	sources  [MaxBatchSize]*checkpoint.Shard
}

// startLookups finds the shards of the first count keys, and starts loading their buckets and slots.
func (v *View) startLookups(space kv.Space, batch *lookupBatch, count int) {
	for i := range count {
		batch.hashes[i] = chunk.HashKey(batch.searches[i].Key)
	}
	if space == kv.User {
		v.base.UserIndex.FindShards(v.base.Spaces[kv.User], batch.searches[:count])
	} else {
		for i := range count {
			batch.searches[i].Index = checkpoint.FindShard(v.base.Spaces[space], batch.searches[i].Key)
		}
	}
	// A prefetch waits for its page walk, so only those in a short loop overlap.
	for i, hash := range batch.hashes[:count] {
		for _, file := range v.base.Spaces[space][batch.searches[i].Index].Chunks {
			file.Reader.PrefetchFilter(hash)
		}
	}
	for i := range v.layers {
		for _, hash := range batch.hashes[:count] {
			v.layers[i].PrefetchKey(hash)
		}
	}
	for i, hash := range batch.hashes[:count] {
		batch.sources[i] = v.startLookup(space, batch.searches[i].Index, hash)
	}
}

// startLookup returns a shard of space, or nil if it lacks the key of hash, and starts loading its buckets.
func (v *View) startLookup(space kv.Space, rangeIndex int, hash uint64) *checkpoint.Shard {
	if source := &v.base.Spaces[space][rangeIndex]; source.PrefetchKey(hash) {
		return source
	}
	return nil
}
