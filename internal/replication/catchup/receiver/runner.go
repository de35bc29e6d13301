package receiver

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// IdleInterval is how often a current node checks its store for damage.
	IdleInterval        = 500 * time.Millisecond
	progressLogInterval = 5 * time.Second
	// writeSlotCount bounds the chunks that are being rebuilt in memory, and still overlaps their I/O.
	writeSlotCount = 4
)

// Config configures a Runner.
type Config struct {
	Self     peer.Info
	Endpoint *transport.Endpoint
	Verifier block.Verifier
	Store    *store.Store
	Applier  *applier.Applier
	// LinkBytesPerSecond and MemoryLimit, which is that of the process in bytes, are zero if unknown.
	LinkBytesPerSecond, MemoryLimit int64
	// OnTargetChange receives the checkpoint that is being downloaded, or nil.
	OnTargetChange func(*store.Checkpoint)
	Logger         *slog.Logger
}

// Stats holds a Runner's counters since the start.
type Stats struct {
	SnapshotsInstalled uint64
	// ReceivedBytes counts manifests, chunks and log, as transferred.
	ReceivedBytes uint64
	// InvalidResponses counts the responses that failed verification.
	InvalidResponses uint64
}

// Runner performs a Core's actions on the network and the store. It is safe for concurrent use.
type Runner struct {
	config    Config
	startedAt time.Time
	// installer is set when Run starts, and used only by actions.
	installer *store.Installer
	// writeSlots is a semaphore.
	writeSlots chan struct{}

	// mutex guards core. It is never held during I/O.
	mutex sync.Mutex
	core  *Core

	knownHead                                           atomic.Pointer[block.Position]
	suspensionCount                                     atomic.Int32
	isGossipPaused, acceptsOutdatedSources              atomic.Bool
	snapshotsInstalled, receivedBytes, invalidResponses atomic.Uint64
}

// NewRunner returns a Runner that is idle until Run is called.
func NewRunner(config Config) *Runner {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	core := NewCore(config.Self, float64(config.LinkBytesPerSecond), random)
	core.SetMemoryLimit(config.MemoryLimit)
	return &Runner{config: config, startedAt: time.Now(), writeSlots: make(chan struct{}, writeSlotCount), core: core}
}

func (r *Runner) useCore(use func(core *Core, now time.Duration)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	use(r.core, time.Since(r.startedAt))
}

// SetPeers replaces the candidate sources.
func (r *Runner) SetPeers(peers []peer.Info) {
	r.useCore(func(core *Core, _ time.Duration) { core.SetPeers(peers) })
}

// SetAlivePeers names the candidates to try first when a source is unreachable.
func (r *Runner) SetAlivePeers(names []string) {
	r.useCore(func(core *Core, _ time.Duration) { core.SetAlivePeers(names) })
}

// AcceptOutdatedSources sets LocalState.AcceptsOutdatedSources.
func (r *Runner) AcceptOutdatedSources(isEnabled bool) { r.acceptsOutdatedSources.Store(isEnabled) }

// Suspend sets LocalState.IsSuspended until resume is called.
func (r *Runner) Suspend() (resume func()) {
	r.suspensionCount.Add(1)
	return func() { r.suspensionCount.Add(-1) }
}

// SetKnownHead sets LocalState.KnownHead.
func (r *Runner) SetKnownHead(position block.Position) { r.knownHead.Store(&position) }

// Progress describes the catch-up in progress. Its Phase is PhaseIdle if there is none.
func (r *Runner) Progress() (progress Progress) {
	r.useCore(func(core *Core, _ time.Duration) { progress = core.Progress() })
	return progress
}

// FindNewerPeer is Core.FindNewerPeer.
func (r *Runner) FindNewerPeer() (name string, head block.Position) {
	r.useCore(func(core *Core, _ time.Duration) { name, head = core.FindNewerPeer() })
	return name, head
}

// FindNewerFollower is Core.FindNewerFollower.
func (r *Runner) FindNewerFollower() (upstream string, index uint64) {
	r.useCore(func(core *Core, _ time.Duration) { upstream, index = core.FindNewerFollower() })
	return upstream, index
}

// RestartSearch is Core.RestartSearch.
func (r *Runner) RestartSearch() {
	r.useCore(func(core *Core, _ time.Duration) { core.RestartSearch() })
}

// HasUnpolledPeers is Core.HasUnpolledPeers.
func (r *Runner) HasUnpolledPeers() (hasUnpolled bool) {
	r.useCore(func(core *Core, _ time.Duration) { hasUnpolled = core.HasUnpolledPeers() })
	return hasUnpolled
}

// IsGossipPaused is gossip.Config.IsPaused.
func (r *Runner) IsGossipPaused() bool { return r.isGossipPaused.Load() }

// Stats returns the current counters.
func (r *Runner) Stats() Stats {
	return Stats{
		SnapshotsInstalled: r.snapshotsInstalled.Load(), ReceivedBytes: r.receivedBytes.Load(),
		InvalidResponses: r.invalidResponses.Load(),
	}
}

// Run resumes an interrupted catch-up, then closes each gap until ctx ends.
func (r *Runner) Run(ctx context.Context) {
	for ctx.Err() == nil {
		var err error
		if r.installer, err = r.config.Store.OpenInstaller(); err == nil {
			r.driveCore(ctx)
			return
		}
		r.config.Logger.Error("catch-up cannot start and will be retried", "error", err)
		syncutil.Sleep(ctx, localRetryDelay)
	}
}

func (r *Runner) driveCore(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	resumed := r.describeInstallation()
	r.useCore(func(core *Core, _ time.Duration) { core.SetInstallation(resumed) })

	results, cancels := make(chan Result), map[uint64]context.CancelFunc{}
	reporter := progressReporter{logger: r.config.Logger}
	for {
		actions, progress := r.advanceCore()
		reporter.logProgress(progress, r.receivedBytes.Load())
		for _, action := range actions {
			if action.Kind == Cancel {
				cancels[action.ID]()
				continue
			}
			actionContext, cancel := context.WithCancel(ctx)
			cancels[action.ID] = cancel
			workers.Go(func() {
				select {
				case results <- r.performAction(actionContext, action):
				case <-ctx.Done():
				}
			})
		}
		interval := TickInterval
		if progress.Phase == PhaseIdle {
			interval = syncutil.GetTickDelay(IdleInterval)
		}
		select {
		case result := <-results:
			cancels[result.ID]()
			delete(cancels, result.ID)
			r.useCore(func(core *Core, now time.Duration) { core.HandleResult(now, result) })
		case <-r.config.Applier.GapOpened():
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
	}
}

func (r *Runner) advanceCore() (actions []Action, progress Progress) {
	local := LocalState{
		State: r.config.Applier.GetState(), IsDamaged: r.config.Store.NeedsSnapshot(),
		NeedsLaterSnapshot:     r.config.Applier.NeedsLaterSnapshot(),
		ReceivedBytes:          r.config.Endpoint.Stats().BytesReceived,
		AcceptsOutdatedSources: r.acceptsOutdatedSources.Load(),
		IsSuspended:            r.suspensionCount.Load() > 0,
	}
	if known := r.knownHead.Load(); known != nil {
		local.KnownHead = *known
	}
	if !local.IsDamaged {
		for _, info := range r.config.Store.ListDamagedChunks() {
			local.DamagedChunks = append(local.DamagedChunks, Chunk{Hash: info.Hash, Size: uint64(info.Size)})
		}
	}
	r.useCore(func(core *Core, now time.Duration) {
		core.SetLocalState(local)
		actions, progress = core.Advance(now), core.Progress()
		r.isGossipPaused.Store(core.IsGossipPaused())
	})
	return actions, progress
}

// progressReporter logs the start, the progress and the end of each catch-up.
type progressReporter struct {
	logger *slog.Logger
	// startedAt is zero while the node is current.
	startedAt, loggedAt time.Time
	// initialBytes is the Runner's count of received bytes at startedAt.
	initialBytes uint64
}

func (p *progressReporter) logProgress(progress Progress, receivedBytes uint64) {
	switch now := time.Now(); {
	case progress.Phase == PhaseIdle && p.startedAt.IsZero():
	case progress.Phase == PhaseIdle:
		p.logger.Info("caught up", "duration", now.Sub(p.startedAt).Round(time.Millisecond), "received_bytes",
			receivedBytes-p.initialBytes)
		p.startedAt = time.Time{}
	case p.startedAt.IsZero():
		p.startedAt, p.loggedAt, p.initialBytes = now, now, receivedBytes
		p.logger.Info("catching up")
	case now.Sub(p.loggedAt) >= progressLogInterval:
		p.loggedAt = now
		p.logger.Info("catching up", "phase", progress.Phase, "received_bytes", progress.ReceivedBytes, "total_bytes",
			progress.TotalBytes,
			"bytes_per_second", int64(progress.BytesPerSecond), "time_left", progress.TimeLeft.Round(time.Second),
			"sources", progress.SourceCount)
	}
}
