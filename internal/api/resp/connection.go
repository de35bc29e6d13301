package resp

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/api/eventloop"
	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/timeslice"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	minReadSize, busyReadSize = 4 << 10, 16 << 10
	// maxCompactionRatio bounds the bytes of input that are moved to free one that has been executed.
	maxCompactionRatio = 64
	// maxHandshakeSize bounds a request before authentication.
	maxHandshakeSize = 8 << 10
	// handshakeTimeout allows TLS and AUTH across the world at 20% loss.
	handshakeTimeout = 15 * time.Second
	// transferTimeout bounds how long a slow client holds a share of the memory
	// budget. It allows the largest request or reply at 20 Mbit/s.
	transferTimeout = 30 * time.Second
	// tokenCheckInterval is how soon an idle connection notices the end of its token.
	tokenCheckInterval = time.Second
)

// socket is a net.Conn, or an *os.File after an event loop has returned it.
type socket interface {
	io.ReadWriteCloser
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// connection is a session and its I/O.
type connection struct {
	*session
	socket socket
	// input holds the received bytes. The first executedSize have been executed, and none outside answerInput.
	input        buffer
	executedSize int
	// readDeadline is zero unless a handshake or a large request is in progress.
	readDeadline    time.Time
	canUseEventLoop bool
	// isAwaitingInput is set if serving has ended in a wait for input, when every complete request is answered.
	isAwaitingInput bool
	task            timeslice.Task
}

func (s *Server) serveSocket(accepted net.Conn) {
	c := &connection{session: s.newSession(), socket: accepted, input: s.newBuffer()}
	defer c.endScans()
	if s.config.IsWildcard && apitypes.IsLoopbackHost(accepted.LocalAddr().String()) {
		c.caller = s.service.GetLoopbackCaller()
	}
	if s.config.TLS != nil {
		c.socket = tls.Server(accepted, s.config.TLS)
	}
	_, hasDescriptor := c.socket.(syscall.Conn)
	c.canUseEventLoop = eventloop.IsSupported && hasDescriptor
	inherited, isInherited := accepted.(*handover.Conn)
	isUsable := !isInherited || c.restoreSession(inherited.State) == nil
	for isUsable && c.serveWithBlockingIO() && c.input.reserveSpace(busyReadSize) == nil {
		c.mustNotWait = true
		c.canUseEventLoop = c.serveInEventLoop() && s.draining.Err() == nil
		c.mustNotWait, c.quickCommandCount, c.readDeadline = false, 0, time.Time{}
	}
	c.passConnection()
	c.socket.Close()
	c.input.discardAll()
	c.releaseBuffers()
}

// serveWithBlockingIO returns false if the connection must close, and true if it
// should move to an event loop.
func (c *connection) serveWithBlockingIO() bool {
	current := c.socket
	defer context.AfterFunc(c.server.ctx, func() { current.Close() })()
	defer context.AfterFunc(c.server.draining, func() {
		_ = current.SetReadDeadline(time.Now())
		c.limitWriteIfSuspended(current)
	})()
	defer c.interruptAtTokenEnd(current)()
	c.reply.task = &c.task
	defer func() {
		c.task.Finish()
		c.reply.task = nil
	}()
	for c.sendReplies() && c.answerInput(c.sendReplies) && c.updateReadDeadline() == nil {
		// A busy connection can return to an event loop before the first check of interruptAtTokenEnd.
		if c.checkToken() == nil {
			if c.canUseEventLoop && c.quickCommandCount >= eventloop.JoinThreshold &&
				len(c.input.data) == 0 && c.multi == nil && !c.server.service.IsPaging() {
				return true
			}
			if c.isAwaitingInput = !c.receiveInput(); !c.isAwaitingInput {
				continue
			}
		}
		if err := c.checkToken(); err != nil {
			c.isClosing = true
			c.reply.replaceWithError(len(c.reply.data), err)
			c.sendReplies()
		}
		break
	}
	return false
}

// checkToken fails once the connection's token is revoked or has expired. Any goroutine may call it.
func (s *session) checkToken() error {
	if caller := s.sharedCaller.Load(); caller != nil {
		if err := s.server.service.CheckCaller(caller); errcode.Of(err) == errcode.Unauthenticated {
			return err
		}
	}
	return nil
}

// interruptAtTokenEnd makes a read of current fail soon after checkToken does, until stop is called.
// Its timer also drives a hangupDetector.
func (c *connection) interruptAtTokenEnd(current socket) (stop func()) {
	var isStopped atomic.Bool
	hangup := hangupDetector{session: c.session, socket: current}
	var check func()
	check = func() {
		if isStopped.Load() {
			return
		}
		if c.checkToken() != nil {
			_ = current.SetReadDeadline(time.Now())
		}
		hangup.endAbandonedScans()
		time.AfterFunc(tokenCheckInterval, check)
	}
	first := time.AfterFunc(tokenCheckInterval, check)
	return func() {
		isStopped.Store(true)
		first.Stop()
	}
}

// receiveInput adds to c.input. It returns false if the connection must close.
func (c *connection) receiveInput() bool {
	err := c.growInput(c.server.draining)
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
	return c.readInput()
}

// growInput makes room for the next read.
func (c *connection) growInput(ctx context.Context) error {
	if data := c.input.data; cap(data)-len(data) < minReadSize && c.executedSize > len(data)/maxCompactionRatio {
		c.discardExecutedInput()
	}
	if len(c.input.data)+minReadSize > unmeteredBufferSize {
		c.useShare(&c.input, c.selectShare(c.input.data))
	}
	return c.input.waitForSpace(ctx, minReadSize)
}

// readInput reads once into the free capacity of c.input. It returns false after an error.
func (c *connection) readInput() bool {
	data := c.input.data
	size, err := c.socket.Read(data[len(data):cap(data)])
	c.input.data = data[:len(data)+size]
	if len(c.input.data) == cap(data) && cap(data) < unmeteredBufferSize {
		// The client pipelines. The more of its writes are read at once, the fewer commits they take.
		_ = c.input.growTo(noWait, unmeteredBufferSize)
	}
	return size > 0 || err == nil
}

func (c *connection) updateReadDeadline() error {
	needsDeadline := c.caller == nil || c.input.chargedSize > 0 ||
		c.multi != nil && c.multi.requests.chargedSize > 0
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

// answerInput answers every complete request, unless sendReplies returns false.
func (c *connection) answerInput(sendReplies func() bool) (canContinue bool) {
	hasExecuted := false
	for size := 1; size > 0 && c.executedSize < len(c.input.data); {
		size = c.executeRequests(c.input.data[c.executedSize:])
		c.executedSize, hasExecuted = c.executedSize+size, hasExecuted || size > 0
		canContinue = sendReplies()
		for canContinue && c.hasPausedWrites() {
			c.resumeWrites()
			canContinue = sendReplies()
		}
		if !canContinue {
			c.discardExecutedInput()
			return false
		}
	}
	c.discardExecutedInput()
	if hasExecuted && c.input.chargedSize > 0 {
		c.readDeadline = time.Time{} // The next large request gets its own.
	}
	return true
}

func (c *connection) discardExecutedInput() {
	c.input.discardPrefix(c.executedSize)
	c.executedSize = 0
}

// sendReplies returns false if the connection must close.
func (c *connection) sendReplies() bool {
	hasOverflowed := false
	for len(c.reply.data) > 0 {
		if c.socket.SetWriteDeadline(time.Now().Add(transferTimeout)) != nil {
			return false
		}
		c.limitWriteIfSuspended(c.socket) // It follows the deadline above, which may have replaced that of Suspend.
		stopReadAhead := c.startReadAhead()
		err, overflow := c.writeReplies(), stopReadAhead()
		if err != nil {
			return false
		}
		c.reply.discardAll()
		if overflow != nil {
			c.failConnection(overflow)
			hasOverflowed = true
		}
	}
	if hasOverflowed {
		c.discardInput()
	}
	return !c.isClosing
}

func (c *connection) writeReplies() error {
	defer func() {
		c.task.Finish()
		c.task = timeslice.Task{}
	}()
	if c.reply.reservation.Size() == 0 {
		_, err := c.socket.Write(c.reply.data)
		return err
	}
	abort := func() { _ = c.socket.SetWriteDeadline(time.Now()) }
	return c.reply.reservation.WriteResponse(&largeReplyWriter{connection: c}, abort, c.reply.data)
}

// largeReplyWriter sends the pieces of large replies in time slices, and fails once the connection's token has ended.
type largeReplyWriter struct {
	connection *connection
	// isStarted is set after the first piece, which may be the error that reports the end of the token.
	isStarted bool
}

func (w *largeReplyWriter) Write(piece []byte) (int, error) {
	if w.isStarted {
		if err := w.connection.checkToken(); err != nil {
			return 0, err
		}
	}
	w.isStarted = true
	w.connection.task.Step(len(piece))
	w.connection.limitWriteIfSuspended(w.connection.socket)
	return w.connection.socket.Write(piece)
}
