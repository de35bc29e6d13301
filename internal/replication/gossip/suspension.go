package gossip

import "time"

const (
	// Push is suspended when the next block has been missing for suspensionDelay beyond the timeout of
	// its pull, and minSuspensionGapCount blocks are missing. Random loss leaves single gaps.
	suspensionDelay       = 300 * time.Millisecond
	minSuspensionGapCount = 4
	// Gaps that look like correlated loss get correlatedLossDelay instead, since push carries more of that than pulls.
	correlatedLossDelay = 1500 * time.Millisecond
	// Behind a queue of longQueueDelay, each pull takes too long to wait for its timeout.
	longQueueDelay = 100 * time.Millisecond
	// minSuspensionDuration lets the pushed shards that are on their way drain.
	minSuspensionDuration = time.Second
	// For resumptionGracePeriod after a suspension, the gaps are still those of the pulls. Until
	// resumptionTrialPeriod has passed, new gaps near the peak rate need no further proof that the link is full.
	resumptionGracePeriod, resumptionTrialPeriod = 500 * time.Millisecond, 3 * time.Second
)

// pushSuspension decides when a replica takes the log by pulls alone. A full link drops a part of
// every pushed block, and the push of new blocks then leaves little room to repair the old ones.
// Pulls fetch the oldest block first and need less parity, so the delay is only that of a queue.
type pushSuspension struct {
	*environment
	gaps     *gapTable
	upstream *upstream
	// The latest suspension lasted from startedAt to endedAt.
	startedAt, endedAt time.Duration
	standingDelay      standingDelayDetector
}

// update runs once in each maintenance interval.
func (s *pushSuspension) update() {
	next := s.gaps.byID[s.window.getNextID()]
	if s.isPushSuspended {
		isDraining := s.inbound.arrivalRate > minDrainRatio*float64(s.getPullRate())
		s.addPathDelay(s.standingDelay.addSample(s.now, s.inbound.queueingDelay, isDraining))
		// When push resumes, it shares the link with the last pulls, which take longer if it is full.
		holdTime := suspensionDelay
		if s.inbound.queueingDelay > maxPullQueueDelay {
			holdTime = minSuspensionDuration
		}
		s.inbound.congestedUntil = max(s.inbound.congestedUntil, s.now+holdTime)
		s.isPushSuspended = s.now-s.startedAt < minSuspensionDuration || s.isOverdue(next, suspensionDelay/2) ||
			s.hasPullBacklog()
		s.endedAt, s.pullsPacedUntil = s.now, s.now+minSuspensionDuration
		return
	}
	if s.isLinkFull(next) {
		s.isPushSuspended, s.startedAt, s.pullsPacedUntil = true, s.now, s.now+minSuspensionDuration
		s.inbound.responseLoss = responseLossMeter{}
		s.standingDelay = standingDelayDetector{}
		// The link may just have narrowed, but silent parents also lower arrivalRate.
		s.inbound.peakArrivalRate = max(s.inbound.arrivalRate, min(s.inbound.peakArrivalRate, requiredLinkRate))
	}
}

// isLinkFull takes the gap after the head, which may be nil.
func (s *pushSuspension) isLinkFull(next *gap) bool {
	pushDuration := s.now - s.endedAt
	if next == nil || len(s.gaps.byID) < minSuspensionGapCount || pushDuration <= resumptionGracePeriod {
		return false
	}
	// The subscription takes one round trip, and the pulls for the blocks before it take another.
	if next.lastHolder != nil && pushDuration <= 2*next.lastHolder.minRoundTrip {
		return false
	}
	isFullAgain := pushDuration < resumptionTrialPeriod && s.inbound.arrivalRate > s.inbound.peakArrivalRate*2/3
	delay := suspensionDelay
	if s.isLossCorrelated() {
		delay = correlatedLossDelay
	}
	return (s.isOverdue(next, delay) || s.inbound.queueingDelay > longQueueDelay) && s.upstream.hasPush() &&
		s.isHeldByMostPeers(next) && (s.mayBlameLink() || isFullAgain)
}

// isLossCorrelated reports whether most blocks beyond the head have arrived, and most of each gap has not.
// A link that is slightly too narrow drops a little of many blocks, and a narrower one leaves few complete.
func (s *pushSuspension) isLossCorrelated() bool {
	halfCompleteCount := 0
	for _, g := range s.gaps.byID {
		if g.halfAt != never {
			halfCompleteCount++
		}
	}
	return halfCompleteCount < minSuspensionGapCount &&
		s.window.head.Sequence+2*uint64(len(s.gaps.byID)) < s.window.highest.Sequence
}

// hasPullBacklog reports whether a gap has waited for the pace of the pulls. isOverdue can miss
// that, because pauses of this process lengthen the retry timeouts.
func (s *pushSuspension) hasPullBacklog() bool {
	if s.gaps.responsesEndAt < s.endedAt {
		return false // The pace has been idle since the previous update, so such a gap has no holder.
	}
	for _, g := range s.gaps.byID {
		if g.attemptCount == 0 && s.now-g.openedAt > suspensionDelay/2 {
			return true
		}
	}
	return false
}

// isOverdue reports whether g, which may be nil, has outlasted a pull by delay.
func (s *pushSuspension) isOverdue(g *gap, delay time.Duration) bool {
	return g != nil && g.lastHolder != nil && s.now-g.openedAt > delay+s.getRetryTimeout(g.lastHolder)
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
