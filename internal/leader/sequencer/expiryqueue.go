package sequencer

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/hulvane/epilog/internal/model/kv"
)

// expiryHorizon bounds the memory for keys with a long time to live: later expiries are
// left to a later scan.
const expiryHorizon = 10 * time.Minute

// expiry is a time at which to check a key. The key may have changed since.
type expiry struct {
	unixTime int64
	key      []byte
}

// Expiries is a list of upcoming expiries in time order.
type Expiries struct {
	entries []expiry
	// size approximates the memory of the entries that were added.
	size int
}

// CollectExpiries lists the items that expire soon after unixTime, or before it.
func CollectExpiries(items iter.Seq[kv.Item], unixTime int64) (expiries Expiries) {
	for item := range items {
		expiries.addKey(item.Key, item.ExpiresAt, unixTime)
	}
	expiries.sortEntries()
	return expiries
}

func (e *Expiries) addKey(key []byte, expiresAt, unixTime int64) {
	const entryOverhead = 64
	if expiresAt != 0 && expiresAt <= unixTime+int64(expiryHorizon) {
		e.entries = append(e.entries, expiry{unixTime: expiresAt, key: bytes.Clone(key)})
		e.size += len(key) + entryOverhead
	}
}

func (e *Expiries) sortEntries() {
	slices.SortFunc(e.entries, func(a, b expiry) int { return cmp.Compare(a.unixTime, b.unixTime) })
}

// expiryQueue merges sorted lists, so adding a million keys takes constant time.
type expiryQueue struct {
	lists  *btree.BTreeG[expiryList]
	lastID uint64
}

// expiryList is never empty. id makes it distinct from lists of the same time.
type expiryList struct {
	entries []expiry
	id      uint64
}

func newExpiryQueue() *expiryQueue {
	return &expiryQueue{lists: btree.NewBTreeG(func(a, b expiryList) bool {
		return cmp.Or(cmp.Compare(a.entries[0].unixTime, b.entries[0].unixTime), cmp.Compare(a.id, b.id)) < 0
	})}
}

func (q *expiryQueue) addEntries(entries []expiry) {
	if len(entries) > 0 {
		q.lastID++
		q.lists.Set(expiryList{entries: entries, id: q.lastID})
	}
}

// isDue reports whether q, which may be nil, has an expiry at or before unixTime.
func (q *expiryQueue) isDue(unixTime int64) bool {
	if q == nil {
		return false
	}
	first, found := q.lists.Min()
	return found && first.entries[0].unixTime <= unixTime
}

// popEntry removes the earliest expiry of a queue that is not empty.
func (q *expiryQueue) popEntry() expiry {
	first, _ := q.lists.PopMin()
	q.addEntries(first.entries[1:])
	return first.entries[0]
}
