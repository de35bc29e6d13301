package http1

import (
	"errors"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/api/eventloop"
)

// loopSilenceDivisor gives the part of the idle timeout after which a silent connection returns to its
// goroutine. That timeout starts only there.
const loopSilenceDivisor = 30

var errSendIncomplete = errors.New("the socket has not taken all responses")

// loopMember implements eventloop.Member.
type loopMember struct {
	*connection
	// unsent is what the connection's goroutine must write first.
	unsent []byte
}

// serveInEventLoop lends c, which has no input, to a loop for as long as its requests are quick.
func (c *connection) serveInEventLoop() (err error) {
	member := &loopMember{connection: c}
	if !c.lendable.Lend(c.server.suspending, member) {
		c.quickCount = 0
		return nil
	}
	c.quickCount, c.renewedAt = 0, time.Time{}
	if c.renewDeadlines(time.Now()); len(member.unsent) > 0 {
		_, err = c.Conn.Write(member.unsent)
	}
	return err
}

func (m *loopMember) MayStay() bool {
	return time.Since(m.renewedAt) < m.server.http.IdleTimeout/loopSilenceDivisor &&
		!m.server.quickHandler.MayWaitForDisk()
}

func (m *loopMember) ServeInput(socket eventloop.Socket) (mayStay bool) {
	m.input = slices.Grow(m.input, readSize)
	if m.input = m.input[:socket.Receive(m.input[:cap(m.input)])]; len(m.input) == 0 {
		return false
	}
	_, err := m.serveQuickRequests(func(output []byte) error {
		if size := socket.Send(output); size < len(output) {
			m.unsent = slices.Clone(output[size:])
			return errSendIncomplete
		}
		return nil
	})
	return err == nil && len(m.input) == 0
}
