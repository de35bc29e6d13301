package policy

import (
	"bytes"
	"sync"

	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// A scan that has skipped minSkippedKeyCount keys caches those that it has counted.
	minSkippedKeyCount = 256
	// It adds up to spareCachedKeyCount and the needed number again, for later deletes and larger changes.
	spareCachedKeyCount = 1024
	// maxCachedKeysSize bounds the bytes of the keys of one measure, with cachedKeyOverhead for each.
	maxCachedKeysSize, cachedKeyOverhead = 4 << 20, 32
)

// countedKeyCache holds, by measure, keys that an earlier scan has counted among many others. They are
// looked up again at each use, so no result depends on the cache. It is safe for concurrent use.
type countedKeyCache struct {
	// lists holds an immutable [][]byte for each measure.
	lists sync.Map
}

// countKeys counts the keys that isCounted selects. The count is exact unless isEnough accepts it, and then
// includes up to spareCount more keys than isEnough needs. name must determine keys.
func (c *countedKeyCache) countKeys(
	name measure, state kv.Reader, keys kv.Range, isCounted func(*kv.Item) bool,
	isEnough func(keyCount int) bool, spareCount int,
) (keyCount int) {
	var item kv.Item
	list, _ := c.lists.Load(name)
	cached, _ := list.([][]byte)
	missCount := 0
	for _, key := range cached {
		var found bool
		if item, found = state.GetItem(kv.User, key); !found || !isCounted(&item) {
			missCount++
		} else if keyCount++; isEnough(keyCount - spareCount) {
			break
		}
	}
	if isEnough(keyCount) {
		if missCount >= minSkippedKeyCount {
			c.lists.Store(name, cached[missCount:]) // Otherwise deletes in key order make each use slower.
		}
		return keyCount
	}
	keyCount, skippedCount := 0, 0
	for item = range state.Scan(kv.User, keys) {
		if !isCounted(&item) {
			skippedCount++
		} else if keyCount++; isEnough(keyCount - spareCount) {
			break
		}
	}
	switch {
	case !isEnough(keyCount): // The budget of state may have ended the lookups, so the cache stays.
	case skippedCount >= minSkippedKeyCount:
		maxKeyCount, maxVisitCount := 2*keyCount+spareCachedKeyCount, 2*(keyCount+skippedCount)
		c.lists.Store(name, listCountedKeys(state, keys, isCounted, maxKeyCount, maxVisitCount))
	case len(cached) > 0:
		c.lists.Delete(name)
	}
	return keyCount
}

// listCountedKeys returns up to maxKeyCount keys that isCounted selects among the first maxVisitCount of keys.
func listCountedKeys(
	state kv.Reader, keys kv.Range, isCounted func(*kv.Item) bool, maxKeyCount, maxVisitCount int,
) (listed [][]byte) {
	var item kv.Item
	size, visitCount := 0, 0
	for item = range state.Scan(kv.User, keys) {
		if isCounted(&item) {
			listed, size = append(listed, bytes.Clone(item.Key)), size+len(item.Key)+cachedKeyOverhead
		}
		if visitCount++; len(listed) >= maxKeyCount || visitCount >= maxVisitCount || size >= maxCachedKeysSize {
			break
		}
	}
	return listed
}
