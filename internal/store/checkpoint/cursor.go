package checkpoint

import (
	"bytes"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/chunk"
)

// Cursor visits the newest record of each key in some chunks, tombstones included.
type Cursor struct {
	cursors []chunkCursor // Newest first.
	reverse bool
	IsValid bool
	// Record is that of cursors[current].
	Record  chunk.Record
	current int
}

// Open selects the chunks, newest first. The cursor is not valid until Reset.
func (c *Cursor) Open(chunks []*File, reverse bool) {
	*c = Cursor{cursors: c.cursors[:0], reverse: reverse}
	for _, file := range chunks {
		c.cursors = append(c.cursors, chunkCursor{Cursor: file.getReader().NewCursor(reverse), file: file})
	}
}

// Reset moves to the first record of keys, in scan order.
func (c *Cursor) Reset(keys kv.Range) error {
	c.IsValid = false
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

// Advance moves to the next key.
func (c *Cursor) Advance() error {
	c.IsValid = false
	// The current cursor moves last, because record.Key may alias its buffer.
	for i := len(c.cursors) - 1; i >= c.current; i-- {
		cursor := &c.cursors[i]
		if i == c.current || cursor.IsValid() && bytes.Equal(cursor.Record.Key, c.Record.Key) {
			if err := cursor.advance(); err != nil {
				return err
			}
		}
	}
	c.selectRecord()
	return nil
}

func (c *Cursor) selectRecord() {
	precedes := -1
	if c.reverse {
		precedes = 1
	}
	for i := range c.cursors {
		cursor := &c.cursors[i]
		if cursor.IsValid() &&
			(!c.IsValid || bytes.Compare(cursor.Record.Key, c.cursors[c.current].Record.Key) == precedes) {
			c.current, c.IsValid = i, true
		}
	}
	if c.IsValid {
		c.Record = c.cursors[c.current].Record
	}
}

// chunkCursor is a chunk.Cursor that starts readahead during a long scan.
type chunkCursor struct {
	chunk.Cursor
	file      *File
	stepCount int
}

func (c *chunkCursor) advance() error {
	// Chunks are mapped without readahead. A scan this long probably continues.
	const stepsBeforeReadahead = 512
	c.stepCount++
	if c.stepCount == stepsBeforeReadahead {
		c.file.Region.StartReadahead()
	}
	return c.Advance()
}
