package forward

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/transport/transporttest"
)

// smallWriteRate is the share of one node in eight of the rated load, in writes a second.
const smallWriteRate = 375

// startQueueingLeader returns a Router whose leader serves writes in order, also after their timeout.
// getServiceTime takes the time since the start, and each response takes pathDelay on top.
func startQueueingLeader(
	t *testing.T, pathDelay time.Duration, getServiceTime func(elapsed time.Duration) time.Duration,
) *Router {
	var mutex sync.Mutex
	var busyUntil time.Duration
	start := time.Now()
	return startRouter(t, func(context.Context, *txn.Request) (txn.Result, error) {
		mutex.Lock()
		busyUntil = max(busyUntil, time.Since(start))
		busyUntil += getServiceTime(busyUntil)
		responseTime := start.Add(busyUntil + pathDelay)
		mutex.Unlock()
		time.Sleep(time.Until(responseTime))
		return txn.Result{}, nil
	})
}

// offerSmallWrites sends smallWriteRate writes a second, each with a timeout of 1 s, and counts the
// commits by the second in which the write began.
func offerSmallWrites(ctx context.Context, router *Router, secondCount int) []int {
	commitCounts := make([]int, secondCount)
	var mutex sync.Mutex
	var writers sync.WaitGroup
	for i := range secondCount * smallWriteRate {
		time.Sleep(time.Second / smallWriteRate)
		writers.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if _, err := router.Write(ctx, buildRequest("feed", 60)); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				commitCounts[i/smallWriteRate]++
			}
		})
	}
	writers.Wait()
	return commitCounts
}

func sumCounts(counts []int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func TestSlowLeaderKeepsCommittingSmallWritesAndRecovers(t *testing.T) {
	const slowRate, slowSecondCount = smallWriteRate / 3, 12
	virtualtime.RunTest(t, func(t *testing.T) {
		router := startQueueingLeader(t, 0, func(elapsed time.Duration) time.Duration {
			if elapsed < slowSecondCount*time.Second {
				return time.Second / slowRate
			}
			return time.Second / 500
		})
		counts := offerSmallWrites(t.Context(), router, slowSecondCount+2)
		if sumCounts(counts[1:slowSecondCount]) < slowRate*slowSecondCount/3 {
			t.Errorf("commits by second = %v, expected a third of the leader's rate of %d", counts, slowRate)
		}
		if counts[slowSecondCount+1] != smallWriteRate {
			t.Errorf("commits by second = %v, expected %d a second after the leader recovered", counts, smallWriteRate)
		}
	})
}

func TestDistantNodeReturnsToFullRateAfterStall(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		router := startQueueingLeader(t, 400*time.Millisecond, func(elapsed time.Duration) time.Duration {
			if elapsed.Truncate(time.Second) == time.Second {
				return 1500 * time.Millisecond
			}
			return time.Second / 5000
		})
		if counts := offerSmallWrites(t.Context(), router, 6); counts[5] != smallWriteRate {
			t.Errorf("commits by second = %v, expected %d in the last", counts, smallWriteRate)
		}
	})
}

func TestTimeoutsOfOneTokenDoNotLimitAnother(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		router := startRouter(t, func(_ context.Context, request *txn.Request) (txn.Result, error) {
			if request.Token == "feed" {
				time.Sleep(2 * time.Second)
			}
			time.Sleep(100 * time.Millisecond)
			return txn.Result{}, nil
		})
		var writers sync.WaitGroup
		writers.Go(func() { offerSmallWrites(t.Context(), router, 4) })
		time.Sleep(3 * time.Second)
		for range 4 * minWindowSize {
			writers.Go(func() {
				if _, err := router.Write(t.Context(), buildRequest("other", 60)); err != nil {
					t.Errorf("code = %q, expected a commit", errcode.Of(err))
				}
			})
		}
		writers.Wait()
		_, err := router.Write(t.Context(), buildRequest("third", 60))
		if count := len(router.limiter.senders); err != nil || count != 1 {
			t.Errorf("error = %v with %d senders, expected a commit and only its sender", err, count)
		}
		time.Sleep(3 * time.Second) // The leader's handlers end.
	})
}

func TestLockedKeysDoNotThrottleOtherWrites(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		network := transporttest.NewNetwork(t)
		leader := network.Listen("leader", peer.Voter)
		serveLeader(leader, func(_ context.Context, request *txn.Request) (txn.Result, error) {
			if string(request.Ops[0].Key) == "locked" {
				return txn.Result{}, txn.ErrKeysLocked
			}
			return txn.Result{}, nil
		})
		getRoute := func() Route { return Route{Address: leader.LocalAddress()} }
		router := newSiteRouter(t, network.Listen("site", peer.Replica), getRoute)
		for _, step := range []struct {
			key      string
			expected errcode.Code
		}{{"locked", errcode.Overloaded}, {"other", ""}} {
			_, err := router.Write(t.Context(), &txn.Request{Ops: []kv.Op{blocktest.Put(step.key, "")}})
			if errcode.Of(err) != step.expected {
				t.Errorf("write of %q: error = %v, expected code %q", step.key, err, step.expected)
			}
		}
	})
}

// The leader admits this node's share of the rated load, if 900 nodes forward a flood.
func TestNodeForwardsLittleMoreThanTheLeaderAdmits(t *testing.T) {
	const admittedRate, secondCount = 3, 10
	virtualtime.RunTest(t, func(t *testing.T) {
		var mutex sync.Mutex
		var forwardedCount, admittedCount int
		start := time.Now()
		router := startRouter(t, func(context.Context, *txn.Request) (txn.Result, error) {
			mutex.Lock()
			defer mutex.Unlock()
			elapsed := time.Since(start).Seconds()
			if elapsed >= secondCount {
				return txn.Result{}, nil
			}
			if forwardedCount++; float64(admittedCount) > admittedRate*elapsed {
				return txn.Result{}, errcode.New(errcode.Overloaded, "refused")
			}
			admittedCount++
			return txn.Result{}, nil
		})
		counts := offerSmallWrites(t.Context(), router, secondCount+2)
		if admittedCount < admittedRate*secondCount*9/10 || forwardedCount > 8*admittedCount {
			t.Errorf("forwarded %d writes for %d commits, expected at most 8 for each of about %d", forwardedCount,
				admittedCount, admittedRate*secondCount)
		}
		if counts[secondCount+1] != smallWriteRate {
			t.Errorf("commits by second = %v, expected %d a second after the flood", counts, smallWriteRate)
		}
	})
}
