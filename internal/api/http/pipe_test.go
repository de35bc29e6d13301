package http

import (
	"net"
	"sync"
)

// pipeListener accepts connections in memory, whose deadlines follow virtual time.
type pipeListener struct {
	connections chan net.Conn
	closeOnce   sync.Once
}

func newPipeListener() *pipeListener { return &pipeListener{connections: make(chan net.Conn)} }

func (l *pipeListener) dialConnection() net.Conn {
	client, server := net.Pipe()
	l.connections <- server
	return client
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.connections) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }
