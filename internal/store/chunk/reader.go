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
	// Most lookups need only the first three fields.
	filter           filter
	offsetMask       uint32
	isFilterDerived  bool
	records, buckets []byte
	table            *codec.Table
	// paging is nil except in a result of NewPagingReader.
	paging *paging

	data, groups []byte
	itemCount    int
	storesFilter bool
	shapes       keyshape.Set
}

// NewReader returns a Reader of the itemCount items in data. It reads the footer, the filter (in format 2, the
// buckets instead), and the table unless that is loaded already, and returns a memory fault in doing so as an
// error. baseTable stands in for an omitted table.
func NewReader(data []byte, itemCount int, baseTable *codec.Table) (reader Reader, err error) {
	reader.table = baseTable
	if err := mapped.Guard(func() error { return reader.readIndex(data, itemCount) }); err != nil {
		return Reader{}, err
	}
	return reader, nil
}

func (r *Reader) readIndex(data []byte, itemCount int) error {
	footerStart := len(data) - footerSize
	if itemCount <= 0 || itemCount > footerStart {
		return fmt.Errorf("chunk of %d bytes cannot hold %d items: %w", len(data), itemCount, mapped.ErrCorrupt)
	}
	mapped.StartReading(data[max(0, footerStart-getStoredFilterSize(itemCount)):])
	footer := wire.NewReader(data[footerStart:])
	tableID := codec.TableID(footer.Fixed(len(codec.TableID{})))
	for i := range r.shapes {
		r.shapes[i] = footer.Uint64()
	}
	recordsEnd, tableSize, countAndFlag := int64(footer.Uint32()), int64(footer.Uint32()), footer.Uint32()
	filterStart := footerStart
	if r.storesFilter = countAndFlag&storedFilterFlag != 0; r.storesFilter {
		filterStart -= getStoredFilterSize(itemCount)
	}
	bucketsStart := filterStart - countBuckets(itemCount)*bucketSize
	groupsStart := bucketsStart - countGroups(itemCount)*groupEntrySize
	if footer.Uint32() != wire.Checksum(data[footerStart:len(data)-checksumSize]) ||
		int(countAndFlag&^storedFilterFlag) != itemCount || recordsEnd+tableSize > int64(groupsStart) {
		return newCorruptionError("footer at offset", footerStart)
	}
	r.records, r.groups, r.buckets = data[:recordsEnd], data[groupsStart:bucketsStart], data[bucketsStart:filterStart]
	r.data, r.offsetMask, r.itemCount = data, getOffsetMask(int(recordsEnd)), itemCount
	if r.storesFilter {
		r.filter = readFilter(data[filterStart:footerStart])
	}
	if r.filter == nil { // The buckets also replace a damaged filter, until the scrubber has found it.
		mapped.StartReading(r.buckets)
		r.filter, r.isFilterDerived = r.deriveFilter(), true
	}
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

// Bytes returns the whole chunk, unverified.
func (r *Reader) Bytes() []byte { return r.data }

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

// PrefetchRecord speeds up that Find further, once the bucket has been loaded. A paging Reader
// starts the disk read, and does not wait for it. It reports whether the chunk probably has the key.
func (r *Reader) PrefetchRecord(hash uint64) bool {
	index, mayContain := r.findBucket(hash)
	if !mayContain {
		return false
	}
	bucket := r.getBucket(index)
	for slot := range slotsPerBucket {
		entry := littleEndian.Uint32(bucket[4*slot:])
		if entry^uint32(hash) > r.offsetMask || entry == 0 {
			continue
		}
		if r.paging != nil {
			r.startReadingRecord(int(entry & r.offsetMask))
		} else {
			r.prefetchRecordAt(int(entry & r.offsetMask))
		}
		return true
	}
	return false
}

func (r *Reader) prefetchRecordAt(offset int) {
	const typicalRecordSize = 320
	mapped.PrefetchStart(r.records[min(offset, len(r.records)):min(offset+typicalRecordSize, len(r.records))])
}

// Find reads the item of key into record, except for its Key. hash must be HashKey(key).
func (r *Reader) Find(key []byte, hash uint64, record *Record, policy CachePolicy) (found bool, err error) {
	index, mayContain := r.findBucket(hash)
	for probeCount := 0; mayContain && probeCount < len(r.filter); probeCount++ {
		bucket := r.getBucket(index)
		if !isBucketIntact(bucket, index) {
			return false, newCorruptionError("bucket", index)
		}
		for slot := range slotsPerBucket {
			if entry := littleEndian.Uint32(bucket[4*slot:]); entry^uint32(hash) <= r.offsetMask && entry != 0 {
				if found, err := r.matchRecord(int(entry&r.offsetMask), key, record, policy); found || err != nil {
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
func (r *Reader) matchRecord(offset int, key []byte, record *Record, policy CachePolicy) (bool, error) {
	if r.paging != nil {
		return r.matchPagedRecord(offset, key, record, policy)
	}
	r.prefetchRecordAt(offset)
	var scratch keyBuffer
	storedKey, next := r.decodeRecord(r.getRecordsFrom(offset), offset, record, &scratch)
	if next == 0 {
		return false, newCorruptionError("record at offset", offset)
	}
	return bytes.Equal(storedKey, key), nil
}
