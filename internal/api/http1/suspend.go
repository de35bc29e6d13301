package http1

import (
	"context"
	"crypto/tls"
	"net/http"
	"time"

	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/syncutil"
)

const (
	suspendPollInterval = 2 * time.Millisecond
	// LongRequestDuration exceeds a write from any region. Every other client would wait for a
	// longer request during a handover, so it is interrupted.
	LongRequestDuration = 500 * time.Millisecond
	// defaultInterruptTimeout is how long an interrupted request has to send its error.
	defaultInterruptTimeout = 100 * time.Millisecond
	// firstRequestTimeout is how long after its start a TLS connection may still send its first request. Clients
	// repeat a request only if the connection had been used before.
	firstRequestTimeout = 250 * time.Millisecond
)

func (c *connection) measureStateAge() time.Duration {
	return time.Duration(c.server.readTime() - c.changedAt.Load())
}

func (c *connection) hasLongRequest() bool {
	return c.getState() == http.StateActive && c.measureStateAge() >= LongRequestDuration
}

func (s *Server) visitConnections(yield func(*connection) bool) {
	s.connections.Range(func(_, stored any) bool { return yield(stored.(*connection)) })
}

// HasRequest reports whether a request other than a stream is open, and has an age from minAge to maxAge.
func (s *Server) HasRequest(minAge, maxAge time.Duration) bool {
	for c := range s.visitConnections {
		isOpen := c.getState() == http.StateActive && !c.isStreaming.Load()
		if age := c.measureStateAge(); isOpen && age >= minAge && age <= maxAge {
			return true
		}
	}
	return false
}

// Suspend closes the listener of Serve. It passes each plaintext connection to keep once that is between requests,
// and closes the others then. It ends streams and long requests with cause. It returns when no connection is left
// or ctx ends.
func (s *Server) Suspend(ctx context.Context, keep handover.KeepFunc, cause error) error {
	s.closeListener() // A client whose connection closes must not connect to this program again.
	s.keep.Store(&keep)
	s.startSuspend()
	isLong := map[*connection]bool{}
	for c := range s.visitConnections {
		isLong[c] = c.hasLongRequest()
	}
	interruptedAt := map[*connection]time.Time{}
	// Counting the polls instead of the time keeps a stall of the process from failing short requests.
	for waited := time.Duration(0); ; waited += suspendPollInterval {
		s.closeListener()                 // Serve may have started late.
		isFinished := s.hasStopped.Load() // Before that, net/http may add a connection.
		for c := range s.visitConnections {
			isFinished = false
			switch startTime, isInterrupted := interruptedAt[c]; {
			case c.getState() != http.StateActive:
				c.stopWaiting()
			case isInterrupted && time.Since(startTime) >= s.interruptTimeout:
				c.abort()
			case !isInterrupted && (isLong[c] || c.isStreaming.Load() || waited >= LongRequestDuration):
				c.cancel(cause)
				interruptedAt[c] = time.Now()
			}
		}
		if isFinished {
			return nil
		} else if !syncutil.Sleep(ctx, suspendPollInterval) {
			return ctx.Err()
		}
	}
}

func (s *Server) closeListener() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.listener != nil {
		s.listener.Close()
		s.listener = nil
	}
}

// stopWaiting ends the wait of a connection that is between requests.
func (c *connection) stopWaiting() {
	switch {
	case c.isAwaitingHead.Load():
		_ = c.SetReadDeadline(time.Now()) // It fails only for a closed socket, which ends the read too.
	case !c.isPlaintext && (c.getState() != http.StateNew || c.measureStateAge() >= firstRequestTimeout):
		c.abort()
	}
}

// abort is Close without TLS's closing message, which could block.
func (c *connection) abort() {
	socket := c.Conn
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		socket = secured.NetConn()
	}
	socket.Close()
}
