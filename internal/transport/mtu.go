package transport

import (
	"time"

	"github.com/hulvane/epilog/internal/transport/secure"
	"github.com/hulvane/epilog/internal/transport/udp"
)

const (
	// A packet is large if its frame exceeds maxBaseFrameSize.
	maxBaseFrameSize = udp.BasePacketSize - secure.DataOverhead
	maxFrameSize     = udp.MaxPacketSize - secure.DataOverhead
	// minDiscoveryFrameSize is the frame size that starts discovery. It includes the shards of
	// transfers, which fit in base packets until large ones are known to work.
	minDiscoveryFrameSize = 1100

	// confirmationTimeout is how long a large packet may stay unconfirmed before the first probe.
	confirmationTimeout = 500 * time.Millisecond
	// maxIdleDuration without a large frame ends the use of large packets until the next probe. Otherwise each hop
	// of a write would find a smaller MTU only after the hop before it. It is below the time to find one.
	maxIdleDuration = confirmationTimeout
	// probeTimeoutMargin is added to the round trip to wait for the answer to a probe.
	probeTimeoutMargin = 100 * time.Millisecond
	// maxProbeCount unanswered probes end the use of large packets. Later probes back off
	// exponentially, by up to maxProbeBackoffShift doublings.
	maxProbeCount        = 2
	maxProbeBackoffShift = 6
)

// mtuDiscovery learns whether the path to one peer carries large packets, without ICMP, in the
// manner of RFC 8899. A probe is a ping padded to the largest size, and only accompanies other
// traffic. Its answer enables large packets. After that, traffic in the other direction confirms
// the MTU at no cost, because every packet reports the largest one that its sender has received
// since its previous packet. A report confirms no size above its own.
type mtuDiscovery struct {
	// isLarge is set while large packets may be sent. The zero value splits large frames.
	isLarge bool
	// receivedExcess is the next report, in bytes above udp.BasePacketSize. unconfirmedExcess is
	// the same measure of the largest packet sent since the last confirmation.
	receivedExcess, unconfirmedExcess byte
	// isInUse is set by a frame that would gain from a large packet, and cleared by startProbe.
	isInUse bool
	// probeCount counts the probes since the last confirmation.
	probeCount int
	// probeAt is when the next probe is due, or zero if nothing awaits confirmation.
	probeAt time.Duration
	// sendTime is that of the latest frames, and usedAt that of the latest large frame or confirmation.
	sendTime, usedAt time.Duration
}

// prepareSend precedes each series of frames.
func (m *mtuDiscovery) prepareSend(now time.Duration) {
	if m.isLarge && now-m.usedAt > maxIdleDuration {
		*m = mtuDiscovery{receivedExcess: m.receivedExcess}
	}
	m.sendTime = now
}

func (m *mtuDiscovery) recordFrame(size int) {
	if !m.isLarge {
		m.isInUse = m.isInUse || size >= minDiscoveryFrameSize
	} else if size > maxBaseFrameSize {
		m.unconfirmedExcess, m.usedAt = max(m.unconfirmedExcess, byte(size-maxBaseFrameSize)), m.sendTime
	}
}

// recordPacket takes an authenticated packet.
func (m *mtuDiscovery) recordPacket(packet udp.Packet) {
	if isLargePacket(packet) {
		m.receivedExcess = max(m.receivedExcess, byte(len(packet.Data)-udp.BasePacketSize))
	}
	if m.unconfirmedExcess > 0 && secure.GetFeedback(packet.Data) >= m.unconfirmedExcess {
		m.confirmLargePackets()
	}
}

// takeFeedback returns the report for the next outgoing packet.
func (m *mtuDiscovery) takeFeedback() (excess byte) {
	excess, m.receivedExcess = m.receivedExcess, 0
	return excess
}

// isLargePacket excludes IP fragments. They cost as much as a split frame, and firewalls often drop them.
func isLargePacket(packet udp.Packet) bool {
	return len(packet.Data) > udp.BasePacketSize && !packet.IsFragmented
}

func (m *mtuDiscovery) confirmLargePackets() {
	*m = mtuDiscovery{isLarge: true, receivedExcess: m.receivedExcess, sendTime: m.sendTime, usedAt: m.sendTime}
}

// startProbe reports whether a probe must follow the frames recorded since the last call.
func (m *mtuDiscovery) startProbe(roundTrip, now time.Duration) bool {
	if !m.isInUse && m.unconfirmedExcess == 0 {
		return false
	}
	m.isInUse = false
	if m.isLarge && m.probeAt == 0 {
		m.probeAt = now + confirmationTimeout
	}
	if now < m.probeAt {
		return false
	}
	if m.probeCount >= maxProbeCount {
		m.isLarge, m.unconfirmedExcess = false, 0
	}
	m.probeAt = now + (roundTrip+probeTimeoutMargin)<<min(max(m.probeCount-maxProbeCount, 0), maxProbeBackoffShift)
	m.probeCount++
	return true
}
