package etcd

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/store"
)

const (
	// noWatchID marks a response that concerns no watch, or all of them.
	noWatchID = -1
	// maxWatchesPerStream bounds the goroutines of one stream.
	maxWatchesPerStream = 16 << 10
	// maxWatchRequestSize bounds what each watch retains: two keys and the options.
	maxWatchRequestSize = 3 * kv.MaxKeySize
	// reconnectDelay holds back the failure of a stream, because older clients reopen
	// it at once, without backoff.
	reconnectDelay = 100 * time.Millisecond
	// leaderCheckInterval is how soon a stream that requires a leader notices that the node is cut off.
	leaderCheckInterval = time.Second
)

// watchStream multiplexes watches, each with its own goroutine, over one stream.
type watchStream struct {
	call *call
	// ctx ends with the stream. Its cause is the stream's error.
	ctx     context.Context
	abort   context.CancelCauseFunc
	workers sync.WaitGroup

	// mutex serializes sending, and guards the fields below and rangeWatch.sentIndex.
	mutex   sync.Mutex
	watches map[int64]*rangeWatch
	nextID  int64
	// barrier is set while a progress request is unanswered.
	barrier *progressBarrier
}

// progressBarrier aligns the watches of a stream at one index. A client resumes
// all of them after the revision of a progress response, so each must have sent
// every event up to that index and none beyond it.
type progressBarrier struct {
	index uint64
	// lagging includes every watch that has not reached index.
	lagging  []*rangeWatch
	released chan struct{}
}

func (c *call) serveWatch() error {
	s := &watchStream{call: c, watches: map[int64]*rangeWatch{}}
	s.ctx, s.abort = context.WithCancelCause(c.ctx)
	defer context.AfterFunc(c.server.stopping, func() { s.abort(rpctypes.ErrGRPCStopped) })()
	defer c.abortIfSuspendWaits()()
	requests := make(chan *pb.WatchRequest)
	go s.receiveRequests(requests)
	var leaderChecks <-chan time.Time
	if c.requiresLeader {
		leaderChecks = time.Tick(leaderCheckInterval)
	}
	for s.ctx.Err() == nil {
		select {
		case <-leaderChecks:
			if err := c.checkLeader(); err != nil {
				s.abort(err)
			}
		case request := <-requests:
			s.handleRequest(request)
		case <-s.ctx.Done():
		}
	}
	s.workers.Wait()
	if c.server.stopping.Err() != nil {
		s.sendFinalProgress()
	}
	if c.server.keep.Load() == nil { // In a handover every client would wait for it, and the next stream waits anyway.
		syncutil.Sleep(c.ctx, reconnectDelay)
	}
	if errcode.Of(context.Cause(s.ctx)) == errcode.Unauthenticated {
		return rpctypes.ErrGRPCPermissionDenied // A client would retry an invalid token forever.
	}
	return context.Cause(s.ctx)
}

// sendFinalProgress tells each watch how far it has come, before the server ends the stream. A client resumes after the
// last revision that it has heard of. For a quiet watch, such as that of a lock's waiter, the log may have dropped it.
func (s *watchStream) sendFinalProgress() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, w := range s.watches {
		isAhead := w.sentIndex > s.call.service.GetFreshness().Index
		if w.sentIndex <= w.announcedIndex || isAhead || !w.canResumeAfter(w.sentIndex) {
			continue
		}
		if s.call.sendMessage(&pb.WatchResponse{Header: s.call.server.newHeader(w.sentIndex), WatchId: id}) != nil {
			return
		}
	}
}

func (s *watchStream) receiveRequests(requests chan<- *pb.WatchRequest) {
	for {
		if err := syncutil.CatchPanic(func() error { return s.receiveRequest(requests) }); errors.Is(err, io.EOF) {
			return // The watches continue after the client's last request.
		} else if err != nil {
			s.abort(err)
			return
		}
	}
}

// oversizedWatchRequest replaces a request over maxWatchRequestSize, so that a stalled
// stream retains no large request.
var oversizedWatchRequest = &pb.WatchRequest{}

func (s *watchStream) receiveRequest(requests chan<- *pb.WatchRequest) error {
	request, held := &pb.WatchRequest{}, budget.Reservation{Share: s.call.getReadShare()}
	err := s.call.stream.receiveRequest(request, &held)
	held.Release()
	if err != nil {
		return err
	}
	if proto.Size(request) > maxWatchRequestSize {
		request = oversizedWatchRequest
	}
	select {
	case requests <- request:
		return nil
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	}
}

func (s *watchStream) handleRequest(request *pb.WatchRequest) {
	if request == oversizedWatchRequest {
		s.refuseWatch(rpctypes.ErrRequestTooLarge.Error())
	}
	switch request := request.RequestUnion.(type) {
	case *pb.WatchRequest_CreateRequest:
		s.createWatch(request.CreateRequest)
	case *pb.WatchRequest_CancelRequest:
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if w := s.watches[request.CancelRequest.WatchId]; w != nil {
			s.cancelWatchLocked(w, &pb.WatchResponse{})
		}
	case *pb.WatchRequest_ProgressRequest:
		syncutil.Wait(s.ctx, s.raiseBarrier())
	}
}

func (s *watchStream) sendLocked(response *pb.WatchResponse, index uint64) {
	if s.ctx.Err() != nil {
		return // An earlier response may be missing.
	}
	response.Header = s.call.server.newHeader(index)
	if err := s.call.sendMessage(response); err != nil {
		s.abort(err)
	}
}

func (s *watchStream) createWatch(request *pb.WatchCreateRequest) {
	if len(request.Key) == 0 {
		request.Key = []byte{0}
	}
	keys := convertRange(request.Key, request.RangeEnd)
	if reason := s.findRefusalReason(request, keys); reason != "" {
		s.refuseWatch(reason)
		return
	}
	options := service.WatchOptions{
		WatchOptions: store.WatchOptions{Range: keys, FromIndex: uint64(request.StartRevision)},
		// etcd would wait for a future revision. But a client resumes at one after the cluster was rebuilt, and its
		// request names no cluster. It would keep the old cluster's keys, whereas a cancellation makes it read again.
		RefusesFutureIndex: true,
	}
	source, err := s.call.service.OpenWatch(s.ctx, s.call.caller, options,
		&service.ReadOptions{MinIndex: s.call.minIndex, MaxStaleness: s.call.maxStaleness})
	switch errcode.Of(err) {
	case "":
		client := s.call.stream.getConnection()
		client.updateCounts(0, 1)
		w := s.addWatch(request, keys, source.Progress.Index)
		s.workers.Go(func() {
			defer client.updateCounts(0, -1)
			defer source.Close()
			s.handleWatchError(w, syncutil.CatchPanic(func() error { return w.forwardEvents(source) }))
		})
	case errcode.Compacted, errcode.HistoryMismatch:
		// Clients expect the creation to succeed, and a cancellation to follow.
		s.handleWatchError(s.addWatch(request, keys, uint64(max(request.StartRevision, 1)-1)), err)
	case errcode.Forbidden, errcode.Unauthenticated, errcode.Overloaded, errcode.NotStored:
		s.refuseWatch(convertError(err).Error())
	default:
		s.abort(err)
	}
}

// findRefusalReason returns etcd's text for an invalid request, or "".
func (s *watchStream) findRefusalReason(request *pb.WatchCreateRequest, keys kv.Range) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case request.StartRevision < 0:
		return rpctypes.ErrCompacted.Error()
	case !keys.EndsAfter(keys.Start):
		return "mvcc: watcher range is empty"
	case request.WatchId != 0 && s.watches[request.WatchId] != nil:
		return "mvcc: duplicate watch ID provided on the WatchStream"
	case len(s.watches) >= maxWatchesPerStream:
		return rpctypes.ErrTooManyRequests.Error()
	}
	return ""
}

func (s *watchStream) refuseWatch(reason string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendLocked(&pb.WatchResponse{WatchId: noWatchID, Created: true, Canceled: true, CancelReason: reason},
		s.call.service.GetFreshness().Index)
}

// addWatch assigns request.WatchId if it is 0, and confirms the creation. Some clients
// resume after the revision of that response, so it is sentIndex, not the current index.
func (s *watchStream) addWatch(request *pb.WatchCreateRequest, keys kv.Range, sentIndex uint64) *rangeWatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.WatchId == 0 {
		for s.watches[s.nextID] != nil {
			s.nextID++
		}
		request.WatchId = s.nextID
		s.nextID++
	}
	w := &rangeWatch{stream: s, request: request, keys: keys, sentIndex: sentIndex, sentAt: time.Now()}
	w.announcedIndex = sentIndex
	w.format = eventFormat{
		encoding: s.call.stream.getEncoding(), includesPrevious: request.PrevKv,
		omitsPuts:    slices.Contains(request.Filters, pb.WatchCreateRequest_NOPUT),
		omitsDeletes: slices.Contains(request.Filters, pb.WatchCreateRequest_NODELETE),
	}
	w.ctx, w.cancel = context.WithCancel(s.ctx)
	s.watches[request.WatchId] = w
	s.sendLocked(&pb.WatchResponse{WatchId: request.WatchId, Created: true}, sentIndex)
	return w
}

// handleWatchError cancels w if err is final. Otherwise it aborts the stream, which
// makes the client reconnect and resume.
func (s *watchStream) handleWatchError(w *rangeWatch, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w.ctx.Err() != nil {
		return
	}
	switch errcode.Of(err) {
	case errcode.Compacted, errcode.HistoryMismatch:
		// A client may resume at CompactRevision, so that must not be the revision that has just failed.
		index := s.call.service.GetFreshness().Index
		if index == w.sentIndex+1 {
			index++
		}
		s.cancelWatchLocked(w, &pb.WatchResponse{CompactRevision: int64(index)})
	case errcode.TooLarge:
		// The remedy is the same: read everything again. A client that instead resumes at
		// CompactRevision must start after the revision, which is at most the current one.
		s.call.server.config.Logger.Warn("canceled an etcd watch at a revision that is too large for one response",
			"after_index", w.sentIndex, "error", err)
		s.cancelWatchLocked(w, &pb.WatchResponse{CompactRevision: int64(s.call.service.GetFreshness().Index + 1)})
	case errcode.NotStored: // The other watches of the stream may still be inside the follower's scope.
		s.cancelWatchLocked(w, &pb.WatchResponse{CancelReason: convertError(err).Error()})
	default:
		s.abort(err)
	}
}

func (s *watchStream) cancelWatchLocked(w *rangeWatch, response *pb.WatchResponse) {
	w.cancel()
	delete(s.watches, w.request.WatchId)
	response.WatchId, response.Canceled = w.request.WatchId, true
	s.sendLocked(response, w.sentIndex)
	s.releaseBarrierLocked()
}

// raiseBarrier starts to answer a progress request with the current index. The
// returned channel is closed once that is done.
func (s *watchStream) raiseBarrier() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	released := make(chan struct{})
	s.barrier = &progressBarrier{index: s.call.service.GetFreshness().Index, released: released}
	for _, w := range s.watches {
		if w.sentIndex < s.barrier.index {
			s.barrier.lagging = append(s.barrier.lagging, w)
		}
	}
	s.releaseBarrierLocked()
	return released
}

// releaseBarrierLocked answers the progress request once no watch is behind it.
func (s *watchStream) releaseBarrierLocked() {
	barrier := s.barrier
	if barrier == nil {
		return
	}
	for ; len(barrier.lagging) > 0; barrier.lagging = barrier.lagging[1:] {
		if w := barrier.lagging[0]; w.sentIndex < barrier.index && w.ctx.Err() == nil {
			return
		}
	}
	s.barrier = nil
	close(barrier.released)
	for _, w := range s.watches {
		if !w.canResumeAfter(barrier.index) {
			return // etcd leaves this request unanswered too.
		}
	}
	s.sendLocked(&pb.WatchResponse{WatchId: noWatchID}, barrier.index)
}
