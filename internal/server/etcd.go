package server

import (
	"log/slog"
	"net"

	"golang.org/x/net/netutil"

	"github.com/hulvane/epilog/internal/api/etcdapi"
	"github.com/hulvane/epilog/internal/node"
)

type etcdFrontend struct{ *etcdapi.Server }

func (c *Config) newEtcdFrontend(localNode *node.Node, opened *listener, logger *slog.Logger) frontend {
	return etcdFrontend{etcdapi.New(etcdapi.Config{
		Service: localNode.Service(), Mode: c.EtcdMode, IsLoopback: opened.isLoopback, TLS: opened.tlsConfig, Logger: logger,
	})}
}

func (f etcdFrontend) Serve(socket net.Listener) error {
	return f.Server.Serve(netutil.LimitListener(socket, maxConnections))
}
