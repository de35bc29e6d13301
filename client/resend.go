package client

import (
	"context"
	"errors"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// defaultResendWindow is below the 10 minutes for which the cluster remembers request IDs.
const defaultResendWindow = 9 * time.Minute

var errResendTooLate = errors.New("the cluster may have forgotten the request ID")

// deliveryTracker keeps a write from being sent again once its request ID may have expired.
type deliveryTracker struct {
	// sentAt is when the first request that may have committed was written in full, or nil.
	sentAt atomic.Pointer[time.Time]
}

// measureAge also uses the wall clock, which unlike the monotonic one runs while the machine is suspended.
func (d *deliveryTracker) measureAge() time.Duration {
	sentAt := d.sentAt.Load()
	if sentAt == nil {
		return 0
	}
	return max(time.Since(*sentAt), time.Since(sentAt.Round(0)))
}

// traceAttempt counts in unansweredCount the connections that may have delivered request. net/http resends
// by itself if a reused connection fails, so there can be several. It aborts a late repetition of a write.
func (c *Client) traceAttempt(
	ctx context.Context, request *call, unansweredCount *atomic.Int32, progress *transferProgress,
	abort context.CancelCauseFunc,
) *httptrace.ClientTrace {
	recordConnection := func(info httptrace.GotConnInfo) {
		unansweredCount.Add(1)
		progress.connection.Store(&info.Conn)
	}
	trace := &httptrace.ClientTrace{GotConn: recordConnection}
	if request.kind != kindWrite {
		return trace
	}
	if request.unknownCause == nil {
		request.delivery.sentAt.Store(nil) // Every earlier attempt was refused.
	}
	trace.WroteRequest = func(info httptrace.WroteRequestInfo) {
		if info.Err == nil {
			request.delivery.sentAt.CompareAndSwap(nil, new(time.Now()))
		}
	}
	trace.GotConn = func(info httptrace.GotConnInfo) {
		if recordConnection(info); request.delivery.sentAt.Load() == nil {
			return
		}
		remaining := c.resendWindow - request.delivery.measureAge()
		if remaining <= 0 {
			abort(errResendTooLate)
			info.Conn.Close() // net/http may write the request before it notices the abort.
			return
		}
		timer := time.AfterFunc(remaining, func() { abort(errResendTooLate) })
		context.AfterFunc(ctx, func() { timer.Stop() })
	}
	return trace
}

// isTooLateToResend reports whether request may have committed under an ID that has expired since.
func (c *Client) isTooLateToResend(request *call) bool {
	return request.unknownCause != nil && request.delivery.measureAge() >= c.resendWindow
}
