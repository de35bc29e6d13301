package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/archive/objectstore"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/replication/follower"
)

const (
	// maxSourceStaleness outlasts an election. A node beyond it that has no new block is left for another.
	maxSourceStaleness = 3 * time.Second
	// finalFlushTimeout bounds a shutdown while the location does not answer.
	finalFlushTimeout = 20 * time.Second
)

// refusalCodes report a wrong token or endpoint. At the start they end the archiver, which shows the mistake at once.
var refusalCodes = []errcode.Code{errcode.Unauthenticated, errcode.Forbidden, errcode.NotFound, errcode.InvalidRequest}

// logReceiver is the task that turns the log into segments. One goroutine uses it.
//
// It holds at most one segment, and reads no further until that is stored. The nodes' own logs are its queue.
type logReceiver struct {
	*Archiver
	builder segmentBuilder
	// head is the position of the last block in builder, or else Archiver.end.
	head block.Position
	// missingSince is when a node first lacked the block after head, or zero.
	missingSince time.Time
	hasReceived  bool
	// nodeName is that of the current stream, and offers chooses the stream after which a gap is recorded.
	nodeName string
	offers   offerSelector
	// lastStored is the segment that this receiver has stored last, or the zero object.
	lastStored object
	// flushDurations has the time that each of the last two segments took to store.
	flushDurations [2]time.Duration
}

// loadEnd advances to the last block in the archive, which another archiver may have written. builder must be empty.
func (l *logReceiver) loadEnd(ctx context.Context) error {
	last, err := l.findLastSegment(ctx, l.head)
	if last != nil {
		l.setEnd(last)
	}
	return err
}

// findLastSegment returns nil if the archive has no intact table beyond after.
func (l *logReceiver) findLastSegment(ctx context.Context, after block.Position) (*segmentInfo, error) {
	names, err := l.archive.listTables(ctx, after)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Backward(names) {
		last, err := l.archive.readTable(ctx, name, 0)
		if errors.Is(err, ErrCorrupt) { // The nodes may still have its blocks.
			l.Logger.Error("continuing before a damaged object", "error", err)
			continue
		} else if err != nil {
			return nil, err
		}
		return &last.segments[len(last.segments)-1], nil
	}
	return nil, nil
}

// checkLastStored fails if the location no longer has the segment before builder, as when a volume has returned to
// its mount point. The receiver then continues from the location's own end, while the nodes still have those blocks.
func (l *logReceiver) checkLastStored(ctx context.Context) error {
	if l.lastStored.kind == "" {
		return nil
	}
	_, err := l.archive.readBytes(ctx, l.lastStored, 0, 1)
	if !errors.Is(err, objectstore.ErrNotFound) {
		return nil // The upload shows whether the location works.
	}
	last, listErr := l.findLastSegment(ctx, block.Position{})
	if last == nil {
		return cmp.Or(listErr, fmt.Errorf("the whole log has vanished; mount its volume again, or restart the "+
			"archiver to begin a new archive: %w", err))
	}
	l.builder.reset()
	l.setEnd(last)
	l.lastStored = object{}
	l.hasRewound.Store(true)
	return fmt.Errorf("continuing after index %d, where the location ends: %w", last.last.Index, err)
}

// getMinSegmentSpan returns 0 while the location keeps up with SegmentInterval. Otherwise a segment must hold more
// log than arrives during its upload, or the archive would fall further behind with each. One stall has no effect.
func (l *logReceiver) getMinSegmentSpan() time.Duration {
	if span := min(l.flushDurations[0], l.flushDurations[1]) * 3 / 2; span > l.SegmentInterval {
		return span
	}
	return 0
}

func (l *logReceiver) setEnd(segment *segmentInfo) {
	l.head, l.missingSince = segment.last, time.Time{}
	l.end.Store(new(segment.last))
	l.endTime.Store(segment.time)
	setTime(l.metrics.logTime, segment.time)
	l.metrics.index.Set(float64(segment.last.Index))
}

func (l *logReceiver) run(ctx context.Context) error {
	for ctx.Err() == nil {
		err := l.followOnce(ctx)
		if ctx.Err() != nil {
			break
		}
		_, isUnwritable := errors.AsType[archiveError](err)
		if !l.hasReceived && (isUnwritable || slices.Contains(refusalCodes, errcode.Of(err))) {
			return err
		} else if err != nil {
			l.reportResult("log", err)
			syncutil.Sleep(ctx, min(retryInterval, l.SegmentInterval))
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finalFlushTimeout)
	defer cancel()
	return l.flush(ctx)
}

// followOnce reads one stream. It returns nil if that has brought a block.
func (l *logReceiver) followOnce(ctx context.Context) error {
	// A stream has ended, perhaps with the whole cluster, so its last blocks must not wait for a successor.
	if err := l.flush(ctx); err != nil {
		return err
	}
	if !l.missingSince.IsZero() {
		if err := l.loadEnd(ctx); err != nil {
			return err
		}
	}
	start := l.head
	maySkip := start.History == 0 || !l.missingSince.IsZero() && time.Since(l.missingSince) >= l.GapTimeout
	var archiveErr error
	receive := func(input io.Reader) error {
		err := l.readStream(ctx, input, maySkip)
		if errcode.Of(err) == errcode.Compacted && l.missingSince.IsZero() {
			l.missingSince = time.Now()
		}
		if _, isOwn := errors.AsType[archiveError](err); isOwn { // No other node would help.
			archiveErr = err
			return nil
		} else if l.head != start { // The next attempt needs a request with the new position.
			l.Logger.Info("the stream has ended", "index", l.head.Index, "reason", err)
			return nil
		}
		return err
	}
	err := l.offers.runRounds(func() error {
		return l.Source.StreamLog(ctx, start.History, start.Sequence, maySkip, receive)
	})
	return cmp.Or(archiveErr, err)
}

// archiveError is a failure of the location, and not of a node.
type archiveError struct{ error }

// readStream always returns an error.
func (l *logReceiver) readStream(ctx context.Context, input io.Reader, maySkip bool) error {
	for progressTime := time.Now(); ; {
		frame, err := follower.ReadFrame(input)
		if err != nil {
			return err
		}
		switch frame.Kind {
		case follower.FrameStatus:
			err = l.checkStatus(ctx, frame.Payload, time.Since(progressTime))
		case follower.FrameBlocks:
			err = l.addBlocks(ctx, frame.Payload, maySkip)
			maySkip, progressTime = false, time.Now()
		}
		if err != nil {
			return err
		}
	}
}

// checkStatus fails for a node from which no block can be expected. A current node has a heartbeat several times a
// second, so one that has sent none for idleTime is far behind the archive, or in an earlier history.
func (l *logReceiver) checkStatus(ctx context.Context, payload []byte, idleTime time.Duration) error {
	status, err := l.acceptStatus(ctx, payload)
	if errors.Is(err, errOtherCluster) {
		return errcode.New(errcode.InvalidRequest, "%v", err)
	} else if err != nil {
		return archiveError{err}
	}
	l.nodeName = status.Name
	isStale := status.Staleness == nil || max(*status.Staleness, idleTime) > maxSourceStaleness
	if isStale && status.Head.Compare(l.head) <= 0 {
		return errcode.New(errcode.TooStale, "%s is stale at index %d, and the archive has reached index %d",
			status.Name, status.Head.Index, l.head.Index)
	}
	return nil
}

func (l *logReceiver) addBlocks(ctx context.Context, payload []byte, maySkip bool) error {
	blocks, err := parseBlocks(payload)
	if err != nil || len(blocks) == 0 {
		return err
	}
	if first := blocks[0]; !first.Follows(l.head) {
		if !maySkip || first.Position().Compare(l.head) <= 0 {
			return errcode.New(errcode.Compacted, "block %d of history %d does not continue the archive at index %d",
				first.Sequence, first.History, l.head.Index)
		}
		if isGap(l.head, first.Previous()) {
			if err := l.offers.checkOffer(l.nodeName, first.Previous()); err != nil {
				return err
			}
		}
		if err := l.recordStart(ctx, first); err != nil {
			return archiveError{err}
		}
	}
	for _, next := range blocks {
		if l.builder.endsBefore(next, l.SegmentInterval, l.getMinSegmentSpan()) {
			if err := l.flush(ctx); err != nil {
				return archiveError{err}
			}
		}
		if err := l.builder.addBlock(next); err != nil {
			return err
		}
		l.head, l.missingSince, l.hasReceived = next.Position(), time.Time{}, true
	}
	return nil
}

// recordStart precedes the segment with first. So no crash can leave a gap without its alert and its checkpoint.
func (l *logReceiver) recordStart(ctx context.Context, first *block.Block) error {
	record := newObject(kindStart, first.Previous(), first.Time, nil, 0)
	if isGap(l.head, first.Previous()) {
		record.kind = kindGap
		l.Logger.Error("the archive has a gap, because no node has the blocks", "after_index", l.head.Index,
			"up_to_index", first.PreviousIndex)
	} else {
		l.Logger.Info("starting at a history's oldest available block", "history", first.History,
			"after_index", first.PreviousIndex)
	}
	defer syncutil.Notify(l.started)
	return l.archive.putObject(ctx, record.formatName(), nil)
}

// flush stores the blocks in builder. After a failure it keeps them.
func (l *logReceiver) flush(ctx context.Context) error {
	if l.builder.isEmpty() {
		return nil
	}
	startTime := time.Now()
	if err := l.checkLastStored(ctx); err != nil {
		return err
	}
	name, encoded := l.builder.encode()
	if err := l.archive.putObject(ctx, name.formatName(), encoded); err != nil {
		return err
	}
	l.lastStored, l.flushDurations = name, [2]time.Duration{l.flushDurations[1], time.Since(startTime)}
	l.uncheckpointedSize.Add(int64(len(encoded)))
	l.setEnd(&l.builder.info)
	l.builder.reset()
	l.reportResult("log", nil)
	return nil
}
