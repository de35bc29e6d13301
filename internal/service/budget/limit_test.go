package budget

import (
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestAllTiersTogetherTakeUnderHalfOfTheLimit(t *testing.T) {
	for _, limit := range []int64{128 << 20, 256 << 20, 1 << 30, 2 << 30, 4 << 30} {
		filled, total := New(limit), int64(0)
		for _, share := range []*Share{filled.Reads, filled.Writes, filled.WriteBuffers} {
			for _, size := range []int{MaxSize / 4, 2 * kv.MaxValueSize, kv.MaxValueSize, 1 << 20, SmallSize} {
				for token := range 4 {
					fillTier(share.GetTokenShare(strconv.Itoa(token)), size)
				}
			}
			total += share.ReservedBytes.Load()
		}
		if total > limit/2 || total < limit/4 {
			t.Errorf("%d of %d bytes are reserved, expected a quarter to a half", total, limit)
		}
	}
}

func TestSmallNodeAdmitsTheLargestRequestsThatFit(t *testing.T) {
	const largestTransaction = kv.MaxTransactionSize + kv.MaxTransactionOps*OpMemory
	for _, test := range []struct {
		limit    int64
		size     int
		expected errcode.Code
	}{
		{1900 << 20, largestTransaction, ""}, {1 << 30, largestTransaction, errcode.TooLarge},
		{128 << 20, kv.MaxValueSize + OpMemory, ""},
	} {
		held := Reservation{Share: New(test.limit).Writes}
		if err := held.Grow(t.Context(), test.size, test.size); errcode.Of(err) != test.expected {
			t.Errorf("%d of %d bytes: error = %v, expected code %q", test.size, test.limit, err, test.expected)
		}
	}
}

func TestLargeReadsLeaveRoomForARuleSet(t *testing.T) {
	small := New(1 << 30)
	fillTier(small.Reads, 2*kv.MaxValueSize)
	if count := len(fillTier(small.Writes, kv.MaxValueSize)); count == 0 {
		t.Error("no write of 16 MiB is admitted")
	}
}

func TestPressureKeepsAFloorAndItsEndWakesWaiters(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		pressed := New(1 << 30)
		pressed.Limit.SetPressure(true)
		largeCount := len(fillTier(pressed.Reads, kv.MaxValueSize))
		smallCount := len(fillTier(pressed.Writes, SmallSize))
		if largeCount != 4 || smallCount == 0 || !pressed.Limit.AdmitsCount(64, 1<<20) ||
			pressed.Limit.AdmitsCount(65, 1<<20) {
			t.Errorf("%d large and %d small reservations, expected a floor of 64 MiB", largeCount, smallCount)
		}
		time.AfterFunc(time.Second, func() { pressed.Limit.SetPressure(false) })
		testutil.RequireNoError(t, (&Reservation{Share: pressed.Reads}).Resize(t.Context(), kv.MaxValueSize))
	})
}

func TestReservationsThatGrowNeverWaitForEachOther(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		share, results, start := NewShare(Tier{MaxSize: 100, Capacity: 100}), make(chan error), time.Now()
		first, second := &Reservation{Share: share}, &Reservation{Share: share}
		first.TryResize(40)
		second.TryResize(40)
		go func() { results <- first.Resize(t.Context(), 80) }()
		time.Sleep(time.Second)
		if err := second.Resize(t.Context(), 80); errcode.Of(err) != errcode.Overloaded {
			t.Errorf("error = %v, expected a refusal of the later one", err)
		}
		second.Release()
		if err := <-results; err != nil || time.Since(start) > time.Second {
			t.Errorf("error = %v after %v, expected the earlier one to grow at once", err, time.Since(start))
		}
	})
}

func TestOnlyATokenWithMoreMemoryIsPreempted(t *testing.T) {
	for neededSize, isPreemptionExpected := range map[int]bool{59: true, 60: false} {
		virtualtime.RunTest(t, func(t *testing.T) {
			share, start := NewShare(Tier{MaxSize: 100, Capacity: 100}), time.Now()
			for _, name := range []string{"a", "b"} {
				slow, clock := &Reservation{Share: share.GetTokenShare(name)}, &ProgressClock{}
				slow.TryResize(60)
				stop := slow.AbortOnStall(clock, ResponseStallTimeout, slow.Release)
				defer stop()
				clock.sinceOrigin.Add(int64(time.Hour)) // The transfer never pauses.
			}
			err := (&Reservation{Share: share.GetTokenShare("c")}).Resize(t.Context(), neededSize)
			if elapsed := time.Since(start); (err == nil) != isPreemptionExpected || elapsed < preemptionDelay ||
				err == nil && elapsed > preemptionDelay+stallCheckInterval {
				t.Errorf("%d bytes: error = %v after %v, expected a preemption: %t", neededSize, err, elapsed,
					isPreemptionExpected)
			}
		})
	}
}

func TestLargeTransactionLeavesTheFloorToSmallerOnes(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		pressed := New(2 << 30)
		large := &Reservation{Share: pressed.ForwardedWrites.GetTokenShare("apply")}
		testutil.RequireNoError(t, large.Resize(t.Context(), MaxSize))
		pressed.Limit.SetPressure(true)
		batch := &Reservation{Share: pressed.ForwardedWrites.GetTokenShare("feed")}
		testutil.RequireNoError(t, batch.Resize(t.Context(), 1<<20))
		batch.Release()
		if (&Reservation{Share: pressed.Reads}).TryResize(2 * kv.MaxValueSize) {
			t.Error("a second reservation has entered a last tier under pressure")
		}
		large.Release()
		if count := len(fillTier(pressed.Reads, kv.MaxValueSize)); count != 8 {
			t.Errorf("%d reservations after the release, expected a floor of 128 MiB", count)
		}
	})
}
