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
	waiterCount atomic.Int64
	// heldByWaiters is the part of usedSize that belongs to reservations that wait to grow.
	heldByWaiters atomic.Int64
	// head has an element while a new reservation is first in the queue.
	head chan struct{}

	mutex              sync.Mutex
	capacity, usedSize int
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

func (p *pool) getCapacity() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.capacity
}

func (p *pool) setCapacity(capacity int) {
	p.mutex.Lock()
	p.capacity = capacity
	p.mutex.Unlock()
	p.release(0)
}

// tryAcquire returns nil if it succeeds, and otherwise when to try again. It leaves minFreeSize free.
func (p *pool) tryAcquire(size, minFreeSize int) (released <-chan struct{}) {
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

// demand is a request for size bytes that leaves minFreeSize free, by a reservation that holds heldSize bytes.
type demand struct {
	size, minFreeSize, heldSize int
	// isOrdered makes it queue behind the earlier ones that are.
	isOrdered bool
}

func (p *pool) acquire(ctx context.Context, needed demand) (isAcquired bool) {
	tryAcquire := func() <-chan struct{} { return p.tryAcquire(needed.size, needed.minFreeSize) }
	if (!needed.isOrdered || !p.hasWaiter()) && tryAcquire() == nil {
		return true
	}
	// A reservation that holds memory waits only if it would fit once all that do not wait are released. The latest
	// such waiter can therefore always proceed, and then the one before it, so they never wait for each other.
	defer p.heldByWaiters.Add(-int64(needed.heldSize))
	blockedSize := int(p.heldByWaiters.Add(int64(needed.heldSize)))
	if needed.heldSize > 0 && blockedSize+needed.size+needed.minFreeSize > p.getCapacity() {
		return false
	}
	defer p.waiterCount.Add(-1)
	if p.waiterCount.Add(1) > maxWaitersPerPool {
		return false
	}
	if needed.isOrdered {
		select {
		case p.head <- struct{}{}:
			defer func() { <-p.head }()
		case <-ctx.Done():
			return false
		}
	}
	for released := tryAcquire(); released != nil; released = tryAcquire() {
		select {
		case <-released:
		case <-ctx.Done():
			return false
		}
	}
	return true
}
