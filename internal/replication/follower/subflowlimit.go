package follower

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// A proxy's refusal divides the subflows of an endpoint by subflowBackoffDivisor, for subflowLimitTime.
	subflowBackoffDivisor, subflowLimitTime = 4, 5 * time.Minute
)

var errSubflowsReduced = errors.New("a proxy has refused a request, so the stream restarts with fewer subflows")

// subflowLimiter keeps the subflows to one address within what a proxy on the way accepts. Its zero value is ready for
// use, and it is safe for concurrent use.
//
// Subflows that fill a proxy's limit of connections would lock out the follower's polls and writes. So a refusal closes
// them all, which ends the stream. The limit falls each time, down to a stream on one connection, which cannot fail so.
type subflowLimiter struct {
	mutex sync.Mutex
	// cancels has an entry for each request that is being sent or read.
	cancels map[context.Context]context.CancelCauseFunc
	// maxCount applies until limitedUntil.
	maxCount     int
	limitedUntil time.Duration
}

// admitRequest returns the context of a request and the count of open ones, which is 0 if the limit is reached.
// A request for an overdue segment may exceed the limit by one. Call releaseRequest after an admitted one.
func (l *subflowLimiter) admitRequest(ctx context.Context, now time.Duration, isRepair bool) (context.Context, int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isFull := len(l.cancels) > l.maxCount || len(l.cancels) == l.maxCount && !isRepair
	if now < l.limitedUntil && isFull {
		return ctx, 0
	}
	if l.cancels == nil {
		l.cancels = map[context.Context]context.CancelCauseFunc{}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	l.cancels[ctx] = cancel
	return ctx, len(l.cancels)
}

func (l *subflowLimiter) releaseRequest(ctx context.Context) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if cancel, found := l.cancels[ctx]; found {
		cancel(nil)
		delete(l.cancels, ctx)
	}
}

// reduceLimit takes a proxy's refusal. It does nothing if no subflow is open.
func (l *subflowLimiter) reduceLimit(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.cancels) == 0 {
		return
	}
	l.maxCount, l.limitedUntil = len(l.cancels)/subflowBackoffDivisor, now+subflowLimitTime
	for _, cancel := range l.cancels {
		cancel(errSubflowsReduced)
	}
	clear(l.cancels)
}
