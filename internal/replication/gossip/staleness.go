package gossip

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// maxConfirmations bounds each list of confirmations. Dropping one can only
	// overstate staleness.
	maxConfirmations = 128
	// claimTimeout is how long a peer's head may stay unproven before it no longer
	// keeps this node from being current.
	claimTimeout = 2 * time.Second
	// freshnessTimeout is how far a current node may trail its peers: the
	// freshness promise.
	freshnessTimeout = 3 * time.Second
)

// confirmation states that no block after position was committed before the local
// time asOf.
type confirmation struct {
	position block.Position
	asOf     time.Duration
	// proof may be nil.
	proof *proof
}

// appendConfirmation keeps list within maxConfirmations by dropping the one whose neighbors are closest in time.
// A node that is far behind needs them at every age: it reaches the oldest next, and the newest in the end.
func appendConfirmation(list []confirmation, added confirmation) []confirmation {
	if list = append(list, added); len(list) <= maxConfirmations {
		return list
	}
	measureSpacing := func(index int) time.Duration { return (list[index+1].asOf - list[index-1].asOf).Abs() }
	dropped := 1
	for index := 2; index < len(list)-1; index++ {
		if measureSpacing(index) < measureSpacing(dropped) {
			dropped = index
		}
	}
	return slices.Delete(list, dropped, dropped+1)
}

// stalenessTracker moves each confirmation from unverified (beyond the head) to
// unapplied (beyond the store) to appliedAsOf.
type stalenessTracker struct {
	*environment
	unverified []confirmation
	// Invariant: asOf ascends.
	unapplied []confirmation
	// newest is the verified confirmation that replies pass on. Its asOf and
	// appliedAsOf are minTime while unknown.
	newest      confirmation
	appliedAsOf time.Duration
	// The window has had the head heldHead since heldAt. isHeldFromStart is set if that is the store's at the start.
	heldHead        block.Position
	heldAt          time.Duration
	isHeldFromStart bool

	// isClaimApplied is set once the store has a position that a peer has called confirmed, even without a proof.
	isClaimApplied bool

	// highestConfirmed is the highest position that a voter has confirmed in the window's history, verified or not.
	// availableHead is that position if a usable peer claims to hold it and it exceeds window.highest, and else zero.
	highestConfirmed, availableHead block.Position

	// target was the newest head of this node and its peers at targetAt.
	// claimant is the peer that reported it, or nil.
	target   block.Position
	targetAt time.Duration
	claimant *neighbor
	// reachedTargetAt is the targetAt of the last target that was applied.
	reachedTargetAt time.Duration
}

func newStalenessTracker(e *environment) *stalenessTracker {
	return &stalenessTracker{
		environment: e,
		newest:      confirmation{asOf: minTime}, appliedAsOf: minTime, targetAt: minTime, reachedTargetAt: minTime,
		heldHead: e.window.head, heldAt: e.now, isHeldFromStart: true,
	}
}

// addConfirmation takes only confirmations that a voter has signed or sent.
func (s *stalenessTracker) addConfirmation(added confirmation) {
	if added.position.History == s.window.highest.History {
		s.highestConfirmed = selectNewer(s.highestConfirmed, added.position)
	}
	if added.asOf <= s.newest.asOf {
		return
	}
	s.unverified = appendConfirmation(s.unverified, added)
	s.verifyConfirmations()
}

func (s *stalenessTracker) noteClaim(position block.Position) {
	s.isClaimApplied = s.isClaimApplied || position.History == s.window.applied.History &&
		position.Compare(s.window.applied) <= 0 && !s.window.contradicts(position)
}

// verifyConfirmations accepts the confirmations that the head has reached. Only
// those are passed on, so a position that does not exist spreads no further.
func (s *stalenessTracker) verifyConfirmations() {
	if s.window.head != s.heldHead {
		s.heldHead, s.heldAt, s.isHeldFromStart = s.window.head, s.now, false
	}
	s.unverified = slices.DeleteFunc(s.unverified, func(candidate confirmation) bool {
		if candidate.position.Compare(s.window.head) > 0 {
			return false
		}
		if candidate.asOf > s.newest.asOf && candidate.position.History == s.window.head.History &&
			!s.window.contradicts(candidate.position) && !s.deniesHead(candidate) {
			s.checkHighestBlock(candidate)
			s.newest = candidate
			s.unapplied = appendConfirmation(s.unapplied, candidate)
		}
		return true
	})
	s.noteApplied(s.window.applied)
}

// deniesHead reports whether candidate says that the head was not committed at a time when this
// node held it. Only that reveals a cluster whose log is shorter than the window reaches back.
func (s *stalenessTracker) deniesHead(candidate confirmation) bool {
	if candidate.position.Sequence >= s.heldHead.Sequence {
		return false
	}
	if candidate.asOf > s.heldAt {
		s.counters.HashMismatches++
		return true
	}
	// The head is older than the start by an unknown time, and a newer confirmation will tell.
	return s.isHeldFromStart && candidate.asOf > s.heldAt-freshnessTimeout
}

// checkHighestBlock counts a mismatch if verified says that the window's highest block was not committed at a time
// when this node held it. That block may be too far ahead to contradict the chain.
func (s *stalenessTracker) checkHighestBlock(verified confirmation) {
	if highest := s.window.highest; highest != s.window.head && verified.position.Sequence < highest.Sequence &&
		verified.asOf > s.window.blocks[highest.Sequence].addedAt {
		s.counters.HashMismatches++
	}
}

func (s *stalenessTracker) noteApplied(applied block.Position) {
	s.unapplied = slices.DeleteFunc(s.unapplied, func(candidate confirmation) bool {
		order := candidate.position.Compare(applied)
		if candidate.position == applied || (order < 0 && candidate.position.History == applied.History) {
			s.appliedAsOf = max(s.appliedAsOf, candidate.asOf)
		}
		return order <= 0
	})
}

// getAvailableHead returns Core.GetAvailableHead.
func (s *stalenessTracker) getAvailableHead() block.Position {
	return selectNewer(s.window.highest, s.availableHead)
}

// updateAvailableHead ignores a confirmed block that no usable peer holds. If the voters stopped before it had spread,
// it would otherwise keep this node behind for their whole outage.
func (s *stalenessTracker) updateAvailableHead() {
	s.availableHead = block.Position{}
	if s.highestConfirmed.Compare(s.window.highest) > 0 && slices.ContainsFunc(s.neighbors.all, func(n *neighbor) bool {
		return s.isUsable(n) && n.summary.head.Compare(s.highestConfirmed) >= 0
	}) {
		s.availableHead = s.highestConfirmed
	}
}

// updateFreshness tracks how long ago the peers had nothing newer than the store
// has now. Under load the store never equals their heads at one instant.
func (s *stalenessTracker) updateFreshness() {
	s.updateAvailableHead()
	switch {
	case s.appliedAsOf == minTime && !s.isClaimApplied:
		return
	case s.window.applied.Compare(s.target) >= 0:
		s.reachedTargetAt = s.targetAt
	case s.now-s.targetAt < claimTimeout:
		return
	case s.getAvailableHead().Compare(s.target) < 0:
		s.claimant.unprovenUntil = s.now + banDuration
	}
	s.target, s.targetAt, s.claimant = s.window.highest, s.now, nil
	for _, n := range s.neighbors.all {
		if s.isUsable(n) && s.now >= n.unprovenUntil && n.summary.head.Compare(s.target) > 0 {
			s.target, s.claimant = n.summary.head, n
		}
	}
	if s.window.applied.Compare(s.target) >= 0 {
		s.reachedTargetAt = s.now
	}
}

func computeStaleness(now, asOf time.Duration) (time.Duration, bool) {
	if asOf == minTime {
		return 0, false
	}
	return bootclock.AddDriftMargin(now - asOf), true
}

// getMatchedUntil is getCurrentUntil, except that staleness may be unknown.
func (s *stalenessTracker) getMatchedUntil() time.Duration {
	if !s.isClaimApplied {
		return s.getCurrentUntil()
	}
	return s.reachedTargetAt + freshnessTimeout
}

func (s *stalenessTracker) getCurrentUntil() time.Duration {
	if s.appliedAsOf == minTime {
		return minTime
	}
	return s.reachedTargetAt + freshnessTimeout
}
