package expiry

import (
	"cmp"

	"github.com/tidwall/btree"
)

// queue merges sorted runs of one clock's entries, so adding a million keys takes constant time.
type queue struct {
	runs   *btree.BTreeG[run]
	lastID uint64
}

// run is never empty. id makes it distinct from runs that start at the same time.
type run struct {
	entries []Entry
	id      uint64
}

func newQueue() *queue {
	return &queue{runs: btree.NewBTreeG(func(a, b run) bool {
		return cmp.Or(cmp.Compare(a.entries[0].dueTime, b.entries[0].dueTime), cmp.Compare(a.id, b.id)) < 0
	})}
}

func (q *queue) addEntries(entries []Entry) {
	if len(entries) > 0 {
		q.lastID++
		q.runs.Set(run{entries: entries, id: q.lastID})
	}
}

// isDue reports whether q has an entry that is due at or before clockTime.
func (q *queue) isDue(clockTime int64) bool {
	first, found := q.runs.Min()
	return found && first.entries[0].dueTime <= clockTime
}

// popEntry removes the earliest entry of a queue that is not empty.
func (q *queue) popEntry() Entry {
	first, _ := q.runs.PopMin()
	q.addEntries(first.entries[1:])
	return first.entries[0]
}
