package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/blocklog"
	"github.com/hulvane/epilog/internal/store/checkpoint"
	"github.com/hulvane/epilog/internal/store/delta"
	"github.com/hulvane/epilog/internal/store/overlay"
	"github.com/hulvane/epilog/internal/store/watch"
)

// generation is one base and the unbroken log after it, in a directory of their
// own. A snapshot or a repair builds the next generation beside the current one.
// AcquireAt builds temporary ones that have no log.
type generation struct {
	// These fields are constant or safe for concurrent use.
	log      *blocklog.Log
	userKeys kv.Range      // The user keys whose changes are applied.
	requests *requestIndex // nil except on a voter.
	health   *health
	view     atomic.Pointer[View]
	// precedingView is the result of Store.AcquirePrecedingView.
	precedingView atomic.Pointer[View]
	liveChunks    atomic.Pointer[chunkSizes]  // The chunks of every checkpoint.
	chunkDamage   atomic.Pointer[chunkDamage] // nil unless the base awaits chunks from peers.
	closed        chan struct{}
	blocks        boundedCache[uint64, *watch.Block]
	fragments     boundedCache[fragmentID, *block.Fragment]
	// oldBlocks holds blocks that were read from the log, for watchers that lag together.
	oldBlocks boundedCache[uint64, *watch.Block]
	// heldBlocks finds those that it has evicted while a watcher still sends them.
	heldBlocks weakCache[uint64, watch.Block]
	// replaySlots bounds the blocks that are being read for it. Thousands of watchers would
	// otherwise each hold one while they wait for the disk or the garbage collector.
	replaySlots chan struct{}
	// summaries outlasts oldBlocks, for watchers that lag far apart.
	summaries boundedCache[uint64, blockSummary]
	hub       *watch.Hub

	// afterChanges is Options.afterChanges.
	afterChanges      func(*block.Block)
	minStackedOpCount int
	// minMemoryLimit is the size of the layers that demands a checkpoint.
	minMemoryLimit int64
	// maxLayerMemory is the size at which the layers of stagings are dropped, and blocks are refused.
	maxLayerMemory int64
	// layerMemoryShare is the same on a replica, and what it would be for a voter.
	layerMemoryShare int64
	// isFollowing is Options.IsFollowing.
	isFollowing func() bool
	// awaitedLayerMemory is what the block after the head needs at once, if checkBlockMemory has refused it.
	awaitedLayerMemory int64
	// isReplayIncomplete is set if the log continues after the head, because it did not fit in memory at the start.
	isReplayIncomplete bool
	// shouldEndReplay, if set, is called before each replayed block.
	shouldEndReplay func(next *block.Block) bool
	// deletedKeyCount estimates the keys of the base that range deletions since the last mark cover.
	deletedKeyCount int64
	// maintenanceWork has been applied since maintainedAt; see Store.requestMaintenance.
	maintenanceWork int
	maintainedAt    time.Time
	// recent is safe for concurrent readers.
	recent recentBlocks
	// markApplied is Store.markApplied.
	markApplied chan struct{}
	// hasUnknownCatalog is set while a failed write may have replaced the catalog on
	// disk. Until restoreCatalog succeeds, the files of both catalogs must stay.
	hasUnknownCatalog atomic.Bool
	// isSuperseded is set once only a snapshot can continue the generation; see Store.supersede.
	isSuperseded atomic.Bool
	shortage     atomic.Pointer[diskShortage]
	// applyPanic is set once a block has panicked; see applyBlock.
	applyPanic atomic.Pointer[error]
	// chunkReadError is the last result of Store.requireReadableBase.
	chunkReadError atomic.Pointer[error]
	// checkpointFailure is nil unless the last attempt to write a checkpoint failed.
	checkpointFailure atomic.Pointer[checkpointFailure]

	// The other fields are guarded by Store.applyMutex. A change to the catalog
	// or base holds Store.filesMutex too, and the catalog's number is constant.
	catalog
	base *checkpoint.Base
	// readHealth is the child of health that views share.
	readHealth *health
	head       block.Position
	headStamp  block.Stamp
	// layers is oldest first. None has operations from both sides of a checkpoint.
	layers []stackedLayer
	// activeLayer is the last layer, or nil if the next operation starts one.
	activeLayer *delta.Layer
	stagings    map[uint64]*staging
	values      delta.Heap
	// isTableChanged is set from a change of the compression table until the next mark.
	isTableChanged bool
	// overlays belongs to the views since the last change of an overlay's record or of the roster.
	overlays *overlay.Cache
	// marks holds the checkpoints that are not written yet, oldest first.
	marks []checkpointMark
	// certificates holds the latest certificates in the log, oldest first.
	certificates []loggedCertificate
	scratch      applyScratch
	// defersNotifications makes each view share the channel of its predecessor; see Store.DeferNotifications.
	defersNotifications bool
}

type stackedLayer struct {
	*delta.Layer
	firstSequence uint64
	// pinnedSnapshot, if not nil, excludes the operations of a block that was rolled back.
	pinnedSnapshot *delta.Snapshot
}

// takeSnapshot returns the operations that views may show.
func (l stackedLayer) takeSnapshot() delta.Snapshot {
	if l.pinnedSnapshot != nil {
		return *l.pinnedSnapshot
	}
	return l.Snapshot()
}

func (g *generation) isClosed() bool {
	select {
	case <-g.closed:
		return true
	default:
		return false
	}
}

func (g *generation) close() error {
	close(g.closed)
	g.values.Seal()
	if g.log == nil {
		return nil
	}
	return g.log.Close()
}

// syncLog treats a removed file or a failed fsync as damage: the kernel may have dropped the
// unwritten pages, so only a new log can be trusted.
func (g *generation) syncLog() error {
	err := errors.Join(g.log.Sync(), g.log.CheckLastSegment())
	if !g.isClosed() {
		g.health.reportDamage(err)
	}
	if g.isSuperseded.Load() {
		return errSuperseded
	}
	return err
}

// readBlocks is Log.ReadBlocks, except that an empty log counts as trimmed up to the head.
func (g *generation) readBlocks(from uint64, maxBytes int) ([]*block.Block, error) {
	head := g.view.Load().position
	blocks, err := g.log.ReadBlocks(from, maxBytes)
	if err == nil && len(blocks) == 0 && from <= head.Sequence {
		err = fmt.Errorf("read block %d: %w", from, ErrCompacted)
	}
	return blocks, err
}

// readBlock returns one block of the log. A sequence beyond the head is ErrGap: the
// catalog can name a certificate whose block recovery has discarded.
func (g *generation) readBlock(sequence uint64) (*block.Block, error) {
	blocks, err := g.readBlocks(sequence, 1)
	if err != nil {
		return nil, err
	} else if len(blocks) == 0 {
		return nil, fmt.Errorf("read block %d: %w", sequence, ErrGap)
	}
	return blocks[0], nil
}

// classifyNonSuccessor returns the result of applying a block that does not follow the head.
func (g *generation) classifyNonSuccessor(offered *block.Block) error {
	switch {
	case offered.History < g.head.History:
		return nil
	case offered.History > g.head.History || offered.Sequence > g.head.Sequence+1:
		return ErrGap
	case offered.Position() == g.head:
		return nil
	case offered.Sequence >= g.head.Sequence:
		return ErrDiverged
	}
	// A block that is trimmed or unreadable cannot be compared.
	if applied, err := g.readBlock(offered.Sequence); err == nil && applied.Position() != offered.Position() {
		return ErrDiverged
	}
	return nil
}

// finishBlock applies what a block has besides operations.
func (g *generation) finishBlock(body *block.Body) {
	if g.requests != nil {
		g.requests.dropExpiredBuckets(g.headStamp.Elapsed)
	}
	if body.Certificate != nil {
		g.addCertificate(loggedCertificate{*body.Certificate, g.head.Sequence})
	}
	if body.Checkpoint {
		g.markCheckpoint(body.IsFullCheckpoint)
	}
}

func (g *generation) markCheckpoint(isFull bool) {
	g.marks = append(g.marks,
		checkpointMark{position: g.head, stamp: g.headStamp, appliedAt: time.Now(), isFull: isFull})
	syncutil.Notify(g.markApplied)
	g.activeLayer, g.isTableChanged, g.deletedKeyCount = nil, false, 0
	g.values.Seal()
}

func (g *generation) getActiveLayer() *delta.Layer {
	if g.activeLayer == nil {
		g.activeLayer = delta.NewLayer()
		g.layers = append(g.layers, stackedLayer{Layer: g.activeLayer, firstSequence: g.head.Sequence})
	}
	return g.activeLayer
}

func (g *generation) measureLayerMemory() (size int64) {
	for _, layer := range g.layers {
		size += layer.MemorySize()
	}
	return size
}

func (g *generation) publishView() {
	view := &View{
		position: g.head, stamp: g.headStamp, base: g.base, health: g.readHealth, overlays: g.overlays,
		layers: make([]viewLayer, len(g.layers)),
	}
	if g.defersNotifications {
		view.replaced = g.view.Load().replaced
	} else {
		view.replaced = make(chan struct{})
	}
	for i, layer := range g.layers {
		view.layers[len(g.layers)-1-i] = viewLayer{layer.takeSnapshot(), layer.firstSequence}
	}
	if previous := g.view.Swap(view); previous != nil {
		if !g.defersNotifications {
			close(previous.replaced)
		}
		g.retainPrecedingView(previous, view)
	}
}
