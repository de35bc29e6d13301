package reliable

import (
	"fmt"
	"time"

	"github.com/hulvane/epilog/internal/transport/erasure"
)

const (
	// packetOverhead is what IPv6, UDP and encryption add to a frame.
	packetOverhead = 75
	// timeoutShardCount shards follow a retransmission timeout. The answer to any
	// of them reveals all earlier losses.
	timeoutShardCount = 3
)

// sender numbers the packets of one class and detects their loss as QUIC does
// (RFC 9002): by age, once a later packet is acknowledged.
type sender struct {
	conn  *Conn
	class byte
	rate  rateController

	// sent[i] is packet firstNumber+i. Invariant: sent[0] is unresolved.
	sent         []sentPacket
	firstNumber  uint64
	inFlightSize int
	// largestAcked is the largest acknowledged packet number, or zero.
	largestAcked uint64

	lastSentAt time.Duration
	// burstOffset is how many bytes were sent at lastSentAt.
	burstOffset uint32
	// timeoutCount counts the timeouts since the last acknowledgement.
	timeoutCount int
	// timeoutCredit is how many shards may ignore the pacer and the window.
	timeoutCredit int

	// A background sender may send uplinkCredit bytes from uplinkReadyAt on.
	uplinkCredit  int
	uplinkReadyAt time.Duration
	// uplinkMark starts the current sample.
	uplinkMark uplinkMark
}

type sentPacket struct {
	// group is nil once the packet is resolved: acknowledged or declared lost.
	group  *group
	sample rateSample
	sentAt time.Duration
	// uplinkOffset is how many bytes the host had sent before.
	uplinkOffset int64
	// burstOffset is how many bytes were sent before it in the same wake-up.
	burstOffset uint32
	size        uint16
	index       uint8
}

// hasWindow stops a paced sender whose acknowledgements have stopped.
func (s *sender) hasWindow(allowance int) bool {
	return s.inFlightSize < s.rate.getWindow(s.conn.path.RoundTrip)+allowance
}

// appendShard appends the frame of the most useful shard of g: a missing data
// shard, which needs no decoding, before new parity.
func (s *sender) appendShard(buffer []byte, g *group, now time.Duration) []byte {
	index, found := g.used.findLowestAbsent()
	if !found {
		index, _ = g.acked.findLowestAbsent()
	}
	buffer = appendShardHeader(buffer, s.class, shardHeader{
		packetNumber: s.firstNumber + uint64(len(s.sent)), groupNumber: g.number, groupSize: len(g.data),
		dataCount: g.dataCount, index: index,
	})
	buffer = erasure.AppendShard(buffer, g.data, g.dataCount, index)
	size := len(buffer) + packetOverhead
	g.used.add(index)
	g.inFlightCount++
	s.inFlightSize += size
	if now != s.lastSentAt {
		s.lastSentAt, s.burstOffset = now, 0
	}
	s.sent = append(s.sent, sentPacket{
		group: g, sample: s.rate.recordSend(size, now), sentAt: now, size: uint16(size), index: uint8(index),
		uplinkOffset: s.conn.uplink.sentSize.Load(), burstOffset: s.burstOffset,
	})
	s.burstOffset += uint32(size)
	if s.class == classBackground {
		s.uplinkCredit -= size
		s.conn.uplink.backgroundSize.Add(int64(size))
	}
	return buffer
}

func (s *sender) receiveAck(ack *acknowledgement, now time.Duration) error {
	largest := ack.received.Largest
	if largest < s.firstNumber || !ack.received.Contains(largest) {
		return nil
	}
	if largest-s.firstNumber >= uint64(len(s.sent)) {
		return fmt.Errorf("acknowledgement of unsent packet %d", largest)
	}
	covered := s.sent[:largest-s.firstNumber+1]
	newest := covered[len(covered)-1]
	if newest.group != nil {
		s.conn.path.AddRoundTrip(now - newest.sentAt - ack.delay)
	}
	s.rate.recordDelay(ack.receivedAt-newest.sentAt, s.conn.path.RoundTrip, now)
	if s.class == classBackground {
		s.rate.share = float64(ack.share)
		s.rate.burst.addSample(int(newest.burstOffset), s.rate.delay.getRawDelay(), s.rate.getRate())
		s.sampleUplink(uplinkMark{newest.uplinkOffset, newest.sentAt, ack.receivedAt, s.rate.latestDelay}, now)
	}
	s.largestAcked, s.timeoutCount = max(s.largestAcked, largest), 0
	for i := range covered {
		if covered[i].group != nil && ack.received.Contains(s.firstNumber+uint64(i)) {
			s.resolvePacket(&covered[i], false, now)
		}
	}
	s.detectLosses(s.largestAcked, now)
	return nil
}

func (s *sender) resolvePacket(packet *sentPacket, isLost bool, now time.Duration) {
	s.inFlightSize -= int(packet.size)
	s.rate.recordOutcome(packet.sample, isLost, s.conn.path.least, now)
	packet.group.lane.resolveShard(packet.group, int(packet.index), isLost)
	packet.group = nil
}

// detectLosses declares old packets below endNumber lost, and restores the
// invariant of sent.
func (s *sender) detectLosses(endNumber uint64, now time.Duration) {
	lossDelay := s.conn.path.getLossDelay()
	for ; len(s.sent) > 0; s.firstNumber++ {
		if packet := &s.sent[0]; packet.group != nil {
			if s.firstNumber >= endNumber || now < packet.sentAt+lossDelay {
				return
			}
			s.resolvePacket(packet, true, now)
		}
		popFront(&s.sent)
	}
}

func (s *sender) getDeadline() time.Duration {
	switch {
	case len(s.sent) == 0:
		return Never
	case s.timeoutCredit > 0:
		return 0
	case s.firstNumber < s.largestAcked:
		return s.sent[0].sentAt + s.conn.path.getLossDelay()
	}
	return s.lastSentAt + s.conn.path.getRetransmissionTimeout(s.timeoutCount)
}

func (s *sender) advanceTimers(now time.Duration) {
	s.detectLosses(s.largestAcked, now)
	if s.timeoutCredit > 0 || now < s.getDeadline() {
		return
	}
	s.lastSentAt = now
	if s.findIncompleteGroup() == nil {
		// Only surplus parity is unacknowledged.
		s.detectLosses(s.firstNumber+uint64(len(s.sent)), now)
		return
	}
	s.timeoutCount++
	s.timeoutCredit = timeoutShardCount
}

func (s *sender) findIncompleteGroup() *group {
	for i := range s.sent {
		if g := s.sent[i].group; g != nil && !g.isComplete() {
			return g
		}
	}
	return nil
}

func (s *sender) selectTimedOutGroup() *group {
	for s.timeoutCredit > 0 {
		s.timeoutCredit--
		if g := s.findIncompleteGroup(); g != nil {
			g.isRepairing = true
			return g
		}
	}
	return nil
}
