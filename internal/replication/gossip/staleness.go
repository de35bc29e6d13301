package gossip

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// maxConfirmations bounds each list of confirmations. Dropping one can only
	// overstate staleness.
	maxConfirmations = 128
	// claimTimeout is how long a peer's head may stay unproven before it no longer
	// keeps this node from being current.
	claimTimeout = 2 * time.Second
	// currencyTimeout is how far a current node may trail its peers: the
	// freshness promise.
	currencyTimeout = 3 * time.Second
)

// confirmation states that no block after position was committed before the local
// time asOf.
type confirmation struct {
	position block.Position
	asOf     time.Duration
}

// addDriftMargin allows for an oscillator that runs 0.1% slow, and for a slew that
// the clock has not noticed yet.
func addDriftMargin(elapsed time.Duration) time.Duration {
	return elapsed + elapsed/1000 + min(elapsed/maxSlewDivisor, maxUnnoticedSlew)
}

// stalenessTracker moves each confirmation from unverified (beyond the head) to
// unapplied (beyond the store) to appliedAsOf.
type stalenessTracker struct {
	unverified []confirmation
	// Invariant: asOf ascends.
	unapplied []confirmation
	// newest is the verified confirmation that replies pass on. Its asOf and
	// appliedAsOf are longAgo while unknown.
	newest      confirmation
	appliedAsOf time.Duration

	// target was the newest head of this node and its peers at targetAt.
	// claimant is the peer that reported it, or nil.
	target   block.Position
	targetAt time.Duration
	claimant *neighbor
	// reachedTargetAt is the targetAt of the last target that was applied.
	reachedTargetAt time.Duration
}

func newStalenessTracker() stalenessTracker {
	return stalenessTracker{
		newest: confirmation{asOf: longAgo}, appliedAsOf: longAgo, targetAt: longAgo, reachedTargetAt: longAgo,
	}
}

// Confirm starts the staleness chain on the leader: a majority has confirmed that
// position was the newest committed state at asOf.
func (c *Core) Confirm(now time.Duration, position block.Position, asOf time.Duration) {
	c.now = now
	c.addConfirmation(confirmation{position, min(asOf, now)})
}

func (c *Core) addConfirmation(added confirmation) {
	s := &c.staleness
	if added.asOf <= s.newest.asOf {
		return
	}
	if len(s.unverified) == maxConfirmations {
		s.unverified = slices.Delete(s.unverified, 0, 1)
	}
	s.unverified = append(s.unverified, added)
	c.verifyConfirmations()
}

// verifyConfirmations accepts the confirmations that the head has reached. Only
// those are passed on, so a position that does not exist spreads no further.
func (c *Core) verifyConfirmations() {
	s := &c.staleness
	s.unverified = slices.DeleteFunc(s.unverified, func(candidate confirmation) bool {
		if candidate.position.Compare(c.window.head) > 0 {
			return false
		}
		if candidate.asOf > s.newest.asOf && candidate.position.History == c.window.head.History &&
			!c.window.contradicts(candidate.position) {
			s.newest = candidate
			s.unapplied = append(s.unapplied[:min(len(s.unapplied), maxConfirmations-1)], candidate)
		}
		return true
	})
	s.noteApplied(c.window.applied)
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

// updateCurrency tracks how long ago the peers had nothing newer than the store
// has now. Under load the store never equals their heads at one instant.
func (c *Core) updateCurrency() {
	s := &c.staleness
	switch {
	case s.appliedAsOf == longAgo:
		return
	case c.window.applied.Compare(s.target) >= 0:
		s.reachedTargetAt = s.targetAt
	case c.now-s.targetAt < claimTimeout:
		return
	case c.window.highest.Compare(s.target) < 0:
		s.claimant.unprovenUntil = c.now + banDuration
	}
	s.target, s.targetAt, s.claimant = c.window.highest, c.now, nil
	for _, n := range c.neighbors.all {
		if c.isUsable(n) && c.now >= n.unprovenUntil && n.summary.head.Compare(s.target) > 0 {
			s.target, s.claimant = n.summary.head, n
		}
	}
	if c.window.applied.Compare(s.target) >= 0 {
		s.reachedTargetAt = c.now
	}
}

// Staleness returns an upper bound on how long ago the applied state was the
// newest committed state, or false if no bound is known.
func (c *Core) Staleness(now time.Duration) (time.Duration, bool) {
	return computeStaleness(now, c.staleness.appliedAsOf)
}

func computeStaleness(now, asOf time.Duration) (time.Duration, bool) {
	if asOf == longAgo {
		return 0, false
	}
	return addDriftMargin(now - asOf), true
}

// IsCurrent reports whether staleness is known and the store has everything that
// the reachable peers had a moment ago.
func (c *Core) IsCurrent(now time.Duration) bool { return now < c.staleness.getCurrentUntil() }

func (s *stalenessTracker) getCurrentUntil() time.Duration {
	if s.appliedAsOf == longAgo {
		return longAgo
	}
	return s.reachedTargetAt + currencyTimeout
}
