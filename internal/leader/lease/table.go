package lease

import (
	"container/heap"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// MaxCount bounds the leases of a cluster, and so a Table's memory.
	MaxCount = 250_000
	// MaxCountPerToken keeps one token from taking them all.
	MaxCountPerToken = 100_000
	// ElectionGrace is added to the TTL of each inherited lease. It is the time in which a client's node finds the
	// new leader, and the client repeats a failed renewal.
	ElectionGrace = 3 * time.Second
	// loadBatchSize bounds a call of LoadBatch to about a millisecond.
	loadBatchSize = 256
	// endRetryDelay follows an end that the leader has refused.
	endRetryDelay = 100 * time.Millisecond
)

// Entry is one lease in a Table.
type Entry struct {
	Record
	GrantIndex uint64
	// CancelEnd is set by the caller of PopExpired. After its call, the end of that attempt must not be sequenced.
	CancelEnd func()
	// deadline is on the scale of kv.Instant.Elapsed.
	deadline int64
	// queueIndex is -1 while the entry is not in the queue, because an attempt to end it is running.
	queueIndex int
}

// Table holds the deadlines of the leases in one term. Each now is an elapsed time, which no step of a wall clock
// moves. Each state includes every sequenced transaction. A Table is not safe for concurrent use.
//
// It starts empty and loads the records in batches, so that an election takes no longer with many leases. A lease
// that is loaded late only gets a later deadline.
type Table struct {
	entries      map[int64]*Entry
	queue        deadlineQueue
	countByOwner map[string]int
	// unloaded is the records that LoadBatch has yet to visit, unless isLoaded.
	unloaded kv.Range
	isLoaded bool
}

// NewTable returns the Table of a new term.
func NewTable() *Table {
	return &Table{entries: map[int64]*Entry{}, countByOwner: map[string]int{}, unloaded: Records.Range()}
}

// IsLoaded reports whether LoadBatch has nothing left to do.
func (t *Table) IsLoaded() bool { return t.isLoaded }

// LoadBatch adds some more of the leases that earlier leaders have granted.
func (t *Table) LoadBatch(state kv.Reader, now int64) {
	if t.isLoaded {
		return
	}
	var ids []int64
	for item := range state.Scan(kv.System, t.unloaded) {
		if ids = append(ids, parseRecordKey(item.Key)); len(ids) == loadBatchSize {
			t.unloaded.Start = kv.KeyRange(item.Key).End
			break
		}
	}
	for _, id := range ids {
		t.findEntry(state, id, now)
	}
	t.isLoaded = len(ids) < loadBatchSize
}

// findEntry returns the entry of id, which it first adds if only state has the lease, or nil.
func (t *Table) findEntry(state kv.Reader, id, now int64) *Entry {
	if entry := t.entries[id]; entry != nil {
		return entry
	}
	record, grantIndex, err := loadRecord(state, id)
	if err != nil {
		return nil
	}
	if !t.isLoaded {
		now += int64(ElectionGrace)
	}
	entry := &Entry{Record: record, GrantIndex: grantIndex, deadline: addSaturating(now, record.TTL)}
	t.entries[id] = entry
	t.countByOwner[record.Owner]++
	heap.Push(&t.queue, entry)
	return entry
}

func addSaturating(now int64, duration time.Duration) int64 {
	return now + min(int64(duration), math.MaxInt64-max(now, 0))
}

// FollowWrites adds the leases that writes, which is already part of state, grants, and removes those that it ends.
func (t *Table) FollowWrites(state kv.Reader, writes *writeset.Set, now int64) {
	for op := range writes.ScanPoints(kv.System, Records.Range()) {
		if id := parseRecordKey(op.Key); op.Kind == kv.Put {
			t.findEntry(state, id, now)
		} else if entry := t.entries[id]; entry != nil {
			t.removeEntry(entry)
		}
	}
}

func (t *Table) removeEntry(entry *Entry) {
	delete(t.entries, entry.ID)
	if t.countByOwner[entry.Owner]--; t.countByOwner[entry.Owner] == 0 {
		delete(t.countByOwner, entry.Owner)
	}
	if entry.queueIndex >= 0 {
		heap.Remove(&t.queue, entry.queueIndex)
	}
}

// CheckCapacity refuses a further lease of the token called owner. It counts only the loaded ones.
func (t *Table) CheckCapacity(owner string) error {
	if len(t.entries) < MaxCount && t.countByOwner[owner] < MaxCountPerToken {
		return nil
	}
	return errcode.New(errcode.TooLarge, "token %q has %d leases and the cluster %d; the limits are %d and %d", owner,
		t.countByOwner[owner], len(t.entries), MaxCountPerToken, MaxCount)
}

// AnswerQuery performs query for a token with writeGrant. The caller may pass the answer on only once state has
// committed and it has confirmed that it still leads. See also CompleteAnswer.
//
// A lease lasts until its end is sequenced, which removes its entry. That end can wait for seconds past the deadline,
// and is lost with the leader. So an overdue lease is not reported as ended, and a renewal cancels its end.
//
// firstIndex is as for BuildAttachOps.
func (t *Table) AnswerQuery(
	state kv.Reader, query *txn.LeaseQuery, writeGrant system.Grant, firstIndex uint64, now int64,
) txn.LeaseAnswer {
	entry := t.findEntry(state, query.ID, now)
	if entry == nil || query.Kind == txn.ListLeases {
		return txn.LeaseAnswer{}
	}
	if query.Kind == txn.RenewLease {
		if err := entry.checkUser(writeGrant); err != nil || entry.isOrphaned(state, entry.GrantIndex, firstIndex) {
			return txn.LeaseAnswer{Err: err}
		}
		entry.deadline = max(entry.deadline, addSaturating(now, entry.TTL))
		if entry.queueIndex < 0 {
			entry.CancelEnd()
		} else {
			heap.Fix(&t.queue, entry.queueIndex)
		}
	}
	return txn.LeaseAnswer{TTL: entry.TTL, Remaining: min(max(time.Duration(entry.deadline-now), 0), entry.TTL)}
}

// PopExpired returns a lease that the caller must now try to end, or nil. A call of FinishAttempt must follow.
func (t *Table) PopExpired(now int64) *Entry {
	if len(t.queue) == 0 || t.queue[0].deadline > now {
		return nil
	}
	return heap.Pop(&t.queue).(*Entry)
}

// FinishAttempt schedules another attempt, unless the lease of entry has ended.
func (t *Table) FinishAttempt(entry *Entry, now int64) {
	if t.entries[entry.ID] == entry {
		entry.CancelEnd, entry.deadline = nil, max(entry.deadline, now+int64(endRetryDelay))
		heap.Push(&t.queue, entry)
	}
}

// deadlineQueue is a heap with the earliest deadline first.
type deadlineQueue []*Entry

func (q *deadlineQueue) Len() int { return len(*q) }

func (q *deadlineQueue) Less(i, j int) bool { return (*q)[i].deadline < (*q)[j].deadline }

func (q *deadlineQueue) Swap(i, j int) {
	entries := *q
	entries[i], entries[j] = entries[j], entries[i]
	entries[i].queueIndex, entries[j].queueIndex = i, j
}

func (q *deadlineQueue) Push(element any) {
	entry := element.(*Entry)
	entry.queueIndex, *q = len(*q), append(*q, entry)
}

func (q *deadlineQueue) Pop() any {
	last := len(*q) - 1
	entry := (*q)[last]
	(*q)[last], *q, entry.queueIndex = nil, (*q)[:last], -1
	return entry
}
