package gossip

import "time"

const (
	// A holder is slow once it has delivered maxHolderDeficit of log less than this node needs. A burst ends sooner.
	maxHolderDeficit = 500 * time.Millisecond
	// slowHolderDuration is how long other holders are preferred to a slow one.
	slowHolderDuration = 30 * time.Second
	// reserveHolderPenalty is the assumed delay of a replica that is in another region or has no push. It has
	// proven little of its uplink, or is behind itself. A host that pauses applies it to every replica, because its
	// round trips cannot show whether they pause too.
	reserveHolderPenalty = time.Second
)

// holderSelector chooses the one peer that serves the stream. The responses of peers at different distances would
// lose their pace and their order. The limit that the stream measures may be the path from that peer, and only
// another holder can show whether it is.
type holderSelector struct {
	*environment
	gaps   *gapTable
	stream *pullStream
	// deficit is compared with maxHolderDeficit. It counts from measuredFrom, when the holder's first shards are due.
	deficit, measuredFrom time.Duration
}

// mayHoldBlock reports whether a pull for the gap g is worth sending to n. A voter has probably committed what
// another peer claims, unless it still denies that after claimDelay.
func (n *neighbor) mayHoldBlock(id blockID, g *gap) bool {
	return n.holdsBlock(id) || n.isVoter && id.sequence >= n.summary.first && n.summaryAt < g.openedAt+claimDelay
}

// update runs once in each maintenance interval.
func (h *holderSelector) update() {
	holder, id := h.stream.holder, h.window.getNextID()
	next := h.gaps.byID[id]
	if !h.isPullPaced() {
		if holder != nil {
			h.stream.setHolder(nil)
		}
		return
	}
	if next == nil || holder != nil && h.isWorking(holder, next) {
		return
	}
	best, _ := h.neighbors.findLowestCost(func(n *neighbor) time.Duration {
		if !h.isUsable(n) || !n.mayHoldBlock(id, next) {
			return never
		}
		cost := h.estimateResponseTime(n)
		isReserve := !h.isLocal(n) || !n.summary.depths.hasPush() || h.now < h.starvedUntil
		if !n.isVoter && isReserve {
			cost += reserveHolderPenalty
		}
		if h.now < n.slowUntil {
			cost += time.Duration(maxRequestedBytes / max(n.deliveryRate, minPullRate) * float64(time.Second))
		}
		return cost
	})
	if best != nil && best != holder {
		h.stream.setHolder(best)
		h.deficit, h.measuredFrom = 0, h.now+h.stream.roundTrip
	}
}

// isWorking takes the gap after the head.
func (h *holderSelector) isWorking(holder *neighbor, next *gap) bool {
	lacksNext := !holder.holdsBlock(h.window.getNextID()) && holder.summaryAt >= next.openedAt+claimDelay
	return h.isUsable(holder) && !lacksNext && !h.detectSlowHolder(holder, next)
}

// detectSlowHolder adds the latest maintenance interval to the deficit, and marks holder if that is too large.
func (h *holderSelector) detectSlowHolder(holder *neighbor, next *gap) bool {
	// Without a backlog, little arrives because little is pulled.
	if h.now < h.measuredFrom || h.now-next.openedAt < holder.minRoundTrip+claimDelay {
		return false
	}
	rate := h.inbound.arrivalRate
	h.deficit = max(h.deficit+time.Duration((1-rate/h.stream.getNeededRate())*float64(maintenanceInterval)), 0)
	if h.deficit < maxHolderDeficit {
		return false
	}
	holder.slowUntil, holder.deliveryRate, h.deficit = h.now+slowHolderDuration, rate, 0
	return true
}
