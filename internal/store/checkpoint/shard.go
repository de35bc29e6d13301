package checkpoint

import (
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// Shard is one base chunk under the patches of its key range. The newest chunk that has a record of a key decides,
// and a record with Version 0 is a tombstone. The patches also hold keys of neighbouring shards, outside Keys.
type Shard struct {
	Keys kv.Range
	// Chunks is newest first. It is empty only in a space without items.
	Chunks []*File
}

// IsTombstone reports whether record stands for a deleted key.
func IsTombstone(record *chunk.Record) bool { return record.Version == 0 }

// prefetchFilters speeds up an imminent PrefetchKey.
func (s *Shard) prefetchFilters(hash uint64) {
	for _, file := range s.Chunks {
		file.getReader().PrefetchFilter(hash)
	}
}

// PrefetchKey speeds up an imminent find of the key that has hash. It reports false if that would find nothing.
func (s *Shard) PrefetchKey(hash uint64) (mayContain bool) {
	for _, file := range s.Chunks {
		mayContain = file.getReader().PrefetchKey(hash) || file.Region == nil || mayContain
	}
	return mayContain
}

// PrefetchRecord speeds up that find further, once the buckets have been loaded. In a chunk that is
// paging it starts the disk read, so calling it for many keys first makes their reads overlap.
func (s *Shard) PrefetchRecord(hash uint64) {
	for _, file := range s.Chunks {
		if file.getReader().PrefetchRecord(hash) {
			return
		}
	}
}

// findRecord reads the newest record of key, which may be a tombstone, and returns
// its chunk, or nil if there is none. hash must be chunk.HashKey(key).
func (s *Shard) findRecord(key []byte, hash uint64, record *chunk.Record) (*File, error) {
	return s.searchChunks(key, hash, record, chunk.BypassCache)
}

func (s *Shard) searchChunks(key []byte, hash uint64, record *chunk.Record, policy chunk.CachePolicy) (*File, error) {
	for _, file := range s.Chunks {
		if file.Region == nil {
			return nil, file.checkMapped()
		}
		found, err := file.getReader().Find(key, hash, record, policy)
		if err != nil {
			return nil, err
		}
		if found {
			return file, nil
		}
	}
	return nil, nil
}

// Find reads the item of key into record, if the key exists.
func (s *Shard) Find(key []byte, hash uint64, record *chunk.Record, policy chunk.CachePolicy) (found bool, err error) {
	file, err := s.searchChunks(key, hash, record, policy)
	return file != nil && !IsTombstone(record), err
}

// GetBaseChunk returns the oldest chunk. The shard must not be empty.
func (s *Shard) GetBaseChunk() *File { return s.Chunks[len(s.Chunks)-1] }

// HasExpiry reports false only if no item of the shard expires.
func (s *Shard) HasExpiry() bool {
	for _, file := range s.Chunks {
		if file.Info.HasExpiry {
			return true
		}
	}
	return false
}
