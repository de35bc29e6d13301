package etcd

import (
	"cmp"
	"context"
	"sort"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store/watch"
)

// progressNotifyInterval is far below etcd's 10 minutes, so that a quiet watch
// resumes from a revision that is still retained.
const progressNotifyInterval = 5 * time.Second

// maxPrivateSize is the most bytes of one revision that a watch encodes for itself, and
// so bounds what a stalled stream retains beside the shared revisions.
const maxPrivateSize = 64 << 10

// rangeWatch is one watch of a watchStream.
type rangeWatch struct {
	stream  *watchStream
	request *pb.WatchCreateRequest
	keys    kv.Range
	format  eventFormat
	// ctx ends when the watch or its stream is canceled.
	ctx    context.Context
	cancel context.CancelFunc
	// Every event up to sentIndex has been sent, and none beyond it.
	sentIndex uint64
	sentAt    time.Time
	// announcedIndex is the revision of the last response for this watch, after which its client would resume.
	announcedIndex uint64
}

// canResumeAfter reports whether a client that resumes after index would get no
// event from before its start revision.
func (w *rangeWatch) canResumeAfter(index uint64) bool {
	return uint64(w.request.StartRevision) <= index+1
}

// forwardEvents runs until the watch fails or is canceled. It pulls from the log, so
// a slow client delays only its own stream.
func (w *rangeWatch) forwardEvents(source *service.Watch) error {
	for {
		events, err := source.Next(w.ctx)
		if err != nil {
			return err
		}
		for {
			var released <-chan struct{}
			events, released, err = w.advanceTo(source.Progress.Index, events)
			if err != nil {
				return err
			}
			if released == nil {
				break
			}
			if !syncutil.Wait(w.ctx, released) {
				return w.ctx.Err()
			}
		}
	}
}

// advanceTo sends events, which are all those up to index. If a barrier stops it
// short, it returns the unsent events and the channel to wait for.
func (w *rangeWatch) advanceTo(
	index uint64, events []watch.Event,
) (unsent []watch.Event, released <-chan struct{}, err error) {
	s := w.stream
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := w.ctx.Err(); err != nil {
		return nil, nil, err
	}
	if s.barrier != nil && s.barrier.index < index {
		index, released = s.barrier.index, s.barrier.released
		count := sort.Search(len(events), func(i int) bool { return events[i].Index > index })
		events, unsent = events[:count], events[count:]
	}
	if err := w.sendEventsLocked(events); err != nil {
		return nil, nil, err
	}
	w.sentIndex = max(w.sentIndex, index)
	isProgressDue := w.request.ProgressNotify && time.Since(w.sentAt) >= progressNotifyInterval
	if isProgressDue && w.sentIndex <= s.call.service.GetFreshness().Index {
		w.announcedIndex, w.sentAt = w.sentIndex, time.Now()
		s.sendLocked(&pb.WatchResponse{WatchId: w.request.WatchId}, w.sentIndex)
	}
	s.releaseBarrierLocked()
	return unsent, released, nil
}

// sendEventsLocked packs small revisions into responses of about maxPrivateSize, and sends
// each large one by itself. If it fails, it has sent only whole revisions, in order.
func (w *rangeWatch) sendEventsLocked(events []watch.Event) error {
	var pending []byte
	var pendingIndex uint64
	sendPending := func() (err error) {
		if len(pending) > 0 {
			err = w.sendResponseLocked(pendingIndex, false, [][]byte{pending}, w.stream.call.sendEncoded)
		}
		pending = nil
		return err
	}
	for i := range events {
		event := &events[i]
		extended, isLarge, err := w.appendRevision(pending, event)
		if err != nil {
			return cmp.Or(sendPending(), err)
		}
		if len(extended) > len(pending) {
			pending, pendingIndex = extended, event.Index
		}
		if isLarge || len(pending) >= maxPrivateSize {
			err = sendPending()
		}
		if err == nil && isLarge {
			err = w.sendLargeRevisionLocked(event)
		}
		if err != nil {
			return err
		}
	}
	return sendPending()
}

// appendRevision appends the events of one revision, or nothing if it is over maxPrivateSize.
func (w *rangeWatch) appendRevision(buffer []byte, event *watch.Event) (extended []byte, isLarge bool, err error) {
	extended, size := buffer, 0
	err = event.VisitChanges(w.ctx, func(change *watch.Change) bool {
		size += maxEnvelopeSize + len(change.Item.Key) + change.MeasureValues(w.format.includesPrevious)
		if w.format.includesPrevious && change.Previous != nil {
			size += maxEnvelopeSize + len(change.Previous.Key)
		}
		isLarge = size > maxPrivateSize
		if !isLarge {
			extended = w.format.appendChange(extended, change)
		}
		return !isLarge
	})
	if isLarge {
		extended = buffer
	}
	return extended, isLarge, service.ConvertEventError(event, err)
}

// sendLargeRevisionLocked splits a revision only into fragments, and only if the client
// asked for them. etcd's Go client drops other responses between fragments.
func (w *rangeWatch) sendLargeRevisionLocked(event *watch.Event) error {
	c := w.stream.call
	ctx, cancel := c.service.LimitToToken(w.ctx, c.caller)
	defer cancel()
	revision, err := c.server.revisions.acquireRevision(ctx, event, w.keys, w.format, c.getReadShare())
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer c.server.revisions.releaseRevision(revision)
	send := func(parts ...[]byte) error { return c.sendResponse(parts, &revision.reservation) }
	for events := revision.selectEvents(w.keys); len(events) > 0; {
		count := len(events)
		if w.request.Fragment {
			count = 1
		}
		if err := w.sendResponseLocked(event.Index, count < len(events), events[:count], send); err != nil {
			return err
		}
		events = events[count:]
	}
	return nil
}

// sendResponseLocked sends encoded events. index is the revision of the last one, and goes
// in the header, because some clients resume from there.
func (w *rangeWatch) sendResponseLocked(
	index uint64, isFragment bool, events [][]byte, send func(parts ...[]byte) error,
) error {
	s := w.stream
	if err := s.ctx.Err(); err != nil {
		return err // An earlier response may be missing.
	}
	response := &pb.WatchResponse{
		Header: s.call.server.newHeader(index), WatchId: w.request.WatchId, Fragment: isFragment,
	}
	parts, err := w.format.encoding.encodeWatchResponse(response, events)
	if err == nil {
		err = send(parts...)
	}
	if err != nil {
		s.abort(err)
		return err
	}
	w.sentIndex, w.announcedIndex, w.sentAt = index, index, time.Now()
	return nil
}
