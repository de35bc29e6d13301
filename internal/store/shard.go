package store

import (
	"bytes"
	"fmt"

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

	sequence  uint64
	chunk     *chunkFile
	isClipped bool
}

func isTombstone(item *kv.Item) bool { return item.Version == 0 }

// checkMapped fails for a file that could not be opened, which must not read as empty.
func (c *chunkFile) checkMapped() error {
	if c.region == nil {
		return fmt.Errorf("chunk %s is missing or truncated: %w", c.info.Hash, ErrCorrupt)
	}
	return nil
}

// prefetchKey speeds up an imminent find of the key that has hash.
func (s *shard) prefetchKey(hash uint64) {
	for _, file := range s.chunks {
		file.reader.PrefetchKey(hash)
	}
}

// prefetchRecord speeds up that find further, once the buckets have been loaded.
func (s *shard) prefetchRecord(hash uint64) {
	for _, file := range s.chunks {
		if file.reader.PrefetchRecord(hash) {
			return
		}
	}
}

// find reads the item of key into record. hash must be chunk.HashKey(key).
func (s *shard) find(key []byte, hash uint64, record *chunk.Record) (found bool, err error) {
	for _, file := range s.chunks {
		if file.region == nil {
			return false, file.checkMapped()
		}
		if found, err := file.reader.Find(key, hash, record); found || err != nil {
			return found && !isTombstone(&record.Item), err
		}
	}
	return false, nil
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
		c.cursors = append(c.cursors, chunkCursor{file: file, reverse: reverse})
	}
}

// reset moves to the first record of keys, in scan order.
func (c *shardCursor) reset(keys kv.Range) error {
	c.isValid = false
	for i := range c.cursors {
		if err := c.cursors[i].file.checkMapped(); err != nil {
			return err
		}
		if err := c.cursors[i].reset(keys); err != nil {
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
		if i == c.current || cursor.isValid && bytes.Equal(cursor.record.Key, c.record.Key) {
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
		if cursor.isValid &&
			(!c.isValid || bytes.Compare(cursor.record.Key, c.cursors[c.current].record.Key) == precedes) {
			c.current, c.isValid = i, true
		}
	}
	if c.isValid {
		c.record = c.cursors[c.current].record
	}
}
