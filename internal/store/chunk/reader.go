package chunk

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// Reader reads one chunk. Every byte that decides a result is checksummed on
// each use, so damage yields mapped.ErrCorrupt and never a wrong item or a
// false miss.
type Reader struct{ records, offsets, buckets []byte }

// Record is an item whose value has not been verified yet.
type Record struct {
	kv.Item
	valueChecksum uint32
	ordinal       uint64
}

// VerifyValue must succeed before Value is used.
func (r *Record) VerifyValue() error {
	if wire.Checksum(r.Value) != r.valueChecksum {
		return newCorruptionError("value of record", int(r.ordinal))
	}
	return nil
}

func newCorruptionError(part string, number int) error {
	return fmt.Errorf("verify chunk %s %d: %w", part, number, mapped.ErrCorrupt)
}

// NewReader returns a Reader of the itemCount items in data. It does not access data.
func NewReader(data []byte, itemCount int) (Reader, error) {
	bucketsStart := len(data) - countBuckets(itemCount)*bucketSize
	offsetsStart := bucketsStart - 4*itemCount
	if itemCount <= 0 || itemCount > len(data) || offsetsStart < len(magic) {
		return Reader{}, fmt.Errorf("chunk of %d bytes cannot hold %d items: %w", len(data), itemCount,
			mapped.ErrCorrupt)
	}
	return Reader{
		records: data[:offsetsStart], offsets: data[offsetsStart:bucketsStart], buckets: data[bucketsStart:],
	}, nil
}

// ItemCount returns the number of items.
func (r *Reader) ItemCount() int { return len(r.offsets) / 4 }

// PrefetchKey speeds up an imminent Find of the key that has hash.
func (r *Reader) PrefetchKey(hash uint64) {
	if bucketCount := len(r.buckets) / bucketSize; bucketCount > 0 {
		mapped.PrefetchStart(r.buckets[selectBucket(hash, bucketCount)*bucketSize:][:bucketSize])
	}
}

// PrefetchRecord speeds up that Find further, once the bucket has been loaded. It
// reports whether the chunk probably has the key.
func (r *Reader) PrefetchRecord(hash uint64) (isLikely bool) {
	bucketCount := len(r.buckets) / bucketSize
	if bucketCount == 0 {
		return false
	}
	bucket := (*[bucketSize]byte)(r.buckets[selectBucket(hash, bucketCount)*bucketSize:])
	for slot := range slotsPerBucket {
		if littleEndian.Uint16(bucket[2*slot:]) == uint16(hash) {
			offset := littleEndian.Uint32(bucket[bucketOffsetsStart+4*slot:])
			mapped.PrefetchStart(r.records[min(int(offset), len(r.records)):])
			return true
		}
	}
	return false
}

// Find reads the item of key into record. hash must be HashKey(key).
func (r *Reader) Find(key []byte, hash uint64, record *Record) (found bool, err error) {
	bucketCount := len(r.buckets) / bucketSize
	index := selectBucket(hash, bucketCount)
	for range bucketCount {
		bucket := (*[bucketSize]byte)(r.buckets[index*bucketSize:])
		if wire.Checksum(bucket[:bucketChecksumOffset]) != littleEndian.Uint32(bucket[bucketChecksumOffset:]) {
			return false, newCorruptionError("bucket", index)
		}
		for slot := range slotsPerBucket {
			offset := littleEndian.Uint32(bucket[bucketOffsetsStart+4*slot:])
			if offset == 0 {
				return false, nil
			}
			if littleEndian.Uint16(bucket[2*slot:]) != uint16(hash) {
				continue
			}
			mapped.PrefetchStart(r.records[min(int(offset), len(r.records)):])
			if !r.decodeRecord(int(offset), record) {
				return false, newCorruptionError("record at offset", int(offset))
			}
			if bytes.Equal(record.Key, key) {
				return true, nil
			}
		}
		index = (index + 1) % bucketCount
	}
	return false, nil
}

// ReadRecord reads the item with the given ordinal, in [0, ItemCount), into record.
func (r *Reader) ReadRecord(ordinal int, record *Record) error {
	// The offset table has no checksum: the record repeats its ordinal instead.
	if !r.decodeRecord(int(littleEndian.Uint32(r.offsets[4*ordinal:])), record) || record.ordinal != uint64(ordinal) {
		return newCorruptionError("record", ordinal)
	}
	return nil
}

// CountBefore returns the number of items whose keys are less than key.
func (r *Reader) CountBefore(key []byte) (int, error) {
	var record Record
	low, high := 0, r.ItemCount()
	for low < high {
		middle := (low + high) / 2
		if err := r.ReadRecord(middle, &record); err != nil {
			return 0, err
		}
		if bytes.Compare(record.Key, key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, nil
}

// decodeRecord reports whether an intact record header starts at offset.
func (r *Reader) decodeRecord(offset int, record *Record) bool {
	if offset > len(r.records)-recordPrefixSize {
		return false
	}
	data := r.records[offset:]
	headerSize := int(littleEndian.Uint32(data[4:]))
	if headerSize < recordPrefixSize || headerSize > len(data) ||
		wire.Checksum(data[4:headerSize]) != littleEndian.Uint32(data) {
		return false
	}
	var fields [6]uint64
	rest := data[recordPrefixSize:headerSize:headerSize]
	for i := range fields {
		value, length := binary.Uvarint(rest)
		if length <= 0 {
			return false
		}
		fields[i], rest = value, rest[length:]
	}
	if fields[0] > uint64(len(data)-headerSize) {
		return false
	}
	end := headerSize + int(fields[0])
	record.Key, record.Value = rest, data[headerSize:end:end]
	record.ModIndex, record.CreateIndex, record.Version = fields[1], fields[2], fields[3]
	record.ExpiresAt, record.ordinal, record.valueChecksum = int64(fields[4]), fields[5], littleEndian.Uint32(data[8:])
	return true
}
