package server

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/hulvane/epilog/internal/api/http1"
)

// connectionLimiter is a listener that admits maxCount connections, beside those that stream
// a watch, which the service limits. At maxCount it closes the connection that has been idle
// longest. It waits only if none is idle.
type connectionLimiter struct {
	net.Listener
	maxCount int

	mutex sync.Mutex
	// changed is signaled after each change that may let Accept return.
	changed sync.Cond
	// counted holds the element in idle of each connection, or nil.
	counted  map[net.Conn]*list.Element
	idle     list.List
	isClosed bool
}

// exemptionKey is the context key of the function that stops counting the connection of a request.
type exemptionKey struct{}

// newConnectionLimiter returns a listener whose caller must pass each change of a connection to recordState.
func newConnectionLimiter(socket net.Listener, maxCount int) *connectionLimiter {
	l := &connectionLimiter{Listener: socket, maxCount: maxCount, counted: map[net.Conn]*list.Element{}}
	l.changed.L = &l.mutex
	return l
}

// limitConnections returns the listener that server must serve directly.
func limitConnections(server *http.Server, socket net.Listener, maxCount int) *connectionLimiter {
	l := newConnectionLimiter(socket, maxCount)
	server.ConnState = l.recordState
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		ctx = context.WithValue(ctx, connectionKey{}, connection)
		return context.WithValue(ctx, exemptionKey{}, func() { l.recordState(connection, http.StateHijacked) })
	}
	return l
}

// exemptConnection is for a request that streams. Until it ends, its connection counts toward no limit, and
// no handover waits for it.
func exemptConnection(ctx context.Context) {
	http1.MarkStream(ctx)
	if exempt, found := ctx.Value(exemptionKey{}).(func()); found {
		exempt()
	}
}

func (l *connectionLimiter) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.counted) >= l.maxCount {
		if l.isClosed {
			abortConnection(connection)
			return nil, net.ErrClosed
		}
		if !l.evictIdleConnectionLocked() {
			l.changed.Wait()
		}
	}
	l.counted[connection] = nil
	return connection, nil
}

func (l *connectionLimiter) countIdleConnections() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.idle.Len()
}

func (l *connectionLimiter) evictIdleConnection() (isEvicted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.evictIdleConnectionLocked()
}

func (l *connectionLimiter) evictIdleConnectionLocked() (isEvicted bool) {
	if l.idle.Len() == 0 {
		return false
	}
	evicted := l.idle.Remove(l.idle.Front()).(net.Conn)
	delete(l.counted, evicted)
	abortConnection(evicted)
	return true
}

func (l *connectionLimiter) Close() error {
	l.mutex.Lock()
	l.isClosed = true
	l.changed.Broadcast()
	l.mutex.Unlock()
	return l.Listener.Close()
}

func (l *connectionLimiter) recordState(connection net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element, isCounted := l.counted[connection]
	if element != nil {
		l.idle.Remove(element)
		l.counted[connection] = nil
	}
	switch {
	case state == http.StateNew || state == http.StateActive:
		return
	case state != http.StateIdle:
		delete(l.counted, connection)
	case isCounted || len(l.counted) < l.maxCount:
		l.counted[connection] = l.idle.PushBack(connection)
	default:
		abortConnection(connection)
	}
	l.changed.Broadcast()
}

// abortConnection is Close without TLS's closing message, which could block.
func abortConnection(connection net.Conn) {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	connection.Close()
}
