package chunk

import (
	"bytes"

	"github.com/hulvane/epilog/internal/model/kv"
)

// Cursor visits the records of a key range in order. It is not valid until Seek. The keys that it
// yields stay valid after it has moved on.
type Cursor struct {
	// Record is the current record while the cursor is valid.
	Record Record

	reader           *Reader
	keys             kv.Range
	reverse, isValid bool
	// nextOffset is the offset after the current record.
	nextOffset int
	// A reverse cursor visits earlierOffsets[:earlierCount] from the end, then the groups before group.
	earlierOffsets      [recordsPerGroup]int
	earlierCount, group int
	// keyBlock has the decoded keys, followed by spare capacity.
	keyBlock []byte
	loaded   loadedPages
}

// NewCursor returns a Cursor that descends if reverse is set.
func (r *Reader) NewCursor(reverse bool) Cursor { return Cursor{reader: r, reverse: reverse} }

// IsValid reports whether the cursor is at a record.
func (c *Cursor) IsValid() bool { return c.isValid }

// Seek moves to the first record of keys, or to the last if the cursor descends.
func (c *Cursor) Seek(keys kv.Range) (err error) {
	c.keys, c.isValid, c.earlierCount = keys, false, 0
	if c.reverse && len(keys.End) == 0 {
		c.group = countGroups(c.reader.itemCount)
		return c.Advance()
	}
	bound := keys.Start
	if c.reverse {
		bound = keys.End
	}
	groupCount, err := c.reader.countGroupsBefore(bound)
	if err != nil || c.reader.itemCount == 0 {
		return err
	}
	if err := c.openGroup(max(groupCount-1, 0), bound); err != nil {
		return err
	}
	return c.Advance()
}

// SeekOrdinal moves an ascending cursor to the record at ordinal, in [0, ItemCount).
func (c *Cursor) SeekOrdinal(ordinal int) (err error) {
	c.keys = kv.Range{}
	c.nextOffset, err = c.reader.getGroupOffset(ordinal / recordsPerGroup)
	for i := 0; err == nil && i <= ordinal%recordsPerGroup; i++ {
		err = c.Advance()
	}
	return err
}

// Advance moves to the next record.
func (c *Cursor) Advance() error {
	c.isValid = false
	offset := c.nextOffset
	if c.reverse {
		if c.earlierCount == 0 && c.group > 0 {
			if err := c.openGroup(c.group-1, nil); err != nil {
				return err
			}
		}
		if c.earlierCount == 0 {
			return nil
		}
		c.earlierCount--
		offset = c.earlierOffsets[c.earlierCount]
	}
	if offset == len(c.reader.records) {
		return nil
	}
	if len(c.keyBlock)+len(keyBuffer{}) > cap(c.keyBlock) {
		const maxKeyBlockSize = 8 << 10
		c.keyBlock = make([]byte, 0, min(2*max(cap(c.keyBlock), len(keyBuffer{})), maxKeyBlockSize))
	}
	spare := c.keyBlock[len(c.keyBlock):cap(c.keyBlock)]
	c.Record.Key, c.nextOffset = c.reader.decodeRecord(c.loadRecord(offset), offset, &c.Record, (*keyBuffer)(spare))
	if c.nextOffset == 0 {
		return newCorruptionError("record at offset", offset)
	}
	if len(c.Record.Key) > 0 && &c.Record.Key[0] == &spare[0] {
		c.keyBlock = c.keyBlock[:len(c.keyBlock)+len(c.Record.Key)]
	}
	if c.reverse {
		c.isValid = bytes.Compare(c.Record.Key, c.keys.Start) >= 0
	} else {
		c.isValid = c.keys.EndsAfter(c.Record.Key)
	}
	return nil
}

// loadRecord returns the bytes from offset on.
func (c *Cursor) loadRecord(offset int) []byte {
	if c.reader.paging != nil {
		// A scan of 100 typical items then takes one read, which is hardly slower than that of one page.
		const readaheadSize = 16 << 10
		c.reader.loadRecord(offset, readaheadSize, &c.loaded)
	}
	return c.reader.getRecordsFrom(offset)
}

// openGroup passes the records of group whose keys are less than bound, and notes their offsets. For
// a reverse cursor, an empty bound is past every key.
func (c *Cursor) openGroup(group int, bound []byte) (err error) {
	c.group, c.earlierCount = group, 0
	c.nextOffset, err = c.reader.getGroupOffset(group)
	var scratch keyBuffer
	for err == nil && c.earlierCount < recordsPerGroup && c.nextOffset != len(c.reader.records) {
		key, next := c.reader.decodeRecord(c.loadRecord(c.nextOffset), c.nextOffset, &c.Record, &scratch)
		if next == 0 {
			return newCorruptionError("record at offset", c.nextOffset)
		}
		if isUnbounded := c.reverse && len(bound) == 0; !isUnbounded && bytes.Compare(key, bound) >= 0 {
			break
		}
		c.earlierOffsets[c.earlierCount], c.nextOffset = c.nextOffset, next
		c.earlierCount++
	}
	return err
}

// getGroupOffset returns the offset of the first record of group.
func (r *Reader) getGroupOffset(group int) (int, error) {
	entry := r.groups[group*groupEntrySize:]
	if computeChecksum(entry[:4], group) != littleEndian.Uint32(entry[4:]) {
		return 0, newCorruptionError("group", group)
	}
	return int(littleEndian.Uint32(entry)), nil
}

// countGroupsBefore returns the number of groups whose first key is less than bound.
func (r *Reader) countGroupsBefore(bound []byte) (int, error) {
	var record Record
	var scratch keyBuffer
	var loaded loadedPages
	low, high := 0, countGroups(r.itemCount)
	for low < high && len(bound) > 0 {
		middle := (low + high) / 2
		offset, err := r.getGroupOffset(middle)
		if err != nil {
			return 0, err
		}
		if r.paging != nil {
			r.loadRecord(offset, 0, &loaded)
		}
		key, next := r.decodeRecord(r.getRecordsFrom(offset), offset, &record, &scratch)
		switch {
		case next == 0:
			return 0, newCorruptionError("record at offset", offset)
		case bytes.Compare(key, bound) < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, nil
}
