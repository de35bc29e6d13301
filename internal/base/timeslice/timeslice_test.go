package timeslice

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
)

// takeAllSlots returns a function that frees them again.
func takeAllSlots(t *testing.T) (release func()) {
	slotCount := int64(slotsPerCore * runtime.GOMAXPROCS(0))
	testutil.RequireNoError(t, getSlots().Acquire(t.Context(), slotCount))
	return func() { getSlots().Release(slotCount) }
}

func TestLongReadWaitsForASlotAndAShortOneDoesNot(t *testing.T) {
	release := takeAllSlots(t)
	var short Task
	for range 10 {
		short.Step(100)
	}
	short.Finish()

	var hasResumed atomic.Bool
	go func() {
		var long Task
		defer long.Finish()
		long.Step(clockReadSize)
		time.Sleep(sliceDuration)
		long.Step(clockReadSize)
		hasResumed.Store(true)
	}()
	if time.Sleep(50 * sliceDuration); hasResumed.Load() {
		t.Error("a long read has run without a slot")
	}
	release()
	testutil.WaitUntil(t, "the long read resumes", hasResumed.Load)
}

func TestReadsThatWaitForTheirClientsHoldNoSlot(t *testing.T) {
	var started, finished sync.WaitGroup
	clientsResume := make(chan struct{})
	for range 10 * slotsPerCore * runtime.GOMAXPROCS(0) {
		started.Add(1)
		finished.Go(func() {
			var task Task
			defer task.Finish()
			task.StartSlice()
			started.Done()
			<-clientsResume
			task.Yield()
		})
	}
	started.Wait()
	close(clientsResume)
	finished.Wait()
	takeAllSlots(t)() // No slot has leaked. One that was freed twice would panic.
}

func countWaitingTasks(owner string) int {
	ownerMutex.Lock()
	defer ownerMutex.Unlock()
	if queue := ownerQueues[owner]; queue != nil {
		return queue.taskCount
	}
	return 0
}

func TestOwnerWithManyReadsDelaysAnotherByOneSlice(t *testing.T) {
	const floodCount = 200
	release := takeAllSlots(t)
	var floodSliceCount, precedingCount atomic.Int64
	var group sync.WaitGroup
	runTask := func(owner string, work func()) {
		group.Go(func() {
			task := Task{Owner: owner}
			defer task.Finish()
			task.StartSlice()
			work()
			time.Sleep(sliceDuration)
		})
	}
	for range floodCount {
		runTask("flood", func() { floodSliceCount.Add(1) })
	}
	testutil.WaitUntil(t, "the flood waits", func() bool { return countWaitingTasks("flood") == floodCount })
	runTask("other", func() { precedingCount.Store(floodSliceCount.Load()) })
	testutil.WaitUntil(t, "the other owner waits", func() bool { return countWaitingTasks("other") == 1 })
	releaseSlot()
	group.Wait()
	testutil.RequireNoError(t, getSlots().Acquire(t.Context(), 1))
	release()
	if count := precedingCount.Load(); count > floodCount/2 {
		t.Errorf("%d of %d reads of the flood preceded the other owner's, expected about 1", count, floodCount)
	}
}

func TestWaitForASlotEndsWithItsContext(t *testing.T) {
	defer takeAllSlots(t)()
	ctx, cancel := context.WithTimeout(t.Context(), sliceDuration)
	defer cancel()
	task := Task{Owner: "gone", Context: ctx}
	task.StartSlice()
	task.Finish()
	if !errors.Is(task.Err(), context.DeadlineExceeded) || countWaitingTasks("gone") != 0 {
		t.Errorf("error = %v with %d waiting tasks, expected the deadline and 0", task.Err(), countWaitingTasks("gone"))
	}
}
