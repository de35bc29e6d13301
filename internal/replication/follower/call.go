package follower

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
)

const (
	// responseMargin, and two round trips, are what an upstream must leave of a call's timeout. Its own verdict
	// then arrives in time: a definite refusal of a write, or the sites that a wait still lacks.
	responseMargin = 50 * time.Millisecond
	// Call waits for up to failoverTimeout for an upstream that answers.
	failoverTimeout, callRetryInterval = 2500 * time.Millisecond, 50 * time.Millisecond
)

var errNoUpstream = fmt.Errorf("%w: none is reachable", ErrNotAttempted)

// GetUpstream returns the ID of the current upstream, or "" if there is none.
func (r *Runner) GetUpstream() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.session != nil {
		return r.session.endpoint.ID
	}
	// A follower that cannot store the log, as on a full disk, has no lasting session but can still pass on writes.
	for _, known := range r.core.upstreams {
		if known.failure == nil && known.roundTrip > 0 && known.streamFailure != nil {
			return known.ID
		}
	}
	return ""
}

// CallUpstream makes one attempt of a method that answers with a FrameResult. The error is an *errcode.Error if
// the method has failed, and wraps ErrNotAttempted if it has not run. After any other error it may have run.
func (r *Runner) CallUpstream(ctx context.Context, id, method string, request []byte) ([]byte, error) {
	r.mutex.Lock()
	to, margin := r.findEndpoint(id), responseMargin
	if to != nil {
		margin += 2 * r.core.findUpstream(id).roundTrip
	}
	r.mutex.Unlock()
	if to == nil {
		return nil, errNoUpstream
	}
	release, err := r.admitCall(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	var timeout time.Duration
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining := time.Until(deadline)
		timeout = max(remaining-margin, remaining/2, time.Millisecond)
	}
	return r.exchangeFrame(ctx, to, method, request, timeout, FrameResult)
}

// Call is CallUpstream for a method that is safe to repeat. It moves on with the stream when an upstream dies, pauses
// or shuts down. Its errors have codes.
func (r *Runner) Call(ctx context.Context, method string, request []byte) ([]byte, error) {
	for retryUntil := time.Now().Add(failoverTimeout); ; {
		startTime := time.Now()
		result, err := r.callCurrentUpstream(ctx, method, request)
		answer, isAnswer := err.(*errcode.Error) //nolint:errorlint // A wrapped one refuses the follower, not the call.
		if err == nil || isAnswer && answer.Code != errcode.NotReady {
			return result, err
		}
		retryUntil = retryUntil.Add(time.Since(startTime)) // A long wait that is interrupted deserves a new attempt.
		if time.Now().After(retryUntil) || !syncutil.Sleep(ctx, callRetryInterval) {
			return nil, errcode.New(errcode.NotReady, "this follower cannot ask its upstream: %v", err)
		}
	}
}

func (r *Runner) callCurrentUpstream(ctx context.Context, method string, request []byte) ([]byte, error) {
	r.mutex.Lock()
	session := r.session
	r.mutex.Unlock()
	if session == nil {
		return r.CallUpstream(ctx, r.GetUpstream(), method, request)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(session.lifetime, func() { cancel(errors.New("the stream has ended")) })()
	return r.CallUpstream(ctx, session.endpoint.ID, method, request)
}
