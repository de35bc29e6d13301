package etcd

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/service/budget"
)

const (
	// http2Preface starts every HTTP/2 connection and no HTTP/1 request.
	http2Preface = "PRI "
	// acceptRetryDelay avoids a busy loop while the process has no free descriptor.
	acceptRetryDelay = 100 * time.Millisecond
	// idleDelay postpones StateIdle, because the transport sends the end of a response after its call has returned.
	idleDelay = time.Second
)

// acceptConnections passes HTTP/2 connections to grpcQueue, and the others to gatewayQueue.
func (s *Server) acceptConnections(
	socket net.Listener, observeState StateObserver, grpcQueue, gatewayQueue *connectionQueue,
) error {
	tlsConfig := s.config.TLS.Clone()
	if tlsConfig != nil {
		// gRPC clients offer only h2. Those that offer both, such as curl, need the gateway.
		tlsConfig.NextProtos = []string{"http/1.1", "h2"}
	}
	for {
		accepted, err := socket.Accept()
		switch {
		case err == nil:
			c := newConnection(accepted, tlsConfig, observeState)
			s.routing.Go(func() { s.routeConnection(c, grpcQueue, gatewayQueue) })
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.config.Logger.Warn("cannot accept an etcd client", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) routeConnection(c *connection, grpcQueue, gatewayQueue *connectionQueue) {
	timeout := handshakeTimeout
	inherited, isInherited := c.socket.(*handover.Conn)
	if isInherited { // It is an idle connection of the gateway, or one that has not shown its protocol yet.
		timeout, c.prefix = idleTimeout, inherited.State
	}
	err := s.readPrefix(c, timeout)
	hasTimedOut := errors.Is(err, os.ErrDeadlineExceeded) && s.stopping.Err() == nil
	if hasTimedOut && len(c.prefix) == 0 && !isInherited {
		// It is in an HTTP client's pool, and counts as idle from now on. An unfinished TLS handshake fails at once.
		err = s.readPrefix(c, idleTimeout)
	}
	// A TLS connection cannot be passed on. Its client has only just connected, so it gets its first answer here.
	if keep := s.keep.Load(); keep != nil && c.canPassOn() {
		(*keep)(c, c.prefix)
		err = net.ErrClosed
	}
	if err != nil {
		c.abort()
		return
	}
	queue, routed := gatewayQueue, net.Conn(c)
	if bytes.HasPrefix(c.prefix, []byte(http2Preface)) {
		queue = grpcQueue
	} else if c.canPassOn() {
		routed, c.prefix = &handover.Conn{Socket: c, State: c.prefix}, nil // The next handover must find these bytes.
	}
	select {
	case queue.connections <- routed:
	case <-queue.closed:
		c.abort()
	}
}

// readPrefix completes c.prefix to at least the size of http2Preface.
func (s *Server) readPrefix(c *connection, timeout time.Duration) error {
	// A deadline can fail only on a closed socket, which ends the read too.
	_ = c.SetDeadline(time.Now().Add(timeout))
	interrupted := make(chan struct{})
	cancelInterrupt := context.AfterFunc(s.stopping, func() {
		defer close(interrupted)
		if s.keep.Load() != nil && !c.canPassOn() {
			_ = c.SetDeadline(time.Now().Add(goAwayTimeout))
		} else {
			_ = c.SetDeadline(time.Now())
		}
	})
	missing := make([]byte, max(len(http2Preface)-len(c.prefix), 0))
	size, err := io.ReadFull(c.Conn, missing)
	c.prefix = append(c.prefix, missing[:size]...)
	if !cancelInterrupt() {
		<-interrupted
	}
	return cmp.Or(err, c.SetDeadline(time.Time{}))
}

// connection is a client's connection after TLS.
type connection struct {
	net.Conn
	socket net.Conn
	// prefix holds the bytes that routeConnection has consumed and Read has not replayed.
	prefix    []byte
	readClock budget.ProgressClock
	// writeCount counts the finished calls of Write.
	writeCount atomic.Uint64

	// stateMutex orders the calls of observeState, and guards the fields below.
	stateMutex            sync.Mutex
	observeState          StateObserver
	state                 http.ConnState
	callCount, watchCount int
	idleTimer             *time.Timer
}

func newConnection(socket net.Conn, tlsConfig *tls.Config, observeState StateObserver) *connection {
	c := &connection{Conn: socket, socket: socket, observeState: observeState}
	if tlsConfig != nil {
		c.Conn = tls.Server(socket, tlsConfig)
	}
	c.idleTimer = time.AfterFunc(handshakeTimeout, func() {
		c.stateMutex.Lock()
		defer c.stateMutex.Unlock()
		if c.callCount == 0 {
			c.setStateLocked(http.StateIdle)
		}
	})
	return c
}

// updateCounts adds to the numbers of open calls and watches, and reports any change of state.
func (c *connection) updateCounts(callDelta, watchDelta int) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	c.callCount, c.watchCount = c.callCount+callDelta, c.watchCount+watchDelta
	if c.watchCount > 0 {
		c.setStateLocked(http.StateHijacked)
	} else {
		c.setStateLocked(http.StateActive)
	}
	if c.callCount == 0 {
		c.idleTimer.Reset(idleDelay)
	}
}

func (c *connection) setStateLocked(state http.ConnState) {
	if c.state != state && c.state != http.StateClosed { // A call can outlast its connection.
		c.state = state
		c.observeState(c.socket, state)
	}
}

// canPassOn reports whether a handover can pass the connection on, which TLS prevents.
func (c *connection) canPassOn() bool {
	_, hasDescriptor := c.Conn.(syscall.Conn)
	return hasDescriptor
}

// SyscallConn fails unless canPassOn.
func (c *connection) SyscallConn() (syscall.RawConn, error) {
	if !c.canPassOn() {
		return nil, errors.ErrUnsupported
	}
	return c.Conn.(syscall.Conn).SyscallConn()
}

// abort is Close without TLS's closing message, which could block.
func (c *connection) abort() {
	c.socket.Close()
	c.idleTimer.Stop()
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	c.setStateLocked(http.StateClosed)
}

func (c *connection) Close() error {
	defer c.abort()
	return c.Conn.Close()
}

func (c *connection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		defer c.readClock.RecordProgress()
		return c.Conn.Read(buffer)
	}
	size := copy(buffer, c.prefix)
	c.prefix = c.prefix[size:]
	return size, nil
}

// Write fails after budget.PauseTimeout. Its callers write at most budget.PieceSize bytes at once.
func (c *connection) Write(data []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(budget.PauseTimeout)); err != nil {
		return 0, err
	}
	defer c.writeCount.Add(1)
	return c.Conn.Write(data)
}

// connectionAddress lets a handler find its connection: both net/http and grpc-go put
// the result of LocalAddr in the context of a call.
type connectionAddress struct {
	net.Addr
	connection *connection
}

func (c *connection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

// connectionQueue is a net.Listener for connections that were accepted elsewhere.
type connectionQueue struct {
	address     net.Addr
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func newConnectionQueue(address net.Addr) *connectionQueue {
	return &connectionQueue{address: address, connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (q *connectionQueue) Accept() (net.Conn, error) {
	select {
	case connection := <-q.connections:
		return connection, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *connectionQueue) Close() error {
	q.closeOnce.Do(func() { close(q.closed) })
	return nil
}

func (q *connectionQueue) Addr() net.Addr { return q.address }
