package watch

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
)

func TestTimeoutDoesNotOvertakeTheWakeQueue(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const waiterCount = 5
		// Another waiter has been woken and has not run yet.
		hub := &Hub{wokenCount: 1, maxWokenCount: 1}
		shared := &subscription{hub: hub, waiters: map[waiter]struct{}{}}
		var returnedCount atomic.Int32
		for range waiterCount {
			go func() {
				shared.waitForMatch(t.Context(), 0, nil)
				returnedCount.Add(1)
			}()
		}
		synctest.Wait()
		hub.mutex.Lock()
		shared.addMatch()
		hub.mutex.Unlock()
		time.Sleep(2 * progressInterval)
		if count := returnedCount.Load(); count != 0 {
			t.Fatalf("%d waiters overtook the queue", count)
		}

		hub.mutex.Lock()
		hub.wokenCount--
		hub.wakeQueuedWaiters()
		hub.mutex.Unlock()
		synctest.Wait()
		if count := returnedCount.Load(); count != waiterCount || hub.wokenCount != 0 {
			t.Errorf("%d waiters returned and wokenCount = %d, expected %d and 0", count, hub.wokenCount, waiterCount)
		}
	})
}
