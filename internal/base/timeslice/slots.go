package timeslice

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"
)

// getSlots returns the slots of the process, whose cores all nodes and protocols in it share.
var getSlots = sync.OnceValue(func() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(slotsPerCore * runtime.GOMAXPROCS(0)))
})

// ownerQueue lets one task of an owner at a time wait for a slot. Both semaphores are first in, first out, so the
// slots go to the owners in rotation.
type ownerQueue struct {
	head      *semaphore.Weighted
	taskCount int
}

var (
	// ownerQueues has the owners with a waiting task. ownerMutex guards it and each taskCount.
	ownerQueues = map[string]*ownerQueue{}
	ownerMutex  sync.Mutex
)

// addWaitingTasks adds count, which may be negative, to the queue of owner, and returns that queue.
func addWaitingTasks(owner string, count int) *ownerQueue {
	ownerMutex.Lock()
	defer ownerMutex.Unlock()
	queue := ownerQueues[owner]
	if queue == nil {
		queue = &ownerQueue{head: semaphore.NewWeighted(1)}
		ownerQueues[owner] = queue
	}
	if queue.taskCount += count; queue.taskCount == 0 {
		delete(ownerQueues, owner)
	}
	return queue
}

// acquireSlot fails only with ctx. Each slot ahead of the caller ends within slotTTL.
func acquireSlot(ctx context.Context, owner string) error {
	if err := ctx.Err(); err != nil || getSlots().TryAcquire(1) {
		return err
	}
	queue := addWaitingTasks(owner, 1)
	defer addWaitingTasks(owner, -1)
	if err := queue.head.Acquire(ctx, 1); err != nil {
		return err
	}
	defer queue.head.Release(1)
	return getSlots().Acquire(ctx, 1)
}

func releaseSlot() { getSlots().Release(1) }
