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
	// reserve, if set, replaces total while that is full. A token must leave as much of it free as the
	// token then holds in the tier. So any number of slow tokens leave room for one that needs less.
	reserve *pool
}

func newTier(limits Tier, total, reserve *pool) *tier {
	return &tier{Tier: limits, own: newPool(limits.Capacity), total: total, reserve: reserve}
}

func (t *tier) hasWaiter() bool { return t.own.hasWaiter() || t.total.hasWaiter() }

// release returns size to the token and to shared, which is total or reserve.
func (t *tier) release(shared *pool, size int) {
	shared.release(size)
	t.own.release(size)
}

// tryAcquire takes size from the token and from shared, without waiting. Only a new reservation keeps the
// order of arrival.
func (t *tier) tryAcquire(shared *pool, size int, isNew bool) (isAcquired bool) {
	if isNew && (t.own.hasWaiter() || shared.hasWaiter()) || t.own.tryAcquire(size) != nil {
		return false
	}
	minFreeSize := 0
	if shared == t.reserve {
		minFreeSize = t.own.getUsedSize()
	}
	if shared.tryAcquireLeaving(size, minFreeSize) != nil {
		t.own.release(size)
		return false
	}
	return true
}

// acquireNew returns the pool that has admitted a new reservation, or nil.
func (t *tier) acquireNew(ctx context.Context, size int) (shared *pool) {
	switch {
	case t.tryAcquire(t.total, size, true):
		return t.total
	case t.reserve != nil && t.tryAcquire(t.reserve, size, true):
		return t.reserve
	case t.acquire(ctx, size, true):
		return t.total
	}
	return nil
}

// acquire waits for the token's memory and for total.
func (t *tier) acquire(ctx context.Context, size int, isNew bool) (isAcquired bool) {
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
