// Package etcdapi serves the etcd v3 protocol, over gRPC and etcd's JSON gateway,
// as an adapter over package service. A revision is an index. docs/etcd.md lists
// the differences from etcd.
package etcdapi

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

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/keepalive"

	"github.com/hulvane/epilog/internal/peer"
	"github.com/hulvane/epilog/internal/service"
)

// Mode selects the consistency contract of a Server.
type Mode string

const (
	// Linearizable is etcd's contract: writes are accepted, and a read consults the
	// leader unless it is marked serializable.
	Linearizable Mode = "linearizable"
	// Cache answers every read from the local state. It refuses writes, so that no
	// client can write and then read an older value at one endpoint.
	Cache Mode = "cache"
)

const (
	// maxRequestSize is twice etcd's default. gRPC reads a message before the memory
	// budget can admit it, so larger requests must use the HTTP API.
	maxRequestSize = 4 << 20
	// maxStreamsPerConnection bounds the goroutines of one client, which queues the rest.
	maxStreamsPerConnection = 1024
	// minPingInterval is half of CoreDNS's keepalive interval.
	minPingInterval = 2500 * time.Millisecond
	// keepaliveInterval is how soon the watches of a vanished client are released.
	keepaliveInterval = time.Minute
	// handshakeTimeout allows a TLS handshake and a header across the world at 20% loss.
	handshakeTimeout = 15 * time.Second
	// idleTimeout exceeds that of common HTTP clients, so they close first.
	idleTimeout   = 5 * time.Minute
	maxHeaderSize = 16 << 10
)

// Config configures a Server.
type Config struct {
	Service *service.Service
	// Mode defaults to Linearizable on a voter and to Cache on a replica.
	Mode Mode
	// IsLoopback lets clients read without a token.
	IsLoopback bool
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
	// responseBudget bounds the bytes of the large responses under construction.
	responseBudget *semaphore.Weighted

	stopping  context.Context
	startStop context.CancelFunc

	requestCount atomic.Uint64
	errorsMutex  sync.Mutex
	errorCounts  map[string]uint64
}

// New returns a Server. The caller must call Shutdown or Close.
func New(config Config) *Server {
	nodeStatus := config.Service.GetStatus()
	if config.Mode == "" && nodeStatus.Role == string(peer.Replica) {
		config.Mode = Cache
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	s := &Server{
		config: config, memberID: computeMemberID(nodeStatus.Name),
		responseBudget: semaphore.NewWeighted(responseBudgetSize), errorCounts: map[string]uint64{},
	}
	s.stopping, s.startStop = context.WithCancel(context.Background())
	s.grpc = grpc.NewServer(
		grpc.MaxRecvMsgSize(maxRequestSize), grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.MaxConcurrentStreams(maxStreamsPerConnection), grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minPingInterval, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval}),
		grpc.UnknownServiceHandler(s.refuseUnsupportedMethod), grpc.ForceServerCodecV2(codec{encoding.GetCodecV2(proto.Name)}),
	)
	methods := s.listMethods()
	registerMethods(s.grpc, methods)
	s.gateway = &http.Server{
		Handler: s.newGateway(methods), ReadHeaderTimeout: handshakeTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderSize,
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelWarn),
	}
	return s
}

// Serve accepts gRPC and gateway connections until Shutdown or Close. It closes
// socket, and always returns an error.
func (s *Server) Serve(socket net.Listener) error {
	defer socket.Close()
	defer context.AfterFunc(s.stopping, func() { socket.Close() })()
	grpcQueue, gatewayQueue := newConnectionQueue(socket.Addr()), newConnectionQueue(socket.Addr())
	// Each of these fails only once it has been stopped.
	go func() { _ = s.grpc.Serve(grpcQueue) }()
	go func() { _ = s.gateway.Serve(gatewayQueue) }()
	return s.acceptConnections(socket, grpcQueue, gatewayQueue)
}

// Shutdown stops accepting, ends the watches so that their clients reconnect,
// and waits for the other requests until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.startStop()
	stopped := make(chan struct{})
	go func() {
		s.grpc.GracefulStop()
		close(stopped)
	}()
	err := s.gateway.Shutdown(ctx)
	select {
	case <-stopped:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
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
