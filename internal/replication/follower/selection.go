package follower

import (
	"cmp"
	"slices"
	"time"
)

// The reasons for a new session.
const (
	reasonNoStream  = "there is no stream"
	reasonSilent    = "the stream is silent"
	reasonStale     = "the upstream is behind another"
	reasonSlow      = "the stream is slower than the log"
	reasonPreferred = "a preferred upstream has recovered"
)

// maxStatusAge is how long after its arrival the answer to a poll justifies a move.
const maxStatusAge = 2 * pollInterval

// getStaleness stands in a huge bound for an unknown one.
func (s *Status) getStaleness() time.Duration {
	if s.Staleness == nil {
		return -unknownTime
	}
	return *s.Staleness
}

func (s *Status) isFresh() bool { return s.getStaleness() <= freshStaleness }

func (c *Core) isUpstreamStale() bool { return c.stream.status != nil && !c.stream.status.isFresh() }

// selectUpstream returns the upstream of a new session, or nil to leave things as they are.
//
// A session is only ever replaced by one to an upstream that has just answered a poll. So a follower
// that is cut off keeps its connection, which TCP may revive, and opens no other in vain. The new upstream
// can be the current one: behind a load balancer, another connection reaches another node.
//
// A move discards what an unresumable transfer has received. The follower cannot tell a degraded upstream from its
// own narrow link, so it measures each upstream once for that transfer, and returns to one only if that was over
// minRateFactor times as fast as the current one. If it never moved, or stayed with the last one, a degraded upstream
// would delay it by minutes. If it kept moving, a narrow link would never complete the transfer. The returns end,
// because each replaces a recorded rate by one that is less than half of another.
func (c *Core) selectUpstream(now time.Duration, observed Observation) (next *upstream, reason string) {
	findBest := func(isEligible func(*upstream) bool) *upstream { return c.findBest(now, observed, isEligible) }
	s := c.stream
	if s == nil {
		next = findBest(func(*upstream) bool { return true })
		if next != nil && c.awaitsPreferredAnswer(now, next) {
			return nil, ""
		}
		return next, reasonNoStream
	}

	if next, isSilent := c.selectAfterSilence(now, observed); isSilent {
		return next, reasonSilent
	}
	current := s.getUpstreamStatus(now)
	if next = findBest(func(u *upstream) bool { return current != nil && u.isAheadOf(now, current) }); next == nil {
		s.overtakenSince = now
	} else if now-s.overtakenSince >= overtakenTimeout {
		return next, reasonStale
	}
	hasStarted := now-s.startedAt >= startRoundTrips*s.upstream.minRoundTrip
	if hasStarted && now-c.staleness.asOf > slowStaleness && now-s.slowSince >= slowWindow<<c.slowMoveCount {
		// At the end of an outage of the voters every upstream turns fresh, a moment before the follower does.
		isAlternative := func(u *upstream) bool { return u != s.upstream && u.isFreshFor(now, slowWindow/2) }
		next = findBest(func(u *upstream) bool {
			hasTriedTransfer := observed.IsUnresumable && u.abandonedAt != nil && *u.abandonedAt == observed.Head
			return isAlternative(u) && !hasTriedTransfer
		})
		if next == nil {
			minRate := minRateFactor * s.measureRate(now, observed)
			next = findBest(func(u *upstream) bool { return isAlternative(u) && u.abandonedRate > minRate })
		}
		if next != nil {
			return next, reasonSlow
		}
	}
	if observed.IsUnresumable {
		return nil, ""
	}
	return findBest(func(u *upstream) bool {
		return u.Rank < s.upstream.Rank && u.isFreshFor(now, returnDelay<<u.failureCount)
	}), reasonPreferred
}

// selectAfterSilence returns the upstream that replaces a silent stream, or nil if none has answered.
func (c *Core) selectAfterSilence(now time.Duration, observed Observation) (next *upstream, isSilent bool) {
	if c.stream == nil {
		return nil, false
	}
	silenceTimeout := maxSilence + timeoutRoundTrips*c.stream.roundTrip
	if observed.IsInSnapshot {
		silenceTimeout *= snapshotSilenceFactor
	}
	if observed.Silence < silenceTimeout {
		return nil, false
	}
	// An answer from before the silence says nothing about a node that has paused since.
	overdueAt := now - observed.Silence + statusInterval
	return c.findBest(now, observed, func(u *upstream) bool { return u.askedAt >= overdueAt }), true
}

// measureRate returns the bytes per second that the stream has received since slowSince, which must precede now.
func (s *stream) measureRate(now time.Duration, observed Observation) float64 {
	return float64(observed.ReceivedBytes-s.slowReceivedBytes) / (now - s.slowSince).Seconds()
}

// getUpstreamStatus returns the newest report of the node that sends the stream, or nil.
//
// A status within the stream waits behind the blocks, so on a congested link it can be seconds old. A poll that the
// same node has just answered then says more. Comparing the two would find that node ahead of itself, and each new
// session would discard the queued blocks and what TCP has learned about the link.
func (s *stream) getUpstreamStatus(now time.Duration) *Status {
	if s.status != nil && s.upstream.hasJustAnswered(now) && s.upstream.status.Name == s.status.Name {
		return s.upstream.status
	}
	return s.status
}

func (u *upstream) hasJustAnswered(now time.Duration) bool {
	return u.status != nil && now-u.askedAt-u.roundTrip <= maxStatusAge
}

func (u *upstream) isFreshFor(now, duration time.Duration) bool {
	return u.freshSince != unknownTime && now-u.freshSince >= duration
}

// isAheadOf reports whether u is clearly more current than the upstream that has just sent current.
func (u *upstream) isAheadOf(now time.Duration, current *Status) bool {
	if u.status.Head.History != current.Head.History {
		return u.status.Head.History > current.Head.History
	}
	staleness := u.status.getStaleness() + now - u.askedAt
	return !current.isFresh() && staleness+minStalenessGain < current.getStaleness()
}

// findBest returns the best of the eligible upstreams that have just answered, or nil.
func (c *Core) findBest(now time.Duration, observed Observation, isEligible func(*upstream) bool) (best *upstream) {
	for _, u := range c.upstreams {
		isUsable := u.hasJustAnswered(now) && now >= u.retryAt && u.status.Head.History >= observed.Head.History
		if isUsable && isEligible(u) && (best == nil || u.compare(best) < 0) {
			best = u
		}
	}
	return best
}

// compare orders upstreams by history, and then by staleness. Among fresh ones, rank decides.
func (u *upstream) compare(other *upstream) int {
	return cmp.Or(
		cmp.Compare(other.status.Head.History, u.status.Head.History),
		cmp.Compare(max(u.status.getStaleness(), freshStaleness), max(other.status.getStaleness(), freshStaleness)),
		cmp.Compare(u.Rank, other.Rank))
}

// awaitsPreferredAnswer reports whether an upstream that is preferred to next may be about to answer. Without
// that wait, an empty follower would start its snapshot from whichever upstream has answered first.
func (c *Core) awaitsPreferredAnswer(now time.Duration, next *upstream) bool {
	return slices.ContainsFunc(c.upstreams, func(u *upstream) bool {
		isExpected := u.isPolling() && u.failure == nil && now >= u.retryAt && now-u.polledAt < pollInterval
		return u.Rank < next.Rank && isExpected
	})
}
