package chunk

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/keyshape"
)

// These constants are part of the format: changing one changes manifest hashes.
const (
	// MaxSize bounds a chunk: the size at which the store ends one, a largest item and the tables.
	MaxSize = 30 << 20

	magic = "EPCHUNK2"

	// A group entry is the offset of the group's first record, and a checksum.
	recordsPerGroup = 8
	groupEntrySize  = 4 + checksumSize

	// A bucket is one cache line: 32-bit slots and a checksum. A slot is a record's offset in its
	// low bits and as much of the key's hash as fits above them, or 0.
	bucketSize         = 64
	slotsPerBucket     = 15
	meanItemsPerBucket = 10

	// The footer is the table's ID, the key shapes, the sizes of the records and of the table, the
	// item count and a checksum.
	footerSize = len(codec.TableID{}) + 8*keyshape.WordCount + 3*4 + checksumSize
	// storedFilterFlag is added to the item count of a chunk that stores its filter.
	storedFilterFlag = 1 << 31
)

// HashKey returns the hash that Reader.Find takes.
func HashKey(key []byte) uint64 { return xxhash.Sum64(key) }

func countBuckets(itemCount int) int { return itemCount/meanItemsPerBucket + 1 }

func countGroups(itemCount int) int { return (itemCount + recordsPerGroup - 1) / recordsPerGroup }

func selectBucket(hash uint64, bucketCount int) int {
	return int((hash >> 32) * uint64(bucketCount) >> 32)
}

// getOffsetMask returns the bits of a slot that hold an offset below recordsEnd.
func getOffsetMask(recordsEnd int) uint32 { return 1<<bits.Len32(uint32(recordsEnd)) - 1 }

// Builder encodes chunks. The zero value is ready for use.
type Builder struct {
	// Table compresses keys and values, unless it is nil. It may change only between chunks.
	Table *codec.Table
	// OmitsTable leaves Table out of the chunk, so that NewReader has to be given it.
	OmitsTable bool
	// StoresFilter selects the layout of format 3, which a release that knows only format 2 cannot read.
	StoresFilter bool

	data                     []byte
	offsets                  []uint32
	hashes                   []uint64
	shapes                   keyshape.Set
	keyEncoder, valueEncoder codec.Encoder
}

// SetBuffer makes an empty Builder overwrite buffer, until a chunk outgrows it.
func (b *Builder) SetBuffer(buffer []byte) { b.data = buffer[:0] }

// Reset discards the records that were added since the last Finish.
func (b *Builder) Reset() {
	b.offsets, b.hashes, b.shapes = b.offsets[:0], b.hashes[:0], keyshape.Set{}
}

// Size returns about how many bytes Finish would return, without the table and the filter.
func (b *Builder) Size() int {
	if len(b.offsets) == 0 {
		return 0
	}
	return len(b.data) + groupEntrySize*countGroups(len(b.offsets)) + bucketSize*countBuckets(len(b.offsets)) +
		footerSize
}

// Add appends item, whose key must exceed the previous one.
func (b *Builder) Add(item *kv.Item) {
	record := NewRecord(item)
	b.addVerified(&record)
}

// AddRecord is Add for a stored record. It copies a value of b.Table without decoding it, and fails
// if the value is damaged.
func (b *Builder) AddRecord(record *Record) error {
	err := record.VerifyValue()
	if err == nil {
		b.addVerified(record)
	}
	return err
}

func (b *Builder) addVerified(record *Record) {
	if len(b.offsets) == 0 {
		b.data = append(b.data[:0], magic...)
	}
	start, hash := len(b.data), HashKey(record.Key)
	key, value := codec.Plain(record.Key), b.valueEncoder.Transcode(b.Table, record.Value)
	if len(record.Key) <= maxCompressedKeySize {
		key = b.keyEncoder.Encode(b.Table, record.Key)
	}
	b.data = appendRecord(b.data, record, key, value)
	b.offsets, b.hashes = append(b.offsets, uint32(start)), append(b.hashes, hash)
	b.shapes.Add(record.Key)
}

// Finish returns the encoded chunk, which is valid until the next Add.
func (b *Builder) Finish() []byte {
	recordsEnd := len(b.data)
	if b.Table != nil && !b.OmitsTable {
		b.data = append(b.data, b.Table.Bytes()...)
	}
	tableSize := len(b.data) - recordsEnd
	// Padding precedes the groups, so that they and the buckets are found from the end.
	padding := -(len(b.data) + groupEntrySize*countGroups(len(b.offsets))) & (bucketSize - 1)
	b.data = append(b.data, make([]byte, padding)...)
	for group := range countGroups(len(b.offsets)) {
		b.data = littleEndian.AppendUint32(b.data, b.offsets[group*recordsPerGroup])
		b.data = littleEndian.AppendUint32(b.data, computeChecksum(b.data[len(b.data)-4:], group))
	}
	bucketsStart := len(b.data)
	b.data = append(b.data, make([]byte, countBuckets(len(b.offsets))*bucketSize)...)
	b.fillBuckets(b.data[bucketsStart:], getOffsetMask(recordsEnd))
	if b.StoresFilter {
		b.data = appendFilter(b.data, b.hashes)
	}
	b.appendFooter(recordsEnd, tableSize)
	b.Reset()
	return b.data
}

func (b *Builder) fillBuckets(buckets []byte, offsetMask uint32) {
	usedSlots := make([]uint8, len(buckets)/bucketSize)
	for i, hash := range b.hashes {
		index := selectBucket(hash, len(usedSlots))
		for usedSlots[index] == slotsPerBucket {
			index = (index + 1) % len(usedSlots)
		}
		littleEndian.PutUint32(buckets[index*bucketSize+4*int(usedSlots[index]):],
			uint32(hash)&^offsetMask|b.offsets[i])
		usedSlots[index]++
	}
	for index := range usedSlots {
		bucket := buckets[index*bucketSize:]
		littleEndian.PutUint32(bucket[4*slotsPerBucket:], computeChecksum(bucket[:4*slotsPerBucket], index))
	}
}

func (b *Builder) appendFooter(recordsEnd, tableSize int) {
	start, tableID := len(b.data), b.Table.ID()
	b.data = append(b.data, tableID[:]...)
	for _, word := range b.shapes {
		b.data = littleEndian.AppendUint64(b.data, word)
	}
	countAndFlag := uint32(len(b.offsets))
	if b.StoresFilter {
		countAndFlag |= storedFilterFlag
	}
	for _, number := range []uint32{uint32(recordsEnd), uint32(tableSize), countAndFlag} {
		b.data = littleEndian.AppendUint32(b.data, number)
	}
	b.data = littleEndian.AppendUint32(b.data, wire.Checksum(b.data[start:]))
}
