package http1

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/api/eventloop"
	"github.com/hulvane/epilog/internal/base/handover"
)

// Server serves one listener. Shutdown and Close are those of the http.Server.
type Server struct {
	http      *http.Server
	startedAt time.Time
	// interruptTimeout is defaultInterruptTimeout, except in tests.
	interruptTimeout time.Duration
	// observeState is the http.Server's own ConnState, or does nothing.
	observeState func(net.Conn, http.ConnState)
	// quickHandler is nil unless the handler of the http.Server is one.
	quickHandler QuickHandler
	// keep is set by Suspend.
	keep atomic.Pointer[handover.KeepFunc]
	// suspending ends once keep is set.
	suspending   context.Context
	startSuspend context.CancelFunc
	// connections maps each net.Conn that net/http has to its *connection.
	connections sync.Map

	// mutex orders the start of Serve with Suspend.
	mutex    sync.Mutex
	listener net.Listener
	// hasStopped is set once net/http accepts no more connections.
	hasStopped atomic.Bool
}

type connectionKey struct{}

// New takes over server, which must have an IdleTimeout and a ReadHeaderTimeout, and must not change afterwards.
// Its hooks keep receiving the connections as the listener returns them.
func New(server *http.Server) *Server {
	s := &Server{http: server, startedAt: time.Now(), interruptTimeout: defaultInterruptTimeout}
	if s.observeState = server.ConnState; s.observeState == nil {
		s.observeState = func(net.Conn, http.ConnState) {}
	}
	handler, extendContext := server.Handler, server.ConnContext
	s.suspending, s.startSuspend = context.WithCancel(context.Background())
	s.quickHandler, _ = handler.(QuickHandler)
	server.ConnState = s.recordState
	server.ConnContext = func(ctx context.Context, served net.Conn) context.Context {
		c := getConnection(served)
		if ctx, c.cancel = context.WithCancelCause(ctx); extendContext != nil {
			ctx = extendContext(ctx, c.Conn)
		}
		s.connections.Store(served, c)
		return context.WithValue(ctx, connectionKey{}, c)
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if c, found := request.Context().Value(connectionKey{}).(*connection); found {
			c.startRequest(writer, request)
		}
		handler.ServeHTTP(writer, request)
	})
	// That handler would read a request's body without a deadline, and without setting bodySize.
	server.DisableGeneralOptionsHandler = true
	server.RegisterOnShutdown(s.closeUnusedConnections)
	return s
}

// closeUnusedConnections closes those on which net/http has seen no request: a client's pool has only opened
// them, or all of their requests were quick. Otherwise Shutdown waits 5 s for them.
func (s *Server) closeUnusedConnections() {
	for c := range s.visitConnections {
		if c.getState() == http.StateNew {
			c.abort()
		}
	}
}

func (c *connection) startRequest(writer http.ResponseWriter, request *http.Request) {
	if request.ContentLength > 0 { // Without a body, net/http's background read has already started.
		c.bodySize = request.ContentLength
	}
	if !c.isPlaintext && c.server.keep.Load() != nil {
		writer.Header().Set("Connection", "close")
	}
}

func getConnection(served net.Conn) *connection {
	if opaque, isOpaque := served.(*opaqueConnection); isOpaque {
		return opaque.state
	}
	return served.(*connection)
}

func (s *Server) readTime() int64 { return int64(time.Since(s.startedAt)) }

func (s *Server) recordState(served net.Conn, state http.ConnState) {
	c := getConnection(served)
	c.changedAt.Store(s.readTime())
	c.state.Store(int64(state))
	c.isStreaming.Store(false)
	s.observeState(c.Conn, state)
	switch state {
	case http.StateNew:
		if c.isIdleBeforeRequest {
			s.observeState(c.Conn, http.StateIdle)
		}
	case http.StateIdle:
		c.headLineCount = 0
		c.discardDelivered()
	case http.StateClosed, http.StateHijacked:
		c.cancel(nil)
		s.connections.Delete(served)
	}
}

// MarkStream says that the response to the request with ctx lasts until ctx ends, so that no handover waits for it.
func MarkStream(ctx context.Context) {
	if c, found := ctx.Value(connectionKey{}).(*connection); found {
		c.isStreaming.Store(true)
	}
}

// Serve accepts connections until Suspend, Shutdown or Close, and always returns an error. The State of
// a *handover.Conn is the start of its input. The busy connections of an eventloop.Listener are served in event loops.
func (s *Server) Serve(listener net.Listener) error {
	defer s.hasStopped.Store(true)
	s.mutex.Lock()
	s.listener = listener
	s.mutex.Unlock()
	return s.http.Serve(wrappingListener{listener, s})
}

// Shutdown is that of the http.Server.
func (s *Server) Shutdown(ctx context.Context) error { return s.http.Shutdown(ctx) }

// Close is that of the http.Server.
func (s *Server) Close() error { return s.http.Close() }

// wrappingListener returns a *connection for each socket that a handover can pass on, and else an *opaqueConnection.
type wrappingListener struct {
	net.Listener
	server *Server
}

func (l wrappingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: accepted, server: l.server}
	socket, hasDescriptor := accepted.(syscall.Conn)
	if hasDescriptor {
		_, err = socket.SyscallConn()
	}
	if c.isPlaintext = hasDescriptor && err == nil; !c.isPlaintext {
		secured, _ := accepted.(*tls.Conn)
		return &opaqueConnection{Conn: accepted, state: c, unfinished: secured}, nil
	}
	if inherited, isInherited := accepted.(*handover.Conn); isInherited {
		c.input, c.isIdleBeforeRequest, c.hasReceived, socket = inherited.State, true, true, inherited.Socket
	}
	c.lendable, _ = socket.(*eventloop.Conn)
	return c, nil
}
