package respapi

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/hulvane/epilog/internal/errcode"
)

const (
	minReadSize = 4 << 10
	// maxHandshakeSize bounds a request before authentication.
	maxHandshakeSize = 8 << 10
	// handshakeTimeout allows TLS and AUTH across the world at 20% loss.
	handshakeTimeout = 15 * time.Second
	// transferTimeout bounds how long a slow client holds a share of the memory
	// budget. It allows the largest request or reply at 20 Mbit/s.
	transferTimeout = 30 * time.Second
)

// connection drives a session with blocking I/O.
type connection struct {
	*session
	socket net.Conn
	// input holds the received bytes that have not been executed.
	input buffer
	// readDeadline is zero unless a handshake or a large request is in progress.
	readDeadline time.Time
}

func (s *Server) serveSocket(socket net.Conn) {
	c := &connection{session: s.newSession(), socket: socket, input: s.newBuffer()}
	if s.config.TLS != nil {
		c.socket = tls.Server(socket, s.config.TLS)
	}
	defer context.AfterFunc(s.ctx, func() { socket.Close() })()
	defer context.AfterFunc(s.draining, func() { _ = socket.SetReadDeadline(time.Now()) })()
	defer c.socket.Close()
	defer c.input.discardAll()
	defer c.releaseBuffers()
	for c.receiveInput() && c.answerInput() {
	}
}

// receiveInput adds to c.input. It returns false if the connection must close.
func (c *connection) receiveInput() bool {
	err := c.input.reserveSpace(minReadSize)
	if c.caller == nil && len(c.input.data) > maxHandshakeSize {
		err = errcode.New(errcode.Unauthenticated, "a request before AUTH is limited to %d bytes", maxHandshakeSize)
	}
	if err != nil {
		c.failConnection(err)
		return c.sendReplies()
	}
	// Shutdown sets a deadline after it ends draining, so it is never overwritten unseen.
	if c.updateReadDeadline() != nil || c.server.draining.Err() != nil {
		return false
	}
	data := c.input.data
	size, err := c.socket.Read(data[len(data):cap(data)])
	c.input.data = data[:len(data)+size]
	return size > 0 || err == nil
}

func (c *connection) updateReadDeadline() error {
	needsDeadline := c.caller == nil || c.input.chargedSize > 0 || c.multi != nil && c.multi.requests.chargedSize > 0
	switch {
	case needsDeadline != c.readDeadline.IsZero():
		return nil
	case c.caller == nil:
		c.readDeadline = time.Now().Add(handshakeTimeout)
	case needsDeadline:
		c.readDeadline = time.Now().Add(transferTimeout)
	default:
		c.readDeadline = time.Time{}
	}
	return c.socket.SetReadDeadline(c.readDeadline)
}

// answerInput answers every complete request. It returns false if the connection must close.
func (c *connection) answerInput() bool {
	for offset := 0; ; {
		size := c.executeRequests(c.input.data[offset:])
		offset += size
		if !c.sendReplies() {
			return false
		}
		if size == 0 || offset == len(c.input.data) {
			if c.input.discardPrefix(offset); offset > 0 && c.input.chargedSize > 0 {
				c.readDeadline = time.Time{} // The next large request gets its own.
			}
			return true
		}
	}
}

// sendReplies returns false if the connection must close.
func (c *connection) sendReplies() bool {
	if len(c.reply.data) > 0 {
		if c.socket.SetWriteDeadline(time.Now().Add(transferTimeout)) != nil {
			return false
		}
		if _, err := c.socket.Write(c.reply.data); err != nil {
			return false
		}
		c.reply.discardAll()
	}
	return !c.isClosing
}
