package watch

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/kv"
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

// newHubWithoutMatcher returns a Hub that takes watchers, and reads no log.
func newHubWithoutMatcher() *Hub {
	hub := &Hub{subscriptions: map[int]map[string]map[rangeID]*subscription{}}
	hub.isRunning.Store(true)
	return hub
}

func TestRangeDeleteExaminesNoUnrelatedSubscriptions(t *testing.T) {
	hub := newHubWithoutMatcher()
	for i := range 10_000 {
		hub.addWatcher(kv.PrefixRange(fmt.Appendf(nil, "tenants/%04d/", i)))
	}
	for prefix, expected := range map[string]int{"hosts/": 0, "zones/": 0, "tenants/0007/a": 1, "tenants/012": 10} {
		examinedCount := 0
		hub.visitCandidateGroups(kv.PrefixRange([]byte(prefix)), func(group map[rangeID]*subscription) {
			examinedCount += len(group)
		})
		if examinedCount != expected {
			t.Errorf("prefix %q: examined %d subscriptions, expected %d", prefix, examinedCount, expected)
		}
	}
}

func TestRangeDeleteMatchesEveryOverlappingSubscription(t *testing.T) {
	random, hub := rand.New(rand.NewPCG(1, 2)), newHubWithoutMatcher()
	generateKey := func() (key []byte) {
		for range random.IntN(5) {
			key = append(key, "\x00ab\xff"[random.IntN(4)])
		}
		return key
	}
	var subscriptions []*subscription
	for range 2000 {
		subscriptions = append(subscriptions, hub.addWatcher(kv.Range{Start: generateKey(), End: generateKey()}),
			hub.addWatcher(kv.PrefixRange(generateKey())), hub.addWatcher(kv.KeyRange(generateKey())))
		for ; len(subscriptions) > 100; subscriptions = subscriptions[1:] {
			subscriptions[0].removeWatcher()
		}
		deleted, isVisited := kv.Range{Start: generateKey(), End: generateKey()}, map[*subscription]bool{}
		hub.visitOverlapping(deleted, func(s *subscription) { isVisited[s] = true })
		for _, s := range subscriptions {
			if s.keys.Overlaps(deleted) && !isVisited[s] {
				t.Fatalf("deleting %q does not match the subscription of %q", deleted, s.keys)
			}
		}
	}
	for _, s := range subscriptions {
		s.removeWatcher()
	}
	if groupCount := hub.sortedGroups.Len(); groupCount != 0 {
		t.Errorf("%d groups remain without a watcher", groupCount)
	}
}
