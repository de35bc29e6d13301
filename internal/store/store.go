package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/store/blocklog"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/mapped"
)

// DefaultRetention is the default of Options.Retention.
const DefaultRetention = 10 * time.Minute

var (
	// ErrGap reports that blocks between the store's head and a block are missing.
	ErrGap = errors.New("earlier blocks are missing")
	// ErrDiverged reports a block that contradicts the store's hash chain.
	ErrDiverged = errors.New("hash chain diverged")
	// ErrCompacted reports an index or sequence that is no longer retained.
	ErrCompacted = blocklog.ErrCompacted
	// ErrCorrupt is wrapped by every report of damage.
	ErrCorrupt = mapped.ErrCorrupt
	// ErrUnknownVersion reports data that a newer release wrote.
	ErrUnknownVersion = errors.New("unknown store format version")
	// ErrBacklogged reports a block that must be applied again after the next checkpoint is written.
	ErrBacklogged = errors.New("the changes that wait for checkpoints have reached the memory limit")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("store is closed")
)

// Options configures a Store.
type Options struct {
	// Directory belongs to this Store alone.
	Directory string
	// Retention is the least elapsed time that the log covers.
	Retention time.Duration
	// Voter indexes request IDs, and keeps the older checkpoints that AcquireAt
	// needs to reach every index within Retention.
	Voter bool
	// AllowsScope lets Open accept a scoped state.
	AllowsScope bool
	// CheckpointJitter bounds the random delay before a checkpoint is written.
	CheckpointJitter time.Duration
	// IsBehind, if not nil, reports whether the node lacks commits that it should have by now. Checkpoints then pause.
	IsBehind func() bool
	// ValueMemoryLimit bounds the anonymous memory for the values put since the checkpoint. The
	// rest is in temporary files. The default is 320 MiB.
	ValueMemoryLimit int64
	// MemoryLimit, if positive, bounds the memory that the base may expect in the page cache. The host's
	// available memory and the limits of the process's control groups do so anyway.
	MemoryLimit int64
	// HeldPosition is a position that this process has already had in memory. The replay at the start reaches it
	// whatever MemoryLimit is.
	HeldPosition block.Position
	// OnApply is called, in order, once each new position is readable. It must
	// not block, and may only read views and the log.
	OnApply func(block.Position)
	// IsFollowing, if not nil, reports whether this is a voter that does not lead. It must not block.
	IsFollowing func() bool
	// OnDiverge, if not nil, receives the head whenever Apply returns ErrDiverged. It must not block.
	OnDiverge func(head block.Position)
	// OnContradiction, if not nil, replaces OnDiverge for a block of another hash chain, which may be the wrong one.
	OnContradiction func(head block.Position)
	// BeforeReplace, if not nil, is called before the later state of a snapshot or a branch
	// replaces the current one. An error keeps the current one. next is nil if the current
	// one must make room before the snapshot arrives.
	BeforeReplace func(replaced, next *View) error
	// BeforeDiscard, if not nil, is BeforeReplace for a state that was unreadable when it was replaced.
	// It is called once that state is readable. An error keeps its files.
	BeforeDiscard func(replaced, next *View) error
	// HasDiverged, if not nil, reports whether a state at or beyond position is known to contradict the cluster's log.
	HasDiverged func(position block.Position) bool
	// CheckRedundancy fails unless other nodes hold all that is needed of an unreadable state, which is at or beyond
	// minPosition. Only then does a full disk remove its files. If CheckRedundancy is nil, they stay.
	CheckRedundancy func(ctx context.Context, minPosition block.Position) error
	Logger          *slog.Logger

	// beforeWrite lets tests fail or observe each change to the disk.
	beforeWrite func() error
	// afterChanges lets tests panic once a block has changed a generation.
	afterChanges func(*block.Block)
	// freeSpace lets tests replace the file system's free bytes.
	freeSpace func() int64
	// minMemoryLimit lets tests lower the memory that demands a checkpoint.
	minMemoryLimit int64
	// These let tests reach many chunks and layers with little data.
	layout            checkpoint.Layout
	minStackedOpCount int
}

// Store is the replicated state of one node. It is safe for concurrent use.
type Store struct {
	options Options
	disk    disk
	// generation is replaced while holding rebuildMutex, filesMutex and applyMutex.
	generation atomic.Pointer[generation]

	// The mutexes are acquired in this order.
	branchMutex    sync.Mutex // Held while a branch is prepared or installed.
	rebuildMutex   sync.Mutex // Held while the next generation is built.
	extensionMutex sync.Mutex // Held during BuildExtendedView.
	filesMutex     sync.Mutex // Held while the catalog or chunk files change.
	applyMutex     sync.Mutex // Guards the mutable fields of the generation.

	installer    atomic.Pointer[Installer]
	repairSource atomic.Pointer[BlockSource]
	history      history
	streams      streamTable
	refusal      atomic.Pointer[snapshotRefusal]
	leases       checkpointLeases
	sites        siteCache

	// startReadError is constant after Open; see GetStartReadError.
	startReadError error

	// These wake the tasks of Run.
	markApplied, baseChanged, maintenanceDue chan struct{}
	// needsSpace is set from a write to a full disk until Run drops the history.
	needsSpace atomic.Bool
	// wasDiskFull is set from a write to a full disk until Run checks the retained generations.
	wasDiskFull        atomic.Bool
	retainedFilesError atomic.Pointer[error]
	// hurryCount counts the calls of HurryCheckpoints that have not been stopped.
	hurryCount atomic.Int32
	residency  residency
	copying    copyState

	// runningCheckpoint is nil unless one is being written.
	runningCheckpoint atomic.Pointer[checkpointProgress]

	checkpointsWritten, checkpointBytes       atomic.Uint64
	localRepairs, chunkRepairs, scrubbedBytes atomic.Uint64
	checkpointDuration, checkpointCPUTime     atomic.Int64
}

// Open opens or creates the store in options.Directory. Damage does not fail
// it: the store then recovers an earlier state, or CheckIntegrity fails.
func Open(options Options) (*Store, error) {
	options.Retention = cmp.Or(options.Retention, DefaultRetention)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.layout = cmp.Or(options.layout, checkpoint.DefaultLayout)
	s := &Store{
		options:     options,
		disk:        disk{root: options.Directory, beforeWrite: options.beforeWrite, freeSpace: options.freeSpace},
		markApplied: make(chan struct{}, 1), baseChanged: make(chan struct{}, 1),
		maintenanceDue: make(chan struct{}, 1),
	}
	s.history.replaySlot, s.history.stagedLayers.buildSlot = make(chan struct{}, 1), make(chan struct{}, 1)
	recovered, err := s.recoverGeneration()
	if err == nil && recovered.base.Scope != nil && !options.AllowsScope {
		err = errors.Join(ErrScoped, recovered.close())
	}
	if err != nil {
		return nil, fmt.Errorf("open store %s: %w", options.Directory, err)
	}
	s.generation.Store(recovered)
	return s, nil
}

// Close syncs the log and releases the files. Acquired views stay readable.
func (s *Store) Close() error {
	s.filesMutex.Lock()
	defer s.filesMutex.Unlock()
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	if g.isClosed() {
		return nil
	}
	s.residency.releaseCache()
	return errors.Join(g.log.Sync(), g.close())
}

// lockGeneration acquires applyMutex and returns the current generation.
func (s *Store) lockGeneration() *generation {
	s.applyMutex.Lock()
	return s.generation.Load()
}

// useGeneration calls use until no snapshot replaced the generation meanwhile.
func (s *Store) useGeneration(use func(*generation) error) error {
	for {
		g := s.generation.Load()
		err := use(g)
		if !g.isClosed() {
			return err
		}
		if g == s.generation.Load() {
			return ErrClosed
		}
	}
}

// Apply appends a committed block to the log, without fsync, and publishes the
// view after it. It ignores a block at or before the head. It returns ErrGap
// for a block beyond the next one and ErrDiverged for one of another hash
// chain. A failed Apply changes nothing, except that the log may keep a block that returns ErrApplyPanic.
func (s *Store) Apply(committed *block.Block) error {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	var err error
	switch {
	case g.isClosed():
		err = ErrClosed
	case !committed.Follows(g.head):
		err = g.classifyNonSuccessor(committed)
	case g.isSuperseded.Load():
		err = errSuperseded
	default:
		if err = g.checkBlockMemory(committed); err != nil {
			break
		}
		if err = g.applyBlock(committed); err == nil {
			s.requestMaintenance(g) // The goroutine that is woken last runs first, so watchers come after this.
			g.publishView()
			s.notifyApplied(g.head)
		}
		err = g.classifyApplyError(err)
	}
	s.requestSpaceAfter(err)
	if errors.Is(err, ErrDiverged) && !committed.Follows(g.head) && s.options.OnContradiction != nil {
		s.options.OnContradiction(g.head)
	} else if errors.Is(err, ErrDiverged) && s.options.OnDiverge != nil {
		s.options.OnDiverge(g.head)
	}
	if err != nil {
		return fmt.Errorf("apply block %d of history %d (head is %d of history %d): %w",
			committed.Sequence, committed.History, g.head.Sequence, g.head.History, err)
	}
	return nil
}

// DeferNotifications keeps the channel of Changed open until notify is called. Readers still see each block at once,
// but those who wait are woken once for all blocks that the caller applies meanwhile. Calls must not overlap.
func (s *Store) DeferNotifications() (notify func()) {
	g := s.lockGeneration()
	defer s.applyMutex.Unlock()
	g.defersNotifications = true
	return func() {
		s.applyMutex.Lock()
		defer s.applyMutex.Unlock()
		if g.defersNotifications = false; !g.isClosed() { // Its replacement has closed the channel.
			g.publishView()
		}
	}
}

func (s *Store) notifyApplied(position block.Position) {
	if s.options.OnApply != nil {
		s.options.OnApply(position)
	}
}

// Sync makes the applied blocks durable and returns the position that every later start recovers.
func (s *Store) Sync() (position block.Position, err error) {
	err = s.useGeneration(func(g *generation) error {
		position = g.view.Load().position
		if g.isUncommitted() {
			position = block.Origin // A start that can read the kept files removes this generation.
		}
		if err := g.syncLog(); err != nil || !g.hasUnknownCatalog.Load() {
			return err
		}
		return s.changeFiles(g, func() error { return s.restoreCatalog(g) })
	})
	if err != nil {
		return block.Position{}, err
	}
	return position, nil
}

// Acquire returns the newest view. The caller must Release it.
func (s *Store) Acquire() *View {
	view := s.getSharedView()
	if view.health.damage.Load() != nil {
		return view.isolate()
	}
	return view
}

func (s *Store) getSharedView() *View { return s.generation.Load().view.Load() }

// CatchFault is View.CatchFault for a function that outlasts views.
func (s *Store) CatchFault(use func()) error {
	err := mapped.Guard(func() error {
		use()
		return nil
	})
	s.getSharedView().health.reportDamage(err)
	return err
}

// Head returns the position of the newest view.
func (s *Store) Head() block.Position { return s.getSharedView().position }

// HeadStamp returns the Stamp of the block at Head.
func (s *Store) HeadStamp() block.Stamp { return s.getSharedView().stamp }

// Changed returns a channel that is closed when the next view is published.
// Call it before reading the state that it is to watch.
func (s *Store) Changed() <-chan struct{} { return s.getSharedView().replaced }

// WaitIndex blocks until the store has applied index or ctx ends.
func (s *Store) WaitIndex(ctx context.Context, index uint64) error {
	for view := s.Acquire(); view.position.Index < index; view = s.Acquire() {
		if !syncutil.Wait(ctx, view.replaced) {
			return ctx.Err()
		}
	}
	return nil
}

// FirstSequence returns the first sequence in the log, or the next one to be
// applied if the log is empty.
func (s *Store) FirstSequence() uint64 {
	g := s.generation.Load()
	next := g.view.Load().position.Sequence + 1
	if first, ok := g.log.First(); ok {
		return first.Sequence
	}
	return next
}

// ReadBlocks returns consecutive blocks from sequence from; see blocklog.Log.ReadBlocks.
func (s *Store) ReadBlocks(from uint64, maxBytes int) (blocks []*block.Block, err error) {
	err = s.useGeneration(func(g *generation) (err error) {
		blocks, err = g.readBlocks(from, maxBytes)
		return err
	})
	return blocks, err
}

// LogSizeFrom returns the bytes of the retained blocks at or after sequence.
func (s *Store) LogSizeFrom(sequence uint64) int64 { return s.generation.Load().log.SizeFrom(sequence) }

// FindRequest returns the outcome of the transaction with requestKey, if it was applied
// within block.RequestRetention. Only a voter finds any. A miss is reliable only
// while CheckIntegrity returns nil.
func (s *Store) FindRequest(requestKey string) (block.RequestRecord, bool) {
	if requests := s.generation.Load().requests; requests != nil {
		return requests.find(requestKey)
	}
	return block.RequestRecord{}, false
}

// CheckIntegrity returns the first damage detected, or nil. It lasts until Run, RepairChunk
// or a snapshot repairs it. Reads that do not depend on a damaged chunk go on
// meanwhile; View.Err tells whether one did.
func (s *Store) CheckIntegrity() error { return s.getSharedView().Err() }
