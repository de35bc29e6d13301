// Package chunk implements the immutable, sorted files of a checkpoint. A
// chunk's bytes depend on its items only. docs/design/storage.md describes the format.
package chunk

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// These constants are part of the format: changing one changes manifest hashes.
const (
	// MaxSize bounds a chunk: forcedBoundarySize, one largest item and the tables.
	MaxSize = 30 << 20

	magic = "EPCHUNK1"

	// Past minBoundarySize, a chunk ends after each byte with probability
	// 1/meanBoundaryGap. The resulting 2.5 MiB is 0.1 s on a 200 Mbit/s link.
	minBoundarySize    = 1536 << 10
	meanBoundaryGap    = 1 << 20
	forcedBoundarySize = 6 << 20

	// A bucket is one cache line: 16-bit tags, 32-bit record offsets, a checksum.
	bucketSize           = 64
	slotsPerBucket       = 10
	meanItemsPerBucket   = 6
	bucketOffsetsStart   = 2 * slotsPerBucket
	bucketChecksumOffset = bucketSize - 4

	// A record starts with its header's checksum and size, and its value's checksum.
	recordPrefixSize = 12
)

var littleEndian = binary.LittleEndian

// HashKey returns the hash that Reader.Find takes.
func HashKey(key []byte) uint64 { return xxhash.Sum64(key) }

func countBuckets(itemCount int) int { return itemCount/meanItemsPerBucket + 1 }

func selectBucket(hash uint64, bucketCount int) int {
	return int((hash >> 32) * uint64(bucketCount) >> 32)
}

// Builder encodes chunks. The zero value is ready for use.
type Builder struct {
	// SizeShift divides the chunk size by a power of two. It is 0 except in tests.
	SizeShift int

	data    []byte
	offsets []uint32
	hashes  []uint64
}

// Add appends item, whose key must exceed the previous one. It reports whether
// the chunk must end here, which depends only on the items in the chunk.
func (b *Builder) Add(item *kv.Item) (isBoundary bool) {
	if len(b.offsets) == 0 {
		b.data = append(b.data[:0], magic...)
	}
	start, hash := len(b.data), HashKey(item.Key)
	b.data = append(b.data, make([]byte, recordPrefixSize)...)
	b.data = wire.AppendUvarints(b.data, uint64(len(item.Value)), item.ModIndex,
		item.CreateIndex, item.Version, uint64(item.ExpiresAt), uint64(len(b.offsets)))
	b.data = append(b.data, item.Key...)
	header := b.data[start:]
	littleEndian.PutUint32(header[4:], uint32(len(header)))
	littleEndian.PutUint32(header[8:], wire.Checksum(item.Value))
	littleEndian.PutUint32(header, wire.Checksum(header[4:]))
	b.data = append(b.data, item.Value...)
	b.offsets, b.hashes = append(b.offsets, uint32(start)), append(b.hashes, hash)

	size, recordSize := len(b.data)<<b.SizeShift, (len(b.data)-start)<<b.SizeShift
	return size >= forcedBoundarySize || size >= minBoundarySize && int(hash%meanBoundaryGap) < recordSize
}

// AddRecord is Add for a record of another chunk. It fails if the value is damaged.
func (b *Builder) AddRecord(record *Record) error {
	err := record.VerifyValue()
	if err == nil {
		b.Add(&record.Item)
	}
	return err
}

// Size returns about how many bytes Finish would return.
func (b *Builder) Size() int {
	if len(b.offsets) == 0 {
		return 0
	}
	return len(b.data) + 4*len(b.offsets) + countBuckets(len(b.offsets))*bucketSize
}

// Reset discards the added items.
func (b *Builder) Reset() { b.offsets, b.hashes = b.offsets[:0], b.hashes[:0] }

// Finish returns the encoded chunk, which is valid until the next Add.
func (b *Builder) Finish() []byte {
	// Padding precedes the offsets, so that both tables are found from the end.
	padding := -(len(b.data) + 4*len(b.offsets)) & (bucketSize - 1)
	b.data = append(b.data, make([]byte, padding)...)
	for _, offset := range b.offsets {
		b.data = littleEndian.AppendUint32(b.data, offset)
	}
	bucketCount := countBuckets(len(b.offsets))
	b.data = append(b.data, make([]byte, bucketCount*bucketSize)...)
	b.fillBuckets(b.data[len(b.data)-bucketCount*bucketSize:])
	b.Reset()
	return b.data
}

func (b *Builder) fillBuckets(buckets []byte) {
	usedSlots := make([]uint8, len(buckets)/bucketSize)
	for i, hash := range b.hashes {
		index := selectBucket(hash, len(usedSlots))
		for usedSlots[index] == slotsPerBucket {
			index = (index + 1) % len(usedSlots)
		}
		bucket, slot := buckets[index*bucketSize:], int(usedSlots[index])
		littleEndian.PutUint16(bucket[2*slot:], uint16(hash))
		littleEndian.PutUint32(bucket[bucketOffsetsStart+4*slot:], b.offsets[i])
		usedSlots[index]++
	}
	for ; len(buckets) > 0; buckets = buckets[bucketSize:] {
		littleEndian.PutUint32(buckets[bucketChecksumOffset:], wire.Checksum(buckets[:bucketChecksumOffset]))
	}
}
