package etcd

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
)

const (
	// unmeteredSize is the largest message that needs no reservation. maxOpenCalls
	// bounds those.
	unmeteredSize = 8 << 10
	// A reservation up to smallReservationSize may also use the last smallHeadroom bytes
	// of a budget, so large messages never delay ordinary ones.
	smallReservationSize, smallHeadroom = 192 << 10, 64 << 20
	// maxRequestReservation and maxResponseReservation are what large messages share.
	maxRequestReservation, maxResponseReservation = 192 << 20, 384 << 20
	// budgetTimeout lets a burst queue. It also ends a wait between calls that each hold
	// a part of the budget.
	budgetTimeout = 5 * time.Second
	// maxBudgetWaiters bounds the memory of the waiting calls, which each hold up to
	// streamWindowSize unread bytes.
	maxBudgetWaiters = 2048
)

// memoryBudget bounds the memory of messages. It is safe for concurrent use.
type memoryBudget struct {
	// subject names the messages in errors.
	subject       string
	largeCapacity int

	mutex    sync.Mutex
	usedSize int
	// waiters holds *budgetWaiter, oldest first. Invariant: none of them fits.
	waiters list.List
}

// budgetWaiter needs size bytes without taking memoryBudget.usedSize over limit.
type budgetWaiter struct {
	size, limit int
	granted     chan struct{}
}

func (b *memoryBudget) hasWaiters() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.waiters.Len() > 0
}

func (b *memoryBudget) acquire(ctx context.Context, size, limit int) (isAcquired bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usedSize+size <= limit {
		b.usedSize += size
		return true
	}
	if b.waiters.Len() >= maxBudgetWaiters {
		return false
	}
	waiter := &budgetWaiter{size: size, limit: limit, granted: make(chan struct{})}
	element := b.waiters.PushBack(waiter)
	b.mutex.Unlock()
	select {
	case <-waiter.granted:
	case <-ctx.Done():
	case <-time.After(budgetTimeout):
	}
	b.mutex.Lock()
	select {
	case <-waiter.granted:
		return true
	default:
		b.waiters.Remove(element)
		return false
	}
}

func (b *memoryBudget) release(size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedSize -= size
	for element := b.waiters.Front(); element != nil; {
		waiter, next := element.Value.(*budgetWaiter), element.Next()
		if b.usedSize+waiter.size <= waiter.limit {
			b.usedSize += waiter.size
			b.waiters.Remove(element)
			close(waiter.granted)
		}
		element = next
	}
}

// reservation is a share of a budget. It is not safe for concurrent use.
type reservation struct {
	budget *memoryBudget
	size   int
}

// resize waits up to budgetTimeout for any increase, and then fails with Overloaded.
// It fails with TooLarge if size can never fit.
func (r *reservation) resize(ctx context.Context, size int) error {
	limit := r.budget.largeCapacity
	if size <= smallReservationSize {
		limit += smallHeadroom
	}
	switch {
	case size > limit:
		return errcode.New(errcode.TooLarge, "%d bytes are over the memory budget of %d bytes for %s",
			size, limit, r.budget.subject)
	case size < r.size:
		r.budget.release(r.size - size)
	case size > r.size && !r.budget.acquire(ctx, size-r.size, limit):
		return errcode.New(errcode.Overloaded, "%s already fill their memory budget of %d bytes; retry later",
			r.budget.subject, limit)
	}
	r.size = size
	return nil
}

// release empties r. It does nothing for the zero reservation.
func (r *reservation) release() {
	if r.size > 0 {
		r.budget.release(r.size)
		r.size = 0
	}
}
