package transport

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport/udp"
)

const (
	// A ping accompanies other traffic: after maxPingSpacing packets, or after
	// minPingSpacing packets and pingInterval. An idle link sends none. The interval is
	// long because a relay sends to dozens of peers, and each ping wakes both hosts.
	minPingSpacing = 8
	maxPingSpacing = 256
	pingInterval   = 5 * time.Second
	// firstPingInterval applies until the peer has reported minLossSamples/2 packets.
	firstPingInterval = 500 * time.Millisecond

	// The loss counts are halved at maxLossSamples packets, or after lossHalfLife
	// if they cover minLossSamples packets.
	minLossSamples = 128
	maxLossSamples = 2048
	lossHalfLife   = 5 * time.Second
	// maxCountedGap keeps an outage from counting as a high loss rate afterwards.
	maxCountedGap = 16

	// maxOffloadLoss disables segmentation offload on lossy paths. A queue or
	// filter on the sending host drops an offloaded buffer whole, and parity
	// cannot repair the loss of all shards. Bulk data does not rely on parity.
	maxOffloadLoss = 0.005
)

// PathStats describes the way to one peer.
type PathStats struct {
	RoundTrip time.Duration
	// Loss is the recent fraction of packets to the peer that it did not receive.
	// It is 0.05 until a few dozen packets have been measured.
	Loss float64
}

// PathStats returns false if the endpoint has no session with to.
func (e *Endpoint) PathStats(to netip.AddrPort) (PathStats, bool) {
	l := e.findLink(to)
	if l == nil {
		return PathStats{}, false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return PathStats{RoundTrip: l.path.RoundTrip, Loss: l.path.Loss()}, len(l.sessions) > 0
}

// pathProbe counts inbound loss from gaps in packet counters, and schedules the
// pings that fetch the peer's counts.
type pathProbe struct {
	expectedCount, receivedCount int
	halvedAt                     time.Duration
	// sentCount is the number of packets since the ping at pingedAt.
	sentCount int
	pingedAt  time.Duration
}

func (p *pathProbe) recordPacket(advance uint64, now time.Duration) {
	p.expectedCount += int(min(advance, maxCountedGap))
	p.receivedCount = min(p.receivedCount+1, p.expectedCount)
	if p.expectedCount >= maxLossSamples || p.expectedCount >= minLossSamples && now-p.halvedAt >= lossHalfLife {
		lostCount := (p.expectedCount - p.receivedCount) / 2
		p.expectedCount /= 2
		p.receivedCount, p.halvedAt = p.expectedCount-lostCount, now
	}
}

// appendPingLocked adds a ping to batch if one is due. It must follow every series of frames.
func (l *link) appendPingLocked(s *session, batch *udp.Batch, now time.Duration) {
	p := &l.probe
	interval := pingInterval
	if l.path.SampleCount < minLossSamples/2 {
		interval = firstPingInterval
	}
	isPadded := l.mtu.startProbe(l.path.RoundTrip, now)
	if !isPadded && p.sentCount < maxPingSpacing && (p.sentCount < minPingSpacing || now-p.pingedAt < interval) {
		return
	}
	p.sentCount, p.pingedAt = 0, now
	ping := binary.LittleEndian.AppendUint64(append(getFrameBuffer(batch), framePing), uint64(now))
	if isPadded {
		ping = append(ping, make([]byte, maxFrameSize-len(ping))...)
	}
	l.sealPacketLocked(s, batch, ping)
}

func (l *link) answerPing(s *session, body []byte, isLarge bool) {
	pong := binary.LittleEndian.AppendUint64(append(make([]byte, 0, 16), framePong), wire.NewReader(body).Uint64())
	l.mutex.Lock()
	pong = binary.LittleEndian.AppendUint16(pong, uint16(l.probe.expectedCount-l.probe.receivedCount))
	pong = binary.LittleEndian.AppendUint16(pong, uint16(l.probe.expectedCount))
	l.mutex.Unlock()
	l.sendFrame(s.ID, wire.AppendBool(pong, isLarge))
}

func (l *link) receivePongLocked(body []byte, now time.Duration) error {
	reader := wire.NewReader(body)
	l.path.AddRoundTrip(now - time.Duration(reader.Uint64()))
	l.path.LostCount, l.path.SampleCount = reader.Uint16(), reader.Uint16()
	if reader.Bool() {
		l.mtu.confirmLargePackets()
	}
	return reader.Err()
}
