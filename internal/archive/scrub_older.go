package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/archive/objectstore"
	"github.com/hulvane/epilog/internal/model/block"
)

// olderPassStepCount is the number of steps, those of 30 days, in which an olderScrubber reads an archive of any size.
const olderPassStepCount = int(30 * 24 * time.Hour / replayCheckInterval)

// maxIOErrorCount is the number of attempts, two minutes of repeatTask, after which EIO counts as damage. Each follows
// a successful listing, so the outage of a network volume does not reach it.
const maxIOErrorCount = 8

// ioErrorCounter counts the consecutive attempts that have failed with EIO.
type ioErrorCounter int

// classifyError takes the result of each attempt, and adds ErrCorrupt to an EIO that persists. Otherwise one bad sector
// would stop a scrubber for good.
func (c *ioErrorCounter) classifyError(err error) error {
	if !errors.Is(err, syscall.EIO) {
		*c = 0
	} else if *c++; *c >= maxIOErrorCount {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// olderScrubber reads, in rotation, the checkpoints and the log that precede the newest checkpoint. No node can supply
// those again, so damage becomes a recorded gap, and the operator learns which times have been lost before a restore
// needs one. It starts at a random object, because an archiver keeps no state and may restart before a pass ends.
type olderScrubber struct {
	// current is a checkpoint or a table, of which nextPart is the first part that this pass has not read.
	current  object
	nextPart int
	stepTime time.Time
	ioErrors ioErrorCounter
}

// scrubPart verifies some bytes of an object that ends at position.
type scrubPart struct {
	position block.Position
	size     int64
	verify   func() error
}

// scrubOlderObjects takes one step of Archiver.olderScrubber, if that is due.
func (r *Archiver) scrubOlderObjects(ctx context.Context) error {
	s := &r.olderScrubber
	if time.Since(s.stepTime) < replayCheckInterval {
		return nil
	}
	objects, err := r.archive.listOlderObjects(ctx, *r.end.Load())
	if err != nil || len(objects) == 0 {
		return err
	}
	first, isListed := slices.BinarySearchFunc(objects, s.current, compareObjects)
	if s.current.kind == "" {
		first = rand.IntN(len(objects))
	}
	if !isListed {
		s.nextPart = 0
	}
	// share is the number of objects that this step has yet to read for the pass to end in time.
	share, size, partCount := float64(len(objects))/float64(olderPassStepCount), int64(0), 0
	for offset := range objects {
		i := (first + offset) % len(objects)
		s.current = objects[i]
		parts := r.archive.listScrubParts(ctx, objects[:i], s.current)
		for ; s.nextPart < len(parts); s.nextPart++ {
			if share <= 0 && (size >= maxScrubSize || partCount >= maxScrubPartCount) {
				s.stepTime = time.Now()
				return nil
			}
			part := parts[s.nextPart]
			err := s.ioErrors.classifyError(part.verify())
			if isLoss(err) {
				err = r.recordOlderDamage(ctx, s.current, part.position, err)
			}
			if err != nil {
				return err
			}
			share, size, partCount = share-1/float64(len(parts)), size+part.size, partCount+1
		}
		s.nextPart = 0
	}
	s.current, s.stepTime = objects[first], time.Now()
	return nil
}

// isLoss reports whether err is a property of the archive's content, which no retry changes.
func isLoss(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, objectstore.ErrNotFound)
}

func compareObjects(a, b object) int {
	if order := a.position.Compare(b.position); order != 0 {
		return order
	}
	return strings.Compare(a.formatName(), b.formatName())
}

// listOlderObjects returns, in the order of compareObjects, the checkpoints but the newest, and the tables that cover
// the log from the oldest to the newest. stored is as for writeIndexes.
func (a *Archive) listOlderObjects(ctx context.Context, stored block.Position) ([]object, error) {
	checkpoints, err := a.listObjects(ctx, kindCheckpoint, block.Position{})
	if err != nil || len(checkpoints) < 2 {
		return nil, err
	}
	tables, err := a.listTables(ctx, checkpoints[0].position)
	isLast := func(name object) bool { return name.position.Compare(getLast(checkpoints).position) >= 0 }
	if index := slices.IndexFunc(tables, isLast); index >= 0 {
		tables = tables[:index+1]
	}
	tables = slices.DeleteFunc(tables, func(name object) bool { return name.position.Compare(stored) > 0 })
	objects := slices.Concat(checkpoints[:len(checkpoints)-1], tables)
	slices.SortFunc(objects, compareObjects)
	return objects, err
}

// listScrubParts returns the parts of source, which follows earlier in a result of listOlderObjects. If the header of
// source is unreadable, the only part returns that error.
func (a *Archive) listScrubParts(ctx context.Context, earlier []object, source object) (parts []scrubPart) {
	addPart := func(position block.Position, size int64, verify func() error) {
		parts = append(parts, scrubPart{position, size, verify})
	}
	if source.kind == kindCheckpoint {
		checkpoint, err := a.readCheckpoint(ctx, source)
		if addPart(source.position, source.headerSize, func() error { return err }); err == nil {
			for _, chunk := range listChunkExtents(source, checkpoint.Manifest) {
				addPart(source.position, chunk.size, func() error { return a.verifyChunk(ctx, source, chunk) })
			}
		}
		return parts
	}
	listed, err := a.readTable(ctx, source, 0)
	if err != nil {
		addPart(source.position, source.headerSize, func() error { return err })
		return parts
	}
	addPart(source.position, source.tableSize, func() error {
		_, _, err := (&indexer{archive: a}).readPostings(ctx, source)
		return err
	})
	var end block.Position // That of the previous table, or else of the oldest checkpoint.
	for i, name := range earlier {
		if i == 0 || name.kind != kindCheckpoint {
			end = name.position
		}
	}
	for _, segment := range sortSegments([]*table{listed}) {
		// The first segment of a history continues nothing. The receiver has recorded whether that is a gap.
		if segment.previous.History == end.History && segment.previous.Compare(end) > 0 {
			err := fmt.Errorf("the log from index %d to %d of %s: %w", end.Index, segment.previous.Index, a.location,
				objectstore.ErrNotFound)
			addPart(segment.previous, 0, func() error { return err })
		}
		if segment.last.Compare(end) > 0 {
			end = segment.last
		}
		addPart(segment.last, segment.getPagesSize(), func() error { return a.verifySegment(ctx, segment) })
	}
	return parts
}

// recordOlderDamage records a gap for the part of source at position, unless the archive has one for it or no longer
// needs it. The gap has the present time, so that it raises the alert.
func (r *Archiver) recordOlderDamage(ctx context.Context, source object, position block.Position, cause error) error {
	// The retention deletes checkpoints before their log, and an unmounted volume lists none. So this listing, which
	// follows the failed read, shows whether either has caused that.
	checkpoints, err := r.archive.listObjects(ctx, kindCheckpoint, block.Position{})
	if err != nil || len(checkpoints) == 0 {
		return err
	}
	isNeeded := position.Compare(checkpoints[0].position) > 0
	if source.kind == kindCheckpoint {
		isNeeded = slices.Contains(checkpoints, source)
	}
	if !isNeeded {
		return nil
	}
	next := slices.IndexFunc(checkpoints, func(name object) bool {
		return name != source && name.position.Compare(position) >= 0
	})
	if next < 0 { // checkReplay covers the log after the newest checkpoint, and stores another.
		return nil
	}
	gaps, err := r.archive.listObjects(ctx, kindGap, block.Position{})
	isRecorded := slices.ContainsFunc(gaps, func(gap object) bool {
		return gap.position.Compare(position) == 0 || gap.position.Compare(checkpoints[next].position) == 0
	})
	if !isRecorded || errors.Is(cause, ErrCorrupt) {
		r.Logger.Error("an older object is missing or damaged, so some states cannot be restored",
			"before_index", checkpoints[next].position.Index, "error", cause)
	}
	if err != nil || isRecorded {
		return err
	}
	return r.recordGap(ctx, position)
}

// recordGap stores a gap with the present time.
func (r *Archiver) recordGap(ctx context.Context, position block.Position) error {
	gap := newObject(kindGap, position, r.endTime.Load(), nil, 0)
	setTime(r.metrics.gapTime, gap.time)
	return r.archive.putObject(ctx, gap.formatName(), nil)
}
