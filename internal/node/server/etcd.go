package server

import (
	"net"

	"golang.org/x/net/netutil"

	etcdapi "github.com/hulvane/epilog/internal/api/etcd"
)

type etcdFrontend struct{ *etcdapi.Server }

func (c *Config) newEtcdFrontend(shared *backend, opened *listener) frontend {
	server := etcdapi.New(etcdapi.Config{
		Service: shared.service, Mode: c.EtcdMode, IsLoopback: opened.isLoopback, TLS: opened.tlsConfig,
		Logger: shared.logger,
	})
	shared.metrics.AddEtcd(opened.name, server)
	return etcdFrontend{server}
}

func (f etcdFrontend) Serve(socket net.Listener) error {
	return f.Server.Serve(netutil.LimitListener(socket, maxConnections))
}
