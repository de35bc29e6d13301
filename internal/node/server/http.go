package server

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/hulvane/epilog/internal/api/eventloop"
	httpapi "github.com/hulvane/epilog/internal/api/http"
	"github.com/hulvane/epilog/internal/api/http1"
	"github.com/hulvane/epilog/internal/node/dashboard"
)

const (
	// metricsProtocol names the one listener that never uses TLS.
	metricsProtocol = "metrics"
	// headerTimeout allows a TLS handshake and a header across the world at 20% loss.
	headerTimeout = 15 * time.Second
	// idleTimeout exceeds that of common clients and proxies, so they close first.
	idleTimeout = 5 * time.Minute
	// maxHeaderSize holds a percent-encoded key, prefix, cursor and message.
	maxHeaderSize = 64 << 10
	// maxConnections bounds the memory of clients that have not authenticated. Watches do not count.
	maxConnections = 32 << 10
	// These two bound what clients without a token hold on the metrics listener.
	// The timeout is three times Prometheus's default for a scrape.
	maxScrapeConnections = 256
	scrapeTimeout        = 30 * time.Second
)

// httpFrontend speaks HTTP/1.1 only. Each HTTP/2 connection would buffer request
// bodies ahead of authentication and of the memory budget.
type httpFrontend struct {
	*http1.Server
	tlsConfig *tls.Config
	// limiter gets its Listener in Serve.
	limiter *connectionLimiter
}

func buildHTTPFrontend(server *http.Server, tlsConfig *tls.Config, maxConnections int) httpFrontend {
	limiter := limitConnections(server, nil, maxConnections)
	return httpFrontend{Server: http1.New(server), tlsConfig: tlsConfig, limiter: limiter}
}

func listMounts(metrics http.Handler) []httpapi.Mount {
	return []httpapi.Mount{
		{Pattern: "/", Access: httpapi.AccessPublic, Handler: http.HandlerFunc(dashboard.ServeFile)},
		{Pattern: "/assets/*", Access: httpapi.AccessPublic, Handler: http.HandlerFunc(dashboard.ServeFile)},
		{Pattern: "/metrics", Access: httpapi.AccessStatus, Handler: metrics},
		{Pattern: "/debug/pprof/profile", Access: httpapi.AccessAdmin, Handler: http.HandlerFunc(pprof.Profile)},
		{Pattern: "/debug/pprof/trace", Access: httpapi.AccessAdmin, Handler: http.HandlerFunc(pprof.Trace)},
		{Pattern: "/debug/pprof/*", Access: httpapi.AccessAdmin, Handler: http.HandlerFunc(pprof.Index)},
	}
}

func newHTTPFrontend(shared *backend, opened *listener) frontend {
	handler := httpapi.New(httpapi.Config{
		Service: shared.service, IsLoopback: opened.isLoopback, NewLatencyRecorder: shared.metrics.NewLatencyRecorder,
		Mounts: listMounts(shared.metrics), ObserveWatch: exemptConnection,
		ObserveFollower: shared.prepareFollowerConnection, IsWildcard: opened.isWildcard,
	})
	shared.metrics.AddHTTP(opened.name, handler)
	return buildHTTPFrontend(newHTTPServer(handler, shared.logger), opened.tlsConfig, maxConnections)
}

func newMetricsFrontend(shared *backend, _ *listener) frontend {
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", shared.metrics)
	server := newHTTPServer(routes, shared.logger)
	server.ReadTimeout, server.WriteTimeout, server.IdleTimeout = scrapeTimeout, scrapeTimeout, scrapeTimeout
	return buildHTTPFrontend(server, nil, maxScrapeConnections)
}

func newHTTPServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderSize,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
}

func (f httpFrontend) Serve(socket net.Listener) error {
	if f.limiter.Listener = (eventloop.Listener{Listener: socket}); f.tlsConfig != nil {
		f.limiter.Listener = tls.NewListener(socket, f.tlsConfig)
	}
	shareIdleConnections(socket, f.limiter)
	return f.Server.Serve(f.limiter)
}
