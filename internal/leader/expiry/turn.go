package expiry

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// maxTurnDuration bounds how long a mass expiry delays a job and the writes behind its lock.
const maxTurnDuration = 500 * time.Millisecond

// Deferred holds the due entries that wait for one lock. The zero Deferred is empty.
type Deferred struct {
	list List
	// since is the monotonic time of the first AddEntry.
	since time.Duration
}

// AddEntry makes a result of Schedule.PopDue wait, from the monotonic time now.
func (d *Deferred) AddEntry(entry Entry, now time.Duration) {
	if d.list.isEmpty() {
		d.since = now
	}
	d.list.appendEntry(entry)
}

// turn lets the entries that have waited for one lock precede the next lock on the same keys.
// Without it, a series of jobs under one prefix would keep its keys from ever expiring.
// It lasts until the next RemoveEndedTurns at least, and at most as long as the entries have waited.
type turn struct {
	// lockedKeys is what the released lock covered.
	lockedKeys []*writeset.Set
	// dueTime is that of the last entry that has waited, on each clock.
	dueTime kv.Instant
	endTime time.Duration
}

// StartTurn schedules deferred again, after the lock on lockedKeys was released at the monotonic time now.
func (s *Schedule) StartTurn(deferred Deferred, lockedKeys []*writeset.Set, now time.Duration) {
	if deferred.list.isEmpty() {
		return
	}
	s.AddList(deferred.list)
	s.turns = append(s.turns, turn{
		lockedKeys: lockedKeys, dueTime: deferred.list.getLastDueTime(),
		endTime: now + min(now-deferred.since, maxTurnDuration),
	})
}

// HasTurn reports whether a turn with entries left has keys for which overlaps returns true.
// An entry that is no longer due at now, after a backward step of wall time, does not count.
func (s *Schedule) HasTurn(now kv.Instant, overlaps func(*writeset.Set) bool) bool {
	return slices.ContainsFunc(s.turns, func(t turn) bool {
		dueTime := kv.Instant{Wall: min(t.dueTime.Wall, now.Wall), Elapsed: t.dueTime.Elapsed}
		return s.HasDue(dueTime) && slices.ContainsFunc(t.lockedKeys, overlaps)
	})
}

// RemoveEndedTurns must follow each batch of calls of PopDue.
func (s *Schedule) RemoveEndedTurns(now time.Duration) {
	s.turns = slices.DeleteFunc(s.turns, func(t turn) bool { return now >= t.endTime || !s.HasDue(t.dueTime) })
}
