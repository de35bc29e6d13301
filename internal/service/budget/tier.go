package budget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// waitTimeout lets a burst queue, and refuses a sustained overload well before clients time out.
	waitTimeout       = 10 * time.Second
	maxWaitersPerTier = 2048
)

// Tier admits reservations of up to MaxSize bytes, each counted as at least MinCharge, until they fill Capacity.
type Tier struct{ MaxSize, MinCharge, Capacity int }

// tier admits new reservations in the order of arrival. One that grows does not queue
// behind them, because they may be waiting for its memory.
type tier struct {
	Tier
	waiterCount atomic.Int64
	// head has an element while a new reservation is first in the queue.
	head chan struct{}

	mutex    sync.Mutex
	usedSize int
	// released is closed at the next release. It is nil until someone waits for that.
	released chan struct{}
}

// tryAcquire returns nil if it succeeds, and otherwise when to try again.
func (t *tier) tryAcquire(size int) (released <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.usedSize+size <= t.Capacity {
		t.usedSize += size
		return nil
	}
	if t.released == nil {
		t.released = make(chan struct{})
	}
	return t.released
}

func (t *tier) release(size int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.usedSize -= size
	if t.released != nil {
		close(t.released)
		t.released = nil
	}
}

func (t *tier) acquire(ctx context.Context, size int, isNew bool) (isAcquired bool) {
	if (!isNew || t.waiterCount.Load() == 0) && t.tryAcquire(size) == nil {
		return true
	}
	defer t.waiterCount.Add(-1)
	if t.waiterCount.Add(1) > maxWaitersPerTier {
		return false
	}
	timeout := waitTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// The client has said how long it waits. The other half is for its request.
		timeout = max(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if isNew {
		select {
		case t.head <- struct{}{}:
			defer func() { <-t.head }()
		case <-ctx.Done():
			return false
		}
	}
	for released := t.tryAcquire(size); released != nil; released = t.tryAcquire(size) {
		select {
		case <-released:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
