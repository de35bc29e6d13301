package http

import (
	"sync"
	"time"
)

// trackedStream implements store.Stream.
type trackedStream struct{ exchange *exchange }

func (s trackedStream) GetWaitTime() time.Duration { return s.exchange.writeTimer.getTotal() }

func (s trackedStream) Abort() { s.exchange.abortResponse() }

// waitTimer sums the durations of consecutive waits. It is safe for concurrent use.
type waitTimer struct {
	mutex sync.Mutex
	total time.Duration
	// startedAt is zero between waits.
	startedAt time.Time
}

func (t *waitTimer) startWait() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startedAt = time.Now()
}

func (t *waitTimer) stopWait() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.total, t.startedAt = t.total+time.Since(t.startedAt), time.Time{}
}

// getTotal includes the wait in progress.
func (t *waitTimer) getTotal() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.startedAt.IsZero() {
		return t.total
	}
	return t.total + time.Since(t.startedAt)
}
