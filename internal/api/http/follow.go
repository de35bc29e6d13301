package http

import (
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
)

const maxSubflowRequestSize = 1 << 10

// FollowerConnection describes the connection of a request that streams to a follower.
type FollowerConnection struct {
	// SnapshotLimiter, if set, makes the bytes of a snapshot wait.
	SnapshotLimiter *rate.Limiter
	// IsLossBound, if set, reports whether lost packets may limit the connection. The stream then tries further ones.
	IsLossBound func() (roundTrip time.Duration, bytesPerSecond float64, isBound bool)
}

func serveFollower(x *exchange) error {
	method, milliseconds := service.DescribeFollowMethod(x.wildcard), x.query.getUint(service.FollowTimeoutParameter)
	isSubflow := x.wildcard == service.FollowSubflowMethod
	if isSubflow {
		method = service.FollowMethod{MaxRequestSize: maxSubflowRequestSize, IsStream: true}
	}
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
	var connection FollowerConnection
	if x.observeFollower != nil {
		connection = x.observeFollower(ctx)
	}
	if method.IsEndless {
		// Without chunked encoding a frame takes one write to the socket instead of three, each of which may wake the
		// follower. The frames have their own lengths, and the connection is of no use after this response.
		x.writer.Header().Set("Transfer-Encoding", "identity")
	}
	x.writer.Header().Set("X-Accel-Buffering", "no") // nginx would hold small frames back.
	var output io.Writer = flushingWriter{x}
	if isSubflow {
		return x.service.ServeSubflow(ctx, x.caller, request, output)
	}
	if mode := x.request.Header.Get(service.FollowSubflowsHeader); mode != "" && connection.IsLossBound != nil {
		var finish func()
		output, finish = x.service.StartSegments(ctx, x.caller, output, func() (time.Duration, float64, bool) {
			roundTrip, bytesPerSecond, isBound := connection.IsLossBound()
			return roundTrip, bytesPerSecond, isBound || mode == service.FollowSubflowsAtOnce
		})
		defer finish()
	}
	bulkOutput := output
	if connection.SnapshotLimiter != nil {
		bulkOutput = limitedWriter{x.request.Context(), connection.SnapshotLimiter, output}
	}
	return x.service.ServeFollower(ctx, x.caller, x.wildcard, request, output, bulkOutput)
}

// limitedWriter writes as fast as limiter allows.
type limitedWriter struct {
	ctx     context.Context
	limiter *rate.Limiter
	output  io.Writer
}

func (w limitedWriter) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, w.limiter.Burst()) {
		if err := w.limiter.WaitN(w.ctx, len(piece)); err != nil {
			return 0, err
		}
		if _, err := w.output.Write(piece); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// flushingWriter sends each write at once.
type flushingWriter struct{ exchange *exchange }

func (w flushingWriter) Write(data []byte) (int, error) {
	if err := w.exchange.writeBytes(data); err != nil {
		return 0, err
	}
	return len(data), http.NewResponseController(w.exchange.writer).Flush()
}
