package budget

import (
	"context"
	"time"
)

const (
	// waitTimeout lets a burst queue, and refuses a sustained overload well before clients time out.
	waitTimeout = 10 * time.Second
	// All tokens together may exceed the Capacity of a Tier by this fraction of it.
	headroomDivisor = 4
)

// Tier admits reservations of up to MaxSize bytes, each counted as at least MinCharge, until those
// of one token fill Capacity.
type Tier struct{ MaxSize, MinCharge, Capacity int }

// tier is a Tier for one token. A reservation takes from own first, so a token at its limit
// does not queue ahead of others in total, which all tokens share.
type tier struct {
	Tier
	own, total *pool
}

func newTier(limits Tier, total *pool) *tier {
	return &tier{Tier: limits, own: newPool(limits.Capacity), total: total}
}

func (t *tier) hasWaiter() bool { return t.own.hasWaiter() || t.total.hasWaiter() }

func (t *tier) release(size int) {
	t.total.release(size)
	t.own.release(size)
}

// tryAcquire does not wait. Only a new reservation keeps the order of arrival.
func (t *tier) tryAcquire(size int, isNew bool) (isAcquired bool) {
	if isNew && t.hasWaiter() || t.own.tryAcquire(size) != nil {
		return false
	}
	if t.total.tryAcquire(size) != nil {
		t.own.release(size)
		return false
	}
	return true
}

func (t *tier) acquire(ctx context.Context, size int, isNew bool) (isAcquired bool) {
	if t.tryAcquire(size, isNew) {
		return true
	}
	timeout := waitTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// The client has said how long it waits. The other half is for its request.
		timeout = max(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if !t.own.acquire(ctx, size, isNew) {
		return false
	}
	if !t.total.acquire(ctx, size, isNew) {
		t.own.release(size)
		return false
	}
	return true
}
