package expiry

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
)

// horizon bounds the memory for keys with a long lifetime: a later scan finds those that end after it.
const horizon = 10 * time.Minute

// entryOverhead approximates the memory of an Entry beyond its key.
const entryOverhead = 64

// clock selects a field of kv.Instant.
type clock uint8

const (
	wallClock clock = iota
	elapsedClock
	clockCount
)

func (c clock) readTime(now kv.Instant) int64 {
	if c == wallClock {
		return now.Wall
	}
	return now.Elapsed
}

// Entry is a time at which to check a key. The key may have changed since.
type Entry struct {
	Key     []byte
	dueTime int64
	clock   clock
}

func newEntry(key []byte, deadline kv.Deadline) Entry {
	if deadline.ElapsedDeadline != 0 {
		return Entry{Key: key, dueTime: deadline.ElapsedDeadline, clock: elapsedClock}
	}
	return Entry{Key: key, dueTime: deadline.ExpiresAt, clock: wallClock}
}

// earliestTimes holds a minimum for each clock, or 0 while it has none.
type earliestTimes [clockCount]int64

func (t *earliestTimes) addTime(c clock, added int64) {
	if added != 0 && (t[c] == 0 || added < t[c]) {
		t[c] = added
	}
}

func (t *earliestTimes) isAnyReached(now kv.Instant) bool {
	for c := range clockCount {
		if t[c] != 0 && t[c] <= c.readTime(now) {
			return true
		}
	}
	return false
}

// List holds entries in the order of their due times. The zero List is empty.
type List struct {
	entries [clockCount][]Entry
	// size approximates the memory of the keys that the List has copied, with their entries.
	size int
	// omitted is the first due times beyond the horizon.
	omitted earliestTimes
}

// CollectItems lists the items that end soon after now, or before it. It copies their keys.
func CollectItems(items iter.Seq[kv.Item], now kv.Instant) (list List) {
	for item := range items {
		list.addKeyIfNear(item.Key, item.GetDeadline(), now)
	}
	list.sortEntries()
	return list
}

// CollectOps is CollectItems for the puts among ops.
func CollectOps(ops []kv.Op, now kv.Instant) (list List) {
	for i := range ops {
		list.addKeyIfNear(ops[i].Key, ops[i].GetDeadline(), now)
	}
	list.sortEntries()
	return list
}

// CollectAllOps lists every expiring put among ops, however late it ends. The result aliases their keys.
func CollectAllOps(ops []kv.Op) (list List) {
	for i := range ops {
		if ops[i].ExpiresAt != 0 {
			list.appendEntry(newEntry(ops[i].Key, ops[i].GetDeadline()))
		}
	}
	list.sortEntries()
	return list
}

func (l *List) addKeyIfNear(key []byte, deadline kv.Deadline, now kv.Instant) {
	if deadline.ExpiresAt == 0 {
		return
	}
	entry := newEntry(key, deadline)
	if now.MeasureLifetime(deadline) > horizon {
		l.omitted.addTime(entry.clock, entry.dueTime)
		return
	}
	entry.Key = bytes.Clone(key)
	l.appendEntry(entry)
	l.size += len(key) + entryOverhead
}

func (l *List) sortEntries() {
	for _, entries := range l.entries {
		slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.dueTime, b.dueTime) })
	}
}

// appendEntry adds entry at the end, so entries must come in about the order in which they are due.
// One that comes late is checked only after its predecessors.
func (l *List) appendEntry(entry Entry) {
	l.entries[entry.clock] = append(l.entries[entry.clock], entry)
}

// isEmpty reports whether l has no entries.
func (l *List) isEmpty() bool { return len(l.entries[wallClock])+len(l.entries[elapsedClock]) == 0 }

// getLastDueTime returns the earliest Instant at which every entry is due.
func (l *List) getLastDueTime() kv.Instant {
	var dueTimes [clockCount]int64
	for c, entries := range l.entries {
		if len(entries) > 0 {
			dueTimes[c] = entries[len(entries)-1].dueTime
		}
	}
	return kv.Instant{Wall: dueTimes[wallClock], Elapsed: dueTimes[elapsedClock]}
}

// CountDue returns the number of entries that are due at now.
func (l *List) CountDue(now kv.Instant) (count int) {
	for c := range clockCount {
		entries := l.entries[c]
		count += sort.Search(len(entries), func(i int) bool { return entries[i].dueTime > c.readTime(now) })
	}
	return count
}

// PopDue removes an entry that is due at now, if there is one. It does not change a copy of l.
func (l *List) PopDue(now kv.Instant) (entry Entry, found bool) {
	for c := range clockCount {
		if entries := l.entries[c]; len(entries) > 0 && entries[0].dueTime <= c.readTime(now) {
			l.entries[c] = entries[1:]
			return entries[0], true
		}
	}
	return Entry{}, false
}

// DeleteKeys removes the entries of the keys for which isDeleted returns true.
func (l *List) DeleteKeys(isDeleted func(key []byte) bool) {
	for c, entries := range l.entries {
		l.entries[c] = slices.DeleteFunc(entries, func(entry Entry) bool { return isDeleted(entry.Key) })
	}
}
