package etcdapi

import (
	"context"
	"slices"
	"sort"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store"
)

// progressNotifyInterval is far below etcd's 10 minutes, so that a quiet watch
// resumes from a revision that is still retained.
const progressNotifyInterval = 5 * time.Second

// watch is one watch of a watchStream.
type watch struct {
	stream  *watchStream
	request *pb.WatchCreateRequest
	// ctx ends when the watch or its stream is canceled.
	ctx    context.Context
	cancel context.CancelFunc
	// Every event up to sentIndex has been sent, and none beyond it.
	sentIndex uint64
	sentAt    time.Time
}

// canResumeAfter reports whether a client that resumes after index would get no
// event from before its start revision.
func (w *watch) canResumeAfter(index uint64) bool { return uint64(w.request.StartRevision) <= index+1 }

// forwardEvents runs until the watch fails or is canceled. It pulls from the log, so
// a slow client delays only its own stream.
func (w *watch) forwardEvents(source *service.Watch) error {
	for {
		events, err := source.Next(w.ctx)
		if err != nil {
			return err
		}
		for {
			var released <-chan struct{}
			if events, released = w.advanceTo(source.Progress.Index, events); released == nil {
				break
			}
			select {
			case <-released:
			case <-w.ctx.Done():
				return w.ctx.Err()
			}
		}
	}
}

// advanceTo sends events, which are all those up to index. If a barrier stops it
// short, it returns the unsent events and the channel to wait for.
func (w *watch) advanceTo(index uint64, events []store.Event) (unsent []store.Event, released <-chan struct{}) {
	s := w.stream
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w.ctx.Err() != nil {
		return nil, nil
	}
	if s.barrier != nil && s.barrier.index < index {
		index, released = s.barrier.index, s.barrier.released
		count := sort.Search(len(events), func(i int) bool { return events[i].Index > index })
		events, unsent = events[:count], events[count:]
	}
	w.sendEventsLocked(events)
	w.sentIndex = max(w.sentIndex, index)
	isProgressDue := w.request.ProgressNotify && time.Since(w.sentAt) >= progressNotifyInterval
	if isProgressDue && w.sentIndex <= s.call.service.GetFreshness().Index {
		w.sendLocked(&pb.WatchResponse{}, w.sentIndex)
	}
	s.releaseBarrierLocked()
	return unsent, released
}

func (w *watch) sendLocked(response *pb.WatchResponse, index uint64) {
	response.WatchId, w.sentAt = w.request.WatchId, time.Now()
	w.stream.sendLocked(response, index)
}

// sendEventsLocked packs events into responses of about chunkSize. It splits a
// revision only into fragments, and only if the client asked for them. The header
// has the revision of the last event, because some clients resume from the header.
func (w *watch) sendEventsLocked(events []store.Event) {
	var pending []*mvccpb.Event
	var pendingIndex uint64
	pendingSize := 0
	for _, event := range events {
		for i := range event.Changes {
			converted := w.convertChange(&event.Changes[i])
			if converted == nil {
				continue
			}
			size := itemOverhead + len(converted.Kv.Key) + len(converted.Kv.Value) + len(converted.PrevKv.GetKey()) + len(converted.PrevKv.GetValue())
			if isFragment := pendingIndex == event.Index; len(pending) > 0 && pendingSize+size > chunkSize && (!isFragment || w.request.Fragment) {
				w.sendLocked(&pb.WatchResponse{Events: pending, Fragment: isFragment}, pendingIndex)
				pending, pendingSize = nil, 0
			}
			pending, pendingSize, pendingIndex = append(pending, converted), pendingSize+size, event.Index
		}
	}
	if len(pending) > 0 {
		w.sendLocked(&pb.WatchResponse{Events: pending}, pendingIndex)
	}
}

// convertChange returns nil if the watch filters change out.
func (w *watch) convertChange(change *store.Change) *mvccpb.Event {
	eventType, filter := mvccpb.Event_PUT, pb.WatchCreateRequest_NOPUT
	if change.Deleted {
		eventType, filter = mvccpb.Event_DELETE, pb.WatchCreateRequest_NODELETE
	}
	if slices.Contains(w.request.Filters, filter) {
		return nil
	}
	event := &mvccpb.Event{Type: eventType, Kv: convertItem(&change.Item)}
	if w.request.PrevKv && change.Previous != nil {
		event.PrevKv = convertItem(change.Previous)
	}
	return event
}
