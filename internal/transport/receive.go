package transport

import (
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/hulvane/epilog/internal/base/priority"
	"github.com/hulvane/epilog/internal/transport/reliable"
	"github.com/hulvane/epilog/internal/transport/secure"
	"github.com/hulvane/epilog/internal/transport/udp"
)

// The first byte of a frame. Lower values are the channel of a datagram; higher
// ones belong to package reliable.
const (
	framePing = reliable.ChannelCount + iota
	framePong
	// frameConfirm tells the initiator that its finish packet arrived.
	frameConfirm
	frameClose
	// The halves of a split frame are in consecutive packets.
	frameFirstHalf
	frameSecondHalf
)

// receiveErrorPause keeps a persistent socket error from spinning.
const receiveErrorPause = 10 * time.Millisecond

func (e *Endpoint) receivePackets(socket udp.Socket) {
	for {
		packets, err := socket.Receive()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			e.logWarning("receiving peer packets failed", socket.LocalAddress(), err)
			time.Sleep(receiveErrorPause)
		case !e.isIsolated.Load():
			e.receiveBatch(packets)
		}
	}
}

func (e *Endpoint) receiveBatch(packets []udp.Packet) {
	e.receiveMutex.Lock()
	defer e.receiveMutex.Unlock()
	priority.BeginUrgentWork() // The live log is among these packets, or behind them.
	defer priority.EndUrgentWork()
	now, size := e.now(), 0
	for _, packet := range packets {
		size += len(packet.Data)
		e.receivePacket(packet, now)
	}
	e.finishBatches()
	e.counters.packetsReceived.Add(uint64(len(packets)))
	e.counters.bytesReceived.Add(uint64(size))
}

// receivePacket requires receiveMutex.
func (e *Endpoint) receivePacket(packet udp.Packet, now time.Duration) {
	if header, ok := secure.ParseHeader(packet.Data); !ok {
		e.counters.packetsRejected.Add(1)
		e.mismatches.inspectPacket(packet, e.config.Logger)
	} else if header.Type != secure.TypeData || !e.receiveData(header.SessionID, packet, now) {
		e.handshaker.enqueuePacket(packet)
	}
}

// receiveData returns false if the packet's session is unknown. The caller
// holds receiveMutex.
func (e *Endpoint) receiveData(id secure.SessionID, packet udp.Packet, now time.Duration) bool {
	l := e.findLink(packet.From)
	if l == nil {
		return false
	}
	s, frame := l.openPacket(id, packet, now)
	switch {
	case s == nil:
		return false
	case frame == nil:
	case frame[0] < reliable.ChannelCount:
		if handler := e.datagramHandlers[frame[0]].Load(); handler != nil && !IsTunnelAddress(packet.From) {
			handler.hasOpenBatch = true
			handler.handleDatagram(s.identity, frame[1:])
		}
	case frame[0] == framePing:
		l.answerPing(s, frame[1:], isLargePacket(packet))
	}
	return true
}

// openPacket decrypts packet and handles the frames that change link state. It returns
// no frame for a rejected packet, or for half of a frame.
func (l *link) openPacket(id secure.SessionID, packet udp.Packet, now time.Duration) (*session, []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s := l.findSessionLocked(id)
	if s == nil {
		return nil, nil
	}
	frame, advance := s.Open(packet.Data)
	if frame == nil {
		l.endpoint.counters.packetsRejected.Add(1)
		return s, nil
	}
	s.isConfirmed, l.lastReceivedAt = true, now
	l.endpoint.counters.packetsAuthenticated.Add(1)
	l.probe.recordPacket(advance, now)
	l.mtu.recordPacket(packet)
	if frame[0] == frameFirstHalf || frame[0] == frameSecondHalf {
		frame = s.reassembleFrame(frame, secure.GetCounter(packet.Data))
	}
	var err error
	switch {
	case frame == nil:
	case frame[0] == framePong:
		err = l.receivePongLocked(frame[1:], now)
	case frame[0] == frameClose:
		l.closeLocked(errPeerClosed)
	case frame[0] > frameSecondHalf:
		x := l.getExchangeLocked()
		x.sender = &s.identity
		err = x.conn.Receive(frame, now)
		l.scheduleFlushLocked()
	}
	if err != nil {
		l.endpoint.logWarning("dropped the connection to a peer", l.address, err)
		l.closeLocked(fmt.Errorf("%w: %w", ErrUnreachable, err))
	}
	return s, frame
}
