package gossip

import (
	"slices"
	"time"
)

const (
	// Push is suspended once the next block has been missing for suspensionDelay, if the bytes that pulls have yet
	// to bring take the link longer than half a round trip plus maxRepairBacklog.
	suspensionDelay, maxRepairBacklog = 100 * time.Millisecond, 30 * time.Millisecond
	// It is also suspended, however little is missing, when that block is maxRepairDuration later than one
	// round trip, and a pull has failed or the link is saturated. A pull that waits in the uplink is no reason.
	maxRepairDuration = 400 * time.Millisecond
	// minSuspensionDuration lets the pushed shards that are on their way drain. Pulls stay paced for as long
	// after a suspension, because the last of them share the link with the push.
	minSuspensionDuration = time.Second
)

// pushSuspension decides when a replica takes the log by pulls alone. A full link drops a part of
// every pushed block, and the push of new blocks then leaves little room to repair the old ones.
// Pulls fetch the oldest block first and need less parity, so the delay is only that of a queue.
//
// It does not ask why shards are missing. The stream also keeps up on a link that is merely lossy or long, so a
// needless suspension costs only a round trip of latency.
type pushSuspension struct {
	*environment
	gaps     *gapTable
	upstream *upstream
	stream   *pullStream
	// The latest suspension lasted from startedAt to endedAt.
	startedAt, endedAt time.Duration
}

// update runs once in each maintenance interval.
func (s *pushSuspension) update() {
	next := s.gaps.byID[s.window.getNextID()]
	if !s.isPushSuspended {
		if next == nil || !s.isRepairOverloaded(next) || !s.upstream.hasPush() || !s.isHeldByMostPeers(next) {
			return
		}
		s.isPushSuspended, s.startedAt = true, s.now
		s.stream.start()
	}
	s.endedAt, s.pullsPacedUntil = s.now, s.now+minSuspensionDuration
	s.inbound.congestedUntil = max(s.inbound.congestedUntil, s.pullsPacedUntil)
	if s.now-s.startedAt >= minSuspensionDuration && s.hasCaughtUp(next) {
		s.isPushSuspended = false
		// The stream no longer fills the link, so the loss and the delay that remain are those of the path.
		s.inbound.loss = s.stream.link.loss
		// A short delay may be the queue of the last phase. Push would keep that queue full, and so keep it hidden.
		if delay := min(s.inbound.queueingDelay, slices.Min(s.inbound.recentDelays[:])); delay > congestionDelay {
			s.addPathDelay(delay)
		}
	}
}

// isRepairOverloaded reports whether push loses more than pulls repair beside it. next is the gap after the head.
func (s *pushSuspension) isRepairOverloaded(next *gap) bool {
	if next.lastHolder == nil {
		return false
	}
	// The gaps may still be those of the stream: the subscription takes one round trip, and the pulls for the blocks
	// before it take another.
	roundTrip := next.lastHolder.minRoundTrip
	if s.isPullPaced() || s.now-s.endedAt <= 2*roundTrip+suspensionDelay {
		return false
	}
	// On a host that keeps pausing, pulls from many peers do better than a stream, unless the link is the limit.
	isSaturated := s.inbound.isSaturated(s.now)
	if s.now < s.starvedUntil && !isSaturated {
		return false
	}
	// A single gap has no order to gain. On a quiet log, the arrival rate says nothing about the link.
	gapCount, missingSize := s.gaps.measurePulledGaps()
	allowedSize := max(s.inbound.arrivalRate, ratedLogRate) * (roundTrip/2 + maxRepairBacklog).Seconds()
	age := s.now - next.openedAt
	isBacklogged := age >= suspensionDelay && float64(missingSize) > allowedSize
	isStuck := (next.attemptCount > 1 || isSaturated) && age > roundTrip+maxRepairDuration
	return gapCount > 1 && (isBacklogged || isStuck)
}

// hasCaughtUp reports whether the stream has nothing to send, and next, which may be nil, is not overdue.
func (s *pushSuspension) hasCaughtUp(next *gap) bool {
	isOverdue := next != nil && s.now-next.openedAt > s.stream.roundTrip+suspensionDelay
	return s.now >= s.stream.responsesEndAt && !isOverdue
}

// addPathDelay counts delay as part of every path, and no longer as a queue. The next
// shorter round trip to a neighbor undoes that.
func (e *environment) addPathDelay(delay time.Duration) {
	for _, n := range e.neighbors.all {
		n.minRoundTrip = min(n.minRoundTrip+delay, maxSteadyRoundTrip)
	}
	e.inbound.queueingDelay -= delay
	for i, recent := range e.inbound.recentDelays {
		e.inbound.recentDelays[i] = max(recent-delay, 0)
	}
}

// isHeldByMostPeers tells a fault of this node's link from one upstream, in which a group needs its relays.
func (s *pushSuspension) isHeldByMostPeers(next *gap) bool {
	balance := 0
	for _, n := range s.neighbors.all {
		switch {
		case n.summaryAt < next.openedAt:
		case n.holdsBlock(s.window.getNextID()):
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}
