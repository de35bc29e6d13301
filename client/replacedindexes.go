package client

import (
	"cmp"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/model/errcode"
)

// indexTracker tells which indexes in a condition may stem from a cluster that another has replaced.
//
// A condition has only a number. Just one call gets the HistoryMismatch of a replacement, and another goroutine may
// still hold an index of the old cluster, at which the new one has another value. So an index in the range that the
// old cluster has returned is refused until the new one has returned it for the same key.
//
// It is safe for concurrent use.
type indexTracker struct {
	// lowest is the lowest index that any cluster has returned, or 0.
	lowest atomic.Uint64
	// replaced is nil until the first replacement, so that an ordinary client takes no lock.
	replaced atomic.Pointer[replacedRange]
}

type replacedRange struct {
	first, last uint64
	seed        maphash.Seed
	// confirmed holds a confirmedIndex for each index in the range that the current cluster has returned.
	confirmed sync.Map
}

// confirmedIndex is the ModIndex of a key, or has one of the markers below.
type confirmedIndex struct{ keyHash, index uint64 }

// stateMarker and writeMarker stand in for the key of the index of a state, and of a write of this client. No key is
// empty, and a key that equals writeMarker confirms only an index that the current cluster has returned too.
const stateMarker, writeMarker = "", "\x00write"

func (r *replacedRange) contains(index uint64) bool {
	return r != nil && r.first <= index && index <= r.last
}

// recordReplacement starts to refuse the indexes up to highestIndex.
func (t *indexTracker) recordReplacement(highestIndex uint64) {
	next := &replacedRange{first: cmp.Or(t.lowest.Load(), 1), last: highestIndex, seed: maphash.MakeSeed()}
	if previous := t.replaced.Load(); previous != nil {
		next.last = max(next.last, previous.last)
	}
	t.replaced.Store(next)
}

// recordIndex notes that the current cluster has returned index for key.
func (t *indexTracker) recordIndex(key string, index uint64) {
	for lowest := t.lowest.Load(); index != 0 && (lowest == 0 || index < lowest); lowest = t.lowest.Load() {
		t.lowest.CompareAndSwap(lowest, index)
	}
	if replaced := t.replaced.Load(); replaced.contains(index) {
		replaced.confirmed.Store(confirmedIndex{maphash.String(replaced.seed, key), index}, nil)
	}
}

func (t *indexTracker) checkIndex(key string, index uint64) error {
	replaced := t.replaced.Load()
	if !replaced.contains(index) {
		return nil
	} else if _, found := replaced.confirmed.Load(confirmedIndex{maphash.String(replaced.seed, key), index}); found {
		return nil
	}
	return errcode.New(HistoryMismatch,
		"index %d may belong to the cluster before the current one; read the keys of the condition again", index)
}
