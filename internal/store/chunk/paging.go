package chunk

import (
	"bytes"
	"os"
	"sync/atomic"

	"github.com/VictoriaMetrics/fastcache"

	"github.com/hulvane/epilog/internal/store/mapped"
)

// CachePolicy says whether a lookup adds the record that it finds to the RecordCache.
type CachePolicy bool

const (
	// AddToCache suits a client's read.
	AddToCache CachePolicy = true
	// BypassCache suits a record that is read once, or that a newer one has replaced.
	BypassCache CachePolicy = false
)

// A larger record fills most of its pages, so the page cache holds it as well as a RecordCache would.
const maxCachedRecordSize = 2 << 10

// RecordCache holds stored records outside the Go heap, and evicts the oldest first. The page cache
// would spend a page on each, 25 times a typical record's size. It is safe for concurrent use.
//
// An entry never becomes stale: it is named by its Reader and offset, and chunks are immutable. It
// includes the record's checksum, which each read verifies.
type RecordCache struct {
	records      *fastcache.Cache
	lastReaderID atomic.Uint32
}

// NewRecordCache returns a cache that grows to size bytes, or to 32 MiB if that is more.
func NewRecordCache(size int) *RecordCache { return &RecordCache{records: fastcache.New(max(size, 1))} }

// Clear drops every record. The next RecordCache reuses their memory.
func (c *RecordCache) Clear() { c.records.Reset() }

// paging is what a Reader needs if its chunk is mostly not in memory.
type paging struct {
	cache    *RecordCache
	readerID uint32
	// index keeps the Reader's groups and buckets mapped.
	index *mapped.Region
}

func (p *paging) getCacheKey(offset int) (key [8]byte) {
	littleEndian.PutUint64(key[:], uint64(p.readerID)<<32|uint64(offset))
	return key
}

// GetIndexSize returns how many bytes NewPagingReader copies.
func (r *Reader) GetIndexSize() int { return len(r.groups) + len(r.buckets) }

// NewPagingReader returns a Reader of the same mapped chunk, for a store that exceeds the memory. It
// holds the groups and buckets in memory, 7.4 bytes for each item. So it reads nothing from the disk for
// almost every absent key, and the record's pages for a present one, unless cache has that record. It
// waits for the disk in system calls, not in page faults; see mapped.LoadPages.
func (r *Reader) NewPagingReader(cache *RecordCache) (*Reader, error) {
	reader := *r
	reader.paging = &paging{cache: cache, readerID: cache.lastReaderID.Add(1)}
	index := r.groups[:r.GetIndexSize()]
	mapped.LoadPages(index)
	err := mapped.Guard(func() error {
		reader.paging.index = mapped.Clone(index)
		return nil
	})
	if err != nil {
		return nil, err
	}
	index = reader.paging.index.Data
	reader.groups, reader.buckets = index[:len(r.groups)], index[len(r.groups):]
	// A copy of a damaged bucket would outlast a transient fault of the disk.
	for i := range len(reader.buckets) / bucketSize {
		if !isBucketIntact(reader.getBucket(i), i) {
			return nil, newCorruptionError("bucket", i)
		}
	}
	return &reader, nil
}

// getMeanRecordSize is the guess for a record whose header is still on the disk.
func (r *Reader) getMeanRecordSize() int { return len(r.records) / r.itemCount }

func (r *Reader) startReadingRecord(offset int) {
	if key := r.paging.getCacheKey(offset); !r.paging.cache.records.Has(key[:]) {
		data := r.getRecordsFrom(offset)
		mapped.StartReading(data[:min(len(data), r.getMeanRecordSize())])
	}
}

// matchPagedRecord is matchRecord for a paging Reader.
func (r *Reader) matchPagedRecord(offset int, key []byte, record *Record, policy CachePolicy) (bool, error) {
	var scratch keyBuffer
	cache, cacheKey := r.paging.cache.records, r.paging.getCacheKey(offset)
	if storedKey, next := r.decodeRecord(cache.Get(nil, cacheKey[:]), offset, record, &scratch); next != 0 {
		return bytes.Equal(storedKey, key), nil
	}
	r.loadRecord(offset, r.getMeanRecordSize(), &loadedPages{})
	storedKey, next := r.decodeRecord(r.getRecordsFrom(offset), offset, record, &scratch)
	if next == 0 {
		return false, newCorruptionError("record at offset", offset)
	}
	if policy == AddToCache && next-offset <= maxCachedRecordSize && record.VerifyValue() == nil {
		cache.Set(cacheKey[:], r.records[offset:next])
	}
	return bytes.Equal(storedKey, key), nil
}

// loadedPages is the range of offsets that loadRecord has loaded last.
type loadedPages struct{ start, end int }

// loadRecord loads the pages of the record at offset, unless loaded has them. A read of the disk
// covers at least readaheadSize bytes. The record's sizes are unverified, and affect only the speed.
func (r *Reader) loadRecord(offset, readaheadSize int, loaded *loadedPages) {
	const usualMaxHeaderSize = 48
	r.loadPages(offset, usualMaxHeaderSize, readaheadSize, loaded)
	data := r.getRecordsFrom(offset)
	keySize, end := readUvarint(data, checksumSize+1)
	valueSize, _ := readUvarint(data, end)
	r.loadPages(offset, usualMaxHeaderSize+int(min(keySize+valueSize, MaxSize)), readaheadSize, loaded)
}

func (r *Reader) loadPages(offset, size, readaheadSize int, loaded *loadedPages) {
	if offset < loaded.start || offset+size > loaded.end {
		pageMask := os.Getpagesize() - 1
		*loaded = loadedPages{offset &^ pageMask, (offset + max(size, readaheadSize) + pageMask) &^ pageMask}
		data := r.getRecordsFrom(loaded.start)
		mapped.LoadPages(data[:min(len(data), loaded.end-loaded.start)])
	}
}
