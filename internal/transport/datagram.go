package transport

import (
	"net/netip"
	"time"

	"github.com/hulvane/epilog/internal/transport/udp"
)

// HandleDatagrams sets the handler of channel; nil removes it. Datagram handlers
// run one at a time on the receive path, so they must not block. The payload is
// valid only during the call.
func (e *Endpoint) HandleDatagrams(channel Channel, handler func(from Identity, payload []byte)) {
	if handler == nil {
		e.datagramHandlers[channel].Store(nil)
		return
	}
	e.HandleDatagramBatches(channel, handler, func() {})
}

// HandleDatagramBatches is HandleDatagrams, and also calls finishBatch after the datagrams of channel that one
// read of the socket returned. A handler that leaves its sending to finishBatch answers a burst with a burst.
func (e *Endpoint) HandleDatagramBatches(
	channel Channel, handler func(from Identity, payload []byte), finishBatch func(),
) {
	e.datagramHandlers[channel].Store(&datagramHandler{handleDatagram: handler, finishBatch: finishBatch})
}

type datagramHandler struct {
	handleDatagram func(from Identity, payload []byte)
	finishBatch    func()
	// hasOpenBatch is guarded by Endpoint.receiveMutex.
	hasOpenBatch bool
}

// finishBatches requires receiveMutex.
func (e *Endpoint) finishBatches() {
	for channel := range e.datagramHandlers {
		if handler := e.datagramHandlers[channel].Load(); handler != nil && handler.hasOpenBatch {
			handler.hasOpenBatch = false
			handler.finishBatch()
		}
	}
}

// Datagram is one payload for one peer.
type Datagram struct {
	To      netip.AddrPort
	Payload []byte
}

// SendDatagrams sends each payload as one datagram, which arrives at most once. It
// neither blocks nor retains payloads. Without a session it starts a handshake
// and queues a few. A payload above MaxDatagramPayload is dropped.
func (e *Endpoint) SendDatagrams(to netip.AddrPort, channel Channel, payloads ...[]byte) {
	batch, now := batches.Get().(*udp.Batch), e.now()
	defer batches.Put(batch)
	for _, payload := range payloads {
		e.appendDatagram(batch, channel, Datagram{to, payload}, now)
	}
	e.sendBatch(batch)
}

// SendBatch is SendDatagrams for any number of peers, with one system call for about
// 60 datagrams. Those for one peer are cheapest when they are consecutive.
func (e *Endpoint) SendBatch(channel Channel, datagrams []Datagram) {
	batch, now := batches.Get().(*udp.Batch), e.now()
	defer batches.Put(batch)
	for _, datagram := range datagrams {
		e.appendDatagram(batch, channel, datagram, now)
	}
	e.sendBatch(batch)
}

// appendDatagram first sends batch if datagram cannot join it.
func (e *Endpoint) appendDatagram(batch *udp.Batch, channel Channel, datagram Datagram, now time.Duration) {
	if len(datagram.Payload) > MaxDatagramPayload || IsTunnelAddress(datagram.To) {
		e.counters.datagramsDropped.Add(1)
		return
	}
	if !hasRoomForFrame(batch) ||
		batch.Len() > 0 && batch.Destination(0).Addr().Is4() != datagram.To.Addr().Unmap().Is4() {
		e.sendBatch(batch)
	}
	l, err := e.lockLink(datagram.To)
	if err != nil {
		e.counters.datagramsDropped.Add(1)
		return
	}
	defer l.mutex.Unlock()
	s := l.prepareSendLocked(now)
	if s == nil {
		l.queueDatagramLocked(channel, datagram.Payload)
		return
	}
	l.sealDatagramLocked(s, batch, channel, datagram.Payload)
	l.appendPingLocked(s, batch, now)
}

func (l *link) sealDatagramLocked(s *session, batch *udp.Batch, channel Channel, payload []byte) {
	l.sealFrameLocked(s, batch, append(append(getFrameBuffer(batch), byte(channel)), payload...))
}
