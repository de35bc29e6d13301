package http

import (
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
)

func serveFollower(x *exchange) error {
	method, milliseconds := service.DescribeFollowMethod(x.wildcard), x.query.getUint(service.FollowTimeoutParameter)
	if x.query.err != nil {
		return x.query.err
	} else if method.MaxRequestSize == 0 {
		return errcode.New(errcode.NotFound, "no endpoint has the path %.200q", x.request.URL.Path)
	}
	request, err := x.readBody(bodySizeSubject, method.MaxRequestSize)
	if err == nil {
		err = x.reserveBodyMemory(service.MeasureFollowRequest(x.wildcard, request))
	}
	if err != nil {
		return err
	}
	ctx := service.WithFollowHeader(x.request.Context(), x.request.Header)
	if milliseconds > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(min(milliseconds, math.MaxInt32))*time.Millisecond)
		defer cancel()
	}
	x.setContentType(typeBinary)
	if !method.IsStream {
		output := &stream{exchange: x}
		return x.service.ServeFollower(ctx, x.caller, x.wildcard, request, output, output)
	}
	x.reservation.Release()
	bulkOutput := flushingWriter{exchange: x}
	if x.observeFollower != nil {
		bulkOutput.limiter = x.observeFollower(ctx)
	}
	if method.IsEndless {
		// Without chunked encoding a frame takes one write to the socket instead of three, each of which may wake the
		// follower. The frames have their own lengths, and the connection is of no use after this response.
		x.writer.Header().Set("Transfer-Encoding", "identity")
	}
	x.writer.Header().Set("X-Accel-Buffering", "no") // nginx would hold small frames back.
	return x.service.ServeFollower(ctx, x.caller, x.wildcard, request, flushingWriter{exchange: x}, bulkOutput)
}

// flushingWriter sends each write at once, or as fast as limiter allows if that is set.
type flushingWriter struct {
	exchange *exchange
	limiter  *rate.Limiter
}

func (w flushingWriter) Write(data []byte) (int, error) {
	if w.limiter == nil {
		return len(data), w.sendBytes(data)
	}
	for piece := range slices.Chunk(data, w.limiter.Burst()) {
		if err := w.limiter.WaitN(w.exchange.request.Context(), len(piece)); err != nil {
			return 0, err
		}
		if err := w.sendBytes(piece); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w flushingWriter) sendBytes(data []byte) error {
	if err := w.exchange.writeBytes(data); err != nil {
		return err
	}
	return http.NewResponseController(w.exchange.writer).Flush()
}
