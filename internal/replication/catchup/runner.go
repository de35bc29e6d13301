// Package catchup brings a node that is behind, empty or damaged up to the live log,
// and serves peers that are. It connects two parts, each with its own overview:
// package receiver fetches what is missing and passes it to the node's applier, and
// package source answers other receivers. See docs/design/catch-up.md.
package catchup

import (
	"context"
	"log/slog"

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
	Applier  *applier.Applier
	// LinkBytesPerSecond is the configured rate of the node's link, or zero if unknown.
	LinkBytesPerSecond int64
	// MemoryLimit is that of the process in bytes, or zero if unknown.
	MemoryLimit int64
	Capacity    *capacity.Meter
	// HasDiverged and NoteSearch are as in source.Config.
	HasDiverged func() bool
	NoteSearch  func() uint64
	Logger      *slog.Logger
}

// Stats holds the counters of both parts.
type Stats struct {
	Receiver receiver.Stats
	Source   source.Stats
}

// Runner owns both parts. They are safe for concurrent use.
type Runner struct {
	Receiver *receiver.Runner
	Source   *source.Server
	endpoint *transport.Endpoint
}

// NewRunner starts to serve peers.
func NewRunner(config Config) *Runner {
	r := &Runner{endpoint: config.Endpoint}
	r.Receiver = receiver.NewRunner(receiver.Config{
		Self: config.Self, Endpoint: config.Endpoint, Verifier: config.Verifier, Store: config.Store,
		Applier: config.Applier, LinkBytesPerSecond: config.LinkBytesPerSecond, Logger: config.Logger,
		OnTargetChange: func(target *store.Checkpoint) { r.Source.SetTarget(target) },
		MemoryLimit:    config.MemoryLimit,
	})
	r.Source = source.NewServer(source.Config{
		Role: config.Self.Role, Endpoint: config.Endpoint, Verifier: config.Verifier, Store: config.Store,
		Applier: config.Applier, UplinkBytesPerSecond: config.LinkBytesPerSecond, Capacity: config.Capacity,
		HasDiverged: config.HasDiverged, NoteSearch: config.NoteSearch,
		DescribeCatchUp: func(usage *source.Usage) { describeCatchUp(usage, r.Progress(), config.Capacity) },
	})
	config.Endpoint.HandleCalls(transport.ChannelCatchup, r.Source.ServeCall)
	return r
}

func describeCatchUp(usage *source.Usage, progress receiver.Progress, meter *capacity.Meter) {
	usage.IsCatchingUp, usage.LagShare = progress.Phase != PhaseIdle, progress.LagShare
	if usage.IsCatchingUp { // Serving then competes with the node's own download for its quota.
		usage.Spare, usage.CoreCount = meter.GetSpareWithinQuota()
	}
}

// Run closes gaps until ctx ends, and then stops serving.
func (r *Runner) Run(ctx context.Context) error {
	r.Receiver.Run(ctx)
	r.endpoint.HandleCalls(transport.ChannelCatchup, nil)
	return nil
}

// Progress describes the catch-up in progress. Its Phase is PhaseIdle if there is none.
func (r *Runner) Progress() receiver.Progress { return r.Receiver.Progress() }

// Stats returns the current counters.
func (r *Runner) Stats() Stats {
	return Stats{Receiver: r.Receiver.Stats(), Source: r.Source.Stats()}
}
