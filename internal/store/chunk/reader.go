package chunk

import (
	"bytes"
	"fmt"
	"unsafe"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store/codec"
	"github.com/hulvane/epilog/internal/store/keyshape"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// Reader reads one chunk. The zero Reader is empty.
type Reader struct {
	// Most lookups need only the first two fields.
	filter           filter
	offsetMask       uint32
	records, buckets []byte
	table            *codec.Table

	groups    []byte
	itemCount int
	shapes    keyshape.Set
}

// GetIndexSize returns how many bytes at the end of a chunk NewReader reads, besides the table.
func GetIndexSize(itemCount int) int { return countBuckets(itemCount)*bucketSize + footerSize }

// NewReader returns a Reader of the itemCount items in data. It reads the buckets, the footer, and the
// table unless that is loaded already, and returns a memory fault in doing so as an error. baseTable
// stands in for an omitted table.
func NewReader(data []byte, itemCount int, baseTable *codec.Table) (reader Reader, err error) {
	reader.table = baseTable
	if err := mapped.Guard(func() error { return reader.readIndex(data, itemCount) }); err != nil {
		return Reader{}, err
	}
	return reader, nil
}

func (r *Reader) readIndex(data []byte, itemCount int) error {
	footerStart := len(data) - footerSize
	bucketsStart := footerStart - countBuckets(itemCount)*bucketSize
	groupsStart := bucketsStart - countGroups(itemCount)*groupEntrySize
	if itemCount <= 0 || itemCount > len(data) || groupsStart < len(magic) {
		return fmt.Errorf("chunk of %d bytes cannot hold %d items: %w", len(data), itemCount, mapped.ErrCorrupt)
	}
	footer := wire.NewReader(data[footerStart:])
	tableID := codec.TableID(footer.Fixed(len(codec.TableID{})))
	for i := range r.shapes {
		r.shapes[i] = footer.Uint64()
	}
	recordsEnd, tableSize, storedItemCount := int64(footer.Uint32()), int64(footer.Uint32()), int(footer.Uint32())
	if footer.Uint32() != wire.Checksum(data[footerStart:len(data)-checksumSize]) || storedItemCount != itemCount ||
		recordsEnd+tableSize > int64(groupsStart) {
		return newCorruptionError("footer at offset", footerStart)
	}
	r.records, r.groups, r.buckets = data[:recordsEnd], data[groupsStart:bucketsStart], data[bucketsStart:footerStart]
	r.offsetMask, r.itemCount = getOffsetMask(int(recordsEnd)), itemCount
	r.filter = r.buildFilter()
	if r.table.ID() != tableID {
		r.table = codec.FindTable(tableID)
	}
	if r.table.ID() != tableID {
		r.table, _ = codec.LoadTable(data[recordsEnd : recordsEnd+tableSize]) // The next check fails too.
	}
	if r.table.ID() != tableID {
		return newCorruptionError("compression table at offset", int(recordsEnd))
	}
	return nil
}

// ItemCount returns the number of items.
func (r *Reader) ItemCount() int { return r.itemCount }

// Table returns the Builder's table.
func (r *Reader) Table() *codec.Table { return r.table }

// Shapes returns the shapes of the keys. The result must not be modified.
func (r *Reader) Shapes() *keyshape.Set { return &r.shapes }

func (r *Reader) getBucket(index int) *[bucketSize]byte {
	return (*[bucketSize]byte)(r.buckets[index*bucketSize:])
}

func isBucketIntact(bucket *[bucketSize]byte, index int) bool {
	return computeChecksum(bucket[:4*slotsPerBucket], index) == littleEndian.Uint32(bucket[4*slotsPerBucket:])
}

func isBucketFull(bucket *[bucketSize]byte) bool {
	return littleEndian.Uint32(bucket[4*(slotsPerBucket-1):]) != 0
}

// PrefetchFilter speeds up an imminent PrefetchKey.
func (r *Reader) PrefetchFilter(hash uint64) {
	if len(r.filter) > 0 {
		mapped.PrefetchLines(unsafe.Pointer(&r.filter[selectBucket(hash, len(r.filter))]), 1)
	}
}

// PrefetchKey speeds up an imminent Find of the key that has hash. It reports false if the chunk lacks the key.
func (r *Reader) PrefetchKey(hash uint64) bool {
	index, mayContain := r.findBucket(hash)
	if mayContain {
		mapped.PrefetchStart(r.getBucket(index)[:])
	}
	return mayContain
}

// PrefetchRecord speeds up that Find further, once the bucket has been loaded. It reports whether
// the chunk probably has the key.
func (r *Reader) PrefetchRecord(hash uint64) bool {
	index, mayContain := r.findBucket(hash)
	if !mayContain {
		return false
	}
	bucket := r.getBucket(index)
	for slot := range slotsPerBucket {
		if entry := littleEndian.Uint32(bucket[4*slot:]); entry^uint32(hash) <= r.offsetMask {
			r.prefetchRecordAt(int(entry & r.offsetMask))
			return true
		}
	}
	return false
}

func (r *Reader) prefetchRecordAt(offset int) {
	const typicalRecordSize = 320
	mapped.PrefetchStart(r.records[min(offset, len(r.records)):min(offset+typicalRecordSize, len(r.records))])
}

// Find reads the item of key into record, except for its Key. hash must be HashKey(key).
func (r *Reader) Find(key []byte, hash uint64, record *Record) (found bool, err error) {
	index, mayContain := r.findBucket(hash)
	for probeCount := 0; mayContain && probeCount < len(r.filter); probeCount++ {
		bucket := r.getBucket(index)
		if !isBucketIntact(bucket, index) {
			return false, newCorruptionError("bucket", index)
		}
		for slot := range slotsPerBucket {
			if entry := littleEndian.Uint32(bucket[4*slot:]); entry^uint32(hash) <= r.offsetMask && entry != 0 {
				if found, err := r.matchRecord(int(entry&r.offsetMask), key, record); found || err != nil {
					return found, err
				}
			}
		}
		mayContain = isBucketFull(bucket)
		index++
		if index == len(r.filter) {
			index = 0
		}
	}
	return false, nil
}

// matchRecord reads the record at offset, and reports whether it has key.
func (r *Reader) matchRecord(offset int, key []byte, record *Record) (bool, error) {
	r.prefetchRecordAt(offset)
	var scratch keyBuffer
	storedKey, next := r.decodeRecord(offset, record, &scratch)
	if next == 0 {
		return false, newCorruptionError("record at offset", offset)
	}
	return bytes.Equal(storedKey, key), nil
}
