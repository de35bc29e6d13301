package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/archive/objectstore"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store"
)

// ErrNotArchived reports a state or a range that the archive does not have.
var ErrNotArchived = errors.New("not in the archive")

// UnreachableError is the ErrNotArchived for a target in or after a gap, or beyond the archive's end.
type UnreachableError struct {
	Target Target
	// Last is the newest state before Target that can be rebuilt.
	Last Point
}

func (e *UnreachableError) Error() string {
	return fmt.Sprintf("%v is %v: the last state before it is index %d, as of %s; select that index", e.Target,
		ErrNotArchived, e.Last.Index, formatTime(e.Last.Time))
}

func (*UnreachableError) Unwrap() error { return ErrNotArchived }

// Target selects a state: the one at Index, or else the last before Time. The zero Target selects the
// end of the archived log.
type Target struct {
	Index uint64
	Time  time.Time
}

func (t Target) String() string {
	switch {
	case t.Index != 0:
		return fmt.Sprint("index ", t.Index)
	case !t.Time.IsZero():
		return formatTime(t.Time)
	default:
		return "the newest state"
	}
}

func formatTime(instant time.Time) string {
	return instant.UTC().Format("2006-01-02T15:04:05.999Z07:00")
}

// isPassedAt reports whether a state with index and wallTime has more than the target.
func (t Target) isPassedAt(index uint64, wallTime int64) bool {
	if t.Index != 0 {
		return index > t.Index
	}
	return !t.Time.IsZero() && !time.Unix(0, wallTime).Before(t.Time)
}

// isReachedAt reports whether a log that ends at index and wallTime has all of the target.
func (t Target) isReachedAt(index uint64, wallTime int64) bool {
	return t.Index != 0 && index == t.Index || t.isPassedAt(index, wallTime)
}

// planReplay returns the last checkpoint before target, and the segments that lead from there to target.
// It reads only headers, so a target in a gap fails before any download.
func (a *Archive) planReplay(ctx context.Context, target Target) (base object, chain []*segmentInfo, err error) {
	checkpoints, err := a.listObjects(ctx, kindCheckpoint, block.Position{})
	if err != nil {
		return base, nil, err
	} else if len(checkpoints) == 0 {
		return base, nil, fmt.Errorf("%v is %w: %s has no checkpoint", target, ErrNotArchived, a.location)
	}
	oldest := checkpoints[0]
	if base, err = a.findBase(ctx, checkpoints, target); err != nil {
		return base, nil, err
	} else if base.kind == "" {
		return base, nil, fmt.Errorf("%v is %w, whose oldest state is index %d, as of %s", target, ErrNotArchived,
			oldest.position.Index, formatTime(time.Unix(0, oldest.time)))
	}
	if err := a.checkEarlierSegments(ctx, checkpoints, base, target); err != nil {
		return base, nil, err
	}
	if chain, err = a.findChain(ctx, base, target); err == nil && !target.Time.IsZero() && len(chain) > 0 {
		err = a.checkLaterSegments(ctx, checkpoints, chain[len(chain)-1].last, target)
	}
	return base, chain, err
}

// findChain returns the segments that lead from base to target.
//
// A listing that is concurrent with two writes can miss the first and have the second. So a segment counts as missing
// only if the chain ends before it in two consecutive listings. The newest state need only reach the first one's end.
func (a *Archive) findChain(ctx context.Context, base object, target Target) ([]*segmentInfo, error) {
	isReached := func(name object) bool { return target.isReachedAt(name.position.Index, name.time) }
	var listedEnd, previousEnd block.Position
	for {
		names, err := a.listTables(ctx, base.position)
		if err != nil {
			return nil, err
		}
		listedEnd = cmp.Or(listedEnd, getLast(names).position)
		if index := slices.IndexFunc(names, isReached); index >= 0 {
			// With two archivers, the next table may overlap this one and have blocks that this one lacks.
			names = names[:min(index+2, len(names))]
		}
		tables, err := mapConcurrently(ctx, names, func(ctx context.Context, name object) (*table, error) {
			return a.readTable(ctx, name, 0)
		})
		if err != nil {
			return nil, err
		}
		var chain []*segmentInfo
		end := base
		for _, segment := range sortSegments(tables) {
			if !isReached(end) && segment.continues(end.position) {
				chain, end = append(chain, segment), segment.object
			}
		}
		isAtListedEnd := listedEnd.Compare(end.position) <= 0
		if isReached(end) || isAtListedEnd && target == (Target{}) {
			return chain, nil
		} else if isAtListedEnd || end.position == previousEnd {
			return nil, &UnreachableError{Target: target, Last: newPoint(end.position, end.time)}
		}
		previousEnd = end.position
	}
}

// errAmbiguousTime reports a time that the cluster's clock has passed twice. The first of the two states lacks the
// writes after a step ahead, and the second has the later writes after a step back, so neither is a safe answer.
var errAmbiguousTime = errors.New("ambiguous, because the cluster's clock was stepped back")

func newAmbiguousTimeError(target Target, index uint64) error {
	return fmt.Errorf("%v is %w: the clock had passed that time, and was before it again at index %d; select an "+
		"index, which `epilog history` prints", target, errAmbiguousTime, index)
}

// checkEarlierSegments fails if a segment before base, in base's history, has passed target.Time. It covers the log
// from two of checkpoints before base, and reads only the tables whose names have passed that time.
func (a *Archive) checkEarlierSegments(ctx context.Context, checkpoints []object, base object, target Target) error {
	if target.Time.IsZero() {
		return nil
	}
	names, err := a.listTables(ctx, checkpoints[max(slices.Index(checkpoints, base)-2, 0)].position)
	if err != nil {
		return err
	}
	for _, name := range names {
		if name.position.History == base.position.History && target.isPassedAt(name.position.Index, name.time) {
			source, err := a.readTable(ctx, name, 0)
			if errors.Is(err, ErrCorrupt) || errors.Is(err, objectstore.ErrNotFound) {
				continue // The restore does not need it.
			} else if err != nil {
				return err
			}
			if slices.ContainsFunc(source.segments, func(segment segmentInfo) bool {
				return segment.last.Compare(base.position) <= 0 && target.isPassedAt(segment.last.Index, segment.time)
			}) {
				return newAmbiguousTimeError(target, base.position.Index)
			}
		}
		if name.position.Compare(base.position) >= 0 {
			break
		}
	}
	return nil
}

// checkLaterSegments fails if a block after end, in end's history, precedes target.Time. It reads the tables up
// to the second of checkpoints after end, because the first may have been taken while the clock was ahead.
func (a *Archive) checkLaterSegments(
	ctx context.Context, checkpoints []object, end block.Position, target Target,
) error {
	names, err := a.listTables(ctx, end)
	if err != nil {
		return err
	}
	next := slices.IndexFunc(checkpoints, func(name object) bool { return name.position.Compare(end) > 0 })
	isLast := func(name object) bool {
		hasLimit := next >= 0 && next+1 < len(checkpoints)
		return name.position.History > end.History ||
			hasLimit && name.position.Compare(checkpoints[next+1].position) >= 0
	}
	if index := slices.IndexFunc(names, isLast); index >= 0 {
		names = names[:index+1]
	}
	tables, err := mapConcurrently(ctx, names, func(ctx context.Context, name object) (*table, error) {
		source, err := a.readTable(ctx, name, 0)
		if errors.Is(err, ErrCorrupt) { // Damage after the target must not prevent its restore.
			return &table{}, nil
		}
		return source, err
	})
	if err != nil {
		return err
	}
	segments := slices.DeleteFunc(sortSegments(tables), func(segment *segmentInfo) bool {
		return segment.previous.History != end.History || segment.previous.Compare(end) < 0
	})
	for i, segment := range segments {
		// A header has the first and the highest time. So a step back shows in the next header, unless it is shorter
		// than the segment, and then it reaches the target only from the first.
		mayHaveStep := i == 0 || i+1 == len(segments) || segments[i+1].firstTime < segment.time
		if !target.isPassedAt(segment.previous.Index, segment.firstTime) {
			return newAmbiguousTimeError(target, segment.previous.Index)
		} else if mayHaveStep {
			if err := a.checkBlockTimes(ctx, segment, target); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkBlockTimes fails if a block of segment precedes target.Time.
func (a *Archive) checkBlockTimes(ctx context.Context, segment *segmentInfo, target Target) error {
	blocks, err := a.readPages(ctx, segment, 0, len(segment.pages))
	if errors.Is(err, ErrCorrupt) || errors.Is(err, objectstore.ErrNotFound) {
		return nil
	}
	for _, read := range blocks {
		if !target.isPassedAt(read.Index, read.Time) {
			return newAmbiguousTimeError(target, read.PreviousIndex)
		}
	}
	return err
}

// findBase returns the last of checkpoints that precedes target, or the zero object.
//
// A name's time proves that for every checkpoint but the first of a history. A vouch certifies that one in a block
// that inherits the time of the surviving state, which may be hours before the end of the replaced history's log.
// Taken at its word, it would answer for all those hours with a state that lacks their writes.
func (a *Archive) findBase(ctx context.Context, checkpoints []object, target Target) (object, error) {
	for i, candidate := range slices.Backward(checkpoints) {
		if target.isPassedAt(candidate.position.Index, candidate.time) {
			continue
		}
		history := candidate.position.History
		isFirstOfHistory := i == 0 || checkpoints[i-1].position.History != history
		if target.Time.IsZero() || !isFirstOfHistory || history == block.Origin.History {
			return candidate, nil
		}
		checkpoint, err := a.readCheckpoint(ctx, candidate)
		if err != nil || checkpoint.Certificate.Time != checkpoint.Manifest.Time {
			return candidate, err
		}
		ownTime, isFound, err := a.findOwnTime(ctx, candidate.position)
		if err != nil || isFound && !target.isPassedAt(candidate.position.Index, ownTime) {
			return candidate, err
		}
	}
	return object{}, nil
}

// findOwnTime returns the time of the second block after start, which a leader of start's history has taken from
// its clock. If the archive lacks that block, it returns the time of a later one of the history.
func (a *Archive) findOwnTime(ctx context.Context, start block.Position) (wallTime int64, isFound bool, err error) {
	start.Sequence++
	var name object
	err = a.visitObjects(ctx, kindSegment, start, func(listed object) bool {
		name = listed
		return false
	})
	if err != nil || name.position.History != start.History {
		return 0, false, err
	}
	source, err := a.readTable(ctx, name, 0)
	if err != nil {
		return 0, false, err
	}
	segment := &source.segments[0]
	page := segment.findPage(start.Sequence + 1)
	blocks, err := a.readPages(ctx, segment, page, page+1)
	for _, read := range blocks {
		if read.Sequence > start.Sequence {
			return read.Time, err == nil, err
		}
	}
	return 0, false, err
}

// sortSegments returns the segments of tables, ordered by their first blocks.
func sortSegments(tables []*table) (segments []*segmentInfo) {
	for _, source := range tables {
		for i := range source.segments {
			segments = append(segments, &source.segments[i])
		}
	}
	slices.SortStableFunc(segments, func(a, b *segmentInfo) int { return a.previous.Compare(b.previous) })
	return segments
}

// continues reports whether s has the block after position.
func (s *segmentInfo) continues(position block.Position) bool {
	isOfAnotherChain := s.previous.Compare(position) == 0 && s.previous.Index != position.Index
	return !isOfAnotherChain && s.previous.Compare(position) <= 0 && position.Compare(s.last) < 0
}

// Replay rebuilds the state at target in a temporary store under directory, and calls use with it.
func (a *Archive) Replay(
	ctx context.Context, target Target, directory string, use func(backup.Header, *store.View) error,
) error {
	if err := a.checkListingOrder(ctx); err != nil {
		return err
	}
	base, chain, err := a.planReplay(ctx, target)
	if err != nil {
		return err
	}
	if directory, err = os.MkdirTemp(directory, "epilog-replay-"); err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	// The store writes the checkpoints that the log marks, which bounds its memory. It also compares each with the
	// voters' certificate, so a replay that differed from the cluster's would fail.
	replayed, err := store.Open(store.Options{
		Directory: directory, Retention: time.Second, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	defer replayed.Close()
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	maintenance.Go(func() { _ = replayed.Run(ctx) }) // It returns nil.
	defer replayed.HurryCheckpoints()()

	if err := a.installCheckpoint(ctx, base, replayed); err != nil {
		return err
	}
	if err := a.applySegments(ctx, replayed, chain, target); err != nil {
		return err
	}
	head := replayed.Head()
	view, err := replayed.AcquireAt(ctx, min(head.Index, cmp.Or(target.Index, math.MaxUint64)), kv.Range{})
	if err != nil {
		return err
	}
	defer view.Release()
	err = view.Guard(func() error { return use(backup.NewHeader(view.Position(), replayed.HeadStamp()), view) })
	return cmp.Or(err, replayed.CheckIntegrity())
}

// applySegments applies the blocks up to target. An index may lie inside the last of them.
func (a *Archive) applySegments(ctx context.Context, replayed *store.Store, chain []*segmentInfo, target Target) error {
	const readAheadCount = 8
	readChain := func(ctx context.Context) iter.Seq2[[]*block.Block, error] {
		return func(yield func([]*block.Block, error) bool) {
			for _, segment := range chain {
				if !yield(a.readPages(ctx, segment, 0, len(segment.pages))) {
					return
				}
			}
		}
	}
	segments, stop := syncutil.ReadAhead(ctx, readAheadCount, readChain)
	defer stop()
	for blocks, err := range segments {
		if err != nil {
			return err
		}
		isReached := false
		for _, next := range blocks {
			switch {
			case next.Sequence <= replayed.Head().Sequence:
				if target.Index == 0 && target.isPassedAt(next.Index, next.Time) { // The segment spans the base.
					return newAmbiguousTimeError(target, replayed.Head().Index)
				}
			case target.isReachedAt(next.PreviousIndex, next.Time):
				isReached = true
			case !isReached:
				if err := applyBlock(ctx, replayed, next); err != nil {
					return err
				}
			case target.Index == 0:
				return newAmbiguousTimeError(target, next.PreviousIndex)
			}
		}
		if isReached {
			return nil
		}
	}
	return ctx.Err()
}

// applyBlock waits while the store's checkpoints are behind.
func applyBlock(ctx context.Context, replayed *store.Store, next *block.Block) error {
	const pollInterval = 10 * time.Millisecond
	for replayed.IsBacklogged() {
		err := cmp.Or(replayed.CheckCheckpoints(), replayed.CheckIntegrity())
		if err != nil || !syncutil.Sleep(ctx, pollInterval) {
			return cmp.Or(err, ctx.Err())
		}
	}
	return cmp.Or(ctx.Err(), replayed.Apply(next))
}
