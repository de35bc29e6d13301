package service

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/hulvane/epilog/internal/base/timeslice"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/overlay"
	"github.com/hulvane/epilog/internal/store/watch"
)

// maxWatchCount is ten times the tested load. One etcd connection could open millions.
const maxWatchCount = 100_000

// maxWatchMemory is about what a stalled watch holds without a reservation, with the block that it is sending.
const maxWatchMemory = 256 << 10

// Watch follows the changes of a range of keys. It is not safe for concurrent use.
type Watch struct {
	// Start describes the node's state when the watch was opened.
	Start Freshness
	// SiteName is the site whose state is watched, or apitypes.BaseSite.
	SiteName string
	// Progress says that every change up to its Index has been returned, so a client
	// resumes after it. Its Index never decreases and is at least FromIndex-1, even on a
	// node that lags behind that. Its staleness is known while the watch keeps up with the node.
	Progress Freshness

	service *Service
	caller  *Caller
	// watcher is nil for a watch of the index alone.
	watcher      *watch.Watcher
	keys         kv.Range
	history      uint64
	maxStaleness time.Duration
	// site is what siteOption selected when the watch was opened.
	siteOption SiteOption
	site       overlay.Site
	// nodeSite is the node's own site at that time, if WatchOptions.KeepsSiteName has replaced it by its name.
	nodeSite *overlay.Site
	// resumeIndex must have existed at openedAt. It is 0 without WatchOptions.RefusesFutureIndex.
	resumeIndex uint64
	openedAt    time.Time
	// logID is WatchOptions.LogID, which belongs to logIndex. terms is that of the last state, if logID is set.
	logID    string
	logIndex uint64
	terms    *termList
	// task covers the caller's work on the events of one Next.
	task timeslice.Task
}

// WatchOptions selects what a Watch returns. A FromIndex of 0 starts after the
// state that ReadOptions selects.
type WatchOptions struct {
	store.WatchOptions
	// ProgressOnly makes Next return no events, as soon as the node's index grows.
	ProgressOnly bool
	// KeepsSiteName makes the watch stay with Watch.SiteName if the replica moves to another site. It is for
	// a client that will resume under that name.
	KeepsSiteName bool
	// RefusesFutureIndex makes Next fail with HistoryMismatch once the node knows that the index
	// before FromIndex had not been committed when the watch was opened.
	RefusesFutureIndex bool
	// LogID is the request's apitypes.HeaderLogID, or "".
	LogID string
}

// OpenWatch starts a watch. The MaxStaleness of readOptions applies throughout.
func (s *Service) OpenWatch(
	ctx context.Context, caller *Caller, options WatchOptions, readOptions *ReadOptions,
) (*Watch, error) {
	read, err := s.OpenRead(ctx, caller, readOptions)
	if err != nil {
		return nil, err
	}
	defer read.Release()
	siteOption := SiteOption{Name: readOptions.Site.Name}
	var nodeSite *overlay.Site
	if options.Site = read.site; options.KeepsSiteName && read.site.IsNode {
		options.Site = overlay.Site{Name: read.GetSiteName()}
		siteOption.Name, nodeSite = options.Site.Name, new(read.site)
	}
	if options.FromIndex == 0 && options.LogID != "" { // It resumes after no index.
		options.LogID = apitypes.QueryLogID
	}
	options.FromIndex = cmp.Or(options.FromIndex, read.Index+1)
	logIndex := options.FromIndex - 1
	// The node may have that index only as a checkpoint, from which no event can be read.
	if isEmpty, err := system.IsEmptyIndex(read.view, options.FromIndex); err != nil {
		return nil, cmp.Or(checkIntact(read.view), err)
	} else if isEmpty {
		options.FromIndex++
	}
	if err := cmp.Or(read.CheckRange(options.Range), s.checkHistory(read.view, options.FromIndex-1),
		s.checkHistory(read.view, options.FromIndex)); err != nil {
		return nil, err
	}
	opened := &Watch{
		Start: read.Freshness, SiteName: read.GetSiteName(), Progress: Freshness{Index: options.FromIndex - 1},
		service: s, caller: caller, keys: options.Range, history: read.view.Position().History,
		maxStaleness: readOptions.MaxStaleness, siteOption: siteOption, site: options.Site, nodeSite: nodeSite,
		logID: options.LogID, logIndex: logIndex,
	}
	if err := opened.checkLogID(read.view); err != nil {
		return nil, err
	}
	if options.RefusesFutureIndex {
		opened.resumeIndex, opened.openedAt = options.FromIndex-1, time.Now()
	}
	if options.ProgressOnly {
		opened.advanceProgress(read.Index, read.Freshness)
	} else {
		opened.advanceProgress(0, read.Freshness)
		opened.watcher, err = s.store.Watch(options.WatchOptions)
		if errors.Is(err, store.ErrCompacted) && s.wasEmptyIndex(ctx, options.FromIndex, options.Range) {
			options.FromIndex++
			opened.watcher, err = s.store.Watch(options.WatchOptions)
		}
		if err != nil {
			return nil, convertStoreError(err, options.FromIndex)
		}
	}
	switch count := s.watchCount.Add(1); {
	case count > maxWatchCount:
		opened.Close()
		return nil, errcode.New(errcode.Overloaded, "the node is at its limit of %d watches", maxWatchCount)
	case !s.Budget.Limit.AdmitsCount(count, maxWatchMemory):
		opened.Close()
		return nil, budget.ErrPressure
	}
	return opened, nil
}

// wasEmptyIndex is system.IsEmptyIndex in the state at index. The current state records only the newest empty index,
// and takes the next one just after the first write that ends an idle period.
func (s *Service) wasEmptyIndex(ctx context.Context, index uint64, keys kv.Range) (isEmpty bool) {
	view, err := s.store.AcquireAt(ctx, index, keys)
	if err != nil {
		return false
	}
	defer view.Release()
	err = view.Guard(func() (err error) {
		isEmpty, err = system.IsEmptyIndex(view, index)
		return err
	})
	return isEmpty && err == nil
}

// Close ends the watch. Call it exactly once.
func (w *Watch) Close() {
	w.task.Finish()
	w.service.watchCount.Add(-1)
	if w.watcher != nil {
		w.watcher.Close()
	}
}

// Next returns the next whole transactions and advances Progress. It returns none
// after apitypes.WatchProgressInterval. It fails for the same reasons as a read,
// such as a revoked token, and with NotReady once the service drains.
func (w *Watch) Next(ctx context.Context) ([]watch.Event, error) {
	w.task.Finish()
	waitContext, cancel := context.WithTimeout(ctx, apitypes.WatchProgressInterval)
	defer cancel()
	events, progressIndex, storeErr := w.waitForEvents(ctx, waitContext)
	if len(events) >= minSlicedEventCount && w.service.watchCount.Load() > maxUnslicedWatchCount {
		w.task.StartSlice()
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if w.service.draining.Err() != nil {
		return nil, errDraining
	}
	age := time.Since(w.openedAt)
	read, err := w.service.OpenRead(ctx, w.caller, &ReadOptions{MaxStaleness: w.maxStaleness, Site: w.siteOption})
	// The events so far may be of a lost log, whose indexes name other writes at every other node.
	switch {
	case errors.Is(err, ErrDiverged):
		return nil, errcode.New(errcode.HistoryMismatch, "%s", apitypes.ReasonDiverged)
	case errors.Is(err, ErrContradicted):
		return nil, errcode.New(errcode.Compacted, "%s", errcode.From(err).Message)
	case err != nil:
		return nil, err
	}
	defer read.Release()
	if err := read.CheckRange(w.keys); err != nil { // The scope may have narrowed.
		return nil, err
	}
	if read.view.Position().History != w.history {
		return nil, errcode.New(errcode.HistoryMismatch, "the cluster was restored from a backup during the watch")
	}
	if err := w.checkLogID(read.view); err != nil {
		return nil, err
	}
	hasMoved := read.site != w.site || w.nodeSite != nil && *w.nodeSite != w.service.GetSite()
	if hasMoved && w.watcher != nil { // No commit describes that change, so the client has to read again.
		return nil, errcode.New(errcode.Compacted, "the follower has moved to another site during the watch")
	}
	// A node that merely lags has a staleness above the watch's age. One with a lower staleness holds every
	// index that a client can have seen in this cluster before it opened the watch.
	if isCaughtUp := read.IsStalenessKnown && read.Staleness < age; isCaughtUp && read.Index < w.resumeIndex {
		return nil, errcode.New(errcode.HistoryMismatch, "the watch resumes after index %d, but the newest index is %d",
			w.resumeIndex, read.Index)
	}
	if storeErr != nil && !errors.Is(storeErr, context.DeadlineExceeded) {
		return nil, convertStoreError(storeErr, w.Progress.Index+1)
	}
	w.advanceProgress(progressIndex, read.Freshness)
	return events, nil
}

// advanceProgress raises Progress to index. The staleness bound of the node's state
// also holds for any later index.
func (w *Watch) advanceProgress(index uint64, node Freshness) {
	w.Progress = Freshness{Index: max(index, w.Progress.Index)}
	if w.Progress.Index >= node.Index {
		w.Progress.Staleness, w.Progress.IsStalenessKnown = node.Staleness, node.IsStalenessKnown
	}
}

// maxLiveWatchLag is a second of the rated load. A watch that is further behind replays the log, which is a long read.
const maxLiveWatchLag = 3000

// One block can wake every watch, so over maxUnslicedWatchCount of them take turns. A batch of fewer than
// minSlicedEventCount events costs less than its turn would. If such batches fill the cores, the next ones are larger.
const maxUnslicedWatchCount, minSlicedEventCount = 32, 8

func (w *Watch) waitForEvents(ctx, waitContext context.Context) ([]watch.Event, uint64, error) {
	if w.watcher != nil {
		if w.Progress.Index+maxLiveWatchLag < w.service.store.Head().Index {
			var task timeslice.Task
			defer task.Finish()
			task.StartSlice()
		}
		return w.watcher.NextUntil(ctx, waitContext)
	}
	err := w.service.store.WaitIndex(waitContext, w.Progress.Index+1)
	return nil, w.service.store.Head().Index, err
}

// ConvertEventError gives a code to an error of one of event's methods. It returns nil for nil.
func ConvertEventError(event *watch.Event, err error) error {
	if err == nil || errors.Is(err, context.Canceled) {
		return err
	}
	return convertStoreError(err, event.Index)
}

// DescribeCommit returns who made the transaction of event, when and why.
func DescribeCommit(event *watch.Event) apitypes.Commit {
	return apitypes.Commit{
		Index: event.Index, Time: time.Unix(0, event.Time).UTC(),
		Author: event.Author, Message: event.Message, RequestID: event.RequestID, Override: event.Override,
	}
}

// DescribeOp returns op as a watch reports it.
func DescribeOp(op *kv.Op) apitypes.Op {
	described := apitypes.Op{Key: string(op.Key)}
	switch {
	case op.Kind == kv.Put:
		described.Kind, described.Value = apitypes.OpPut, op.Value
		described.ExpiresAt = apitypes.ConvertExpiry(op.ExpiresAt)
	case op.Kind == kv.Delete:
		described.Kind = apitypes.OpDelete
	case bytes.Equal(op.End, kv.PrefixRange(op.Key).End):
		described.Kind = apitypes.OpDeletePrefix
	default:
		described.Kind, described.End = apitypes.OpDeleteRange, string(op.End)
	}
	return described
}
