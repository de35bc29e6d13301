package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	etcdapi "github.com/hulvane/epilog/internal/api/etcd"
	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/node/metrics"
	"github.com/hulvane/epilog/internal/service"
)

const (
	// DefaultHTTPAddress is on loopback, so that a node exposes nothing by default.
	DefaultHTTPAddress = "127.0.0.1:7100"
	// drainTimeout outlasts the default timeout of a small write, and ends well
	// before a container runtime's 10 s grace period.
	drainTimeout = 6 * time.Second
)

// Config configures Run.
type Config struct {
	Node node.Config
	// Follower is set if the role of Node is peer.Follower.
	Follower *node.FollowerConfig
	// HTTP is the host:port of the HTTP API. It defaults to DefaultHTTPAddress.
	HTTP string
	// RESP is the host:port of the Redis protocol, and RESPSocket the path of a Unix
	// socket for it. Each is off if empty.
	RESP, RESPSocket string
	// Etcd is the host:port of the etcd v3 protocol, which is off if it is empty.
	// A replica with Etcd needs EtcdMode.
	Etcd     string
	EtcdMode etcdapi.Mode
	// Metrics is the host:port of a listener for /metrics alone, which is off if it
	// is empty. It reveals no keys, so it uses neither TLS nor tokens on any address.
	Metrics string
	// TLSCertFile and TLSKeyFile are PEM files that turn on TLS for the client
	// listeners. An address other than loopback requires them. Changes to the files
	// take effect without a restart.
	TLSCertFile, TLSKeyFile string
	Handover                HandoverConfig
}

// frontend serves one protocol.
type frontend interface {
	Serve(net.Listener) error
	// Shutdown stops accepting and waits for the open requests, until ctx ends.
	Shutdown(ctx context.Context) error
	// Suspend is Shutdown for a handover. It passes the plaintext connections to keep, and ends streams with cause.
	Suspend(ctx context.Context, keep handover.KeepFunc, cause error) error
	// Close drops the remaining connections.
	Close() error
}

// protocol is a row of listProtocols.
type protocol struct {
	name string
	// address is empty if the protocol is turned off.
	address     string
	newFrontend func(*backend, *listener) frontend
}

// backend is what the frontends of one node share.
type backend struct {
	service *service.Service
	metrics *metrics.Registry
	logger  *slog.Logger
	// snapshotLimiter paces the snapshots of distant followers.
	snapshotLimiter *rate.Limiter
}

func (c *Config) listProtocols() []protocol {
	return []protocol{
		{"http", cmp.Or(c.HTTP, DefaultHTTPAddress), newHTTPFrontend},
		{etcdProtocol, c.Etcd, c.newEtcdFrontend},
		{respProtocol, c.RESP, newRESPFrontend},
		{respSocketProtocol, c.RESPSocket, newRESPFrontend},
		{metricsProtocol, c.Metrics, newMetricsFrontend},
	}
}

// openedNode is a voter, a replica or a follower.
type openedNode struct {
	handoverNode
	service *service.Service
	metrics *metrics.Registry
	run     func(context.Context) error
}

func (c *Config) openNode() (*openedNode, error) {
	if c.Follower != nil {
		opened, err := node.OpenFollower(c.Node, *c.Follower)
		if err != nil {
			return nil, err
		}
		return &openedNode{opened, opened.Service(), metrics.NewFollowerRegistry(opened), opened.Run}, nil
	}
	opened, err := node.Open(c.Node)
	if err != nil {
		return nil, err
	}
	return &openedNode{opened, opened.Service(), metrics.NewRegistry(opened), opened.Run}, nil
}

func (c *Config) checkEtcdMode() error {
	if c.Node.Role != peer.Voter && c.Etcd != "" && c.EtcdMode == "" {
		return errEtcdModeRequired
	}
	return nil
}

// process is the state of Run.
type process struct {
	config Config
	logger *slog.Logger
	node   *openedNode
	// frontends[i] serves listeners[i].
	listeners []*listener
	frontends []frontend
	// stopNode returns the result of the node's run.
	stopNode func() error
	// handoverStats is written only by the goroutine of Run.
	handoverStats atomic.Pointer[handover.Stats]
	// abandonedBefore is when the last waitForOpenRequests began that has timed out in this handover.
	abandonedBefore time.Time
}

// Run serves until ctx ends or a part fails. It then lets the open requests
// finish before it stops the node, so that a graceful stop fails none of them.
// After a handover it does not return, because another program runs instead.
func Run(ctx context.Context, config Config) error {
	p := &process{config: config, logger: cmp.Or(config.Node.Logger, slog.Default())}
	defer func() {
		for _, opened := range p.listeners {
			opened.Close()
		}
	}()
	limitGarbage(ctx, config.Node.Role)
	if err := p.openParts(ctx); err != nil && errors.Is(err, ctx.Err()) {
		return nil
	} else if err != nil {
		return err
	}
	p.handoverStats.Store(&handover.Stats{})
	p.node.metrics.AddHandovers(func() handover.Stats { return *p.handoverStats.Load() })
	p.commitInheritance()

	servingContext, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	p.startParts(ctx, stop)
	if state := p.waitForHandover(servingContext); state != nil {
		return p.executeHandover(ctx, state)
	}
	var err error
	if cause := context.Cause(servingContext); errors.Is(cause, errListenerFailed) {
		err = cause
	}
	p.node.service.Drain()
	drainFrontends(p.frontends, p.logger)
	return errors.Join(err, p.stopNode())
}

// openParts listens first: a wrong address must not touch the data directory.
func (p *process) openParts(ctx context.Context) (err error) {
	if err := p.config.decodeInheritance(); err != nil {
		return err
	}
	if p.listeners, err = openListeners(ctx, &p.config, p.logger); err != nil {
		return err
	}
	for _, opened := range p.listeners { // systemd may have turned on a protocol that has no setting.
		if opened.name == etcdProtocol {
			p.config.Etcd = opened.address
		}
	}
	if err := p.config.checkEtcdMode(); err != nil {
		return err
	}
	defer governStartMemory(ctx, p.config.Node.MemoryLimit)()
	return p.config.retryWhileInUse(ctx, func() (err error) {
		p.node, err = RetryWhileDiskFails(ctx, p.logger, p.config.openNode)
		return err
	})
}

// startParts calls stop when the node or a frontend ends.
func (p *process) startParts(ctx context.Context, stop context.CancelCauseFunc) {
	nodeContext, cancelNode := context.WithCancel(context.WithoutCancel(ctx))
	nodeResult := make(chan error, 1)
	go func() {
		nodeResult <- p.node.run(nodeContext)
		stop(nil)
	}()
	p.stopNode = func() error {
		cancelNode()
		return <-nodeResult
	}
	shared := &backend{
		service: p.node.service, metrics: p.node.metrics, logger: p.logger,
		snapshotLimiter: p.config.newSnapshotLimiter(),
	}
	go governMemory(nodeContext, p.node.service.Budget.Limit, p.node.service.ReleaseCaches, p.listeners, p.logger)
	for _, opened := range p.listeners {
		if paced, isPaced := opened.Listener.(*descriptorLimitListener); isPaced {
			paced.memory = p.node.service.Budget.Limit
		}
		served := opened.newFrontend(shared, opened)
		p.frontends = append(p.frontends, served)
		p.logger.Info("listening for clients", "protocol", opened.name, "address", opened.Addr(), "tls",
			opened.tlsConfig != nil)
		go func() { stop(fmt.Errorf("%w: %s: %w", errListenerFailed, opened.name, served.Serve(opened.Listener))) }()
	}
}

var errListenerFailed = errors.New("listener failed")

func drainFrontends(frontends []frontend, logger *slog.Logger) {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, draining := range frontends {
		group.Go(func() {
			if draining.Shutdown(ctx) != nil {
				logger.Warn("closing client connections with unfinished requests", "timeout", drainTimeout)
				draining.Close()
			}
		})
	}
	group.Wait()
}
