package resp

import (
	"sync"
	"syscall"

	"github.com/hulvane/epilog/internal/api/eventloop"
)

// loopReplyBuffers holds about one for each event loop. It is lent to each member in turn, so that it
// stays in the CPU cache.
var loopReplyBuffers = sync.Pool{New: func() any { return new(buffer) }}

// loopMember implements eventloop.Member.
type loopMember struct{ *connection }

// serveInEventLoop lends c to a loop until it needs its goroutine again, and replaces c.socket.
func (c *connection) serveInEventLoop() (wasLent bool) {
	lent := c.socket
	returned := eventloop.Lend(c.server.draining, lent.(syscall.Conn), func() { lent.Close() }, loopMember{c})
	if returned != nil {
		c.socket = returned
	}
	return returned != nil
}

// MayStay is false while reads wait for the disk, because the loop's other connections would wait too.
func (m loopMember) MayStay() bool { return m.checkToken() == nil && !m.server.service.IsPaging() }

func (m loopMember) ServeInput(socket eventloop.Socket) bool {
	input := m.input.data
	size := socket.Receive(input[len(input):cap(input)])
	if size == 0 {
		return false
	}
	m.input.data = input[:len(input)+size]
	shared := loopReplyBuffers.Get().(*buffer)
	defer loopReplyBuffers.Put(shared)
	m.reply.buffer, *shared = *shared, m.reply.buffer
	if !m.answerInput(func() bool { return m.trySendReplies(socket) }) {
		return false
	}
	m.reply.buffer, *shared = *shared, m.reply.buffer
	return true
}

func (m loopMember) trySendReplies(socket eventloop.Socket) bool {
	if len(m.reply.data) > 0 {
		m.reply.discardPrefix(socket.Send(m.reply.data))
	}
	return len(m.reply.data) == 0 && !m.isClosing && m.quickCommandCount > 0
}
