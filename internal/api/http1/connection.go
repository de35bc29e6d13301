package http1

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/api/eventloop"
)

const (
	// readSize is that of net/http's own buffer.
	readSize = 4 << 10
	// backgroundReadSize identifies the read with which net/http waits for the client to leave during a request.
	backgroundReadSize = 1
)

// errSuspended ends net/http's use of a connection that a handover has taken.
var errSuspended = errors.New("the connection was handed over")

// connection is an accepted connection. net/http reads through it only if isPlaintext is set.
type connection struct {
	net.Conn
	server      *Server
	isPlaintext bool
	// lendable is the socket below Conn if that can join an event loop, and otherwise nil.
	lendable *eventloop.Conn
	// cancel ends the context of every request.
	cancel context.CancelCauseFunc

	// state is an http.ConnState, and changedAt the Server's time at which it was entered.
	state, changedAt atomic.Int64
	// isStreaming is set while the response is one that lasts until it is interrupted.
	isStreaming atomic.Bool
	// isAwaitingHead is set during a read for the head of a request. Suspend may interrupt only such a read.
	isAwaitingHead atomic.Bool

	// The fields below belong to net/http's reads, which it serializes.

	// input holds received bytes, of which net/http has the first deliveredSize. It keeps the head of a request
	// from its first byte until that head is complete, so that a handover can pass on half a head.
	input         []byte
	deliveredSize int
	// headLineCount is the lines that net/http has read since the last request ended, until the next is complete.
	headLineCount int
	// bodySize is what remains of a body with a Content-Length.
	bodySize int64
	// isIdleBeforeRequest is set until the first request starts, if the connection comes from a handover or has
	// passed markUnusedAsIdle.
	isIdleBeforeRequest bool
	// hasReceived is set by the first byte after any TLS handshake, or by a handover.
	hasReceived bool
	isSuspended bool
	// renewedAt is when quick requests last set the deadlines, or zero if net/http has set them since.
	renewedAt time.Time
	// quickCount counts the consecutive reads whose requests were quick.
	quickCount int
}

func (c *connection) getState() http.ConnState { return http.ConnState(c.state.Load()) }

func (c *connection) Read(buffer []byte) (int, error) { return c.countHeadLines(c.readPart, buffer) }

// readPart returns at most one line, or else a part of a body of known size. Every request ends with a line or with
// such a body, and net/http reads only while it needs more. So it never holds a part of the next request.
func (c *connection) readPart(buffer []byte) (size int, err error) {
	switch {
	case c.getState() != http.StateActive:
		err = c.waitForHead()
	case c.bodySize > 0:
		return c.readBody(buffer[:min(int64(len(buffer)), c.bodySize)])
	case c.deliveredSize == len(c.input):
		c.discardDelivered()
		err = c.receiveInput()
	}
	if err != nil || len(buffer) == backgroundReadSize && c.getState() == http.StateActive {
		return 0, err
	}
	available := c.input[c.deliveredSize:]
	if end := bytes.IndexByte(available, '\n'); end >= 0 {
		available = available[:end+1]
	}
	size = copy(buffer, available)
	c.deliveredSize += size
	return size, nil
}

func (c *connection) readBody(buffer []byte) (size int, err error) {
	if c.deliveredSize < len(c.input) {
		size = copy(buffer, c.input[c.deliveredSize:])
		c.deliveredSize += size
	} else {
		size, err = c.Conn.Read(buffer)
	}
	c.bodySize -= int64(size)
	return size, err
}

// waitForHead returns once input has bytes for net/http, or a handover has taken the connection.
func (c *connection) waitForHead() (err error) {
	for !c.isSuspended {
		// Suspend sets keep and then reads isAwaitingHead. Here the order is the reverse, before and after each
		// read. So a read is either interrupted or does not start, and no later read meets that deadline.
		if keep := c.server.keep.Load(); keep != nil && (err == nil || errors.Is(err, os.ErrDeadlineExceeded)) {
			(*keep)(c.Conn.(syscall.Conn), c.input)
			c.isSuspended = true
			break
		}
		if c.markUnusedAsIdle(err) {
			err = nil
		}
		if c.deliveredSize == 0 {
			// Some clients send a line end after a body. net/http skips it only if this program has seen that body.
			c.deliveredSize = len(c.input) - len(bytes.TrimLeft(c.input, "\r\n"))
			c.discardDelivered()
		}
		if err == nil && c.deliveredSize == 0 && len(c.input) > 0 && c.server.quickHandler != nil {
			isServed, err := c.serveQuickRequests(c.sendBytes)
			if err != nil {
				return err
			} else if isServed {
				continue
			}
		}
		if err != nil || c.deliveredSize < len(c.input) {
			c.restoreDeadlines()
			c.quickCount = 0
			return err
		}
		if c.quickCount >= eventloop.JoinThreshold && c.lendable != nil && !c.server.quickHandler.MayWaitForDisk() {
			if err := c.serveInEventLoop(); err != nil {
				return err
			}
			continue
		}
		if c.isIdleBeforeRequest { // It is idle, but net/http takes it for a new one, which must send a request soon.
			_ = c.SetReadDeadline(time.Now().Add(c.server.http.IdleTimeout))
		}
		if c.isAwaitingHead.Store(true); c.server.keep.Load() == nil {
			err = c.receiveInput()
		}
		c.isAwaitingHead.Store(false)
	}
	return errSuspended
}

// markUnusedAsIdle takes the error of a read. If that is the header timeout of a connection that has received nothing,
// the connection becomes idle, and the caller must repeat the read with the idle timeout.
//
// A client's pool keeps a connection that it has opened for a request which another connection has served meanwhile.
// It uses one timeout for all of them, which is below the server's idle timeout but above its header timeout. A close
// at the latter can cross a first request, and the client cannot tell whether such a write has been received.
func (c *connection) markUnusedAsIdle(err error) (isMarked bool) {
	if c.hasReceived || c.isIdleBeforeRequest || !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	c.isIdleBeforeRequest = true
	c.server.observeState(c.Conn, http.StateIdle) // A limit on connections may now close it.
	return true
}

func (c *connection) sendBytes(data []byte) error {
	_, err := c.Conn.Write(data)
	return err
}

// restoreDeadlines sets those that net/http expects at the start of a request, if others are set. A
// deadline can fail only on a closed socket, which ends the next read too.
func (c *connection) restoreDeadlines() {
	if c.isIdleBeforeRequest || !c.renewedAt.IsZero() {
		_ = c.SetReadDeadline(time.Now().Add(c.server.http.ReadHeaderTimeout))
		_ = c.SetWriteDeadline(time.Time{})
		c.isIdleBeforeRequest, c.renewedAt = false, time.Time{}
	}
}

// receiveInput reads once. net/http bounds the size of a head, and so that of input.
func (c *connection) receiveInput() error {
	if len(c.input) == cap(c.input) {
		c.input = append(make([]byte, 0, max(readSize, 2*len(c.input))), c.input...)
	}
	size, err := c.Conn.Read(c.input[len(c.input):cap(c.input)])
	if c.input = c.input[:len(c.input)+size]; size > 0 {
		c.hasReceived = true
		return nil
	}
	return cmp.Or(err, errEmptyRead)
}

var errEmptyRead = errors.New("a read returned neither bytes nor an error")

func (c *connection) discardDelivered() {
	if rest := c.input[c.deliveredSize:]; cap(c.input) > readSize && len(rest) == 0 {
		c.input = nil // Only a large head needed the space.
	} else {
		c.input = c.input[:copy(c.input, rest)]
	}
	c.deliveredSize = 0
}

// Write drops the error response with which net/http answers a head that a handover has cut short.
func (c *connection) Write(data []byte) (int, error) {
	if c.isSuspended {
		return 0, errSuspended
	}
	return c.Conn.Write(data)
}

// CloseWrite lets net/http finish a response to a request whose body it has not read.
func (c *connection) CloseWrite() error {
	if c.lendable == nil {
		return nil
	}
	return c.lendable.CloseWrite()
}
