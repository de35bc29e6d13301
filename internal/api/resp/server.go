package resp

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/budget"
)

const (
	// maxConnections is the default of Redis.
	maxConnections = 10_000
	// acceptRetryInterval paces Accept while the process is out of descriptors.
	acceptRetryInterval = 100 * time.Millisecond
)

// Config configures a Server.
type Config struct {
	Service *service.Service
	// IsLoopback lets clients read the prefixes of anonymous-read without a token.
	IsLoopback bool
	// IsWildcard says that the listener has every address. A connection to loopback then counts as IsLoopback.
	IsWildcard bool
	// IsUnixSocket lets them read every key: the socket's file mode protects it.
	IsUnixSocket bool
	// TLS is nil for plain text.
	TLS    *tls.Config
	Logger *slog.Logger
}

// Server serves one listener.
type Server struct {
	config  Config
	service *service.Service
	// maxReplyDelay is defaultMaxReplyDelay, except in tests.
	maxReplyDelay time.Duration
	// ctx ends at Close, and draining at Shutdown or Close.
	ctx, draining      context.Context
	cancel, startDrain context.CancelFunc
	// goroutines counts Serve and the connections. startMutex orders the start of
	// Serve with Shutdown.
	goroutines sync.WaitGroup
	startMutex sync.Mutex
	// listener is nil before Serve. startMutex guards it.
	listener net.Listener

	// keep is set by Suspend.
	keep atomic.Pointer[handover.KeepFunc]
	// inheritedID is the highest ID of a connection that the previous program has passed.
	inheritedID atomic.Int64

	// cursorTables holds a *cursorTable for each token name.
	cursorTables sync.Map

	openCount, acceptedCount, refusedCount       atomic.Int64
	commandCount, errorCount, protocolErrorCount atomic.Int64
	overloadCount                                atomic.Int64
}

// New returns a Server.
func New(config Config) *Server {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Server{config: config, service: config.Service, maxReplyDelay: defaultMaxReplyDelay}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.draining, s.startDrain = context.WithCancel(s.ctx)
	return s
}

func (s *Server) newBuffer() buffer {
	return buffer{reservation: budget.Reservation{Share: s.service.Budget.Reads}}
}

// Serve accepts connections until Shutdown or Close, and then returns net.ErrClosed.
func (s *Server) Serve(listener net.Listener) error {
	s.startMutex.Lock()
	if s.draining.Err() != nil {
		s.startMutex.Unlock()
		listener.Close()
		return net.ErrClosed
	}
	s.listener = listener
	s.goroutines.Add(1)
	s.startMutex.Unlock()
	defer s.goroutines.Done()
	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return err
		case err != nil:
			s.config.Logger.Warn("cannot accept a RESP connection", "error", err)
			time.Sleep(acceptRetryInterval)
		case s.openCount.Load() >= maxConnections:
			s.refuseSocket(socket)
		default:
			if inherited, isInherited := socket.(*handover.Conn); isInherited {
				s.reserveInheritedID(inherited.State)
			}
			s.openCount.Add(1)
			s.goroutines.Go(func() {
				defer s.openCount.Add(-1)
				s.serveSocket(socket)
			})
		}
	}
}

func (s *Server) refuseSocket(socket net.Conn) {
	s.refusedCount.Add(1)
	if s.config.TLS == nil {
		_, _ = socket.Write([]byte("-ERR max number of clients reached\r\n")) // An empty send buffer cannot block.
	}
	socket.Close()
}

// Shutdown stops accepting, and closes each connection once it has answered the
// requests that it has read. It returns when all are closed or ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.startMutex.Lock()
	// Accepting ends before any connection does. Otherwise a client that connects again at once would reach
	// this server, and lose that connection too, instead of waiting for the next program.
	if s.listener != nil {
		s.listener.Close()
		s.listener = nil
	}
	s.startDrain()
	s.startMutex.Unlock()
	return syncutil.StartCall(s.goroutines.Wait)(ctx)
}

// Close drops every connection and waits for their goroutines.
func (s *Server) Close() error {
	s.cancel()
	return s.Shutdown(context.Background())
}

// Stats holds a Server's gauges and counters.
type Stats struct {
	OpenConnections, AcceptedConnections, RefusedConnections int64
	// Errors counts error replies, and ProtocolErrors the connections closed for invalid input.
	Commands, Errors, ProtocolErrors int64
	// Overloads counts the error replies with the code Overloaded, which Errors leaves out.
	Overloads int64
}

// Stats returns the current gauges and counters.
func (s *Server) Stats() Stats {
	return Stats{
		Overloads:       s.overloadCount.Load(),
		OpenConnections: s.openCount.Load(), AcceptedConnections: s.acceptedCount.Load(),
		RefusedConnections: s.refusedCount.Load(),
		Commands:           s.commandCount.Load(), Errors: s.errorCount.Load(),
		ProtocolErrors: s.protocolErrorCount.Load(),
	}
}
