package chunk

import (
	"bytes"
	"errors"
	"iter"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/codec"
)

// ErrMissingItem reports a difference that omits an item which the base lacks.
var ErrMissingItem = errors.New("the base lacks an item that the difference omits")

// tagSize bytes of a key's hash stand for an omitted item. One deleted key in 16
// million is mistaken for the next omitted one, which the chunk's hash then reveals.
const tagSize = 3

// differenceFlagShift puts an item's kv.AttributeFlags above the count of omitted items, which MaxSize bounds.
const differenceFlagShift = 31

func computeTag(key []byte) [tagSize]byte {
	hash := HashKey(key)
	return [tagSize]byte{byte(hash), byte(hash >> 8), byte(hash >> 16)}
}

// AppendDifference appends the chunk's items, omitting those whose ModIndex is at
// most baseIndex. Zero omits none, and tombstones (Version 0) are never omitted. Checksums and the
// hash table are always omitted. docs/design/catch-up.md describes the format.
func (r *Reader) AppendDifference(buffer []byte, baseIndex uint64) ([]byte, error) {
	// The receiver may not have the table: it was away when the leader logged it, or has just migrated.
	var table []byte
	if r.table != nil {
		table = r.table.Bytes()
	}
	buffer = wire.AppendBytes(buffer, table)
	var omittedCount uint64
	start, tags, cursor := len(buffer), []byte(nil), r.NewCursor(false)
	buffer = littleEndian.AppendUint32(buffer, 0)
	err := cursor.Seek(kv.Range{})
	for record := &cursor.Record; cursor.IsValid(); err = cursor.Advance() {
		if baseIndex > 0 && record.Version > 0 && record.ModIndex <= baseIndex {
			tag := computeTag(record.Key)
			tags, omittedCount = append(tags, tag[:]...), omittedCount+1
			continue
		}
		if err := record.VerifyValue(); err != nil {
			return nil, err
		}
		// ModIndex and CreateIndex are often equal.
		createIndex := record.CreateIndex + 1
		if record.CreateIndex == record.ModIndex {
			createIndex = 0
		}
		buffer = wire.AppendUvarints(buffer, omittedCount|uint64(record.GetFlags())<<differenceFlagShift,
			record.ModIndex, createIndex, record.Version)
		buffer = wire.AppendUvarints(record.AppendDeadlines(buffer), uint64(record.Value.Size))
		buffer, omittedCount = wire.AppendBytes(wire.AppendBytes(buffer, record.Key), record.Value.Data), 0
	}
	if err != nil {
		return nil, err
	}
	sizeAndFlag := uint32(len(buffer) - start - 4)
	if r.storesFilter {
		sizeAndFlag |= storedFilterFlag
	}
	littleEndian.PutUint32(buffer[start:], sizeAndFlag)
	return append(buffer, tags...), nil
}

// differenceDecoder merges a difference and the items of a base into a Builder.
type differenceDecoder struct {
	builder *Builder
	maxSize int
	items   *wire.Reader
	tags    []byte
	// next is the item that follows omittedCount omitted ones, if hasNext is set.
	next         Record
	hasNext      bool
	omittedCount uint64
	// lastKey is the last key taken from items.
	lastKey []byte
}

// ApplyDifference returns the chunk that difference describes, which is valid
// until the next use of b. base yields the verified items in the chunk's key range, as of an
// index from baseIndex to the chunk's. The caller must verify the result's hash.
func (b *Builder) ApplyDifference(difference []byte, base iter.Seq[*Record], maxSize int) ([]byte, error) {
	reader := wire.NewReader(difference)
	if err := b.resetWithTable(reader); err != nil {
		return nil, err
	}
	sizeAndFlag := reader.Uint32()
	b.StoresFilter = sizeAndFlag&storedFilterFlag != 0
	items := wire.NewReader(reader.Fixed(int(sizeAndFlag &^ storedFilterFlag)))
	d := differenceDecoder{builder: b, maxSize: maxSize, items: items, tags: reader.Rest()}
	if len(d.tags)%tagSize != 0 {
		reader.Failf("tags have %d bytes, expected a multiple of %d", len(d.tags), tagSize)
	}
	if err := reader.Err(); err != nil {
		return nil, err
	}
	d.readItem()
	if d.addChangedItems() {
		for item := range base {
			if !d.offerItem(item) {
				break
			}
		}
	}
	if err := d.items.Err(); err != nil {
		return nil, err
	}
	if d.hasNext || len(d.tags) > 0 {
		return nil, ErrMissingItem
	}
	return b.Finish(), nil
}

// resetWithTable prepares b for a chunk with the compression table that starts a difference.
func (b *Builder) resetWithTable(reader *wire.Reader) (err error) {
	b.Reset()
	b.data, b.Table, b.OmitsTable = b.data[:0], nil, false
	if encoded := reader.Bytes(); len(encoded) > 0 {
		b.Table, err = codec.LoadTable(encoded)
	}
	return err
}

func (d *differenceDecoder) readItem() {
	d.hasNext = d.items.Len() > 0
	if !d.hasNext {
		return
	}
	countAndFlags := d.items.Uvarint()
	d.omittedCount = countAndFlags & (1<<differenceFlagShift - 1)
	d.next = Record{
		ModIndex: d.items.Uvarint(), CreateIndex: d.items.Uvarint() - 1, Version: d.items.Uvarint(),
		Attributes: kv.ReadAttributes(d.items, kv.AttributeFlags(countAndFlags>>differenceFlagShift)),
	}
	d.next.Value = codec.Value{Size: int(d.items.Uvarint()), Table: d.builder.Table}
	d.next.Key, d.next.Value.Data = d.items.Bytes(), d.items.Bytes()
	if d.next.CreateIndex+1 == 0 {
		d.next.CreateIndex = d.next.ModIndex
	}
}

func (d *differenceDecoder) addItem(item *Record) {
	d.builder.addVerified(item)
	if len(d.builder.data) > d.maxSize {
		d.items.Failf("the chunk exceeds %d bytes", d.maxSize)
	}
}

// addChangedItems adds the items up to the next omitted one, and reports whether there is one.
func (d *differenceDecoder) addChangedItems() (needsBase bool) {
	for d.hasNext && d.omittedCount == 0 && d.items.Err() == nil {
		d.addItem(&d.next)
		d.lastKey = d.next.Key
		d.readItem()
	}
	return len(d.tags) > 0 && d.items.Err() == nil
}

// offerItem adds an item of the base unless it was replaced or deleted.
func (d *differenceDecoder) offerItem(item *Record) (needsBase bool) {
	if d.lastKey != nil && bytes.Compare(item.Key, d.lastKey) <= 0 || computeTag(item.Key) != [tagSize]byte(d.tags) {
		return true
	}
	d.addItem(item)
	d.tags, d.omittedCount = d.tags[tagSize:], d.omittedCount-1
	return d.addChangedItems()
}
