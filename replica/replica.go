// Package replica embeds an Epilog replica in a Go program, which then reads the
// replicated data in process: without a lock, a system call or an allocation.
//
// The embedded replica is a full member of the fleet, with its own bundle, peer
// port and data directory. OpenFollower embeds a follower instead, which needs
// only a token. To write, use package client.
package replica

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	readinessPollInterval = 10 * time.Millisecond
	// divergenceTimeout lets a leader that has lost blocks find them at this replica before it stops.
	divergenceTimeout = 10 * time.Second
)

type (
	// Code classifies an error. It is the same type as client.Code.
	Code = errcode.Code
	// Status is a replica's report on itself. It is the same type as client.Status.
	Status = apitypes.Status
)

// The codes of a failed read or watch.
const (
	// NotReady means that the replica is catching up, repairing its data, diverged, or closed.
	NotReady = errcode.NotReady
	// TooStale means that the staleness is over the requested maximum, or unknown.
	TooStale = errcode.TooStale
	// IndexNotReached means that the minimum index was not applied in time.
	IndexNotReached = errcode.IndexNotReached
	// NoQuorum means that a linearizable read found no leader.
	NoQuorum = errcode.NoQuorum
	// HistoryMismatch means that an index was lost in a restore from a backup.
	HistoryMismatch = errcode.HistoryMismatch
	// Compacted means that a watch is older than the retained log.
	Compacted = errcode.Compacted
	// NotStored means that a key, or a part of a range, is outside the scope of a follower.
	NotStored = errcode.NotStored
)

// CodeOf returns the Code of err, or "" for nil.
func CodeOf(err error) Code { return errcode.Of(err) }

// Config configures Open.
type Config struct {
	// ConfigFile is the epilog.yaml of a bundle from `epilog site add`. Its settings
	// apply as they do to `epilog replica`, except those of listeners and logging.
	ConfigFile string
	// DataDirectory overrides the file's data-dir.
	DataDirectory string
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Replica is a running replica. It is safe for concurrent use.
type Replica struct {
	service *service.Service
	// running ends at Close, or when replication fails.
	running context.Context
	stop    context.CancelFunc
	// runErr is set before stopped is closed.
	stopped chan struct{}
	runErr  error
}

// Open loads the local state and starts replicating. Reads fail with NotReady
// until the replica has caught up; see WaitReady.
func Open(config Config) (*Replica, error) {
	opened, err := openNode(config)
	if err != nil {
		return nil, fmt.Errorf("open the replica of ConfigFile %q: %w", config.ConfigFile, err)
	}
	return startNode(opened.Service(), opened.Run), nil
}

func openNode(config Config) (*node.Node, error) {
	settings, err := bundle.LoadConfig(config.ConfigFile)
	if err != nil {
		return nil, err
	}
	settings.DataDir = cmp.Or(config.DataDirectory, settings.DataDir)
	nodeConfig, err := settings.BuildNodeConfig(peer.Replica)
	if err != nil {
		return nil, err
	}
	nodeConfig.Logger, nodeConfig.DivergenceTimeout = config.Logger, divergenceTimeout
	return node.Open(nodeConfig)
}

func startNode(nodeService *service.Service, runNode func(context.Context) error) *Replica {
	r := &Replica{service: nodeService, stopped: make(chan struct{})}
	r.running, r.stop = context.WithCancel(context.Background())
	context.AfterFunc(r.running, nodeService.Drain)
	go func() {
		defer close(r.stopped)
		defer r.stop()
		r.runErr = runNode(r.running)
	}()
	return r
}

var errStopped = errcode.New(errcode.NotReady, "the replica has stopped")

// WaitReady returns nil once the replica serves reads.
func (r *Replica) WaitReady(ctx context.Context) error {
	for {
		_, err := r.View()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", err, ctx.Err())
		case <-r.stopped:
			return cmp.Or(r.runErr, errStopped)
		case <-time.After(readinessPollInterval):
		}
	}
}

// Status returns the replica's readiness, index, staleness and peers.
func (r *Replica) Status() Status { return r.service.GetStatus() }

// Done returns a channel that is closed once the replica has stopped, by Close or
// by a failure. Close then returns that failure.
func (r *Replica) Done() <-chan struct{} { return r.stopped }

// Close stops the replica and releases its port and data directory. Existing views
// stay readable. It may be called more than once.
func (r *Replica) Close() error {
	r.stop()
	<-r.stopped
	return r.runErr
}
