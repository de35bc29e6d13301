package gossip

import (
	"slices"
	"time"
)

const (
	// A replica has at most uplinkWindowDuration of its proven rate in flight. Before any proof it
	// has minUplinkWindow, which takes half a second at 500 kbit/s.
	uplinkWindowDuration = 500 * time.Millisecond
	minUplinkWindow      = 32 << 10
	// While a reply is overdue, it has at most overdueUplinkWindow, whatever it has proven. That
	// takes 1.3 s at 500 kbit/s.
	overdueUplinkWindow = 80 << 10
	// A probe follows each uplinkProbeSpacing bytes, so one lost probe does not close that window.
	uplinkProbeSpacing, minUplinkProbeInterval = overdueUplinkWindow / 2, 25 * time.Millisecond
	// uplinkProbeAllowance covers a burst of work at the peer, beyond its usual round trip.
	uplinkProbeAllowance = 20 * time.Millisecond
	// An uplink has collapsed once its queue is longer than collapsedUplinkDelay. The node then sends one probe, one
	// reply and one pull in each collapsedInterval, which is about 3 kB/s, and renews each subscription in time.
	collapsedUplinkDelay, collapsedInterval = 1500 * time.Millisecond, 250 * time.Millisecond
	// collapsedHoldTime lets the rest of the queue drain. A reply that is not overdue ends it earlier.
	collapsedHoldTime = 4 * time.Second
	// For restartDuration after a collapse, restartUplinkWindow replaces minUplinkWindow, which would refill the queue.
	restartDuration, restartUplinkWindow = time.Minute, 2 << 10
)

// uplinkMark is the total size of the shards that were sent before a probe.
type uplinkMark struct {
	sentBytes int64
	// The reply is overdue from dueAt.
	sentAt, dueAt time.Duration
}

// uplinkWindow keeps a replica's shards from filling the queue of an uplink that is slower than
// configured. Its own probes and pulls would wait there, and its staleness with them. The reply
// to a probe shows that the shards before it have left that queue.
type uplinkWindow struct {
	// isDisabled leaves the uplink of a voter to its configuration, since a leader sends no probes.
	isDisabled bool
	sentBytes  int64
	// confirmed is the mark of the newest answered probe, and latest that of the newest probe.
	confirmed, latest uplinkMark
	// confirmedDelay is how long after its dueAt confirmed was answered.
	confirmedDelay time.Duration
	// pending has the marks after confirmed. Invariant: sentBytes ascends strictly.
	pending []uplinkMark
	// provenRate is the highest measured lower bound of the uplink, in bytes per second.
	provenRate float64
	// nextReplyAt paces the replies while the uplink is blocked.
	nextReplyAt time.Duration
	// Until collapsedUntil, which is 0 after a timely reply, nextProbeAt and nextPullAt pace those messages too.
	collapsedUntil, nextProbeAt, nextPullAt time.Duration
	// restartedUntil is restartDuration after the last sign of a collapse, or 0.
	restartedUntil time.Duration
	// unsolicitedAsOf is the time of the newest confirmation that has arrived without a probe.
	unsolicitedAsOf time.Duration
}

// addMark records a probe that is sent now, and whose reply takes at most timeout.
func (w *uplinkWindow) addMark(now, timeout time.Duration) uplinkMark {
	mark := uplinkMark{w.sentBytes, now, now + timeout}
	if mark.sentBytes > w.latest.sentBytes {
		w.pending = append(w.pending, mark)
	}
	w.latest = mark
	return mark
}

func (w *uplinkWindow) needsProbe(now time.Duration) bool {
	return !w.isDisabled && w.sentBytes-w.latest.sentBytes >= uplinkProbeSpacing &&
		now-w.latest.sentAt >= minUplinkProbeInterval
}

// confirmMark takes the mark of a probe that was answered now.
func (w *uplinkWindow) confirmMark(now time.Duration, mark uplinkMark) {
	if mark.sentAt <= w.confirmed.sentAt {
		return
	}
	if now <= mark.dueAt {
		w.collapsedUntil = 0
	}
	if now-mark.sentAt > 4*uplinkWindowDuration {
		w.provenRate = 0 // The uplink has narrowed.
	}
	w.provenRate = max(w.provenRate, float64(mark.sentBytes-w.confirmed.sentBytes)/(now-w.confirmed.sentAt).Seconds())
	w.confirmed, w.confirmedDelay = mark, now-mark.dueAt
	w.pending = slices.DeleteFunc(w.pending, func(other uplinkMark) bool { return other.sentBytes <= mark.sentBytes })
}

func (w *uplinkWindow) isFull(now time.Duration) bool {
	if w.isDisabled {
		return false
	}
	size, minWindow := w.sentBytes-w.confirmed.sentBytes, float64(minUplinkWindow)
	if w.restartedUntil != 0 && now < w.restartedUntil {
		minWindow = restartUplinkWindow
	}
	return w.hasCollapsed(now) || float64(size) >= max(w.provenRate*uplinkWindowDuration.Seconds(), minWindow) ||
		size >= overdueUplinkWindow && w.isOverdue(now)
}

// isOverdue reports whether a probe that followed shards should have been answered at the given time.
func (w *uplinkWindow) isOverdue(at time.Duration) bool {
	return slices.ContainsFunc(w.pending, func(mark uplinkMark) bool { return at >= mark.dueAt })
}

// isQueued reports whether a datagram that was sent at sentAt probably still waits in a long queue.
func (w *uplinkWindow) isQueued(now, sentAt time.Duration) bool {
	return !w.isDisabled && sentAt > w.confirmed.sentAt && now-sentAt < uplinkWindowDuration &&
		(w.isOverdue(now-refreshInterval) || w.confirmedDelay > silenceTimeout)
}

// noteUnsolicited takes a confirmation that has arrived without a probe. If it is much newer than the last answered
// probe, the uplink has collapsed: the downlink and the peers work, so only a pause of this process could explain it.
//
// Every timeout of the node has expired by then, and its retries alone can exceed such an uplink. The queue would never
// drain, its subscriptions would lapse, and no handshake could pass. So it sends no shards, and paces all else.
func (w *uplinkWindow) noteUnsolicited(now, asOf time.Duration, hasPaused bool) {
	w.unsolicitedAsOf = asOf
	if !w.isDisabled && !hasPaused && asOf > w.confirmed.sentAt+collapsedUplinkDelay {
		w.collapsedUntil, w.restartedUntil, w.provenRate = now+collapsedHoldTime, now+restartDuration, 0
	}
}

func (w *uplinkWindow) hasCollapsed(now time.Duration) bool {
	return w.collapsedUntil != 0 && now < w.collapsedUntil
}

// admitPaced reports whether to send a message now. nextAt is the pacing of its kind.
func (w *uplinkWindow) admitPaced(now time.Duration, nextAt *time.Duration) bool {
	if !w.hasCollapsed(now) {
		return true
	} else if now < *nextAt {
		return false
	}
	*nextAt = now + collapsedInterval
	return true
}

// admitReply reports whether to send a reply now. While shards have blocked the uplink for silenceTimeout, a reply
// arrives after its requester has given up, and those of a whole group would keep the queue full. A few still pass,
// or nodes that have all been cut off would never answer each other again.
func (w *uplinkWindow) admitReply(now time.Duration) bool {
	if w.hasCollapsed(now) {
		return w.admitPaced(now, &w.nextReplyAt)
	}
	if w.isDisabled || !w.isOverdue(now-silenceTimeout) {
		return true
	} else if now < w.nextReplyAt {
		return false
	}
	w.nextReplyAt = now + refreshInterval
	return true
}
