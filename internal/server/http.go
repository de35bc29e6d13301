package server

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"github.com/hulvane/epilog/internal/api/httpapi"
	"github.com/hulvane/epilog/internal/node"
)

const (
	// headerTimeout allows a TLS handshake and a header across the world at 20% loss.
	headerTimeout = 15 * time.Second
	// idleTimeout exceeds that of common clients and proxies, so they close first.
	idleTimeout = 5 * time.Minute
	// maxHeaderSize holds a percent-encoded key, prefix, cursor and message.
	maxHeaderSize = 64 << 10
	// maxConnections allows 10,000 watches beside as many readers.
	maxConnections = 32 << 10
)

// httpFrontend speaks HTTP/1.1 only. Each HTTP/2 connection would buffer request
// bodies ahead of authentication and of the memory budget.
type httpFrontend struct {
	*http.Server
	tlsConfig *tls.Config
}

func newHTTPFrontend(localNode *node.Node, opened *listener, logger *slog.Logger) frontend {
	server := &http.Server{
		Handler:           httpapi.New(httpapi.Config{Service: localNode.Service(), IsLoopback: opened.isLoopback}),
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderSize,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	closeUnusedOnShutdown(server)
	return httpFrontend{Server: server, tlsConfig: opened.tlsConfig}
}

// closeUnusedOnShutdown spares Shutdown its 5 s wait for the connections that a
// client's pool has opened but never used.
func closeUnusedOnShutdown(server *http.Server) {
	var unused sync.Map
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		if state == http.StateNew {
			unused.Store(connection, nil)
		} else {
			unused.Delete(connection)
		}
	}
	server.RegisterOnShutdown(func() {
		for connection := range unused.Range {
			connection.(net.Conn).Close()
		}
	})
}

func (f httpFrontend) Serve(socket net.Listener) error {
	if socket = netutil.LimitListener(socket, maxConnections); f.tlsConfig != nil {
		socket = tls.NewListener(socket, f.tlsConfig)
	}
	return f.Server.Serve(socket)
}
