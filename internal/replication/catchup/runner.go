// Package catchup brings a node that is behind, empty or damaged up to the live log,
// and serves peers that are. It connects three parts, each with its own overview:
// package applier takes every block to the store, package receiver fetches what is
// missing, and package source answers other receivers. See docs/design/catch-up.md.
package catchup

import (
	"cmp"
	"context"
	"log/slog"
	"path/filepath"
	"sync"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/catchup/receiver"
	"github.com/hulvane/epilog/internal/replication/catchup/source"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
)

// PhaseIdle is the phase of a node that is not catching up.
const PhaseIdle = receiver.PhaseIdle

// Config configures a Runner.
type Config struct {
	Self     peer.Info
	Endpoint *transport.Endpoint
	Verifier block.Verifier
	Store    *store.Store
	// Directory holds the spool.
	Directory string
	// MaxSpoolSize is applier.DefaultMaxSpoolSize if zero.
	MaxSpoolSize int64
	// LinkBytesPerSecond is the configured rate of the node's link, or zero if unknown.
	LinkBytesPerSecond int64
	// Capacity is nil to serve regardless of the host's CPU use.
	Capacity *capacity.Meter
	Logger   *slog.Logger
}

// Stats holds the counters of the three parts.
type Stats struct {
	Applier  applier.Stats
	Receiver receiver.Stats
	Source   source.Stats
}

// Runner owns the three parts. They are safe for concurrent use.
type Runner struct {
	Applier  *applier.Applier
	Receiver *receiver.Runner
	Source   *source.Server
	endpoint *transport.Endpoint
}

// NewRunner recovers the spool and starts to serve peers. Run closes gaps, and
// releases the Runner's resources when it returns.
func NewRunner(config Config) (r *Runner, err error) {
	logger := cmp.Or(config.Logger, slog.Default())
	r = &Runner{endpoint: config.Endpoint}
	r.Applier, err = applier.Open(applier.Config{
		Store: config.Store, Directory: filepath.Join(config.Directory, "spool"),
		MaxSpoolSize: cmp.Or(config.MaxSpoolSize, applier.DefaultMaxSpoolSize), Logger: logger,
	})
	if err != nil {
		return nil, err
	}
	r.Receiver = receiver.NewRunner(receiver.Config{
		Self: config.Self, Endpoint: config.Endpoint, Verifier: config.Verifier, Store: config.Store,
		Applier:            r.Applier,
		LinkBytesPerSecond: config.LinkBytesPerSecond, Logger: logger,
		OnTargetChange: func(target *store.Checkpoint) { r.Source.SetTarget(target) },
	})
	r.Source = source.NewServer(source.Config{
		Role: config.Self.Role, Endpoint: config.Endpoint, Verifier: config.Verifier, Store: config.Store,
		Applier: r.Applier, UplinkBytesPerSecond: config.LinkBytesPerSecond,
		Capacity:     cmp.Or(config.Capacity, new(capacity.Meter)),
		IsCatchingUp: func() bool { return r.Progress().Phase != PhaseIdle },
	})
	config.Endpoint.HandleCalls(transport.ChannelCatchup, r.Source.ServeCall)
	return r, nil
}

// Run receives, applies and serves until ctx ends.
func (r *Runner) Run(ctx context.Context) error {
	// The applier closes the spool, so it stops after the parts that use it.
	applierContext, stopApplier := context.WithCancel(context.WithoutCancel(ctx))
	var users sync.WaitGroup
	defer users.Wait()
	users.Go(func() {
		defer stopApplier()
		r.Receiver.Run(ctx)
		r.endpoint.HandleCalls(transport.ChannelCatchup, nil)
	})
	return r.Applier.Run(applierContext)
}

// Progress describes the catch-up in progress. Its Phase is PhaseIdle if there is none.
func (r *Runner) Progress() receiver.Progress { return r.Receiver.Progress() }

// Stats returns the current counters.
func (r *Runner) Stats() Stats {
	return Stats{Applier: r.Applier.Stats(), Receiver: r.Receiver.Stats(), Source: r.Source.Stats()}
}
