package gossip

import "time"

const (
	// Push is suspended when the next block has been missing for suspensionDelay beyond the timeout of
	// its pull, and minSuspensionGapCount blocks are missing. Random loss leaves single gaps.
	suspensionDelay       = 300 * time.Millisecond
	minSuspensionGapCount = 4
	// minSuspensionDuration lets the pushed shards that are on their way drain.
	minSuspensionDuration = time.Second
)

// pushSuspension decides when a replica takes the log by pulls alone. A full link drops a part of
// every pushed block, and the push of new blocks then leaves little room to repair the old ones.
// Pulls fetch the oldest block first and need less parity, so the delay is only that of a queue.
type pushSuspension struct {
	*environment
	gaps      *gapTable
	upstream  *upstream
	startedAt time.Duration
}

// update runs once in each maintenance interval.
func (s *pushSuspension) update() {
	next := s.gaps.byID[s.window.getNextID()]
	if s.isPushSuspended {
		// When push resumes, it shares the link with the last pulls, which take longer if it is full.
		holdTime := suspensionDelay
		if s.inbound.queueingDelay > maxPullQueueDelay {
			holdTime = minSuspensionDuration
		}
		s.inbound.congestedUntil = max(s.inbound.congestedUntil, s.now+holdTime)
		s.isPushSuspended = s.now-s.startedAt < minSuspensionDuration || s.isOverdue(next, suspensionDelay/2)
		return
	}
	if len(s.gaps.byID) >= minSuspensionGapCount && s.isOverdue(next, suspensionDelay) && s.upstream.hasPush() &&
		s.isHeldByMostPeers(next) && s.mayBlameLink() {
		s.isPushSuspended, s.startedAt = true, s.now
		// Loss is not measured on a full link, and the parity for an outdated estimate may be what fills it.
		s.inbound.loss /= 2
		s.inbound.peakArrivalRate = s.inbound.arrivalRate // The link may just have narrowed.
	}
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
