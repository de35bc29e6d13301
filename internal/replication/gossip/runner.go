package gossip

import (
	"context"
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/base/priority"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// publishQueueSize holds several seconds of blocks. After an overflow, peers
	// get the dropped blocks from other voters or by catch-up.
	publishQueueSize = 4096
	// deliverRetryInterval paces the retries of a store that fails, as on a full disk.
	deliverRetryInterval = 250 * time.Millisecond
	// The Core's maintenance moves by up to maxTickAdvance toward the ticks of the other periodic tasks, and then stays
	// with them. Waking the process is two fifths of the CPU time of an idle replica.
	maxTickAdvance = maintenanceInterval / 10

	// This fails to compile if a shard does not fit in a datagram.
	_ = uint(transport.MaxDatagramPayload - maxShardSize - maxShardHeaderSize)
)

// Log is the applied log of the local store.
type Log interface {
	Head() block.Position
	ReadBlocks(from uint64, maxBytes int) ([]*block.Block, error)
}

// Verifier checks the signatures of blocks and of proofs.
type Verifier interface {
	block.Verifier
	ProofKey
}

// Config configures a Runner.
type Config struct {
	Self     peer.Info
	Endpoint *transport.Endpoint
	Verifier Verifier
	Log      Log
	// Deliver receives verified blocks on one goroutine, in ascending order and
	// contiguous except after a jump. A failed call is retried.
	Deliver func(*block.Block) error
	// OnContradiction, if not nil, is called repeatedly while the next signed block does not follow head, which
	// may be ahead of the local log. It must not block.
	OnContradiction func(head block.Position)
	// GetSpare, if not nil, is capacity.Meter.GetSpare.
	GetSpare func() capacity.Spare
	// IsPaused, if not nil, is polled for Core.SetPaused. It must not block.
	IsPaused func() bool
	// These fields are those of CoreConfig.
	UplinkBytesPerSecond, MemoryLimit int64
	DisablePush                       bool
	HasDiverged                       func(head block.Position) bool
	Logger                            *slog.Logger
}

// Runner drives a Core with a transport endpoint and the monotonic clock. Its
// methods are safe for concurrent use.
type Runner struct {
	config Config
	clock  *bootclock.Clock

	// mutex guards core, timer, timerDeadline and hardwareTime.
	mutex         sync.Mutex
	core          *Core
	timer         *time.Timer
	timerDeadline time.Duration
	hardwareTime  time.Duration

	// Inputs from Raft and the store, which must not wait for mutex. The next
	// tick reads the atomic ones.
	published chan *block.Block
	applied   atomic.Pointer[block.Position]
	confirmed atomic.Pointer[confirmation]
	isLeader  atomic.Bool

	// Copies of Core state for lock-free reads. The first three are durations.
	appliedAsOf, currentUntil, matchedUntil atomic.Int64
	knownHead, credibleHead, availableHead  atomic.Pointer[block.Position]

	deliverable chan struct{}
}

// NewRunner returns a Runner that handles the gossip channel of config.Endpoint.
func NewRunner(config Config) *Runner {
	r := &Runner{
		config: config, clock: bootclock.New(), timer: time.NewTimer(0),
		published: make(chan *block.Block, publishQueueSize), deliverable: make(chan struct{}, 1),
	}
	r.core = NewCore(CoreConfig{
		Self: config.Self, Applied: config.Log.Head(), OpenBlock: NewBlockOpener(config.Verifier),
		ProofKey: config.Verifier, Secret: cryptorand.Text(),
		GetHardwareTime:      func() time.Duration { return r.hardwareTime },
		Random:               rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		UplinkBytesPerSecond: config.UplinkBytesPerSecond, DisablePush: config.DisablePush, Logger: config.Logger,
		MemoryLimit: config.MemoryLimit, HasDiverged: config.HasDiverged,
	}, 0)
	r.config.Logger = r.core.config.Logger
	r.exportState()
	finishBatch := r.core.FinishBatch
	config.Endpoint.HandleDatagramBatches(transport.ChannelGossip, r.addDatagram, func() { r.updateCore(finishBatch) })
	return r
}

func (r *Runner) addDatagram(from transport.Identity, payload []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.core.AddDatagram(r.readClocks(), peer.Info{Name: from.Name, Role: from.Role, Address: from.Address}, payload)
}

// Run gossips until ctx ends, and then returns nil.
func (r *Runner) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { r.runStoreLoop(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case committed := <-r.published:
			r.updateCore(func(now time.Duration) { r.core.Publish(now, committed) })
		case <-r.timer.C:
			r.runTick()
		}
	}
}

func (r *Runner) runTick() {
	lateness := maintenanceInterval - syncutil.GetTickDelay(maintenanceInterval)
	r.clock.Refresh()
	// A block is published before it is applied. Reading applied first keeps that
	// order, without which the Core would skip the block.
	applied, confirmed := r.applied.Load(), r.confirmed.Swap(nil)
	r.updateCore(func(now time.Duration) {
		for range len(r.published) {
			r.core.Publish(now, <-r.published)
		}
		if confirmed != nil {
			r.core.Confirm(now, confirmed.position, confirmed.asOf)
		}
		if applied != nil {
			r.core.NoteApplied(now, *applied)
		}
		if r.config.GetSpare != nil {
			r.core.NoteSpare(r.config.GetSpare())
		}
		r.core.SetPaused(r.config.IsPaused != nil && r.config.IsPaused())
		r.core.SetLeader(r.isLeader.Load())
		isMaintenanceDue := now >= r.core.maintenanceAt
		if r.core.Tick(now); isMaintenanceDue {
			r.core.maintenanceAt -= min(lateness, maxTickAdvance)
		}
		r.timerDeadline = never
	})
}

// updateCore runs update under the mutex, then acts on the Core's new state.
func (r *Runner) updateCore(update func(now time.Duration)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(r.readClocks())
	if datagrams := r.core.TakeDatagrams(); len(datagrams) > 0 {
		r.config.Endpoint.SendBatch(transport.ChannelGossip, datagrams)
	}
	if deadline := r.core.NextDeadline(); deadline != r.timerDeadline {
		r.timerDeadline = deadline
		r.timer.Reset(deadline - r.clock.ReadTime())
	}
	r.exportState()
	if r.core.hasDiverged && r.core.window.isDiverged() && r.config.OnContradiction != nil {
		r.config.OnContradiction(r.core.window.head)
	}
	if r.core.NextDelivery() != nil {
		syncutil.Notify(r.deliverable)
	}
}

// readClocks returns the now of an event, and prepares CoreConfig.GetHardwareTime for it. It requires mutex.
func (r *Runner) readClocks() time.Duration {
	if r.config.Self.Role == peer.Voter {
		r.hardwareTime = bootclock.ReadHardwareTime()
	}
	return r.clock.ReadTime()
}

// exportState writes only changed values, to keep readers' cache lines valid.
func (r *Runner) exportState() {
	if asOf := int64(r.core.staleness.appliedAsOf); asOf != r.appliedAsOf.Load() {
		r.appliedAsOf.Store(asOf)
	}
	if until := int64(r.core.staleness.getCurrentUntil()); until != r.currentUntil.Load() {
		r.currentUntil.Store(until)
	}
	if until := int64(r.core.staleness.getMatchedUntil()); until != r.matchedUntil.Load() {
		r.matchedUntil.Store(until)
	}
	exportPosition(&r.knownHead, r.core.KnownHead())
	exportPosition(&r.availableHead, r.core.GetAvailableHead())
	if r.config.Self.Role == peer.Voter {
		exportPosition(&r.credibleHead, r.core.GetCredibleHead())
	}
}

func exportPosition(exported *atomic.Pointer[block.Position], current block.Position) {
	if previous := exported.Load(); previous == nil || *previous != current {
		exported.Store(new(current))
	}
}

// runStoreLoop makes every call that may wait for the disk.
func (r *Runner) runStoreLoop(ctx context.Context) {
	timer := time.NewTimer(syncutil.GetTickDelay(deliverRetryInterval))
	r.loadHeadBlock()
	// deliverable is nil after a failure, which leaves the retry to timer.
	for deliverable := r.deliverable; ; {
		select {
		case <-ctx.Done():
			return
		case <-deliverable:
		case <-timer.C:
			timer.Reset(syncutil.GetTickDelay(deliverRetryInterval))
			r.loadHeadBlock()
		}
		if err := r.deliverBlocks(ctx); err == nil {
			deliverable = r.deliverable
		} else if deliverable != nil && ctx.Err() == nil {
			deliverable = nil
			r.config.Logger.Error("cannot deliver a block; retrying", "interval", deliverRetryInterval, "error", err)
		}
	}
}

func (r *Runner) deliverBlocks(ctx context.Context) error {
	priority.BeginUrgentWork()
	defer priority.EndUrgentWork()
	var next *block.Block
	for ctx.Err() == nil {
		r.mutex.Lock()
		if next != nil {
			r.core.NoteDelivered(next)
		}
		next = r.core.NextDelivery()
		r.mutex.Unlock()
		if next == nil {
			break
		}
		if err := r.config.Deliver(next); err != nil {
			return err
		}
	}
	return nil
}

func (r *Runner) loadHeadBlock() {
	r.mutex.Lock()
	head, isNeeded := r.core.NeedsHeadBlock()
	r.mutex.Unlock()
	if !isNeeded {
		return
	}
	// A store that is empty or was installed from a snapshot has no such block.
	if blocks, err := r.config.Log.ReadBlocks(head.Sequence, 1); err == nil && len(blocks) > 0 {
		r.updateCore(func(time.Duration) { r.core.SetHeadBlock(blocks[0]) })
	}
}

// SetPeers replaces the candidates for links. They are hints, and may be dead.
func (r *Runner) SetPeers(peers []peer.Info) {
	peers = slices.Clone(peers)
	r.updateCore(func(time.Duration) { r.core.SetPeers(peers) })
}

// Publish spreads a block that Raft has committed. Call it before the block is
// applied. It never blocks.
func (r *Runner) Publish(committed *block.Block) {
	select {
	case r.published <- committed:
	default:
	}
}

// Confirm records, on the leader, that position was the newest committed state at
// asOf, which must carry a monotonic clock reading. It never blocks.
func (r *Runner) Confirm(position block.Position, asOf time.Time) {
	if converted, isValid := r.clock.ConvertTime(asOf); isValid {
		r.confirmed.Store(&confirmation{position: position, asOf: converted})
	}
}

// SetLeader records whether this voter leads. It never blocks.
func (r *Runner) SetLeader(isLeader bool) { r.isLeader.Store(isLeader) }

// NoteApplied records the position of a view that readers can already acquire.
// It never blocks.
func (r *Runner) NoteApplied(position block.Position) { r.applied.Store(&position) }

// Staleness is Core.Staleness without a lock. The bound holds for every view that
// is acquired after the call.
func (r *Runner) Staleness() (time.Duration, bool) {
	asOf := time.Duration(r.appliedAsOf.Load())
	return computeStaleness(r.clock.ReadTime(), asOf)
}

// IsCurrent is Core.IsCurrent without a lock.
func (r *Runner) IsCurrent() bool {
	return r.clock.ReadTime() < time.Duration(r.currentUntil.Load())
}

// MatchesPeers is IsCurrent, except that the peers' word suffices and staleness may be unknown.
func (r *Runner) MatchesPeers() bool {
	return r.clock.ReadTime() < time.Duration(r.matchedUntil.Load())
}

// KnownHead is Core.KnownHead without a lock.
func (r *Runner) KnownHead() block.Position { return r.includeApplied(*r.knownHead.Load()) }

// GetCredibleHead is Core.GetCredibleHead without a lock. Only a voter may call it.
func (r *Runner) GetCredibleHead() block.Position { return r.includeApplied(*r.credibleHead.Load()) }

func (r *Runner) includeApplied(head block.Position) block.Position {
	if applied := r.applied.Load(); applied != nil {
		return selectNewer(*applied, head)
	}
	return head
}

// DropForeignBlocks is Core.DropForeignBlocks.
func (r *Runner) DropForeignBlocks(known, committed block.Position) {
	r.updateCore(func(now time.Duration) { r.core.DropForeignBlocks(now, known, committed) })
}

// GetAvailableHead is Core.GetAvailableHead without a lock.
func (r *Runner) GetAvailableHead() block.Position {
	return selectNewer(r.KnownHead(), *r.availableHead.Load())
}

// Stats returns a snapshot of the counters and links.
func (r *Runner) Stats() Stats {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.Stats()
}

// GetCounters returns Stats.Counters, without the cost of listing the parents.
func (r *Runner) GetCounters() Counters {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.counters
}
