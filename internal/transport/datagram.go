package transport

import (
	"net/netip"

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
	e.datagramHandlers[channel].Store(&handler)
}

// SendDatagrams sends each payload as one packet, which arrives at most once. It
// neither blocks nor retains payloads. Without a session it starts a handshake
// and queues a few. A payload above MaxDatagramPayload is dropped.
func (e *Endpoint) SendDatagrams(to netip.AddrPort, channel Channel, payloads ...[]byte) {
	batch := batches.Get().(*udp.Batch)
	defer batches.Put(batch)
	for len(payloads) > 0 {
		l, err := e.lockLink(to)
		if err != nil {
			e.counters.datagramsDropped.Add(uint64(len(payloads)))
			return
		}
		// One packet of the batch is left for a ping.
		count := min(len(payloads), udp.MaxBatchCount-1)
		l.sealDatagramsLocked(batch, channel, payloads[:count])
		l.mutex.Unlock()
		e.sendBatch(l.address, batch)
		payloads = payloads[count:]
	}
}

func (l *link) sealDatagramsLocked(batch *udp.Batch, channel Channel, payloads [][]byte) {
	now := l.endpoint.now()
	s := l.prepareSendLocked(now)
	for _, payload := range payloads {
		switch {
		case len(payload) > MaxDatagramPayload:
			l.endpoint.counters.datagramsDropped.Add(1)
		case s == nil:
			l.queueDatagramLocked(channel, payload)
		default:
			l.sealDatagramLocked(s, batch, channel, payload)
		}
	}
	if s != nil {
		l.appendPingLocked(s, batch, now)
	}
}

func (l *link) sealDatagramLocked(s *session, batch *udp.Batch, channel Channel, payload []byte) {
	l.sealFrameLocked(s, batch, append(append(getFrameBuffer(batch), byte(channel)), payload...))
}
