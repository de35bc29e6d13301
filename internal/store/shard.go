package store

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// shard is the part of a base that holds one key range: a base chunk under up
// to maxPatchCount patches. The newest chunk that has a record of a key decides,
// and a record with Version 0 is a tombstone.
type shard struct {
	keys kv.Range
	// chunks is newest first. It is empty only in a space without items.
	chunks []*chunkFile
}

func isTombstone(item *chunk.Record) bool { return item.Version == 0 }

// checkMapped fails for a file that could not be opened, which must not read as empty.
func (c *chunkFile) checkMapped() error {
	if c.region == nil {
		return fmt.Errorf("chunk %s is missing or truncated: %w", c.info.Hash, ErrCorrupt)
	}
	return nil
}

// prefetchKey speeds up an imminent find of the key that has hash. It reports false if that would find nothing.
func (s *shard) prefetchKey(hash uint64) (mayContain bool) {
	for _, file := range s.chunks {
		mayContain = file.reader.PrefetchKey(hash) || file.region == nil || mayContain
	}
	return mayContain
}

// prefetchRecord speeds up that find further, once the buckets have been loaded.
func (s *shard) prefetchRecord(hash uint64) {
	for _, file := range s.chunks {
		if file.reader.PrefetchRecord(hash) {
			return
		}
	}
}

// findRecord reads the newest record of key, which may be a tombstone, and returns
// its chunk, or nil if there is none. hash must be chunk.HashKey(key).
func (s *shard) findRecord(key []byte, hash uint64, record *chunk.Record) (*chunkFile, error) {
	for _, file := range s.chunks {
		if file.region == nil {
			return nil, file.checkMapped()
		}
		found, err := file.reader.Find(key, hash, record)
		if err != nil {
			return nil, err
		}
		if found {
			return file, nil
		}
	}
	return nil, nil
}

// find reads the item of key into record, if the key exists.
func (s *shard) find(key []byte, hash uint64, record *chunk.Record) (found bool, err error) {
	file, err := s.findRecord(key, hash, record)
	return file != nil && !isTombstone(record), err
}

func (s *shard) getBaseChunk() *chunkFile { return s.chunks[len(s.chunks)-1] }

// listChunkInfos returns the shard's part of a manifest.
func (s *shard) listChunkInfos() (infos []ChunkInfo) {
	for _, file := range slices.Backward(s.chunks) {
		infos = append(infos, file.info)
	}
	return infos
}

func (s *shard) getTotals() patchTotals {
	switch len(s.chunks) {
	case 0:
		return patchTotals{}
	case 1:
		return patchTotals{keyCount: s.chunks[0].info.ItemCount}
	}
	return s.chunks[0].info.patchTotals
}

// hasExpiry reports false only if no item of the shard expires.
func (s *shard) hasExpiry() bool {
	for _, file := range s.chunks {
		if file.info.HasExpiry {
			return true
		}
	}
	return false
}

// shardCursor visits the newest record of each key in some chunks, tombstones included.
type shardCursor struct {
	cursors          []chunkCursor // Newest first.
	reverse, isValid bool
	// record is that of cursors[current].
	record  chunk.Record
	current int
}

// open selects the chunks, newest first. The cursor is not valid until reset.
func (c *shardCursor) open(chunks []*chunkFile, reverse bool) {
	*c = shardCursor{cursors: c.cursors[:0], reverse: reverse}
	for _, file := range chunks {
		c.cursors = append(c.cursors, chunkCursor{Cursor: file.reader.NewCursor(reverse), file: file})
	}
}

// reset moves to the first record of keys, in scan order.
func (c *shardCursor) reset(keys kv.Range) error {
	c.isValid = false
	for i := range c.cursors {
		if err := c.cursors[i].file.checkMapped(); err != nil {
			return err
		}
		if err := c.cursors[i].Seek(keys); err != nil {
			return err
		}
	}
	c.selectRecord()
	return nil
}

func (c *shardCursor) advance() error {
	c.isValid = false
	// The current cursor moves last, because record.Key may alias its buffer.
	for i := len(c.cursors) - 1; i >= c.current; i-- {
		cursor := &c.cursors[i]
		if i == c.current || cursor.IsValid() && bytes.Equal(cursor.Record.Key, c.record.Key) {
			if err := cursor.advance(); err != nil {
				return err
			}
		}
	}
	c.selectRecord()
	return nil
}

func (c *shardCursor) selectRecord() {
	precedes := -1
	if c.reverse {
		precedes = 1
	}
	for i := range c.cursors {
		cursor := &c.cursors[i]
		if cursor.IsValid() &&
			(!c.isValid || bytes.Compare(cursor.Record.Key, c.cursors[c.current].Record.Key) == precedes) {
			c.current, c.isValid = i, true
		}
	}
	if c.isValid {
		c.record = c.cursors[c.current].Record
	}
}
