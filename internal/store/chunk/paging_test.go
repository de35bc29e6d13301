package chunk

import (
	"fmt"
	"sync"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
)

var getTestCache = sync.OnceValue(func() *RecordCache { return NewRecordCache(0) })

// Clearing the chunk stands for a disk that must not be read: each lookup that reads it fails.
func TestPagingReaderNeedsNoDiskForMissesAndCachedRecords(t *testing.T) {
	items := make([]kv.Item, 17_000) // As many as a chunk of the reference data has, and as large.
	for i := range items {
		items[i] = kv.Item{Key: fmt.Appendf(nil, "key/%05d", i), Value: make([]byte, 130), Version: 1}
	}
	data := buildChunk(&Builder{StoresFilter: true}, items)
	resident, err := NewReader(data, len(items), nil)
	testutil.RequireNoError(t, err)
	reader, err := resident.NewPagingReader(getTestCache())
	testutil.RequireNoError(t, err)
	findKey := func(key []byte, policy CachePolicy) (bool, error) {
		return reader.Find(key, HashKey(key), new(Record), policy)
	}
	for i := range items {
		_, err := findKey(items[i].Key, i%2 == 0)
		testutil.RequireNoError(t, err)
	}
	clear(data)

	uncachedCount := 0
	for i := range items {
		if found, err := findKey(items[i].Key, BypassCache); !found && (i%2 == 0 || err == nil) {
			t.Fatalf("Find(%s) = false, %v, expected the cached record or an error", items[i].Key, err)
		} else if !found {
			uncachedCount++
		}
	}
	if uncachedCount < len(items)*49/100 { // A few were cached because their tag matches that of another key.
		t.Errorf("%d of %d records are not cached, expected about half", uncachedCount, len(items))
	}
	const missCount, maxDiskReadCount = 100_000, 60 // Half of the 1 in 1,600 meet a cached record.
	diskReadCount := 0
	for i := range missCount {
		if _, err := findKey(fmt.Appendf(nil, "absent/%d", i), BypassCache); err != nil {
			diskReadCount++
		}
	}
	if diskReadCount > maxDiskReadCount {
		t.Errorf("%d of %d misses read the disk, expected at most %d", diskReadCount, missCount, maxDiskReadCount)
	}
}
