package store

import (
	"testing"

	"github.com/hulvane/epilog/internal/model/kv"
)

func TestPagingFollowsTheMemoryLimit(t *testing.T) {
	t.Parallel()
	s, load := openLoadedStore(t, Options{})
	checkKeys := func() {
		for number := range load.keyCount {
			if _, found := s.Acquire().GetItem(kv.User, appendWorkloadKey(nil, number)); !found {
				t.Fatalf("key %d is missing, error %v", number, s.CheckIntegrity())
			}
		}
	}
	s.options.MemoryLimit = s.Stats().BaseBytes
	s.preloadBase(t.Context())
	wholeSize := s.Stats().PagingIndexBytes
	if minSize := int64(7 * load.keyCount); !s.IsPaging() || wholeSize < minSize {
		t.Fatalf("paging=%v with %d bytes of indexes, expected at least %d", s.IsPaging(), wholeSize, minSize)
	}
	checkKeys()

	s.residency.copyIndexes(t.Context(), s.Acquire(), wholeSize/2)
	if size := s.Stats().PagingIndexBytes; size > wholeSize/2 || size < wholeSize/3 {
		t.Errorf("the indexes have %d bytes, expected just under %d", size, wholeSize/2)
	}
	checkKeys()

	s.options.MemoryLimit *= 2
	s.preloadBase(t.Context())
	requireEqual(t, "paging", s.IsPaging(), false)
	requireEqual(t, "bytes of indexes", s.Stats().PagingIndexBytes, int64(0))
	checkKeys()
}
