package delta

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/mapped"
)

const (
	maxPageLength = 512
	// sortBatchSize versions hold keyOrder.mutex for well under a millisecond, and
	// the keys that their searches compare fit in the CPU's cache.
	sortBatchSize = 32
)

// keyOrder sorts the keys of one space. The layer's writer never takes its
// mutex: new keys are inserted by SortKeys, or by the first scan that needs them.
type keyOrder struct {
	// newestKeyVersion is the last version that introduced a key.
	newestKeyVersion atomic.Uint32
	// pages holds the keys of all versions up to sortedVersion.
	sortedVersion atomic.Uint32
	mutex         sync.RWMutex
	pages         [][]uint32 // Key IDs in key order. No page is empty.
}

// SortKeys does the sorting that the next scan of s would otherwise do. It stops when it meets
// a scan, which would have to take turns with a caller of low priority.
func (s *Snapshot) SortKeys() {
	for space := range kv.Space(SpaceCount) {
		s.sortSpace(space, false)
	}
}

func (s *Snapshot) sortSpace(space kv.Space, isRequired bool) {
	order := &s.layer.orders[space]
	target := min(s.limit, order.newestKeyVersion.Load())
	for order.sortedVersion.Load() < target {
		if isRequired {
			order.mutex.Lock()
		} else if !order.mutex.TryLock() {
			return
		}
		id, keyIDs := order.sortedVersion.Load(), make([]uint32, 0, sortBatchSize)
		for end := min(target, id+sortBatchSize); id < end; {
			id++
			if v := s.layer.versions.get(id); v.space == space && v.kind != kv.DeleteRange && v.previous == 0 {
				keyIDs = append(keyIDs, v.keyID)
			}
		}
		if len(keyIDs) > 0 {
			order.insertKeys(&s.layer.keys, keyIDs)
		}
		order.sortedVersion.Store(id)
		order.mutex.Unlock()
	}
}

// locate returns the insertion point of key. offset may equal the page's length.
func (o *keyOrder) locate(keys *keyTable, key []byte) (page, offset int) {
	page = sort.Search(len(o.pages)-1, func(i int) bool { return bytes.Compare(keys.getKey(o.pages[i+1][0]), key) > 0 })
	keyIDs := o.pages[page]
	return page, sort.Search(len(keyIDs), func(i int) bool { return bytes.Compare(keys.getKey(keyIDs[i]), key) >= 0 })
}

// insertKeys adds at most sortBatchSize new keys, and reorders keyIDs.
func (o *keyOrder) insertKeys(keys *keyTable, keyIDs []uint32) {
	compareKeys := func(a, b uint32) int { return bytes.Compare(keys.getKey(a), keys.getKey(b)) }
	isAscending := slices.IsSortedFunc(keyIDs, compareKeys)
	if !isAscending {
		slices.SortFunc(keyIDs, compareKeys)
	}
	if len(o.pages) == 0 {
		o.pages = [][]uint32{slices.Clone(keyIDs)}
		return
	}
	var pages, offsets [sortBatchSize]int
	if !isAscending || !o.locateNeighbours(keys, keyIDs, &pages, &offsets) {
		pages, offsets = o.locateInLockstep(keys, keyIDs)
	}
	// Going backward, no insertion or split moves a position that is still needed.
	for i, keyID := range slices.Backward(keyIDs) {
		page := slices.Insert(o.pages[pages[i]], offsets[i], keyID)
		if isLastForPage := i == 0 || pages[i-1] != pages[i]; isLastForPage && len(page) > maxPageLength-sortBatchSize {
			upperHalf := append(make([]uint32, 0, maxPageLength), page[len(page)/2:]...)
			o.pages, page = slices.Insert(o.pages, pages[i]+1, upperHalf), page[:len(page)/2]
		}
		o.pages[pages[i]] = page
	}
}

// locateNeighbours sets the insertion point of each of the sorted keyIDs by one search and a merge, which suits the
// keys of a publication: they arrive in order. It reports false if too many other keys lie between them.
func (o *keyOrder) locateNeighbours(keys *keyTable, keyIDs []uint32, pages, offsets *[sortBatchSize]int) bool {
	const maxPassedCount = 4 * sortBatchSize
	page, offset := o.locate(keys, keys.getKey(keyIDs[0]))
	passedCount := 0
	for i, keyID := range keyIDs {
		for key := keys.getKey(keyID); ; passedCount++ {
			nextPage, nextOffset := page, offset
			if offset == len(o.pages[page]) {
				nextPage, nextOffset = page+1, 0
			}
			if nextPage == len(o.pages) || bytes.Compare(keys.getKey(o.pages[nextPage][nextOffset]), key) > 0 {
				break
			}
			if page, offset = nextPage, nextOffset+1; passedCount == maxPassedCount {
				return false
			}
		}
		pages[i], offsets[i] = page, offset
	}
	return true
}

// locateInLockstep returns the insertion point of each of keyIDs, wherever they lie.
func (o *keyOrder) locateInLockstep(keys *keyTable, keyIDs []uint32) (pages, offsets [sortBatchSize]int) {
	pages = searchInLockstep(keys, keyIDs, len(o.pages), func(_, page int) uint32 { return o.pages[page][0] })
	offsets = searchInLockstep(keys, keyIDs, maxPageLength, func(search, offset int) uint32 {
		page := o.pages[pages[search]]
		return page[min(offset, len(page)-1)]
	})
	for i, keyID := range keyIDs {
		// Only a key before all others has no smaller candidate to follow.
		if page := o.pages[pages[i]]; bytes.Compare(keys.getKey(page[0]), keys.getKey(keyID)) < 0 {
			offsets[i] = min(offsets[i]+1, len(page))
		}
	}
	return pages, offsets
}

// searchInLockstep returns, for each of keyIDs, the last of count sorted candidates
// whose key is smaller, or else 0. One binary search waits for each cache miss in
// turn, while these overlap theirs.
func searchInLockstep(
	keys *keyTable, keyIDs []uint32, count int, getCandidate func(search, index int) uint32,
) (results [sortBatchSize]int) {
	var candidates [sortBatchSize]uint32
	for ; count > 1; count -= count / 2 {
		for search := range keyIDs {
			candidates[search] = getCandidate(search, results[search]+count/2)
		}
		for search := range keyIDs {
			mapped.PrefetchLines(unsafe.Pointer(keys.getHead(candidates[search])), 1)
		}
		for search, keyID := range keyIDs {
			if bytes.Compare(keys.getKey(candidates[search]), keys.getKey(keyID)) < 0 {
				results[search] += count / 2
			}
		}
	}
	return results
}

// copyAscending fills batch with the first key IDs from start on, and returns their count.
func (o *keyOrder) copyAscending(keys *keyTable, start []byte, batch []uint32) (count int) {
	for page, offset := o.locate(keys, start); page < len(o.pages) && count < len(batch); page, offset = page+1, 0 {
		count += copy(batch[count:], o.pages[page][offset:])
	}
	return count
}

// copyDescending fills batch with the last key IDs before end, and returns their count.
func (o *keyOrder) copyDescending(keys *keyTable, end []byte, batch []uint32) (count int) {
	page := len(o.pages) - 1
	offset := len(o.pages[page])
	if len(end) > 0 {
		page, offset = o.locate(keys, end)
	}
	for ; count < len(batch) && (page > 0 || offset > 0); count++ {
		if offset == 0 {
			page--
			offset = len(o.pages[page])
		}
		offset--
		batch[count] = o.pages[page][offset]
	}
	return count
}
