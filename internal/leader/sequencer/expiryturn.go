package sequencer

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/writeset"
)

// maxExpiryTurnDuration bounds how long a mass expiry delays a job and the writes behind its lock.
const maxExpiryTurnDuration = 500 * time.Millisecond

// expiryTurn lets the expiries that have waited for one job precede the next job on the same keys.
// It lasts for at least one call of expireKeys, and for at most as long as they have waited.
type expiryTurn struct {
	// reads is what the released lock covered.
	reads []*writeset.Set
	// dueTime is the Unix time of the last expiry that has waited.
	dueTime int64
	endTime time.Duration
}

// deferExpiry makes due wait until j releases its lock.
func (j *job) deferExpiry(due expiry, now time.Duration) {
	if len(j.deferredExpiries.entries) == 0 {
		j.expiryDeferralTime = now
	}
	j.deferredExpiries.entries = append(j.deferredExpiries.entries, due)
}

// startExpiryTurn schedules the expiries that have waited for j.
func (c *Core) startExpiryTurn(j *job) {
	entries := j.deferredExpiries.entries
	if len(entries) == 0 {
		return
	}
	c.AddExpiries(j.deferredExpiries)
	c.expiries.turns = append(c.expiries.turns, expiryTurn{
		reads: j.reads, dueTime: entries[len(entries)-1].unixTime,
		endTime: c.now + min(c.now-j.expiryDeferralTime, maxExpiryTurnDuration),
	})
}

// mustWaitForExpiry reports whether a turn with expiries left overlaps the reads of j.
func (c *Core) mustWaitForExpiry(j *job) bool {
	return slices.ContainsFunc(c.expiries.turns, func(turn expiryTurn) bool {
		return c.expiries.findDueQueue(turn.dueTime) != nil && slices.ContainsFunc(turn.reads, j.readsAnyOf)
	})
}

// removeEndedTurns must follow the deletes of each call of expireKeys.
func (s *expirySchedule) removeEndedTurns(now time.Duration) {
	s.turns = slices.DeleteFunc(s.turns, func(turn expiryTurn) bool {
		return now >= turn.endTime || s.findDueQueue(turn.dueTime) == nil
	})
}
