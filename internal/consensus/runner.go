package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/secure"
)

// Store is the state machine that committed blocks are applied to. Gossip and
// catch-up may advance it too.
type Store interface {
	// Apply ignores a block that the store already has.
	Apply(*block.Block) error
	// Sync makes the store durable up to the returned position.
	Sync() (block.Position, error)
	Head() block.Position
	// HeadStamp returns the Stamp of the block at Head.
	HeadStamp() block.Stamp
	// Changed returns a channel that is closed when Head next changes.
	Changed() <-chan struct{}
	// A voter does not lead while CheckIntegrity fails. CheckCheckpoints sets StoreState.IsImpaired.
	CheckIntegrity() error
	CheckCheckpoints() error
	// IsLowOnSpace returns StoreState.IsLowOnSpace.
	IsLowOnSpace() bool
	// ReportWriteError receives each failure to write the Raft log or to apply a block, which may be a full disk.
	ReportWriteError(error)
	// GetKnownHead returns StoreState.KnownHead.
	GetKnownHead() block.Position
	// PrepareBranch durably writes the first state of a branch, on a majority of the voters.
	PrepareBranch(context.Context, *BranchRequest) (Branch, error)
	// InstallBranch switches to the prepared branch, if it has the given history.
	InstallBranch(ctx context.Context, history uint64) error
}

// Config configures a Runner. The callbacks are required. They run in order on
// one goroutine, with no lock held, and must not block.
type Config struct {
	Name  string
	Paths Paths
	// InitialMembers is as in CoreConfig.
	InitialMembers []Member
	// Endpoint must stay open until Run has returned.
	Endpoint        Endpoint
	Store           Store
	PreferredRegion string
	// Attachments may be nil.
	Attachments Attachments
	// OnCommit receives each committed block before it is applied.
	OnCommit func(*block.Block)
	// OnConfirm reports that nothing beyond position was committed at asOf.
	OnConfirm func(position block.Position, asOf time.Time)
	// OnLeadership reports true, at most once per term, when the store has applied
	// all earlier terms, and false when that leadership ends.
	OnLeadership func(term uint64, leading bool)
	// OnLogIncomplete, which may be nil, is called for Event.IsLogIncomplete.
	OnLogIncomplete func()
	// BeforeDiscard, which may be nil, receives ListLogBlocks before a vouch or a restore removes entries of the Raft
	// log. It may block, and is called again until it succeeds.
	BeforeDiscard func([]*block.Block) error
	// ListRecordedMembers, which may be nil, returns the argument of Core.ReportRecordedMembers. It may block.
	ListRecordedMembers func() ([]Member, error)
	// IsRevoked, which may be nil, is asked for each request to join.
	// Endpoint ends a revoked session only seconds later.
	IsRevoked func(transport.Identity) bool
	// FindAddresses returns the consensus address for each Member.Address, or an invalid
	// one while it is unknown. It is required, has its own goroutine, and must not block.
	FindAddresses func(configured []string) []netip.AddrPort
	// FindMovedVoter, which may be nil, reports whether a voter has left its Member.Address. Messages then go to,
	// and are accepted from, the returned address only, which may be invalid. It must not block.
	FindMovedVoter func(name string) (address netip.AddrPort, hasMoved bool)
	// IsMoveUnconfirmed, which may be nil, reports whether this voter has left loggedAddress, its Member.Address,
	// without an operator's confirmation. It must not block.
	IsMoveUnconfirmed func(loggedAddress string) bool
	// HasLargeStaging, which may be nil, returns the argument of Core.ReportLargeStaging. It must not block.
	HasLargeStaging func() bool
	// Logger may be nil.
	Logger *slog.Logger
	// StoreReadError is the I/O error for which Store has started empty, or nil.
	StoreReadError error
}

// Runner runs a Core on a real network and disk. It is safe for concurrent use.
type Runner struct {
	config    Config
	logger    *slog.Logger
	startTime time.Time
	network   *network
	disk      *disk
	// diskLogMutex guards disk.log, which only runDisk changes.
	diskLogMutex sync.Mutex
	// isLogUnread is set if an I/O error kept the start from reading the Raft log.
	isLogUnread bool

	// Core bounds the queues: see isBacklogged.
	writes        *workQueue[Write]
	blocks        *workQueue[*block.Block]
	branches      *workQueue[*BranchRequest]
	effectsSignal signal
	syncSignal    signal
	// stopped is closed when Run no longer dispatches effects.
	stopped chan struct{}
	// failure receives the Core's only Failure.
	failure chan error

	// mutex guards the fields below. No I/O or callback runs under it.
	mutex sync.Mutex
	core  *Core
	store storeTracker
	// reads holds the callers of ReadPosition by their round.
	reads map[uint64]*pendingRead
}

// NewRunner opens the Raft directory, which stays locked until Run returns or
// Close is called.
func NewRunner(config Config) (*Runner, error) {
	if config.Paths.Directory == "" || config.Paths.Witness == "" {
		return nil, fmt.Errorf("consensus requires Directory and Witness in Paths, got %+v", config.Paths)
	}
	opened, state, err := openDisk(config.Paths)
	if err != nil {
		return nil, fmt.Errorf("open Raft directory: %w", err)
	}
	if err := checkVouchedFiles(state, config.StoreReadError); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	core, err := NewCore(CoreConfig{
		Name: config.Name, InitialMembers: config.InitialMembers, PreferredRegion: config.PreferredRegion,
		Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: config.Logger,
		Attachments: config.Attachments,
	}, state, config.Store.Head(), 0)
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	r := &Runner{
		config: config, logger: core.logger, startTime: time.Now(), disk: opened, core: core,
		network: newNetwork(config.Endpoint, config.FindMovedVoter, core.logger),
		writes:  newWorkQueue[Write](), blocks: newWorkQueue[*block.Block](),
		branches:      newWorkQueue[*BranchRequest](),
		effectsSignal: newSignal(), syncSignal: newSignal(),
		stopped: make(chan struct{}), failure: make(chan error, 1),
		isLogUnread: isFailedCall(state.Damage),
		reads:       map[uint64]*pendingRead{}, store: storeTracker{head: core.startHead},
	}
	r.syncStore()
	return r, nil
}

// checkVouchedFiles fails if a read error hides a part of a vouched disk. That part may
// be the only copy of acknowledged writes, which the new history would replace.
func checkVouchedFiles(state DiskState, storeReadError error) error {
	err := storeReadError
	if isFailedCall(state.Damage) {
		err = state.Damage
	}
	if err == nil || state.Witness.Permission != PermissionVouched {
		return nil
	}
	return fmt.Errorf("read the files of a vouched voter: %w; if the error lasts, move that file out of the data "+
		"directory, which loses the writes that only this voter holds in it and after it", err)
}

// Close releases the files of a Runner whose Run was never called.
func (r *Runner) Close() error { return r.disk.Close() }

// Run takes part in the cluster until ctx is cancelled, when a leader first transfers
// its leadership, or until an internal error.
func (r *Runner) Run(ctx context.Context) error {
	r.mutex.Lock()
	r.startTime = time.Now().Add(-r.core.now) // Time before Run counts toward no timeout.
	r.mutex.Unlock()
	r.reportOwnAddress(r.Status().Members)
	r.config.Endpoint.HandleDatagrams(transport.ChannelRaft, r.receivePayload)
	r.config.Endpoint.HandleMessages(transport.ChannelRaft, r.receivePayload)

	workerContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var workers sync.WaitGroup
	for _, runLoop := range []func(context.Context){
		r.runCore, r.runDisk, r.runApply, r.runStoreSync, r.runBranch, r.followAddresses,
	} {
		workers.Go(func() { runLoop(workerContext) })
	}
	var err error
	select {
	case <-ctx.Done():
		r.TransferBeforeShutdown(workerContext)
	case err = <-r.failure:
	}
	cancel()
	workers.Wait()
	return errors.Join(err, r.disk.Close())
}

// TransferBeforeShutdown lets a large transaction commit, gives up the leadership for good, and waits for a successor.
// Run calls it when its context ends. A caller that calls it earlier can go on serving its clients meanwhile.
func (r *Runner) TransferBeforeShutdown(ctx context.Context) {
	r.WaitForStaging(ctx)
	var isTransferring bool
	r.updateCore(func(now time.Duration) { isTransferring = r.core.BeginShutdown(now) })
	if !isTransferring {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if _, err := r.waitForSuccessor(ctx); err != nil {
		r.logger.Info("stopping without a known successor", "error", err)
	}
}

// updateCore passes input to the Core and schedules the dispatch of its effects.
func (r *Runner) updateCore(update func(now time.Duration)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(time.Since(r.startTime))
	r.effectsSignal.notify()
}

func (r *Runner) receivePayload(from transport.Identity, payload []byte) {
	select {
	case <-r.stopped:
		return
	default:
	}
	if from.Role != peer.Voter || r.config.IsRevoked != nil && isJoinRequest(payload) && r.config.IsRevoked(from) {
		r.updateCore(func(time.Duration) { r.core.stats.RejectedMessages++ })
		return
	}
	if address, hasMoved := r.network.findMovedVoter(from.Name); hasMoved && address != from.Address {
		return
	}
	r.network.recordSource(from)
	var err error
	version, _ := r.config.Endpoint.GetPeerVersion(from.Name)
	r.updateCore(func(now time.Duration) {
		r.core.ReportPeerFormat(from.Name, version < secure.LogFormat3Version)
		err = r.core.Receive(now, from.Name, payload)
	})
	if err != nil {
		r.logger.Debug("consensus message rejected", "error", err)
	}
}

func (r *Runner) runCore(ctx context.Context) {
	defer close(r.stopped)
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			r.dispatchEffects() // Reports the end of the leadership.
			return
		case <-ticker.C:
			r.tickCore()
		case <-r.effectsSignal:
			r.dispatchEffects()
		}
	}
}

func (r *Runner) tickCore() {
	cpuTime := bootclock.ReadProcessCPUTime()
	hasLargeStaging := r.config.HasLargeStaging != nil && r.config.HasLargeStaging()
	r.updateCore(func(now time.Duration) {
		r.core.ReportCPUTime(cpuTime)
		r.core.ReportLargeStaging(now, hasLargeStaging)
		r.core.Tick(now)
	})
}

func (r *Runner) dispatchEffects() {
	r.mutex.Lock()
	effects := r.core.TakeEffects()
	r.mutex.Unlock()

	r.writes.pushItems(effects.Writes...)
	for _, event := range effects.Events {
		switch {
		case event.Committed != nil:
			r.config.OnCommit(event.Committed)
			r.blocks.pushItems(event.Committed)
		case event.IsLogIncomplete:
			if r.config.OnLogIncomplete != nil {
				r.config.OnLogIncomplete()
			}
		case event.Branch != nil:
			r.branches.pushItems(event.Branch)
		case event.Confirmation != nil:
			r.config.OnConfirm(event.Confirmation.Position, r.startTime.Add(event.Confirmation.AsOf))
			r.completeReads(event)
		default:
			r.config.OnLeadership(event.Leadership.Term, event.Leadership.Leading)
			r.completeReads(event)
		}
	}
	for _, message := range effects.Messages {
		r.network.sendMessage(message)
	}
	if effects.SyncStore {
		r.syncSignal.notify()
	}
	if effects.Failure != nil {
		r.failure <- effects.Failure
	}
}

// Status returns the voter's view of the cluster.
func (r *Runner) Status() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.Status()
}

// EncodeHistoryNotice returns a payload that stops a voter of a lower history, or one that is no
// longer a member. It holds the whole member list, so it is harmless to a member.
func (r *Runner) EncodeHistoryNotice() []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return encodeProbe(&probe{isResponse: true, configuration: r.core.newest}) // Nobody answers a response.
}

// ReportWriteShares is Core.ReportWriteShares.
func (r *Runner) ReportWriteShares(shares WriteShares) {
	r.updateCore(func(time.Duration) { r.core.ReportWriteShares(shares) })
}

// Stats returns the counters and gauges.
func (r *Runner) Stats() Stats {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.core.Stats()
}
