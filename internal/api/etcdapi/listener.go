package etcdapi

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// http2Preface starts every HTTP/2 connection and no HTTP/1 request.
	http2Preface = "PRI "
	// acceptRetryDelay avoids a busy loop while the process has no free descriptor.
	acceptRetryDelay = 100 * time.Millisecond
)

// acceptConnections passes HTTP/2 connections to gRPC, and the others to the gateway.
func (s *Server) acceptConnections(socket net.Listener, gatewayQueue *connectionQueue) error {
	tlsConfig := s.config.TLS.Clone()
	if tlsConfig != nil {
		// gRPC clients offer only h2. Those that offer both, such as curl, need the gateway.
		tlsConfig.NextProtos = []string{"http/1.1", "h2"}
		socket = tls.NewListener(socket, tlsConfig)
	}
	for {
		connection, err := socket.Accept()
		switch {
		case err == nil:
			go s.routeConnection(connection, gatewayQueue)
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.config.Logger.Warn("cannot accept an etcd client", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) routeConnection(connection net.Conn, gatewayQueue *connectionQueue) {
	ctx, cancel := context.WithTimeout(s.stopping, handshakeTimeout)
	defer cancel()
	cancelClose := context.AfterFunc(ctx, func() { connection.Close() })
	prefix := make([]byte, len(http2Preface))
	if _, err := io.ReadFull(connection, prefix); err != nil || !cancelClose() {
		return
	}
	connection = &prefixedConnection{Conn: connection, prefix: prefix}
	if string(prefix) == http2Preface {
		s.serveGRPC(connection)
		return
	}
	select {
	case gatewayQueue.connections <- connection:
	case <-gatewayQueue.closed:
		connection.Close()
	}
}

func (s *Server) serveGRPC(connection net.Conn) {
	if !s.connectionSlots.TryAcquire(1) { // Shutdown is waiting for all of them.
		connection.Close()
		return
	}
	defer s.connectionSlots.Release(1)
	defer context.AfterFunc(s.closing, func() { connection.Close() })()
	s.grpc.ServeConnection(s.stopping, connection)
}

// prefixedConnection replays the bytes that routeConnection has consumed.
type prefixedConnection struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConnection) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	size := copy(buffer, c.prefix)
	c.prefix = c.prefix[size:]
	return size, nil
}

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
