package transport

import (
	"bytes"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/transport/udp"
)

const (
	maxPendingDatagrams = 64
	// maxPendingAge exceeds a handshake at 20% loss and a 320 ms round trip. What
	// is older was sent while the peer was down, and would delay fresh traffic.
	maxPendingAge = 1500 * time.Millisecond
)

// pendingQueue holds datagrams and messages during a link's first handshake.
type pendingQueue struct {
	datagrams, messages []pendingPayload
	// Invariant: messageSize <= messageWindowSize.
	messageSize int
}

type pendingPayload struct {
	channel  Channel
	payload  []byte
	queuedAt time.Duration
}

func (l *link) getPendingLocked() *pendingQueue {
	if l.pending == nil {
		l.pending = &pendingQueue{}
	}
	return l.pending
}

func (l *link) queueDatagramLocked(channel Channel, payload []byte) {
	queue := l.getPendingLocked()
	if len(queue.datagrams) == maxPendingDatagrams {
		queue.datagrams = slices.Delete(queue.datagrams, 0, 1)
		l.endpoint.counters.datagramsDropped.Add(1)
	}
	queue.datagrams = append(queue.datagrams, pendingPayload{channel, bytes.Clone(payload), l.endpoint.now()})
}

func (l *link) queueMessageLocked(channel Channel, payload []byte) error {
	queue := l.getPendingLocked()
	if err := checkMessageWindow(queue.messageSize, len(payload)); err != nil {
		return err
	}
	queue.messageSize += getMessageCharge(len(payload))
	queue.messages = append(queue.messages, pendingPayload{channel, payload, l.endpoint.now()})
	return nil
}

// sendPendingLocked sends what waited for the session s.
func (l *link) sendPendingLocked(s *session) {
	defer l.scheduleFlushLocked()
	if l.pending == nil {
		return
	}
	batch := batches.Get().(*udp.Batch)
	defer batches.Put(batch)
	for _, datagram := range l.pending.datagrams {
		if s.establishedAt-datagram.queuedAt <= maxPendingAge {
			if !hasRoomForFrame(batch) {
				l.endpoint.sendBatch(batch)
			}
			l.sealDatagramLocked(s, batch, datagram.channel, datagram.payload)
		} else {
			l.endpoint.counters.datagramsDropped.Add(1)
		}
	}
	l.endpoint.sendBatch(batch)
	for _, message := range l.pending.messages {
		if s.establishedAt-message.queuedAt <= maxPendingAge {
			// Only a queue that calls have filled can fail this, which drops the message.
			_ = l.getExchangeLocked().sendMessage(message.channel, message.payload)
		}
	}
	l.pending = nil
}
