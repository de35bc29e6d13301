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
	// maxBudgetWaiters bounds the memory of the waiting calls, which each hold up to
	// streamWindowSize unread bytes.
	maxBudgetWaiters = 2048
)

// budgetPolicy holds the limits of a memoryBudget.
type budgetPolicy struct {
	// subject names the messages in errors.
	subject string
	// largeCapacity is what the reservations over smallReservationSize share.
	largeCapacity int
	// growthHeadroom more bytes are open only to a reservation that grows. A request grows
	// once it has been read, and without them all admitted requests could wait for each other.
	growthHeadroom int
	// waitTimeout lets a burst queue. It also ends a wait between calls that each hold a
	// part of the budget.
	waitTimeout time.Duration
	// stallTimeout bounds a pause in a transfer while another call waits. It is below waitTimeout.
	stallTimeout time.Duration
}

var (
	// A disconnection leaves the outcome of the client's other writes unknown, and a client
	// that sends gigabytes at once can pause for seconds, so requests get a long stallTimeout.
	requestPolicy = budgetPolicy{
		subject: "requests", largeCapacity: 128 << 20, growthHeadroom: 64 << 20,
		waitTimeout: 15 * time.Second, stallTimeout: 10 * time.Second,
	}
	// Watches wait for responses, so their stallTimeout is only a few round trips across the world.
	responsePolicy = budgetPolicy{
		subject: "responses", largeCapacity: 384 << 20, waitTimeout: 5 * time.Second, stallTimeout: time.Second,
	}
)

// memoryBudget bounds the memory of messages. It is safe for concurrent use.
type memoryBudget struct {
	budgetPolicy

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
	case <-time.After(b.waitTimeout):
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

// resize waits up to the budget's waitTimeout for any increase, and then fails with Overloaded.
// It fails with TooLarge if size can never fit.
func (r *reservation) resize(ctx context.Context, size int) error {
	limit := r.budget.largeCapacity
	if size <= smallReservationSize {
		limit += r.budget.growthHeadroom + smallHeadroom
	} else if r.size > 0 {
		limit += r.budget.growthHeadroom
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
