package service

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
)

// DefaultReadTimeout is the freshness promise: a connected node has applied any
// commit by then.
const DefaultReadTimeout = 3 * time.Second

// ReadOptions selects the state that a read sees. The zero value selects the
// node's current state.
type ReadOptions struct {
	// MinIndex makes the read wait until the node has applied that index.
	MinIndex uint64
	// Linearizable makes it wait for every write that was acknowledged before.
	Linearizable bool
	// Timeout bounds each of those waits. 0 selects DefaultReadTimeout.
	Timeout time.Duration
	// MaxStaleness, if positive, bounds the staleness of the node.
	MaxStaleness time.Duration
	// Index, if set, selects the state at exactly that index. Only Keys may then
	// be read; the smaller the range, the cheaper the state is to rebuild.
	Index uint64
	Keys  kv.Range
	// Site selects whose state is read.
	Site SiteOption
	// AllowDiverged lets a diverged node answer, unless another option requires something of the state.
	// Without MaxStaleness it also lifts the node's own maximum. Such a node may hold the only copy.
	AllowDiverged bool
}

// ErrDiverged is the result of Node.CheckReady once the cluster's log has contradicted the node's.
var ErrDiverged = errcode.New(errcode.NotReady, apitypes.ReasonDiverged)

// ErrContradicted stands in for ErrDiverged while no leader has decided.
var ErrContradicted = errcode.New(errcode.NotReady,
	"a signed block contradicts the node's log, and no leader has answered which of the two is the cluster's")

// ContradictableNode is a Node that can meet a signed block of another hash chain, with the same indexes as its own.
type ContradictableNode interface {
	// WaitUncontradicted returns a NotReady error if the node still cannot tell which chain is right after timeout.
	WaitUncontradicted(ctx context.Context, timeout time.Duration) error
}

// Freshness says how new a state is.
type Freshness struct {
	Index uint64
	// Staleness bounds how long ago the state was the newest committed one.
	Staleness        time.Duration
	IsStalenessKnown bool
}

// GetFreshness describes the node's current state, ready or not.
func (s *Service) GetFreshness() Freshness {
	staleness, known := s.node.Staleness()
	return Freshness{Index: s.store.Head().Index, Staleness: staleness, IsStalenessKnown: known}
}

// EstimateStaleness returns an estimate from the wall clock, for as long as the
// node has no bound after its start, or only a higher one from before it.
func (s *Service) EstimateStaleness() (estimate time.Duration, isKnown bool) {
	if estimate, isKnown = s.node.EstimateStaleness(); !isKnown {
		return 0, false
	}
	if bound, hasBound := s.node.Staleness(); hasBound && bound <= estimate {
		return 0, false
	}
	return estimate, true
}

// OpenRead returns the state that options select. Unless it has to wait or
// rebuild a past state, it neither locks nor allocates. Its long scans end with ctx.
func (s *Service) OpenRead(ctx context.Context, caller *Caller, options *ReadOptions) (Read, error) {
	read, err := s.openBaseRead(ctx, caller, options)
	if err != nil {
		return Read{}, err
	}
	if err := s.selectSite(&read, options.Site); err != nil {
		read.Release()
		return Read{}, err
	}
	read.ctx = ctx
	return read, nil
}

func (s *Service) openBaseRead(ctx context.Context, caller *Caller, options *ReadOptions) (Read, error) {
	if err := s.node.CheckReady(); err != nil {
		isUnconditional := !options.Linearizable && options.MinIndex|options.Index == 0 && options.MaxStaleness == 0
		mayHaveDiverged := errors.Is(err, ErrDiverged) || errors.Is(err, ErrContradicted)
		if options.AllowDiverged && isUnconditional && mayHaveDiverged {
			return s.openDivergedRead(caller)
		}
		return Read{}, err
	}
	if options.Linearizable || options.MinIndex|options.Index != 0 {
		if err := s.waitForState(ctx, options); err != nil {
			return Read{}, err
		}
	}
	// The bound is taken first: it then holds for any later view too.
	staleness, known := s.node.Staleness()
	view := s.store.Acquire()
	read := Read{Freshness: Freshness{view.Position().Index, staleness, known}, view: view, caller: caller}
	err := caller.checkValid(view, read.Index, &s.logClock)
	if err == nil && s.maxStaleness|options.MaxStaleness != 0 {
		err = read.checkStaleness(options.MaxStaleness, "max_staleness")
		if err == nil && (!options.AllowDiverged || options.MaxStaleness != 0) {
			err = s.checkOwnMaxStaleness(read.Freshness)
		}
	}
	if err == nil && options.MinIndex|options.Index != 0 {
		err = s.checkIndexes(&read, options)
	}
	if err != nil {
		view.Release()
		return Read{}, err
	}
	if options.Index != 0 && options.Index != read.Index {
		view.Release()
		return s.openPastRead(ctx, caller, options.Index, options.Keys)
	}
	return read, nil
}

// CheckRead waits and fails as OpenRead does, for a caller that needs no Read.
func (s *Service) CheckRead(ctx context.Context, caller *Caller, options *ReadOptions) error {
	read, err := s.openBaseRead(ctx, caller, options)
	if err != nil {
		return err
	}
	defer read.Release()
	return read.Err()
}

// openDivergedRead reports an unknown staleness, because the state is not one of the cluster's.
func (s *Service) openDivergedRead(caller *Caller) (Read, error) {
	if err := s.CheckCaller(caller); err != nil {
		return Read{}, err
	}
	view := s.store.Acquire()
	return Read{Freshness: Freshness{Index: view.Position().Index}, view: view, caller: caller}, nil
}

// openPastRead reports an unknown staleness: nothing bounds when index was replaced.
func (s *Service) openPastRead(ctx context.Context, caller *Caller, index uint64, keys kv.Range) (Read, error) {
	view, err := s.store.AcquireAt(ctx, index, keys)
	if err != nil && !s.store.GetScope().ContainsKey(keys.Start) {
		return Read{}, newRangeNotStoredError(keys.Start) // Compacted would suggest that a later index has the keys.
	} else if err != nil {
		return Read{}, convertStoreError(err, index)
	}
	return Read{Freshness: Freshness{Index: index}, view: view, caller: caller}, nil
}

// checkOwnMaxStaleness applies the node's own limit, for which an estimate of the staleness is enough.
// A client's max_staleness needs a proven bound.
func (s *Service) checkOwnMaxStaleness(freshness Freshness) error {
	if !freshness.IsStalenessKnown || freshness.Staleness > s.maxStaleness {
		estimate, isKnown := s.node.EstimateStaleness()
		if isKnown && (!freshness.IsStalenessKnown || estimate < freshness.Staleness) {
			freshness.Staleness, freshness.IsStalenessKnown = estimate, true
		}
	}
	return freshness.checkStaleness(s.maxStaleness, "the node's maximum")
}

func (f *Freshness) checkStaleness(maximum time.Duration, limitName string) error {
	switch {
	case maximum <= 0 || f.IsStalenessKnown && f.Staleness <= maximum:
		return nil
	case f.IsStalenessKnown:
		return errcode.New(errcode.TooStale, "staleness is %v, over %s of %v", f.Staleness.Round(time.Millisecond),
			limitName, maximum)
	default:
		return errcode.New(errcode.TooStale, "staleness is unknown, so it may be over %s of %v", limitName, maximum)
	}
}

func (s *Service) checkIndexes(read *Read, options *ReadOptions) error {
	err := cmp.Or(s.checkHistory(read.view, options.MinIndex), s.checkHistory(read.view, options.Index))
	if err != nil {
		return err
	}
	// A snapshot of another history may have replaced the state since the wait.
	if index := max(options.MinIndex, options.Index); read.Index < index {
		return errcode.New(errcode.IndexNotReached, "applied index is %d, below index %d", read.Index, index)
	}
	return nil
}

func (s *Service) waitForState(ctx context.Context, options *ReadOptions) error {
	timeout := cmp.Or(options.Timeout, DefaultReadTimeout)
	if options.Linearizable {
		if err := s.syncWithLeader(ctx, timeout); err != nil {
			return err
		}
	}
	err := s.waitForIndex(ctx, max(options.MinIndex, options.Index), timeout)
	if node, isContradictable := s.node.(ContradictableNode); isContradictable && err == nil {
		return node.WaitUncontradicted(ctx, timeout)
	}
	return err
}

func (s *Service) waitForIndex(ctx context.Context, index uint64, timeout time.Duration) error {
	if s.store.Head().Index >= index {
		return nil
	}
	ctx, cancel := s.limitWait(ctx, timeout)
	defer cancel()
	if s.store.WaitIndex(ctx, index) == nil {
		return nil
	}
	return s.explainTimeout(index, timeout)
}

func (s *Service) explainTimeout(index uint64, timeout time.Duration) error {
	if s.draining.Err() != nil {
		return errDraining
	}
	return errcode.New(errcode.IndexNotReached, "applied index is %d and did not reach %d within the timeout of %v",
		s.store.Head().Index, index, timeout)
}

// syncWithLeader waits until the store holds every write acknowledged so far.
func (s *Service) syncWithLeader(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	target, err := s.leader.ReadPosition(ctx)
	if err != nil {
		return err
	}
	return s.waitForPosition(ctx, target, timeout)
}

// waitForPosition waits until ctx ends, which is after timeout, for a position that the leader has confirmed.
func (s *Service) waitForPosition(ctx context.Context, target block.Position, timeout time.Duration) error {
	for {
		// Comparing indexes, not sequences, avoids waiting for a heartbeat block.
		changed, head := s.store.Changed(), s.store.Head()
		if head.History > target.History {
			return errcode.New(errcode.NoQuorum, "history %d has replaced the leader's history %d", head.History,
				target.History)
		} else if head.History == target.History && head.Index >= target.Index {
			return nil
		}
		if !syncutil.Wait(ctx, changed) {
			return s.explainTimeout(target.Index, timeout)
		}
	}
}

// restoreListIndexSpan is for how many indexes a restoreList is valid. Within a history its records change only with
// the founding of a cluster, which raises the index by more than this.
const restoreListIndexSpan = 200 * system.IndexesPerHistory

// restoreList caches the system.ListIndexGaps of the state at position.
type restoreList struct {
	position block.Position
	restores []system.Restore
}

// CheckIndex returns HistoryMismatch if the node knows that a restore lost index.
func (s *Service) CheckIndex(index uint64) error {
	view := s.store.Acquire()
	defer view.Release()
	return s.checkHistory(view, index)
}

// IsIndexLost reports whether a restore or a vouch has lost index. A key that a vouch has kept may still have it.
func (r *Read) IsIndexLost(index uint64) bool {
	restores, _ := system.ListIndexGaps(r.view) // Err reports damage.
	return system.CheckIndex(restores, index) != nil
}

// checkHistory fails if index belongs to a history that a restore discarded.
func (s *Service) checkHistory(view *store.View, index uint64) error {
	restores, err := s.listRestores(view)
	if err != nil {
		return err
	}
	return system.CheckIndex(restores, index)
}

// listRestores returns the system.ListIndexGaps of view. The result is shared.
func (s *Service) listRestores(view *store.View) ([]system.Restore, error) {
	position, list := view.Position(), s.restores.Load()
	if list == nil || list.position.History != position.History ||
		position.Index >= list.position.Index+restoreListIndexSpan {
		restores, err := system.ListIndexGaps(view)
		if err = cmp.Or(checkIntact(view), err); err != nil {
			return nil, err
		}
		list = &restoreList{position, restores}
		s.restores.Store(list)
	}
	return list.restores, nil
}

// checkIntact fails if reading view has detected damage.
func checkIntact(view *store.View) error {
	if err := view.Err(); errors.Is(err, errReadEnded) {
		return err
	} else if err != nil {
		return errcode.New(errcode.NotReady, "the local state is damaged and is being repaired: %v", err)
	}
	return nil
}

// convertStoreError gives a code to a failure to read the past at index.
func convertStoreError(err error, index uint64) error {
	if errors.Is(err, store.ErrCompacted) {
		return errcode.New(errcode.Compacted, "index %d is older than the log that this node retains", index)
	}
	return errcode.New(errcode.NotReady, "read the log at index %d: %v", index, err)
}
