package budget

import (
	"context"
	"sync"
	"sync/atomic"
)

const maxWaitersPerPool = 2048

// pool admits new reservations in the order of arrival. One that grows does not queue
// behind them, because they may be waiting for its memory.
type pool struct {
	capacity    int
	waiterCount atomic.Int64
	// head has an element while a new reservation is first in the queue.
	head chan struct{}

	mutex    sync.Mutex
	usedSize int
	// released is closed at the next release. It is nil until someone waits for that.
	released chan struct{}
}

func newPool(capacity int) *pool { return &pool{capacity: capacity, head: make(chan struct{}, 1)} }

func (p *pool) hasWaiter() bool { return p.waiterCount.Load() > 0 }

func (p *pool) getUsedSize() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedSize
}

// tryAcquire returns nil if it succeeds, and otherwise when to try again.
func (p *pool) tryAcquire(size int) (released <-chan struct{}) { return p.tryAcquireLeaving(size, 0) }

// tryAcquireLeaving is tryAcquire that fails unless minFreeSize stays free.
func (p *pool) tryAcquireLeaving(size, minFreeSize int) (released <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.usedSize+size+minFreeSize <= p.capacity {
		p.usedSize += size
		return nil
	}
	if p.released == nil {
		p.released = make(chan struct{})
	}
	return p.released
}

func (p *pool) release(size int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedSize -= size
	if p.released != nil {
		close(p.released)
		p.released = nil
	}
}

func (p *pool) acquire(ctx context.Context, size int, isNew bool) (isAcquired bool) {
	if (!isNew || !p.hasWaiter()) && p.tryAcquire(size) == nil {
		return true
	}
	// An attempt that cannot wait must not count as a waiter even briefly, or it could abort a stalled transfer.
	if ctx.Err() != nil {
		return false
	}
	defer p.waiterCount.Add(-1)
	if p.waiterCount.Add(1) > maxWaitersPerPool {
		return false
	}
	if isNew {
		select {
		case p.head <- struct{}{}:
			defer func() { <-p.head }()
		case <-ctx.Done():
			return false
		}
	}
	for released := p.tryAcquire(size); released != nil; released = p.tryAcquire(size) {
		select {
		case <-released:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
