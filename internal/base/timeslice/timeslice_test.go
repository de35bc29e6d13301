package timeslice

import (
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
