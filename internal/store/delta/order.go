package delta

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/kv"
)

const (
	maxPageLength = 512
	// sortBatchSize versions hold keyOrder.mutex for well under a millisecond.
	sortBatchSize = 256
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

// SortKeys does the sorting that the next scan of s would otherwise do.
func (s *Snapshot) SortKeys() {
	for space := range kv.Space(SpaceCount) {
		s.sortSpace(space)
	}
}

func (s *Snapshot) sortSpace(space kv.Space) {
	order := &s.layer.orders[space]
	target := min(s.limit, order.newestKeyVersion.Load())
	for order.sortedVersion.Load() < target {
		order.mutex.Lock()
		id := order.sortedVersion.Load()
		for end := min(target, id+sortBatchSize); id < end; {
			id++
			if v := s.layer.versions.get(id); v.space == space && v.kind != kv.DeleteRange && v.previous == 0 {
				order.insert(&s.layer.keys, v.keyID)
			}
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

func (o *keyOrder) insert(keys *keyTable, keyID uint32) {
	if len(o.pages) == 0 {
		o.pages = [][]uint32{{keyID}}
		return
	}
	page, offset := o.locate(keys, keys.getKey(keyID))
	keyIDs := slices.Insert(o.pages[page], offset, keyID)
	if len(keyIDs) == maxPageLength {
		upperHalf := append(make([]uint32, 0, maxPageLength), keyIDs[maxPageLength/2:]...)
		o.pages, keyIDs = slices.Insert(o.pages, page+1, upperHalf), keyIDs[:maxPageLength/2]
	}
	o.pages[page] = keyIDs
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
