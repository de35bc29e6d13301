package etcd

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/store"
)

func TestRevisionsThatWaitForTheirStatesDelayNoOther(t *testing.T) {
	t.Parallel()
	const waiterCount = 4 * maxConcurrentEncodings
	f := startLoopbackServer(t)
	revision := f.putKeys(2*maxPrivateSize, "a")
	watcher, err := f.Store.Watch(store.WatchOptions{FromIndex: uint64(revision)})
	requireError(t, err, nil)
	defer watcher.Close()
	events, _, err := watcher.Next(f.ctx)
	requireError(t, err, nil)

	var waiters sync.WaitGroup
	defer waiters.Wait()
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	cache := f.server.revisions
	for i := range uint64(waiterCount) {
		event := events[0]
		event.Index += 100 + i // A future state stands in for one that waits for its replay.
		waiters.Go(func() {
			_, err := cache.acquireRevision(ctx, &event, kv.Range{}, eventFormat{}, f.Service.Budget.Reads)
			requireError(t, err, context.Canceled)
		})
	}
	f.WaitUntil("the revisions are waiting", func() bool {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		return len(cache.revisions) == waiterCount
	})
	f.requireRevision("a", revision, 1)
}

func TestOneTokenCannotTakeEveryEncodingSlot(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		slots, reads := newRevisionCache().encodingSlots, budget.New(0).Reads
		var encodings sync.WaitGroup
		defer encodings.Wait()
		for range 10 * maxConcurrentEncodings {
			encodings.Go(func() { slots.runInSlot(t.Context(), reads, func() { time.Sleep(time.Minute) }) })
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		slots.runInSlot(t.Context(), reads.GetTokenShare("other"), func() {})
		if delay := time.Since(startTime); delay != 0 {
			t.Errorf("the other token waited %v, expected a free slot", delay)
		}
	})
}
