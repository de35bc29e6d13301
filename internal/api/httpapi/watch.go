package httpapi

import (
	"bytes"
	"net/http"
	"strconv"

	"github.com/hulvane/epilog/internal/api/apitypes"
	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/store"
)

const defaultHistoryLimit, maxHistoryLimit = 100, 1000

func serveWatch(x *exchange) error {
	ctx, readOptions := x.request.Context(), x.query.getReadOptions()
	options := service.WatchOptions{
		WatchOptions: store.WatchOptions{Range: kv.PrefixRange(x.query.getPrefix()), FromIndex: x.query.getUint("from_index")},
		ProgressOnly: x.query.getBool("progress_only"),
	}
	if x.query.err != nil {
		return x.query.err
	}
	watch, err := x.service.OpenWatch(ctx, x.caller, options, &readOptions)
	if err != nil {
		return err
	}
	defer watch.Close()
	x.setFreshness(watch.Start)
	x.setContentType(typeLines)
	if x.request.Method == http.MethodHead {
		return nil
	}
	output := &stream{exchange: x}
	if options.FromIndex == 0 || options.ProgressOnly {
		output.writeProgress(watch.Progress) // It tells the client where to resume.
	}
	for output.err == nil && http.NewResponseController(x.writer).Flush() == nil {
		switch events, err := watch.Next(ctx); {
		case err != nil:
			output.write(encodeError(err))
			return nil
		case len(events) == 0:
			output.writeProgress(watch.Progress)
		default:
			output.writeEvents(events)
		}
	}
	return nil
}

func (s *stream) writeProgress(progress service.Freshness) {
	line := append(appendIndexMember(make([]byte, 0, 80), progress.Index), `,"progress":true`...)
	if milliseconds := apitypes.ToMilliseconds(progress.Staleness, progress.IsStalenessKnown); milliseconds != nil {
		line = strconv.AppendInt(append(line, `,"staleness_ms":`...), *milliseconds, 10)
	}
	s.write(append(line, "}\n"...))
}

func (s *stream) writeEvents(events []store.Event) {
	defer s.borrowBuffer()() // An idle watch holds no buffer.
	for i := range events {
		event := &events[i]
		commit := apitypes.Marshal(service.DescribeCommit(event))
		s.buffer = append(append(s.buffer, commit[:len(commit)-1]...), `,"ops":[`...)
		for j := 0; j < len(event.Ops) && s.err == nil; j++ {
			if j > 0 {
				s.buffer = append(s.buffer, ',')
			}
			op := describeOp(&event.Ops[j])
			s.buffer = s.spill(op.AppendJSON(s.buffer, s.spill))
		}
		s.buffer = append(s.buffer, "]}\n"...)
	}
	s.write(s.buffer)
}

func describeOp(op *kv.Op) apitypes.Op {
	described := apitypes.Op{Key: string(op.Key)}
	switch {
	case op.Kind == kv.Put:
		described.Kind, described.Value, described.ExpiresAt = apitypes.OpPut, op.Value, convertExpiry(op.ExpiresAt)
	case op.Kind == kv.Delete:
		described.Kind = apitypes.OpDelete
	case bytes.Equal(op.End, kv.PrefixRange(op.Key).End):
		described.Kind = apitypes.OpDeletePrefix
	default:
		described.Kind, described.End = apitypes.OpDeleteRange, string(op.End)
	}
	return described
}

func serveHistory(x *exchange) error {
	options, prefix, limit := x.query.getReadOptions(), x.query.getPrefix(), x.query.getLimit(defaultHistoryLimit, maxHistoryLimit)
	lastIndex := options.Index
	options.Index = 0
	read, err := x.openRead(&options)
	if err != nil {
		return err
	}
	defer read.Release()
	return x.sendResult(x.service.ListHistory(x.request.Context(), &read, prefix, lastIndex, limit))
}
