package etcd

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/hulvane/epilog/internal/api/http1"
	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/budget"
)

// Mode selects the consistency contract of a Server.
type Mode string

const (
	// Linearizable is etcd's contract: writes are accepted, and a read consults the
	// leader unless it is marked serializable.
	Linearizable Mode = "linearizable"
	// Cache answers a linearizable read from the local state if the node is cut off. It refuses
	// writes, so that no client can write and then read an older value at one endpoint.
	Cache Mode = "cache"
	// Local is Cache that answers every read from the local state at once.
	Local Mode = "local"
)

// isReadOnly reports whether m refuses writes, and serves without a leader.
func (m Mode) isReadOnly() bool { return m == Cache || m == Local }

const (
	// handshakeTimeout allows a TLS handshake and a header across the world at 20% loss.
	handshakeTimeout = 15 * time.Second
	// idleTimeout exceeds that of common HTTP clients, so they close first.
	idleTimeout = 5 * time.Minute
)

// Config configures a Server.
type Config struct {
	Service *service.Service
	// Mode defaults to Linearizable.
	Mode Mode
	// IsLoopback lets clients read the prefixes of anonymous-read without a token.
	IsLoopback bool
	// IsWildcard says that the listener has every address. A connection to loopback then counts as IsLoopback.
	IsWildcard bool
	// TLS is nil for plain text.
	TLS    *tls.Config
	Logger *slog.Logger
}

// Server serves one listener.
type Server struct {
	config   Config
	memberID uint64
	grpc     *grpc.Server
	gateway  *http.Server
	// gatewayServer runs gateway.
	gatewayServer *http1.Server

	revisions     *revisionCache
	openCallCount atomic.Int64
	publicCalls   publicCalls

	// stopping ends at Shutdown or Close.
	stopping  context.Context
	startStop context.CancelFunc
	// keep is set by Suspend.
	keep atomic.Pointer[handover.KeepFunc]
	// acceptStopped is closed when Serve returns. routing counts the calls of routeConnection.
	acceptStopped chan struct{}
	routing       sync.WaitGroup

	requestCount atomic.Uint64
	errorsMutex  sync.Mutex
	errorCounts  map[string]uint64
}

// New returns a Server. The caller must call Shutdown or Close.
func New(config Config) *Server {
	nodeStatus := config.Service.GetStatus()
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Server{
		config: config, memberID: computeMemberID(nodeStatus.Name), errorCounts: map[string]uint64{},
		revisions: newRevisionCache(), acceptStopped: make(chan struct{}),
	}
	s.stopping, s.startStop = context.WithCancel(context.Background())
	methods := listMethods()
	s.grpc = s.newGRPCServer(methods)
	s.gateway = &http.Server{
		Handler: s.newGateway(methods), ReadHeaderTimeout: handshakeTimeout, IdleTimeout: idleTimeout,
		MaxHeaderBytes: maxHeaderSize, ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
		// It covers a body that no handler reads, and ends once a body is complete.
		ReadTimeout: handshakeTimeout + budget.TransferTimeout,
		ConnState: func(client net.Conn, state http.ConnState) {
			if state == http.StateIdle { // A health check is no call, but also starts idleDelay.
				client.LocalAddr().(connectionAddress).connection.updateCounts(0, 0)
			}
		},
	}
	s.gatewayServer = http1.New(s.gateway)
	return s
}

// Serve accepts gRPC and gateway connections until Shutdown or Close. It closes
// socket, and always returns an error.
func (s *Server) Serve(socket net.Listener) error {
	return s.ServeWithObserver(socket, ignoreState)
}

func ignoreState(net.Conn, http.ConnState) {}

// StateObserver receives the states of an accepted connection, in order: StateHijacked while it has a
// watch, StateActive while it has only other calls, StateIdle soon after the last, and finally StateClosed.
type StateObserver func(net.Conn, http.ConnState)

// ServeWithObserver is Serve that reports to observeState.
func (s *Server) ServeWithObserver(socket net.Listener, observeState StateObserver) error {
	defer close(s.acceptStopped)
	defer socket.Close()
	defer context.AfterFunc(s.stopping, func() { socket.Close() })()
	grpcQueue, gatewayQueue := newConnectionQueue(socket.Addr()), newConnectionQueue(socket.Addr())
	// Each fails only once it has been stopped.
	go func() { _ = s.grpc.Serve(grpcQueue) }()
	go func() { _ = s.gatewayServer.Serve(gatewayQueue) }()
	return s.acceptConnections(socket, observeState, grpcQueue, gatewayQueue)
}

// Shutdown stops accepting, ends the watches so that their clients reconnect,
// and waits for the other requests until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.startStop()
	waitForDrain := syncutil.StartCall(s.grpc.GracefulStop)
	err := s.gateway.Shutdown(ctx)
	return cmp.Or(waitForDrain(ctx), err)
}

// Close drops every connection.
func (s *Server) Close() error {
	s.startStop()
	s.grpc.Stop()
	return s.gateway.Close()
}

// Stats holds a Server's counters.
type Stats struct {
	// Requests counts the finished calls and streams.
	Requests uint64
	// Errors counts the failed ones by the name of their gRPC status code.
	Errors map[string]uint64
}

// Stats returns the current counters.
func (s *Server) Stats() Stats {
	s.errorsMutex.Lock()
	defer s.errorsMutex.Unlock()
	return Stats{Requests: s.requestCount.Load(), Errors: maps.Clone(s.errorCounts)}
}
