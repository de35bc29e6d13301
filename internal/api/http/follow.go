package http

import (
	"context"
	"math"
	"net/http"
	"time"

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
	if err != nil {
		return err
	}
	ctx := x.request.Context()
	if milliseconds > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(min(milliseconds, math.MaxInt32))*time.Millisecond)
		defer cancel()
	}
	x.setContentType(typeBinary)
	if !method.IsStream {
		return x.service.ServeFollower(ctx, x.caller, x.wildcard, request, &stream{exchange: x})
	}
	x.reservation.Release()
	if x.observeFollower != nil {
		x.observeFollower(ctx)
	}
	x.writer.Header().Set("X-Accel-Buffering", "no") // nginx would hold small frames back.
	return x.service.ServeFollower(ctx, x.caller, x.wildcard, request, flushingWriter{x})
}

// flushingWriter sends each write at once.
type flushingWriter struct{ exchange *exchange }

func (w flushingWriter) Write(data []byte) (int, error) {
	if err := w.exchange.writeBytes(data); err != nil {
		return 0, err
	}
	return len(data), http.NewResponseController(w.exchange.writer).Flush()
}
