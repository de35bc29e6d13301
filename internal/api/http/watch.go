package http

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/watch"
)

const defaultHistoryLimit, maxHistoryLimit = 100, 1000

// sendingWatchCount is the number of watches of the process that hold a buffer.
var sendingWatchCount atomic.Int32

func serveWatch(x *exchange) error {
	ctx, readOptions := x.request.Context(), x.getSiteOptions()
	options := service.WatchOptions{
		WatchOptions: store.WatchOptions{
			Range: kv.PrefixRange(x.query.getPrefix()), FromIndex: x.query.getUint("from_index"),
		},
		ProgressOnly: x.query.getBool("progress_only"), KeepsSiteName: x.getRequestedSite() == apitypes.QuerySite,
		LogID: x.request.Header.Get(apitypes.HeaderLogID),
	}
	if x.query.err != nil {
		return x.query.err
	}
	source, err := x.service.OpenWatch(ctx, x.caller, options, &readOptions)
	if err != nil {
		return err
	}
	defer source.Close()
	x.setFreshness(source.Start)
	x.setSite(source.SiteName) // An overlay may start while the watch runs.
	x.setContentType(typeLines)
	if x.request.Method == http.MethodHead {
		return nil
	}
	if x.observeWatch != nil {
		x.observeWatch(ctx)
	}
	output := &stream{exchange: x}
	ctx = store.WithStream(ctx, trackedStream{x})
	if options.FromIndex == 0 || options.ProgressOnly {
		output.writeProgress(source) // It tells the client where to resume.
	}
	for output.err == nil && http.NewResponseController(x.writer).Flush() == nil {
		events, err := source.Next(ctx)
		if err == nil && len(events) > 0 {
			err = output.writeEvents(ctx, source, events)
		}
		if err != nil {
			output.write(encodeError(cmp.Or(context.Cause(ctx), err)))
			return nil
		}
		if len(events) == 0 {
			output.writeProgress(source)
		}
	}
	return nil
}

func appendLogID(line []byte, logID string) []byte {
	if logID == "" {
		return line
	}
	return append(append(append(line, `,"log_id":"`...), logID...), '"')
}

func (s *stream) writeProgress(source *service.Watch) {
	s.write(appendProgress(make([]byte, 0, 112), source.Progress, source.FindLogID(source.Progress.Index)))
}

func appendProgress(line []byte, progress service.Freshness, logID string) []byte {
	line = appendLogID(append(appendIndexMember(line, progress.Index), `,"progress":true`...), logID)
	if milliseconds := apitypes.ToMilliseconds(progress.Staleness, progress.IsStalenessKnown); milliseconds != nil {
		line = strconv.AppendInt(append(line, `,"staleness_ms":`...), *milliseconds, 10)
	}
	return append(line, "}\n"...)
}

// writeEvents sends a line for each event, through a buffer of constant size. If it
// cannot read an event it returns the error, or aborts the response if a part of that
// line has been sent.
func (s *stream) writeEvents(ctx context.Context, source *service.Watch, events []watch.Event) error {
	held := budget.Reservation{Share: s.exchange.getTokenShare(s.exchange.service.Budget.Reads)}
	defer held.Release()
	defer sendingWatchCount.Add(-1)
	pool := &minimalBuffers
	if sendingWatchCount.Add(1) <= maxLargeWatchBufferCount && held.TryReserveSpare(2*writeSize) {
		pool = &streamBuffers
	} else if held.TryReserveSpare(2 * smallWriteSize) {
		pool = &smallBuffers
	}
	defer s.borrowBuffer(pool)() // An idle watch holds no buffer.
	defer func() { s.write(s.buffer) }()
	for i := range events {
		lineStart, isLineStarted := len(s.buffer), false
		spill := func(buffer []byte) []byte {
			rest := s.spill(buffer)
			isLineStarted = isLineStarted || len(rest) < len(buffer)
			return rest
		}
		logID := source.FindLogID(events[i].Index)
		if err := s.appendEvent(ctx, &events[i], logID, spill); err != nil && isLineStarted {
			panic(http.ErrAbortHandler)
		} else if err != nil {
			s.buffer = s.buffer[:lineStart]
			return service.ConvertEventError(&events[i], err)
		}
	}
	return nil
}

func (s *stream) appendEvent(ctx context.Context, event *watch.Event, logID string, spill apitypes.SpillFunc) error {
	commit, separator, lineStart := apitypes.Marshal(service.DescribeCommit(event)), "", len(s.buffer)
	s.buffer = append(appendLogID(append(s.buffer, commit[:len(commit)-1]...), logID), `,"ops":[`...)
	var partErr error
	err := event.VisitEffectiveOps(ctx, func(op *kv.Op, parts watch.ValueParts) bool {
		described := service.DescribeOp(op)
		s.buffer, separator = append(s.buffer, separator...), ","
		if parts == nil {
			s.buffer = spill(described.AppendJSON(s.buffer, spill))
			return s.err == nil
		}
		lastPart := op.Value
		s.buffer = spill(described.AppendSplitPut(s.buffer, func(yield func([]byte) bool) {
			if partErr == nil {
				partErr = parts.VisitValue(lastPart, func(part []byte) bool { return s.err == nil && yield(part) })
			}
		}, spill))
		return s.err == nil && partErr == nil
	})
	err = cmp.Or(err, partErr)
	if isEmpty := separator == ""; err == nil && isEmpty {
		s.buffer = appendProgress(s.buffer[:lineStart], service.Freshness{Index: event.Index}, logID)
	} else if err == nil {
		s.buffer = append(s.buffer, "]}\n"...)
	}
	return err
}

func serveHistory(x *exchange) error {
	options := x.query.parseReadOptions()
	query := service.HistoryQuery{
		Prefix: x.query.getPrefix(), LastIndex: options.Index,
		Limit:         x.query.getLimit(defaultHistoryLimit, maxHistoryLimit),
		KeyLimit:      int(min(x.query.getUint("key_limit"), math.MaxInt32)),
		CountsDeleted: x.query.getBool("count_deleted"),
	}
	options.MinIndex, options.Index = max(options.MinIndex, options.Index), 0
	read, err := x.openRead(&options)
	if err != nil {
		return err
	}
	defer read.Release()
	if err := x.reserveResponse(query.EstimateSize()); err != nil {
		return err
	}
	read.MeterMemory(func(size int) error { return x.reserveResponse(query.EstimateSize() + size) })
	history, err := x.service.ListHistory(x.request.Context(), &read, query)
	if err == nil {
		err = x.service.AddHistoryOverrides(x.request.Context(), &read, query.Prefix, history.Entries)
	}
	return x.sendResult(history, err)
}
