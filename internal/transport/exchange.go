package transport

import (
	"context"
	"time"

	"github.com/hulvane/epilog/internal/transport/reliable"
	"github.com/hulvane/epilog/internal/transport/udp"
)

// exchange is the state of messages and calls that two peers hold in step. It
// lasts as long as both keep their link IDs. The link's mutex guards it.
type exchange struct {
	link *link
	conn *reliable.Conn
	// sender is the identity of the frame being received.
	sender *Identity

	streams map[Channel]*stream

	lastCallID uint64
	calls      map[uint64]*pendingCall
	// handlers holds the peer's calls whose contexts have not been released.
	handlers    map[uint64]context.CancelFunc
	handlerSize int
}

func (l *link) getExchangeLocked() *exchange {
	if l.exchange == nil {
		l.exchange = &exchange{
			link: l, streams: map[Channel]*stream{},
			calls: map[uint64]*pendingCall{}, handlers: map[uint64]context.CancelFunc{},
		}
		l.exchange.conn = reliable.NewConn(&l.path, l.endpoint.budget, &l.endpoint.uplink, &l.endpoint.downlink,
			l.exchange)
	}
	return l.exchange
}

// resetExchangeLocked drops queued messages, fails calls and cancels handlers.
func (l *link) resetExchangeLocked(cause error) {
	x := l.exchange
	if x == nil {
		return
	}
	l.exchange = nil
	x.conn.Close()
	for id, call := range x.calls {
		delete(x.calls, id)
		call.done <- callResult{err: call.classifyError(cause)}
	}
	for _, cancel := range x.handlers {
		cancel()
	}
}

// MaxSize implements reliable.Handler.
func (x *exchange) MaxSize(header reliable.Header) int {
	if header.Kind == reliable.KindMessage {
		return MaxMessageSize
	}
	return getMaxCallSize(Channel(header.Channel))
}

// Deliver implements reliable.Handler.
func (x *exchange) Deliver(message reliable.Incoming) error {
	switch message.Kind {
	case reliable.KindMessage:
		return x.receiveMessage(message)
	case reliable.KindCredit:
		x.receiveCredit(message.Header)
	case reliable.KindRequest, reliable.KindBulkRequest:
		x.receiveRequest(message)
	case reliable.KindCancel:
		if cancel := x.handlers[message.ID]; cancel != nil {
			cancel()
		}
	default:
		x.receiveResult(message)
	}
	return nil
}

func (l *link) hasSmallPending() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.sessions) > 0 && l.exchange != nil && l.exchange.conn.HasSmallPending()
}

// scheduleFlushLocked must follow every change to the exchange's Conn. Sending
// on a separate goroutine coalesces whatever is queued during a system call.
func (l *link) scheduleFlushLocked() {
	if l.isFlushing || l.exchange == nil {
		return
	}
	if len(l.sessions) == 0 {
		l.requestHandshakeLocked()
		return
	}
	// A timer that fires too early costs less than resetting it for each packet.
	switch deadline := l.exchange.conn.Deadline(); {
	case deadline == 0:
		l.isFlushing = true
		go l.flushFrames()
	case deadline >= l.timerDeadline:
	case l.timer == nil:
		l.timerDeadline, l.timer = deadline, time.AfterFunc(deadline-l.endpoint.now(), l.handleTimer)
	default:
		l.timerDeadline = deadline
		l.timer.Reset(deadline - l.endpoint.now())
	}
}

func (l *link) handleTimer() {
	l.mutex.Lock()
	wasFlushing := l.isFlushing
	l.timerDeadline, l.isFlushing = reliable.Never, true
	l.mutex.Unlock()
	if !wasFlushing {
		l.flushFrames()
	}
}

// flushFrames sends until the Conn has nothing to send now.
func (l *link) flushFrames() {
	batch := batches.Get().(*udp.Batch)
	defer batches.Put(batch)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.fillBatchLocked(batch); batch.Len() > 0; l.fillBatchLocked(batch) {
		l.mutex.Unlock()
		l.endpoint.sendBatch(batch)
		l.mutex.Lock()
	}
	l.isFlushing = false
	l.scheduleFlushLocked()
}

func (l *link) fillBatchLocked(batch *udp.Batch) {
	now := l.endpoint.now()
	s := l.prepareSendLocked(now)
	if s == nil || l.exchange == nil {
		return
	}
	conn := l.exchange.conn
	l.path.HasLargeMTU = l.mtu.isLarge
	if err := conn.Advance(now); err != nil {
		l.closeLocked(err)
		return
	}
	for hasRoomForFrame(batch) {
		frame, isRetransmission := conn.Poll(getFrameBuffer(batch), now)
		if frame == nil {
			break
		}
		if isRetransmission {
			l.endpoint.counters.retransmissions.Add(1)
		}
		l.sealFrameLocked(s, batch, frame)
	}
	l.appendPingLocked(s, batch, now)
}
