package resp

import (
	"io"
	"time"

	"github.com/hulvane/epilog/internal/service/budget"
)

// readAheadDelay is how long a write of replies lasts before it counts as blocked.
const readAheadDelay = 5 * time.Millisecond

// startReadAhead receives requests while a write of replies blocks, because many clients write a whole
// pipeline before they read. The caller must not use c.input until stop returns. If the requests
// do not fit, the rest is discarded so that the client gets to read, and stop returns the reason.
func (c *connection) startReadAhead() (stop func() error) {
	if c.caller == nil {
		return func() error { return nil }
	}
	// The write's deadline bounds these reads. c.readDeadline may be that of a request that has arrived.
	hasDeadline := !c.readDeadline.IsZero()
	if hasDeadline {
		_ = c.socket.SetReadDeadline(time.Time{})
	}
	var overflow error
	stopped, finished := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(readAheadDelay, func() {
		defer close(finished)
		overflow = c.readAhead(stopped)
	})
	return func() error {
		if !timer.Stop() {
			close(stopped)
			_ = c.socket.SetReadDeadline(time.Now()) // It fails only for a closed socket, which ends the read too.
			<-finished
		} else if !hasDeadline {
			return nil
		}
		_ = c.socket.SetReadDeadline(c.readDeadline)
		return overflow
	}
}

// readAhead leaves an error of the socket to the next read.
func (c *connection) readAhead(stopped <-chan struct{}) (overflow error) {
	for !c.isClosing && overflow == nil {
		if c.server.draining.Err() != nil {
			return nil
		}
		if overflow = c.growInput(noWait); overflow == nil && !c.readInput() {
			return nil
		}
	}
	if overflow != nil {
		select { // A client that reads while it writes only needs time.
		case <-stopped:
			return nil
		case <-time.After(budget.RequestStallTimeout):
		}
	}
	_, _ = io.Copy(io.Discard, c.socket)
	return overflow
}

// discardInput reads until the client pauses. Closing a socket with unread input resets the
// connection, which drops the replies that the client has not received.
func (c *connection) discardInput() {
	const maxPause = time.Second
	buffer := make([]byte, unmeteredBufferSize)
	for deadline := time.Now().Add(transferTimeout); time.Now().Before(deadline) && c.server.draining.Err() == nil; {
		_ = c.socket.SetReadDeadline(time.Now().Add(maxPause)) // If that fails, so does the read.
		if _, err := c.socket.Read(buffer); err != nil {
			return
		}
	}
}
