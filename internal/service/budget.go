package service

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// SmallRequestSize is the largest request in the first tier of the budget.
	SmallRequestSize = 64 << 10
	// minReservation accounts for the fixed cost of a request.
	minReservation = 2 << 10
	// minLargeWriteReservation admits 32 large writes at once. The leader refuses those
	// beyond its own limit on their number, so a burst must queue here.
	minLargeWriteReservation = 2 << 20
	// reservationTimeout lets a burst of large requests queue, and refuses a
	// sustained overload well before clients time out.
	reservationTimeout = 10 * time.Second
	maxWaitersPerTier  = 1024
)

// budgetTier admits the requests of one size class. The classes are separate so
// that an urgent change or a rule set never queues behind a bulk import.
type budgetTier struct {
	maxRequestSize, minSize, capacity int64
	available                         *semaphore.Weighted
	reservedBytes, waiterCount        atomic.Int64
}

func newBudgetTier(maxRequestSize, minSize, capacity int64) *budgetTier {
	return &budgetTier{
		maxRequestSize: maxRequestSize, minSize: minSize, capacity: capacity,
		available: semaphore.NewWeighted(capacity),
	}
}

func newWriteBudget() []*budgetTier {
	return []*budgetTier{
		newBudgetTier(SmallRequestSize, minReservation, 32<<20),
		newBudgetTier(kv.MaxValueSize, minLargeWriteReservation, 4*kv.MaxValueSize),
		newBudgetTier(math.MaxInt64, minLargeWriteReservation, kv.MaxTransactionSize),
	}
}

func newReadBudget() []*budgetTier {
	return []*budgetTier{
		newBudgetTier(SmallRequestSize, minReservation, 32<<20), newBudgetTier(math.MaxInt64, minReservation, 16<<20),
	}
}

// Reservation is a share of the memory budget.
type Reservation struct {
	tier *budgetTier
	size int64
}

// Reserve admits a write of size bytes to the budget that all protocols share,
// or fails with Overloaded. Call it after authenticating and before reading the
// request, and release the reservation after answering.
func (s *Service) Reserve(ctx context.Context, size int64) (Reservation, error) {
	return s.reserveFrom(ctx, s.writeBudget, size)
}

// ReserveRead is Reserve for a read. Reads have their own budget, because they need
// no token on loopback and may wait long for an index, and must not block writes.
func (s *Service) ReserveRead(ctx context.Context, size int64) (Reservation, error) {
	return s.reserveFrom(ctx, s.readBudget, size)
}

func (s *Service) reserveFrom(ctx context.Context, budget []*budgetTier, size int64) (Reservation, error) {
	tier := budget[slices.IndexFunc(budget, func(tier *budgetTier) bool { return size <= tier.maxRequestSize })]
	size = min(max(size, tier.minSize), tier.capacity)
	if !tier.available.TryAcquire(size) && !tier.waitForCapacity(ctx, size) {
		s.budgetRefusals.Add(1)
		return Reservation{}, errcode.New(errcode.Overloaded,
			"requests of this size already fill their memory budget of %d bytes; retry later", tier.capacity)
	}
	tier.reservedBytes.Add(size)
	return Reservation{tier, size}, nil
}

func (t *budgetTier) waitForCapacity(ctx context.Context, size int64) bool {
	defer t.waiterCount.Add(-1)
	if t.waiterCount.Add(1) > maxWaitersPerTier {
		return false
	}
	timeout := reservationTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// The client has said how long it waits. The other half is for its request.
		timeout = max(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return t.available.Acquire(ctx, size) == nil
}

// Release returns r to the budget. It does nothing for the zero Reservation.
func (r Reservation) Release() {
	if r.tier != nil {
		r.tier.reservedBytes.Add(-r.size)
		r.tier.available.Release(r.size)
	}
}
