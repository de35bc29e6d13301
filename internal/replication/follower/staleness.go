package follower

import (
	"math"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// unknownTime precedes every reading of the clock, and leaves room for subtraction.
	unknownTime time.Duration = math.MinInt64 / 4
	// maxConfirmations bounds the confirmations that wait for the log. Dropping one can only overstate staleness.
	maxConfirmations = 128
)

// confirmation states that an upstream had reached position at or after askedAt, and that no block after position
// was committed before asOf. Both are times of the follower's clock, and asOf may be unknownTime.
type confirmation struct {
	position      block.Position
	askedAt, asOf time.Duration
	// currentAt is to Status.Lag what asOf is to Status.Staleness.
	currentAt time.Duration
}

// stalenessTracker derives the follower's staleness from the answers to its polls.
//
// An upstream computes its bound after the follower has asked, so subtracting that bound from the time of
// the question is safe however long the answer took. For example, a poll that is sent at 10.0 s is answered at
// 12.0 s with a bound of 0.3 s. The position was the newest at 9.7 s or later, so once the follower has applied
// it, its staleness at 12.0 s is 2.3 s. Dating the answer from its arrival would claim 0.3 s, even if it had
// spent those two seconds in a queue.
type stalenessTracker struct {
	pending []confirmation
	// asOf and askedAt are the latest of those of the applied confirmations.
	asOf, askedAt time.Duration
	// currentAt is the latest of those of the applied confirmations. connectedAt is the time of the last poll
	// that an upstream has answered with its lag.
	currentAt, connectedAt time.Duration
	// head is the follower's position, which it has had at least since headSince.
	head      block.Position
	headSince time.Duration
	// isContradicted is set when an upstream's report suggests that the follower holds blocks that the cluster has
	// lost. Only the leader can decide that.
	isContradicted bool
}

// addStatus takes the answer to a poll that was sent at askedAt, when the follower was at headWhenAsked.
//
// A position before headWhenAsked confirms nothing. Usually that upstream only lags. But if the voters have lost
// the end of their log, it is their newest position, and the follower's later blocks were never part of the
// history that continues. Taking its bound would report such a state as current.
func (t *stalenessTracker) addStatus(status *Status, askedAt time.Duration, headWhenAsked block.Position) {
	added := confirmation{position: status.Head, askedAt: askedAt, asOf: unknownTime, currentAt: unknownTime}
	if status.Lag != nil {
		added.currentAt, t.connectedAt = askedAt-*status.Lag, max(t.connectedAt, askedAt)
	}
	if status.Staleness != nil {
		added.asOf = askedAt - *status.Staleness
	}
	switch {
	case status.Head.Compare(headWhenAsked) >= 0:
		// The oldest ones stay, because a follower that is far behind reaches them first.
		t.pending = append(t.pending[:min(len(t.pending), maxConfirmations-1)], added)
	case status.Head.History == t.head.History && added.asOf > t.headSince:
		t.isContradicted = true
	case status.Head.History == t.head.History:
		t.currentAt = max(t.currentAt, added.currentAt) // The follower lags no more than an upstream behind it.
	}
}

// noteHead applies the confirmations that head has reached.
func (t *stalenessTracker) noteHead(now time.Duration, head block.Position, contains func(block.Position) bool) {
	if head != t.head {
		t.head, t.headSince = head, now
	}
	t.pending = slices.DeleteFunc(t.pending, func(waiting confirmation) bool {
		switch {
		case waiting.position.Compare(head) > 0:
			return false
		case waiting.position == head || contains(waiting.position):
			t.asOf, t.askedAt = max(t.asOf, waiting.asOf), max(t.askedAt, waiting.askedAt)
			t.currentAt = max(t.currentAt, waiting.currentAt)
		case waiting.position.History == head.History:
			t.isContradicted = true // A snapshot that has skipped the position only causes a needless check.
		}
		return true
	})
}
