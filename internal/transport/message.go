package transport

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/transport/reliable"
)

const (
	// messageWindowSize bounds the messages of one peer and channel between
	// SendMessage and the end of their handler.
	messageWindowSize = 3 * MaxMessageSize
	// maxInboxSize bounds what all peers together queue for a blocked handler.
	maxInboxSize = 4 * messageWindowSize
	// creditThreshold is how much the receiver consumes before it says so.
	creditThreshold = 1 << 20
)

// getMessageCharge includes the bookkeeping, so that empty messages are bounded too.
func getMessageCharge(payloadSize int) int { return payloadSize + 256 }

func checkMessageWindow(usedSize, payloadSize int) error {
	if usedSize+getMessageCharge(payloadSize) > messageWindowSize {
		return fmt.Errorf("%w: %d bytes are unconsumed, limit %d", ErrQueueFull, usedSize, messageWindowSize)
	}
	return nil
}

func checkPayloadSize(payload []byte, limit int) error {
	if len(payload) > limit {
		return fmt.Errorf("%w: %d bytes, limit %d", ErrTooLarge, len(payload), limit)
	}
	return nil
}

// SendMessage queues payload, which the caller must not modify afterwards. It
// never blocks. The messages of one peer and channel arrive in order, at most
// once. Queued messages are dropped if the peer is unreachable or restarts.
func (e *Endpoint) SendMessage(to netip.AddrPort, channel Channel, payload []byte) error {
	if err := e.sendMessage(to, channel, payload); err != nil {
		return fmt.Errorf("send message to %v: %w", to, err)
	}
	return nil
}

func (e *Endpoint) sendMessage(to netip.AddrPort, channel Channel, payload []byte) error {
	if err := checkPayloadSize(payload, MaxMessageSize); err != nil {
		return err
	}
	l, err := e.lockLink(to)
	if err != nil {
		return err
	}
	defer l.mutex.Unlock()
	if len(l.sessions) == 0 {
		l.requestHandshakeLocked()
		return l.queueMessageLocked(channel, payload)
	}
	defer l.scheduleFlushLocked()
	return l.getExchangeLocked().sendMessage(channel, payload)
}

// HandleMessages sets the handler of channel; nil removes it. The handler owns
// the payload, and runs for one message at a time. It may block, which
// eventually makes senders fail with ErrQueueFull. Without a handler, messages
// are discarded.
func (e *Endpoint) HandleMessages(channel Channel, handler func(from Identity, payload []byte)) {
	box := &e.inboxes[channel]
	box.mutex.Lock()
	defer box.mutex.Unlock()
	box.handler = handler
}

// stream orders and flow-controls the messages of one peer and channel.
type stream struct {
	nextSendSequence, nextReceiveSequence uint64
	// sentSize and receivedSize are the used parts of the two windows.
	sentSize, receivedSize int
	// consumedSize is the part of receivedSize whose handlers have returned.
	consumedSize int
	// Invariant: every key of early exceeds nextReceiveSequence.
	early map[uint64]reliable.Incoming
}

func (x *exchange) getStream(channel Channel) *stream {
	s := x.streams[channel]
	if s == nil {
		s = &stream{early: map[uint64]reliable.Incoming{}}
		x.streams[channel] = s
	}
	return s
}

func (x *exchange) sendMessage(channel Channel, payload []byte) error {
	s := x.getStream(channel)
	if err := checkMessageWindow(s.sentSize, len(payload)); err != nil {
		return err
	}
	header := reliable.Header{Kind: reliable.KindMessage, Channel: uint8(channel), ID: s.nextSendSequence}
	if err := x.conn.Send(&reliable.Outgoing{Header: header, Payload: payload}); err != nil {
		return err
	}
	s.nextSendSequence++
	s.sentSize += getMessageCharge(len(payload))
	return nil
}

func (x *exchange) receiveCredit(credit reliable.Header) {
	s := x.getStream(Channel(credit.Channel))
	s.sentSize -= int(min(credit.ID, uint64(s.sentSize)))
}

func (x *exchange) receiveMessage(message reliable.Incoming) error {
	e, s := x.link.endpoint, x.getStream(Channel(message.Channel))
	s.receivedSize += getMessageCharge(message.Size)
	if s.receivedSize > messageWindowSize || message.ID < s.nextReceiveSequence {
		message.Reservation.Release()
		return fmt.Errorf("message %d on channel %d is outside the window", message.ID, message.Channel)
	}
	if e.inboxes[message.Channel].size.Load() > maxInboxSize {
		message.Reservation.Release()
		return fmt.Errorf("the handler of channel %d is more than %d bytes behind", message.Channel, maxInboxSize)
	}
	if message.ID > s.nextReceiveSequence {
		// A predecessor may be waiting for this very memory. The window still
		// bounds the message.
		message.Reservation.Release()
		message.Reservation = nil
		s.early[message.ID] = message
		return nil
	}
	for found := true; found; message, found = s.early[s.nextReceiveSequence] {
		delete(s.early, message.ID)
		s.nextReceiveSequence++
		e.inboxes[message.Channel].addDelivery(e, delivery{Incoming: message, from: x.sender, exchange: x})
	}
	return nil
}

// inbox feeds one channel's handler from a goroutine that exists only while
// there are messages.
type inbox struct {
	// size is the charge of the messages whose handler has not returned.
	size atomic.Int64

	mutex     sync.Mutex
	handler   func(Identity, []byte)
	queue     []delivery
	isRunning bool
}

type delivery struct {
	reliable.Incoming
	from     *Identity
	exchange *exchange
}

func (b *inbox) addDelivery(e *Endpoint, d delivery) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queue = append(b.queue, d)
	b.size.Add(int64(getMessageCharge(d.Size)))
	if !b.isRunning {
		b.isRunning = true
		e.goroutines.Go(b.dispatchMessages)
	}
}

func (b *inbox) dispatchMessages() {
	for {
		b.mutex.Lock()
		queue, handler := b.queue, b.handler
		b.queue, b.isRunning = nil, len(queue) > 0
		b.mutex.Unlock()
		if len(queue) == 0 {
			return
		}
		for i := range queue {
			if handler != nil {
				handler(*queue[i].from, queue[i].TakePayload())
			}
			queue[i].returnCredit()
			b.size.Add(-int64(getMessageCharge(queue[i].Size)))
			queue[i] = delivery{}
		}
	}
}

func (d *delivery) returnCredit() {
	d.Reservation.Release()
	l := d.exchange.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s := d.exchange.getStream(Channel(d.Channel))
	s.consumedSize += getMessageCharge(d.Size)
	if s.consumedSize >= creditThreshold && l.exchange == d.exchange {
		l.exchange.conn.SendControl(
			reliable.Header{Kind: reliable.KindCredit, Channel: d.Channel, ID: uint64(s.consumedSize)}, nil)
		s.receivedSize, s.consumedSize = s.receivedSize-s.consumedSize, 0
		l.scheduleFlushLocked()
	}
}
