package node

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store"
)

const (
	// caughtUpFileName holds a position at which the node was current. Since version 2
	// a later position follows, and the wall time at which that was last confirmed.
	caughtUpFileName = "caught-up"
	// caughtUpInterval bounds how much a crash adds to the estimate of staleness.
	caughtUpInterval  = 10 * time.Second
	readinessInterval = 50 * time.Millisecond
)

var errCatchingUp = errcode.New(errcode.NotReady,
	"the node has not caught up with its peers since it started, or no leader has confirmed that")

// CheckReady returns a NotReady error while the node must not answer reads.
func (n *Node) CheckReady() error {
	if n.divergence.hasDiverged(n.store) {
		return service.ErrDiverged
	}
	if !n.checkCaughtUp() {
		if cause := n.connectivity.GetCause(); cause != "" {
			return errcode.New(errcode.NotReady, "the node has not caught up, because no peer is reachable: %s", cause)
		}
		return errCatchingUp
	}
	// A damaged chunk fails only the reads that need it.
	if err := n.store.Acquire().Err(); err != nil {
		return errcode.New(errcode.NotReady, "the node is repairing its data: %v", err)
	}
	return nil
}

// Staleness returns an upper bound on how long ago any view that is acquired
// after the call was the newest committed state.
func (n *Node) Staleness() (bound time.Duration, isKnown bool) { return n.gossip.Staleness() }

func (n *Node) checkCaughtUp() bool {
	if n.hasCaughtUp.Load() {
		return true
	}
	// Before the first leader's records, the state has no tokens and no roster.
	isCurrent := (n.config.ServeStaleOnStart && n.gossip.MatchesPeers() ||
		n.gossip.IsCurrent() && n.isConfirmedSinceStart()) && n.peerRegistry.GetLeader().Name != ""
	if !isCurrent {
		return false
	}
	if _, isKnown := n.Staleness(); !isKnown {
		// Cut-off peers can prove no bound, so a node without a record needs an estimate.
		view := n.store.Acquire()
		defer view.Release()
		n.estimateBasis.CompareAndSwap(nil, buildEstimateBasis(view))
	}
	n.hasCaughtUp.Store(true)
	return true
}

// isConfirmedSinceStart reports whether the store has every commit from before the start. A voter that
// has no leader also makes the staleness known, but only with an older confirmation.
func (n *Node) isConfirmedSinceStart() bool {
	uptime := time.Since(n.startTime)
	staleness, isKnown := n.Staleness()
	return isKnown && staleness <= uptime
}

// estimateBasis states that position was the newest committed state at the wall time confirmedAt, which
// precedes the monotonic time observedAt.
type estimateBasis struct {
	position                block.Position
	confirmedAt, observedAt time.Time
}

// EstimateStaleness returns how long ago the state was last confirmed. It is no bound, because
// only the wall clock runs while the node is down, and cut-off peers can prove no time.
func (n *Node) EstimateStaleness() (estimate time.Duration, isKnown bool) {
	basis := n.refreshEstimateBasis()
	if basis == nil {
		return 0, false
	}
	if estimate = time.Since(basis.confirmedAt); estimate < 0 { // A host without a hardware clock starts in the past.
		return 0, false
	}
	return max(estimate, time.Since(basis.observedAt)), true
}

// refreshEstimateBasis returns the basis for the store's current state, or nil.
func (n *Node) refreshEstimateBasis() *estimateBasis {
	basis := n.estimateBasis.Load()
	if basis == nil {
		return nil
	}
	view := n.store.Acquire()
	defer view.Release()
	current := buildEstimateBasis(view)
	isNewer := current.confirmedAt.After(basis.confirmedAt) && !current.confirmedAt.After(current.observedAt)
	if order := current.position.Compare(basis.position); order < 0 || order > 0 && isNewer {
		n.estimateBasis.CompareAndSwap(basis, current)
		return current
	}
	return basis
}

// buildEstimateBasis uses the leader's time of the last block.
func buildEstimateBasis(view *store.View) *estimateBasis {
	return &estimateBasis{position: view.Position(), confirmedAt: time.Unix(0, view.Time()), observedAt: time.Now()}
}

// recordCatchUp notices that the node has caught up even if nothing reads from it,
// and from then on keeps caughtUpFileName up to date.
func (n *Node) recordCatchUp(ctx context.Context) error {
	for !n.checkCaughtUp() {
		if !syncutil.Sleep(ctx, readinessInterval) {
			return nil
		}
		if n.isCaughtUpRecordPending {
			n.loadCaughtUpRecord()
		}
	}
	completePosition := n.store.Head()
	n.config.Logger.Info("node is ready", "index", completePosition.Index, "elapsed", time.Since(n.startTime))
	save := func(context.Context) error { return n.saveCaughtUpRecord(completePosition) }
	err := n.repeatTask("record that the state is complete", caughtUpInterval, save)(ctx)
	_ = save(ctx) // A failure leaves the previous record, which only raises the estimate.
	return err
}

func (n *Node) saveCaughtUpRecord(completePosition block.Position) error {
	// The time is taken first: it then holds for the later position too.
	now := time.Now()
	staleness, isKnown := n.Staleness()
	confirmedAt := now.Add(-staleness)
	if !isKnown {
		basis := n.refreshEstimateBasis()
		if basis == nil {
			return nil
		}
		confirmedAt = basis.confirmedAt
	}
	position, err := n.store.Sync()
	if err != nil {
		return err
	}
	encoded := block.AppendPosition(block.AppendPosition(nil, completePosition), position)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(confirmedAt.UnixNano()))
	return fsutil.WriteFileAtomic(filepath.Join(n.config.DataDirectory, caughtUpFileName), encoded, 0o600)
}

// loadCaughtUpRecord accepts the local state only if it is complete. An interrupted
// first replay of the log leaves a state that is consistent but nearly empty.
func (n *Node) loadCaughtUpRecord() {
	encoded, err := os.ReadFile(filepath.Join(n.config.DataDirectory, caughtUpFileName))
	if n.isCaughtUpRecordPending = fsutil.IsTransient(err) || n.store.IsProvisional(); n.isCaughtUpRecordPending {
		return
	}
	reader := wire.NewReader(encoded)
	completePosition := block.ReadPosition(reader)
	view := n.store.Acquire()
	defer view.Release()
	if err != nil || reader.Err() != nil || view.Position().Compare(completePosition) < 0 {
		return
	}
	confirmedPosition, confirmedAt := block.ReadPosition(reader), int64(reader.Uint64())
	if reader.Finish() != nil || view.Position().Compare(confirmedPosition) < 0 {
		confirmedAt = view.Time() // The leader's time of the last block is the next best.
	}
	n.estimateBasis.Store(&estimateBasis{
		position: view.Position(), confirmedAt: time.Unix(0, confirmedAt), observedAt: n.startTime,
	})
	if n.config.ServeStaleOnStart {
		n.hasCaughtUp.Store(true)
	}
}
