package server

import (
	"errors"
	"net"

	etcdapi "github.com/hulvane/epilog/internal/api/etcd"
)

const etcdProtocol = "etcd"

// errEtcdModeRequired replaces a default: one mode gives old answers, and the other stops a site that is cut off.
var errEtcdModeRequired = errors.New(`the etcd listener of a replica or a follower needs etcd-mode. ` +
	`With "local" it refuses writes and ` +
	`answers every read locally, even a linearizable one, so a site that is cut off keeps serving old values. ` +
	`With "cache" such a read first waits for the newest commit, unless the site is cut off. ` +
	`With "linearizable" it keeps etcd's contract, so such reads fail while no leader is reachable`)

type etcdFrontend struct {
	*etcdapi.Server
	maxConnections int
}

func (c *Config) newEtcdFrontend(shared *backend, opened *listener) frontend {
	server := etcdapi.New(etcdapi.Config{
		Service: shared.service, Mode: c.EtcdMode, IsLoopback: opened.isLoopback, TLS: opened.tlsConfig,
		IsWildcard: opened.isWildcard,
		Logger:     shared.logger,
	})
	shared.metrics.AddEtcd(opened.name, server)
	return etcdFrontend{Server: server, maxConnections: maxConnections}
}

func (f etcdFrontend) Serve(socket net.Listener) error {
	limiter := newConnectionLimiter(socket, f.maxConnections)
	shareIdleConnections(socket, limiter)
	return f.ServeWithObserver(limiter, limiter.recordState)
}
