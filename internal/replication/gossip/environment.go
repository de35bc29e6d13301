package gossip

import (
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// never and minTime are times with room for arithmetic.
	never   = time.Duration(math.MaxInt64 / 4)
	minTime = -never
)

// Datagram is an outgoing message. Several may share one Payload, which must not be
// modified.
type Datagram = transport.Datagram

// environment is the state that all parts of a Core share.
type environment struct {
	config CoreConfig
	labels labels
	// now is the time of the current event.
	now time.Duration
	// isPaused is set by Core.SetPaused.
	isPaused bool
	// isPushSuspended and pullsPacedUntil are set by pushSuspension.
	isPushSuspended bool
	pullsPacedUntil time.Duration
	// starvedUntil follows a pause of this process, which then explains delays and gaps better than its link.
	starvedUntil time.Duration

	window    window
	topology  topology
	neighbors neighborTable
	inbound   inboundEstimator
	uplink    uplinkWindow

	counters Counters
	outbox   []Datagram
}

func (e *environment) sendDatagram(to *neighbor, payload []byte) {
	e.counters.DatagramsSent++
	e.outbox = append(e.outbox, Datagram{To: to.address, Payload: payload})
}

// sendControl sends a message that is not a shard.
func (e *environment) sendControl(to *neighbor, payload []byte) {
	e.counters.ControlDatagramsSent++
	e.sendDatagram(to, payload)
}

func (e *environment) getNeighbor(info peer.Info) *neighbor {
	n := e.neighbors.byName[info.Name]
	if n == nil {
		n = e.neighbors.add(info)
		n.member = e.topology.byName[n.name]
	}
	return n
}

// isUsable reports whether n may serve as a source of blocks.
func (e *environment) isUsable(n *neighbor) bool {
	return e.now-n.summaryAt <= summaryLifetime+e.inbound.queueingDelay && !n.isUnreachable && e.now >= n.bannedUntil
}

func (e *environment) isPullPaced() bool { return e.now < e.pullsPacedUntil }

func (e *environment) isLocal(n *neighbor) bool { return n.summary.labels.region == e.labels.region }

// getRetryTimeout returns the positive time after which an answer of n is overdue. It
// includes the time that the answer waits in this node's own queues.
func (e *environment) getRetryTimeout(n *neighbor) time.Duration {
	if !n.roundTrip.hasSample {
		return defaultRetryTimeout + e.inbound.queueingDelay
	}
	measured := min(n.roundTrip.getUpperBound(), n.minRoundTrip+silenceTimeout)
	return max(measured, n.minRoundTrip+e.inbound.queueingDelay*3/2) + time.Millisecond
}

// estimateResponseTime ranks n for a request. Its random factor spreads requests over peers at similar distances.
func (e *environment) estimateResponseTime(n *neighbor) time.Duration {
	timeout := e.getRetryTimeout(n) + time.Duration((1-n.summary.getSpare())*float64(busyHolderPenalty))
	return timeout + e.drawDuration(timeout)
}

func (e *environment) isInGroup(n *neighbor) bool {
	return n.member != nil && n.member.groupIndex == e.topology.self.groupIndex
}

func (e *environment) isInMesh(n *neighbor) bool {
	return e.isInGroup(n) && !n.summary.isLeaf && !n.isUnreachable
}

// drawDuration returns a random duration below limit.
func (e *environment) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(e.config.Random.Int64N(int64(limit)))
}
