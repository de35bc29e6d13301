package etcd

import (
	"cmp"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/service/budget"
)

// Any two of the responses exceed the budget.
func TestConcurrentReadsOfALargePrefixTakeTurns(t *testing.T) {
	t.Parallel()
	const valueSize, keyCount, callCount = 16 << 10, 192, 12
	f := startServerWithBudget(t, 4<<20)
	f.putKeys(valueSize, listKeys("a", keyCount)...)
	client, get := f.newClient(""), clientv3.OpGet("a", clientv3.WithPrefix())
	var group errgroup.Group
	for i := range callCount {
		group.Go(func() error {
			op := []clientv3.Op{get, clientv3.OpTxn(nil, []clientv3.Op{get}, nil)}[i%2]
			response, err := client.Do(f.ctx, op)
			if err != nil {
				return err
			}
			result := response.Get()
			if result == nil {
				result = (*clientv3.GetResponse)(response.Txn().Responses[0].GetResponseRange())
			}
			if len(result.Kvs) != keyCount {
				t.Errorf("key count = %d, expected %d", len(result.Kvs), keyCount)
			}
			return nil
		})
	}
	requireError(t, group.Wait(), nil)
	f.waitUntilReleased()
}

func TestCallThatWaitsForMemoryLeavesTheLastTier(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	share := budget.NewShare(budget.Tier{MaxSize: budget.SmallSize, Capacity: size},
		budget.Tier{MaxSize: size, Capacity: size})
	other, c := budget.Reservation{Share: share}, &call{ctx: t.Context(), reservation: budget.Reservation{Share: share}}
	requireError(t, other.Resize(t.Context(), size/2), nil)
	requireError(t, c.reservation.Resize(t.Context(), 2*unmeteredSize), nil)
	// A stalled transfer gives way only to a waiter.
	defer other.AbortOnStall(&budget.ProgressClock{}, 0, func() {
		if !other.TryResize(size) {
			t.Error("the waiting call holds a part of the last tier")
		}
		other.Release()
	})()
	build := func() error { return cmp.Or(c.growResponse(size/4), c.growResponse(size/2)) }
	requireError(t, c.buildWithinBudget(build), nil)
}

func TestRequestStaysChargedWhileItsCallWaitsForMemory(t *testing.T) {
	t.Parallel()
	const size, requestSize = 1 << 20, 2 * unmeteredSize
	share := budget.NewShare(budget.Tier{MaxSize: budget.SmallSize, Capacity: budget.SmallSize},
		budget.Tier{MaxSize: size, Capacity: size})
	small, large := budget.Reservation{Share: share}, budget.Reservation{Share: share}
	c := &call{ctx: t.Context(), reservation: budget.Reservation{Share: share}}
	requireError(t, large.Resize(t.Context(), size/2), nil)
	requireError(t, c.reservation.Resize(t.Context(), requestSize), nil)
	// A stalled transfer gives way only to a waiter.
	defer large.AbortOnStall(&budget.ProgressClock{}, 0, func() {
		if charge := share.ReservedBytes.Load() - size/2 - budget.SmallSize; charge != requestSize {
			t.Errorf("the waiting call holds %d bytes, expected the %d of its request", charge, requestSize)
		}
		large.Release()
	})()
	build := func() error {
		return cmp.Or(c.growResponse(size/4), small.Resize(t.Context(), budget.SmallSize), c.growResponse(size/2))
	}
	requireError(t, c.buildWithinBudget(build), nil)
}

func TestCallLeavesTheLastTierWhileThatOfItsRequestIsFull(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	share := budget.NewShare(budget.Tier{MaxSize: budget.SmallSize, Capacity: budget.SmallSize},
		budget.Tier{MaxSize: size, Capacity: size})
	small, large := budget.Reservation{Share: share}, budget.Reservation{Share: share}
	c := &call{ctx: t.Context(), reservation: budget.Reservation{Share: share}}
	requireError(t, c.reservation.Resize(t.Context(), size/2), nil)
	requireError(t, small.Resize(t.Context(), budget.SmallSize), nil)
	c.reservation.Shrink(2 * unmeteredSize)
	if !large.TryResize(size) {
		t.Error("the request of a waiting call keeps another call from the whole last tier")
	}
}
