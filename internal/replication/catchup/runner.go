package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// idleInterval is how often a current node checks its store for damage.
	idleInterval        = 500 * time.Millisecond
	progressLogInterval = 5 * time.Second
	// coresPerCompressionSlot leaves most of a larger host to reads.
	coresPerCompressionSlot = 4
	// decompressionSlotCount bounds the uncompressed chunks in memory, and still overlaps their fsyncs.
	decompressionSlotCount = 4
)

// Config configures a Runner.
type Config struct {
	Self     peer.Info
	Endpoint *transport.Endpoint
	Verifier block.Verifier
	Store    *store.Store
	// Directory holds the spool and the cache of compressed chunks.
	Directory string
	// EgressBytesPerSecond is the whole uplink's rate. Zero means unlimited.
	EgressBytesPerSecond int64
	// ReadIdleTime is the function of that name, or nil to serve regardless of the host's CPU use.
	ReadIdleTime func() time.Duration
	Logger       *slog.Logger
}

// Stats holds counters since the start, and the spool's size.
type Stats struct {
	SnapshotsInstalled uint64
	// ServedBytes and ReceivedBytes count manifests, chunks and log, as transferred.
	ServedBytes, ReceivedBytes uint64
	// SnapshotsServed sums each served chunk's share of its checkpoint.
	SnapshotsServed float64
	// CompressedChunks counts the served chunks that were not in the cache.
	CompressedChunks uint64
	// RefusedTransfers counts the requests that admission answered with Busy.
	RefusedTransfers uint64
	// InvalidResponses counts the responses that failed verification.
	InvalidResponses uint64
	SpoolBytes       int64
}

// Runner performs a Core's actions on the network, the spool and the store, and
// serves peers. Its methods are safe for concurrent use.
type Runner struct {
	config    Config
	startedAt time.Time
	spool     *spool
	// installer is set when Run starts, and used only by actions.
	installer   *store.Installer
	cache       chunkCache
	checkpoints checkpointIndex
	trust       trustCache
	// The slots are semaphores.
	compressionSlots, decompressionSlots chan struct{}
	// stateChanged wakes the Core, and spoolChanged the applier.
	stateChanged, spoolChanged chan struct{}
	// unreadableSequence is the store's head when an installation lacked a block
	// that the store's log should have had, or 0. The log up to it is fetched too.
	unreadableSequence atomic.Uint64
	// target is the checkpoint that is being downloaded, or nil.
	target atomic.Pointer[CheckpointSummary]

	// mutex guards core. It is never held during I/O.
	mutex sync.Mutex
	core  *Core

	snapshotsInstalled, servedBytes, receivedBytes       atomic.Uint64
	compressedChunks, refusedTransfers, invalidResponses atomic.Uint64
}

// NewRunner recovers the spool and starts to serve peers. Run closes gaps, and
// releases the Runner's resources when it returns.
func NewRunner(config Config) (*Runner, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	recovered, err := openSpool(filepath.Join(config.Directory, "spool"))
	if err != nil {
		return nil, fmt.Errorf("open catch-up spool: %w", err)
	}
	r := &Runner{
		config: config, startedAt: time.Now(), spool: recovered,
		cache:              chunkCache{directory: filepath.Join(config.Directory, "compressed")},
		compressionSlots:   make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerCompressionSlot)),
		decompressionSlots: make(chan struct{}, decompressionSlotCount),
		stateChanged:       make(chan struct{}, 1), spoolChanged: make(chan struct{}, 1),
		core: NewCore(config.Self, float64(config.EgressBytesPerSecond),
			rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
	}
	r.cache.clear()
	config.Endpoint.HandleCalls(transport.ChannelCatchup, r.serveCall)
	return r, nil
}

// SetPeers replaces the candidate sources.
func (r *Runner) SetPeers(peers []peer.Info) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.core.SetPeers(peers)
}

// SetAlivePeers names the candidates to try first when a source is unreachable.
func (r *Runner) SetAlivePeers(names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.core.SetAlivePeers(names)
}

// Progress describes the catch-up in progress. Its Phase is PhaseIdle if there is none.
func (r *Runner) Progress() Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.Progress()
}

// Stats returns the current counters.
func (r *Runner) Stats() Stats {
	r.mutex.Lock()
	snapshotsServed := r.core.snapshotsServed
	r.mutex.Unlock()
	return Stats{
		SnapshotsInstalled: r.snapshotsInstalled.Load(), ServedBytes: r.servedBytes.Load(),
		ReceivedBytes:    r.receivedBytes.Load(),
		CompressedChunks: r.compressedChunks.Load(), RefusedTransfers: r.refusedTransfers.Load(),
		InvalidResponses: r.invalidResponses.Load(), SpoolBytes: r.spool.getState().size,
		SnapshotsServed: snapshotsServed,
	}
}

// Run resumes an interrupted catch-up, then receives and serves until ctx ends.
func (r *Runner) Run(ctx context.Context) (err error) {
	defer func() { err = errors.Join(err, r.spool.close()) }()
	defer r.config.Endpoint.HandleCalls(transport.ChannelCatchup, nil)
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { r.runApplier(ctx) })
	for ctx.Err() == nil {
		if r.installer, err = r.config.Store.OpenInstaller(); err == nil {
			r.driveCore(ctx, &workers)
			break
		}
		r.config.Logger.Error("catch-up cannot start and will be retried", "error", err)
		syncutil.Sleep(ctx, localRetryDelay)
	}
	return nil
}

func (r *Runner) driveCore(ctx context.Context, workers *sync.WaitGroup) {
	resumed := r.describeInstallation()
	r.mutex.Lock()
	r.core.SetInstallation(resumed)
	r.mutex.Unlock()

	results, cancels := make(chan Result), map[uint64]context.CancelFunc{}
	reporter := progressReporter{logger: r.config.Logger}
	for {
		actions, progress := r.advanceCore()
		reporter.logProgress(progress)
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
			interval = idleInterval
			r.unreadableSequence.Store(0)
		}
		select {
		case result := <-results:
			cancels[result.ID]()
			delete(cancels, result.ID)
			r.mutex.Lock()
			r.core.HandleResult(r.getTime(), result)
			r.mutex.Unlock()
		case <-r.stateChanged:
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
	}
}

func (r *Runner) advanceCore() ([]Action, Progress) {
	local := r.readLocalState()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.core.SetLocalState(local)
	return r.core.Advance(r.getTime()), r.core.Progress()
}

func (r *Runner) readLocalState() LocalState {
	// The spool is read first, so a block that moves to the store is never missed.
	spooled, source := r.spool.getState(), r.config.Store
	state := LocalState{Head: source.Head(), Damaged: source.CheckIntegrity() != nil, SpoolFull: spooled.isFull}
	state.History = max(state.Head.History, spooled.history)
	if spooled.history == state.History {
		state.Log = spooled.spans
	}
	if state.Head.History == state.History {
		state.Log = append(state.Log, Span{
			max(source.FirstSequence(), r.unreadableSequence.Load()+1), state.Head.Sequence,
		})
	}
	state.Log = MergeSpans(state.Log)
	return state
}

func (r *Runner) getTime() time.Duration { return time.Since(r.startedAt) }

// progressReporter logs the start, the progress and the end of each catch-up.
type progressReporter struct {
	logger *slog.Logger
	// startedAt is zero while the node is current.
	startedAt, loggedAt time.Time
	receivedBytes       uint64
}

func (p *progressReporter) logProgress(progress Progress) {
	switch now := time.Now(); {
	case progress.Phase == PhaseIdle && p.startedAt.IsZero():
	case progress.Phase == PhaseIdle:
		p.logger.Info("caught up", "duration", now.Sub(p.startedAt).Round(time.Millisecond), "received_bytes",
			p.receivedBytes)
		p.startedAt = time.Time{}
	case p.startedAt.IsZero():
		p.startedAt, p.loggedAt = now, now
		p.logger.Info("catching up")
	case now.Sub(p.loggedAt) >= progressLogInterval:
		p.loggedAt = now
		p.logger.Info("catching up", "phase", progress.Phase, "received_bytes", progress.ReceivedBytes, "total_bytes",
			progress.TotalBytes,
			"bytes_per_second", int64(progress.BytesPerSecond), "time_left", progress.TimeLeft.Round(time.Second),
			"sources", progress.SourceCount)
	}
	p.receivedBytes = progress.ReceivedBytes
}
