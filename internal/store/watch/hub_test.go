package watch

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/block"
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
	hub := &Hub{subscriptions: map[rangeID]*subscription{}}
	hub.isRunning.Store(true)
	return hub
}

func TestMatchingExaminesFewUnrelatedSubscriptions(t *testing.T) {
	const maxExaminedCount = 500 // A treap of this size is about 35 levels deep.
	hub := newHubWithoutMatcher()
	for i := range 10_000 {
		hub.addWatcher(kv.PrefixRange(fmt.Appendf(nil, "tenants/%04d/", i)))
		hub.addWatcher(kv.Range{Start: fmt.Appendf(nil, "k/x%04d", i), End: []byte("k/z")})
	}
	for prefix, expected := range map[string]int{
		"hosts/": 0, "zones/": 0, "tenants/0007/a": 1, "tenants/012": 10, "k/a": 0, "k/x0002": 3, "k/z": 0,
	} {
		examinedCount, matchCount := 0, 0
		hub.ranges.visitMatches(func(keys kv.Range) bool {
			examinedCount++
			return keys.Overlaps(kv.PrefixRange([]byte(prefix)))
		}, func(*subscription) { matchCount++ })
		if matchCount != expected || examinedCount > maxExaminedCount {
			t.Errorf("prefix %q: %d matches among %d examined ranges, expected %d among at most %d", prefix,
				matchCount, examinedCount, expected, maxExaminedCount)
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
		deleted, key := kv.Range{Start: generateKey(), End: generateKey()}, generateKey()
		hub.position.Sequence++
		hub.dispatchTransaction(&block.Transaction{Ops: []kv.Op{
			{Kind: kv.DeleteRange, Key: deleted.Start, End: deleted.End}, {Key: key},
		}})
		for _, s := range subscriptions {
			isMatched := s.findNextMatch(hub.position.Sequence) < len(s.matches)
			if expected := s.keys.Overlaps(deleted) || s.keys.Contains(key); isMatched != expected {
				t.Fatalf("deleting %q and putting %q: the subscription of %q is matched = %t, expected %t", deleted,
					key, s.keys, isMatched, expected)
			}
		}
	}
	for _, s := range subscriptions {
		s.removeWatcher()
	}
	if hub.ranges != nil || len(hub.subscriptions) > 0 {
		t.Errorf("%d subscriptions, or their ranges, remain without a watcher", len(hub.subscriptions))
	}
}
