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
	caughtUpInterval = 10 * time.Second
	// caughtUpCheckInterval is how soon the record follows a catch-up that gains more than caughtUpInterval.
	caughtUpCheckInterval = 250 * time.Millisecond
	readinessInterval     = 50 * time.Millisecond
)

var errCatchingUp = errcode.New(errcode.NotReady,
	"the node has not caught up with its peers since it started, or no leader has confirmed that")

// CheckReady returns a NotReady error while the node must not answer reads.
func (s *localState) CheckReady() error {
	if s.divergence.hasDiverged(s.store) {
		return service.ErrDiverged
	} else if s.isContradictionOverdue() {
		return service.ErrContradicted
	}
	if !s.checkCaughtUp() {
		if cause := s.feed.describeUnreachability(); cause != "" {
			return errcode.New(errcode.NotReady, "the node has not caught up, because %s", cause)
		}
		return errCatchingUp
	}
	if s.lacksSite.Load() {
		return errSiteUnknown
	}
	// A damaged chunk fails only the reads that need it.
	if err := s.store.Acquire().Err(); err != nil {
		return errcode.New(errcode.NotReady, "the node is repairing its data: %v", err)
	}
	return nil
}

func (s *localState) checkCaughtUp() bool {
	if s.hasCaughtUp.Load() {
		return true
	}
	if !s.feed.isCurrent() {
		return false
	}
	if !s.checkBoundSupersedesEstimate() {
		// Cut-off peers can prove no recent bound, so a node without a record needs an estimate.
		view := s.store.Acquire()
		defer view.Release()
		s.estimateBasis.CompareAndSwap(nil, buildEstimateBasis(view))
	}
	s.hasCaughtUp.Store(true)
	return true
}

// isConfirmedSinceStart reports whether the store has every commit from before the start. A voter that
// has no leader also makes the staleness known, but only with an older confirmation.
func (s *localState) isConfirmedSinceStart() bool {
	uptime := time.Since(s.startTime)
	staleness, isKnown := s.feed.Staleness()
	return isKnown && staleness <= uptime
}

// checkBoundSupersedesEstimate reports whether the feed's bound is the only measure of staleness. A bound from
// before the start is not: it may come from a voter that was isolated long before this node's state was confirmed.
// The decision is permanent, because the drift margin or a suspend can later raise the bound above the uptime,
// and a slow wall clock must never lower the staleness of a node that has been confirmed while it ran.
func (s *localState) checkBoundSupersedesEstimate() bool {
	if !s.wasConfirmedWhileRunning.Load() {
		if !s.isConfirmedSinceStart() {
			return false
		}
		s.wasConfirmedWhileRunning.Store(true)
	}
	_, isKnown := s.feed.Staleness()
	return isKnown
}

// estimateBasis states that position was the newest committed state at the wall time confirmedAt, which
// precedes the monotonic time observedAt.
type estimateBasis struct {
	position                block.Position
	confirmedAt, observedAt time.Time
}

// EstimateStaleness returns how long ago the state was last confirmed. It is no bound, because
// only the wall clock runs while the node is down, and cut-off peers can prove no time.
// It is unknown once a bound supersedes it.
func (s *localState) EstimateStaleness() (estimate time.Duration, isKnown bool) {
	if s.checkBoundSupersedesEstimate() {
		return 0, false
	}
	basis := s.refreshEstimateBasis()
	if basis == nil {
		return 0, false
	}
	if estimate = time.Since(basis.confirmedAt); estimate < 0 { // A host without a hardware clock starts in the past.
		return 0, false
	}
	return max(estimate, time.Since(basis.observedAt)), true
}

// refreshEstimateBasis returns the basis for the store's current state, or nil.
func (s *localState) refreshEstimateBasis() *estimateBasis {
	basis := s.estimateBasis.Load()
	if basis == nil {
		return nil
	}
	view := s.store.Acquire()
	defer view.Release()
	current := buildEstimateBasis(view)
	isNewer := current.confirmedAt.After(basis.confirmedAt) && !current.confirmedAt.After(current.observedAt)
	if order := current.position.Compare(basis.position); order < 0 || order > 0 && isNewer {
		s.estimateBasis.CompareAndSwap(basis, current)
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
func (s *localState) recordCatchUp(ctx context.Context) error {
	for !s.checkCaughtUp() {
		// A read may have found the node ready just before it stops. Its next start still needs the record.
		if !syncutil.Sleep(ctx, readinessInterval) && !s.hasCaughtUp.Load() {
			return nil
		}
		if s.isCaughtUpRecordPending {
			s.loadCaughtUpRecord()
		}
	}
	completePosition := s.store.Head()
	s.config.Logger.Info("node is ready", "index", completePosition.Index, "elapsed", time.Since(s.startTime))
	var savedAt, savedConfirmedAt time.Time
	var saveErr error
	// A start cannot take the age of later blocks from their times, which may be ahead of this node's clock.
	// So the record must follow a catch-up at once, or a crash would bring back the age from before it.
	saveIfDue := func(context.Context) error {
		confirmedAt, _ := s.findConfirmationTime()
		if time.Since(savedAt) >= caughtUpInterval || confirmedAt.Sub(savedConfirmedAt) >= caughtUpInterval {
			savedAt, savedConfirmedAt = time.Now(), confirmedAt
			saveErr = s.saveCaughtUpRecord(completePosition)
		}
		return saveErr
	}
	err := s.repeatTask("record that the state is complete", caughtUpCheckInterval, saveIfDue)(ctx)
	_ = s.saveCaughtUpRecord(completePosition) // A failure leaves the previous record, which only raises the estimate.
	return err
}

// findConfirmationTime returns the latest wall time at which the store's state is known to have been the newest.
func (s *localState) findConfirmationTime() (confirmedAt time.Time, isKnown bool) {
	now := time.Now()
	if staleness, hasBound := s.feed.Staleness(); hasBound {
		if estimate, hasEstimate := s.EstimateStaleness(); hasEstimate {
			staleness = min(staleness, estimate)
		}
		return now.Add(-staleness), true
	}
	if basis := s.refreshEstimateBasis(); basis != nil {
		return basis.confirmedAt, true
	}
	return time.Time{}, false
}

func (s *localState) saveCaughtUpRecord(completePosition block.Position) error {
	// The time is taken first: it then holds for the later position too.
	confirmedAt, isKnown := s.findConfirmationTime()
	if !isKnown {
		return nil
	}
	position, err := s.store.Sync()
	if err != nil {
		return err
	}
	encoded := block.AppendPosition(block.AppendPosition(nil, completePosition), position)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(confirmedAt.UnixNano()))
	return fsutil.WriteFileAtomic(filepath.Join(s.config.DataDirectory, caughtUpFileName), encoded, 0o600)
}

// loadCaughtUpRecord accepts the local state only if it is complete. An interrupted
// first replay of the log leaves a state that is consistent but nearly empty.
func (s *localState) loadCaughtUpRecord() {
	encoded, err := os.ReadFile(filepath.Join(s.config.DataDirectory, caughtUpFileName))
	if s.isCaughtUpRecordPending = fsutil.IsTransient(err) || s.store.IsProvisional(); s.isCaughtUpRecordPending {
		return
	}
	reader := wire.NewReader(encoded)
	completePosition := block.ReadPosition(reader)
	view := s.store.Acquire()
	defer view.Release()
	if err != nil || reader.Err() != nil || view.Position().Compare(completePosition) < 0 {
		return
	}
	confirmedPosition, confirmedAt := block.ReadPosition(reader), int64(reader.Uint64())
	if reader.Finish() != nil || view.Position().Compare(confirmedPosition) < 0 {
		confirmedAt = view.Time() // The leader's time of the last block is the next best.
	}
	s.estimateBasis.Store(&estimateBasis{
		position: view.Position(), confirmedAt: time.Unix(0, confirmedAt), observedAt: s.startTime,
	})
	// The node has served the rest of its log before, so its reads would go backward.
	if s.config.ServeStaleOnStart && !s.store.IsReplayIncomplete() {
		s.hasCaughtUp.Store(true)
	}
}
