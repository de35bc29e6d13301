package chunk

import (
	"encoding/binary"
	"fmt"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// The low bits of a record's flags. The others hold its kv.AttributeFlags.
const (
	isKeyCompressed = 1 << iota
	isValueCompressed
	// hasHistory is set unless Version is 1 and CreateIndex equals ModIndex.
	hasHistory
	hasExpiry
)

const (
	checksumSize = 4
	// A value of more stored bytes than maxInlineValueSize has its own checksum, so that a search
	// that passes it does not read it.
	maxInlineValueSize = 1024
	// maxCompressedKeySize lets a lookup decode a key on its stack.
	maxCompressedKeySize = 192
)

var littleEndian = binary.LittleEndian

// keyBuffer is room to decode one key.
type keyBuffer [maxCompressedKeySize + codec.Slack]byte

// Record is a kv.Item whose value is as it is stored.
type Record struct {
	Key                            []byte
	Value                          codec.Value
	ModIndex, CreateIndex, Version uint64
	kv.Attributes
	// IsRestated is set while a view merges its layers, once a newer one has replaced the Attributes.
	IsRestated bool

	valueChecksum     uint32
	isValueUnverified bool
}

// NewRecord returns item as a Record with an uncompressed value.
func NewRecord(item *kv.Item) Record {
	return Record{
		Key: item.Key, Value: codec.Plain(item.Value), ModIndex: item.ModIndex, CreateIndex: item.CreateIndex,
		Version: item.Version, Attributes: item.GetAttributes(),
	}
}

// BuildItem returns the record as an item with value.
func (r *Record) BuildItem(value []byte) kv.Item {
	return kv.Item{
		Key: r.Key, Value: value, ModIndex: r.ModIndex, CreateIndex: r.CreateIndex, Version: r.Version,
		ExpiresAt: r.ExpiresAt, ElapsedDeadline: r.ElapsedDeadline, LeaseID: r.LeaseID, IsPublished: r.IsPublished,
	}
}

// VerifyValue must succeed before the Value of a Reader's or Cursor's record is used.
func (r *Record) VerifyValue() error {
	if r.isValueUnverified && wire.Checksum(r.Value.Data) != r.valueChecksum {
		return newCorruptionError("value of index", int(r.ModIndex))
	}
	return nil
}

func newCorruptionError(part string, number int) error {
	return fmt.Errorf("verify chunk %s %d: %w", part, number, mapped.ErrCorrupt)
}

// computeChecksum returns the checksum of data for one position, which also detects a misplaced page.
func computeChecksum(data []byte, position int) uint32 { return wire.Checksum(data) ^ uint32(position) }

// appendRecord appends record to the bytes of a chunk, with key and value in place of its own.
func appendRecord(data []byte, record *Record, key, value codec.Value) []byte {
	start, flags := len(data), byte(0)
	data = wire.AppendUvarints(append(data, make([]byte, checksumSize+1)...), uint64(len(key.Data)),
		uint64(len(value.Data)), record.ModIndex)
	if key.IsCompressed() {
		flags |= isKeyCompressed
	}
	if value.IsCompressed() {
		flags, data = flags|isValueCompressed, wire.AppendUvarints(data, uint64(value.Size))
	}
	if record.Version != 1 || record.CreateIndex != record.ModIndex {
		flags, data = flags|hasHistory, wire.AppendUvarints(data, record.CreateIndex, record.Version)
	}
	if record.ExpiresAt != 0 || record.ElapsedDeadline != 0 || record.LeaseID != 0 {
		flags, data = flags|hasExpiry, record.AppendDeadlines(data)
	}
	data = append(data, key.Data...)
	checkedEnd := len(data) + len(value.Data)
	if len(value.Data) > maxInlineValueSize {
		data = littleEndian.AppendUint32(data, wire.Checksum(value.Data))
		checkedEnd = len(data)
	}
	data = append(data, value.Data...)
	data[start+checksumSize] = record.GetFlags().PackWith(flags)
	littleEndian.PutUint32(data[start:], computeChecksum(data[start+checksumSize:checkedEnd], start))
	return data
}

// readUvarint returns the number at offset and the offset after it, which exceeds len(data) if it is cut off.
func readUvarint(data []byte, offset int) (number uint64, end int) {
	for shift := 0; offset < len(data); shift += 7 {
		next := data[offset]
		number |= uint64(next&0x7f) << (shift & 63)
		offset++
		if next < 0x80 {
			return number, offset
		}
	}
	return 0, len(data) + 1
}

// getRecordsFrom returns no bytes for an offset outside the records.
func (r *Reader) getRecordsFrom(offset int) []byte {
	return r.records[min(uint(offset), uint(len(r.records))):]
}

// decodeRecord reads the record at offset, with which data starts, into record. It returns the offset
// of the next one, or 0 if it is damaged. The key is in scratch if it was compressed. It does not set
// record.Key, which would move scratch to the heap.
func (r *Reader) decodeRecord(data []byte, offset int, record *Record, scratch *keyBuffer) (key []byte, next int) {
	if len(data) <= checksumSize {
		return nil, 0
	}
	attributeFlags, flags := kv.UnpackFlags(data[checksumSize])
	keySize, end := readUvarint(data, checksumSize+1)
	storedSize, end := readUvarint(data, end)
	record.ModIndex, end = readUvarint(data, end)
	size, expiresAt := storedSize, uint64(0)
	if flags&isValueCompressed != 0 {
		size, end = readUvarint(data, end)
	}
	record.CreateIndex, record.Version = record.ModIndex, 1
	if flags&hasHistory != 0 {
		record.CreateIndex, end = readUvarint(data, end)
		record.Version, end = readUvarint(data, end)
	}
	if flags&hasExpiry != 0 {
		expiresAt, end = readUvarint(data, end)
	}
	record.Attributes = attributeFlags.BuildAttributes(int64(expiresAt))
	if attributeFlags&kv.HasElapsedDeadline != 0 {
		var deadline uint64
		deadline, end = readUvarint(data, end)
		record.ElapsedDeadline = int64(deadline)
	}
	if attributeFlags&kv.HasLeaseID != 0 {
		var leaseID uint64
		leaseID, end = readUvarint(data, end)
		record.LeaseID = int64(leaseID)
	}
	if max(keySize, storedSize, size) > MaxSize || flags&(isKeyCompressed|isValueCompressed) != 0 && r.table == nil {
		return nil, 0
	}
	keyEnd := end + int(keySize)
	valueStart, checkedEnd := keyEnd, keyEnd+int(storedSize)
	record.isValueUnverified = storedSize > maxInlineValueSize
	if record.isValueUnverified {
		valueStart, checkedEnd = keyEnd+checksumSize, keyEnd+checksumSize
	}
	valueEnd := valueStart + int(storedSize)
	if valueEnd > len(data) || computeChecksum(data[checksumSize:checkedEnd], offset) != littleEndian.Uint32(data) {
		return nil, 0
	}
	if record.isValueUnverified {
		record.valueChecksum = littleEndian.Uint32(data[keyEnd:])
	}
	record.Value = codec.Value{Data: data[valueStart:valueEnd:valueEnd], Size: int(size), Table: r.table}
	key = data[end:keyEnd:keyEnd]
	if flags&isKeyCompressed != 0 {
		decodedSize, isValid := r.table.DecodeInto(scratch[:], key)
		if !isValid {
			return nil, 0
		}
		key = scratch[:decodedSize:decodedSize]
	}
	return key, offset + valueEnd
}
