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

	// confirmationTimeout is how long large packets may stay unconfirmed before the first probe.
	confirmationTimeout = time.Second
	// probeTimeoutMargin is added to the round trip to wait for the answer to a probe.
	probeTimeoutMargin = 100 * time.Millisecond
	// maxProbeCount unanswered probes end the use of large packets. Later probes back off
	// exponentially, by up to maxProbeBackoffShift doublings.
	maxProbeCount        = 3
	maxProbeBackoffShift = 6
)

// mtuDiscovery learns whether the path to one peer carries large packets, without ICMP, in the
// manner of RFC 8899. A probe is a ping padded to the largest size, and only accompanies other
// traffic. Its answer enables large packets. After that, traffic in the other direction confirms
// the MTU at no cost, because every packet reports how many large ones its sender has received.
type mtuDiscovery struct {
	// isLarge is set while large packets may be sent. The zero value splits large frames.
	isLarge bool
	// receivedCount counts the peer's large packets, and reportedCount is the peer's count of
	// this side's. Both wrap.
	receivedCount, reportedCount byte
	// isInUse is set by a frame that needs or would gain from a large packet, and cleared by startProbe.
	isInUse bool
	// probeCount counts the probes since the last confirmation.
	probeCount int
	// probeAt is when the next probe is due, or zero if nothing awaits confirmation.
	probeAt time.Duration
}

func (m *mtuDiscovery) recordFrame(size int) {
	m.isInUse = m.isInUse || size > maxBaseFrameSize || !m.isLarge && size >= minDiscoveryFrameSize
}

// recordPacket takes an authenticated packet. isNewest is false if it was reordered.
func (m *mtuDiscovery) recordPacket(packet udp.Packet, isNewest bool) {
	if isLargePacket(packet) {
		m.receivedCount++
	}
	if count := secure.GetFeedback(packet.Data); isNewest && count != m.reportedCount {
		m.reportedCount = count
		// After a fallback, the report may be about packets from before the MTU shrank.
		if m.isLarge {
			m.confirmLargePackets()
		}
	}
}

// isLargePacket excludes IP fragments. They cost as much as a split frame, and firewalls often drop them.
func isLargePacket(packet udp.Packet) bool {
	return len(packet.Data) > udp.BasePacketSize && !packet.IsFragmented
}

func (m *mtuDiscovery) confirmLargePackets() { m.isLarge, m.probeCount, m.probeAt = true, 0, 0 }

// startProbe reports whether a probe must follow the frames recorded since the last call.
func (m *mtuDiscovery) startProbe(roundTrip, now time.Duration) bool {
	if !m.isInUse {
		return false
	}
	m.isInUse = false
	if m.isLarge && m.probeAt == 0 {
		m.probeAt = now + confirmationTimeout
	}
	if now < m.probeAt {
		return false
	}
	m.isLarge = m.isLarge && m.probeCount < maxProbeCount
	m.probeAt = now + (roundTrip+probeTimeoutMargin)<<min(max(m.probeCount-maxProbeCount, 0), maxProbeBackoffShift)
	m.probeCount++
	return true
}
