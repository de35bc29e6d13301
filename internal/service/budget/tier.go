package budget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// waitTimeout lets a burst queue, and refuses a sustained overload well before clients time out.
	waitTimeout = 10 * time.Second
	// All tokens together may exceed the Capacity of a Tier by this fraction of it.
	headroomDivisor = 4
	// preemptionDelay lets healthy transfers take turns, and ends slow ones before a watch is 3 s late.
	preemptionDelay = 2 * time.Second
)

// Tier admits reservations of up to MaxSize bytes, each counted as at least MinCharge, until those
// of one token fill Capacity.
type Tier struct{ MaxSize, MinCharge, Capacity int }

// sharedTier is what all tokens have in common of a Tier.
type sharedTier struct {
	Tier
	total *pool
	// reserve, if set, replaces total while that is full. A token must leave as much of it free as the
	// token then holds in the tier. So any number of slow tokens leave room for one that needs less.
	reserve *pool
	// limit is nil unless the tier counts toward its ceiling, of which a last tier must leave the headroom free.
	limit  *Limit
	isLast bool
	// overdueWaits holds each *overdueWait.
	overdueWaits sync.Map
}

// overdueWait is a wait of over preemptionDelay for size bytes that other tokens hold.
type overdueWait struct {
	waiter *tier
	size   int
}

func newSharedTier(limits Tier, limit *Limit) *sharedTier {
	t := &sharedTier{Tier: limits, total: newPool(limits.Capacity + limits.Capacity/headroomDivisor)}
	if limit != nil && limits.MaxSize > SmallSize {
		t.limit, t.isLast = limit, limits.MaxSize > kv.MaxValueSize
	}
	return t
}

func (t *sharedTier) getHeadroom() int {
	if !t.isLast {
		return 0
	}
	return t.limit.getHeadroom()
}

// countCeilingSize follows each acquisition from the ceiling, and precedes each release with a negative size.
func (t *sharedTier) countCeilingSize(size int) {
	if t.isLast {
		if t.limit.lastTierSize.Add(int64(size)); t.limit.HasPressure() {
			t.limit.resizeCeiling()
		}
	}
}

// tier is a Tier for one token. A reservation takes from own first, so a token at its limit
// does not queue ahead of others in total, which all tokens share. It takes from the ceiling last.
type tier struct {
	*sharedTier
	own *pool
	// heldSize is the part of own that has been granted. The rest waits for other tokens.
	heldSize atomic.Int64
}

func (t *tier) hasWaiter() bool {
	return t.own.hasWaiter() || t.total.hasWaiter() || t.limit != nil && t.limit.ceiling.hasWaiter()
}

// exceedsFairShare reports whether another token has an overdue wait, and would hold less than this one
// afterwards. That token cannot preempt in return, so two tokens never end each other's transfers in turn.
func (t *tier) exceedsFairShare() bool {
	for key := range t.overdueWaits.Range {
		if wait := key.(*overdueWait); wait.waiter.heldSize.Load()+int64(wait.size) < t.heldSize.Load() {
			return true
		}
	}
	return false
}

// release returns size to the token, to the ceiling and to shared, which is total or reserve.
func (t *tier) release(shared *pool, size int) {
	if t.limit != nil {
		t.countCeilingSize(-size)
		t.limit.ceiling.release(size)
	}
	shared.release(size)
	t.releaseOwn(size)
}

func (t *tier) releaseOwn(size int) {
	t.heldSize.Add(-int64(size))
	t.own.release(size)
}

// tryAcquire takes size from the token and from shared, without waiting. Only a new reservation keeps the
// order of arrival.
func (t *tier) tryAcquire(shared *pool, size int, isNew bool) (isAcquired bool) {
	if isNew && (t.own.hasWaiter() || shared.hasWaiter()) || t.own.tryAcquire(size, 0) != nil {
		return false
	}
	minFreeSize := 0
	if shared == t.reserve {
		minFreeSize = t.own.getUsedSize()
	}
	if shared.tryAcquire(size, minFreeSize) == nil {
		if t.limit == nil || t.limit.ceiling.tryAcquire(size, t.getHeadroom()) == nil {
			t.countCeilingSize(size)
			t.heldSize.Add(int64(size))
			return true
		}
		shared.release(size)
	}
	t.own.release(size)
	return false
}

// overdraw takes size from the token and from total, even if they are full.
func (t *tier) overdraw(size int) {
	if t.limit != nil {
		t.limit.ceiling.release(-size)
		t.countCeilingSize(size)
	}
	t.total.release(-size)
	t.releaseOwn(-size)
}

// acquireNew returns the pool that has admitted a new reservation, or nil. It replaces one that holds replacedSize
// bytes of the ceiling.
func (t *tier) acquireNew(ctx context.Context, size, replacedSize int) (shared *pool) {
	switch {
	case t.tryAcquire(t.total, size, true):
		return t.total
	case t.reserve != nil && t.tryAcquire(t.reserve, size, true):
		return t.reserve
	case t.acquire(ctx, size, 0, replacedSize):
		return t.total
	}
	return nil
}

// acquire waits for size bytes of the token, of total and of the ceiling. The caller holds heldSize bytes of each.
// It will release replacedSize bytes of the ceiling, which therefore count as headroom. Otherwise a reservation that
// moves to the last tier, and needs all of that, would wait for itself.
func (t *tier) acquire(ctx context.Context, size, heldSize, replacedSize int) (isAcquired bool) {
	if ctx.Err() != nil {
		return false // The caller has tried without waiting.
	}
	timeout := waitTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// The client has said how long it waits. The other half is for its request.
		timeout = max(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	needed := demand{size: size, heldSize: heldSize, isOrdered: heldSize == 0}
	if !t.own.acquire(ctx, needed) {
		return false
	}
	defer t.reportWhenOverdue(size)()
	if t.total.acquire(ctx, needed) {
		// The ceiling keeps no order, since a large reservation would hold up every tier.
		needed.minFreeSize, needed.isOrdered = max(t.getHeadroom()-replacedSize, 0), false
		if t.limit == nil || t.limit.ceiling.acquire(ctx, needed) {
			t.countCeilingSize(size)
			t.heldSize.Add(int64(size))
			return true
		}
		t.total.release(size)
	}
	t.own.release(size)
	return false
}

// reportWhenOverdue lists a wait for size bytes in overdueWaits, from preemptionDelay until stop is called.
func (t *tier) reportWhenOverdue(size int) (stop func()) {
	wait, listed := &overdueWait{waiter: t, size: size}, make(chan struct{})
	timer := time.AfterFunc(preemptionDelay, func() {
		t.overdueWaits.Store(wait, nil)
		close(listed)
	})
	return func() {
		if !timer.Stop() {
			<-listed
			t.overdueWaits.Delete(wait)
		}
	}
}
