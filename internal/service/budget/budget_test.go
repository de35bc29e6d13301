package budget

import (
	"context"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

func newEndedContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

// fillTier takes reservations of size until one is refused.
func fillTier(share *Share, size int) (held []*Reservation) {
	for {
		next := &Reservation{Share: share}
		if next.Resize(newEndedContext(), size) != nil {
			return held
		}
		held = append(held, next)
	}
}

func TestWaitFollowsTheDeadline(t *testing.T) {
	for timeout, expected := range map[time.Duration]time.Duration{
		time.Second: time.Second, 15 * time.Second: waitTimeout, time.Minute: 30 * time.Second,
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			waiter := Reservation{Share: New(0).Writes}
			fillTier(waiter.Share, SmallSize)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			start := time.Now()
			if err := waiter.Resize(ctx, 1); errcode.Of(err) != errcode.Overloaded || time.Since(start) != expected {
				t.Errorf("timeout %v: error = %v after %v, expected a refusal after %v",
					timeout, err, time.Since(start), expected)
			}
		})
	}
}

func TestFullTierBlocksNoOther(t *testing.T) {
	empty := New(0)
	for _, test := range []struct {
		share               *Share
		size, expectedCount int
	}{
		{empty.Reads, MaxSize, 1}, {empty.Reads, kv.MaxValueSize, 12}, {empty.Reads, SmallSize, 3072},
		{empty.Writes, kv.MaxTransactionSize, 1}, {empty.Writes, SmallSize + 1, 32}, {empty.Writes, 1, 16384},
	} {
		if count := len(fillTier(test.share, test.size)); count != test.expectedCount {
			t.Errorf("admitted %d reservations of %d bytes, expected %d", count, test.size, test.expectedCount)
		}
	}
}

func TestReservationsThatFillATierCanGrow(t *testing.T) {
	for _, held := range fillTier(New(0).Writes, 4<<20) {
		testutil.RequireNoError(t, held.Resize(newEndedContext(), 8<<20))
	}
}

// A body of 1.25 MiB can take 14 times that once it is decoded, but seldom does.
func TestUploadsReserveTheirWorstCaseOnlyInTheLastTier(t *testing.T) {
	for size, expectedCount := range map[int]int{5 << 18: 32, 2 * kv.MaxValueSize: 1} {
		share, count := New(0).Writes, 0
		for (&Reservation{Share: share}).Grow(newEndedContext(), size, 14*size) == nil {
			count++
		}
		if count != expectedCount {
			t.Errorf("admitted %d uploads of %d bytes, expected %d", count, size, expectedCount)
		}
	}
}

func TestGrowthDoesNotQueueBehindWaiterThatNeedsItsMemory(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		share := New(0).Reads
		growing, waiter, small := Reservation{Share: share}, Reservation{Share: share}, Reservation{Share: share}
		testutil.RequireNoError(t, growing.Resize(t.Context(), MaxSize/4))
		result := make(chan error)
		go func() { result <- waiter.Resize(t.Context(), MaxSize) }()
		time.Sleep(time.Second)
		testutil.RequireNoError(t, growing.Resize(newEndedContext(), MaxSize/2))
		if small.Resize(newEndedContext(), MaxSize/4) == nil {
			t.Error("a new reservation passed the waiter, expected the order of arrival")
		}
		growing.Release()
		testutil.RequireNoError(t, <-result)
	})
}

func TestRandomResizesStayWithinTheCapacityAndReleaseEverything(t *testing.T) {
	random, share := rand.New(rand.NewPCG(1, 2)), NewShare(Tier{10, 2, 30}, Tier{50, 20, 100}, Tier{200, 0, 200})
	held := make([]Reservation, 12)
	for range 20_000 {
		changed := &held[random.IntN(len(held))]
		changed.Share = share
		previous, size := changed.Size(), random.IntN(1+random.IntN(220))
		err, expected := changed.Resize(newEndedContext(), size), size
		if err != nil {
			expected = previous
		}
		total := 0
		for i := range held {
			total += held[i].Size()
		}
		if changed.Size() != expected || err != nil && size <= previous || total > 330 ||
			(errcode.Of(err) == errcode.TooLarge) != (size > 200) {
			t.Fatalf("resize from %d to %d: size %d, total %d, error %v", previous, size, changed.Size(), total, err)
		}
	}
	for i := range held {
		held[i].Release()
	}
	if reserved := share.ReservedBytes.Load(); reserved != 0 || len(fillTier(share, 10))+len(fillTier(share, 50))+
		len(fillTier(share, 200)) != 6 {
		t.Errorf("%d bytes stay reserved or unavailable, expected none", reserved)
	}
}

func TestOneTokenLeavesRoomInEachTier(t *testing.T) {
	for _, size := range []int{SmallSize, kv.MaxValueSize, 4 * kv.MaxValueSize} {
		virtualtime.RunTest(t, func(t *testing.T) {
			share := New(0).Writes
			ownCount := len(fillTier(share.GetTokenShare("importer"), size))
			waiter := Reservation{Share: share.GetTokenShare("importer")}
			result := make(chan error)
			go func() { result <- waiter.Resize(t.Context(), size) }()
			time.Sleep(time.Second)
			otherCount := len(fillTier(share.GetTokenShare("a"), size)) + len(fillTier(share.GetTokenShare("b"), size))
			if err := <-result; err == nil || otherCount != ownCount/headroomDivisor {
				t.Errorf("size %d: others got %d reservations beside %d, and the waiter got the error %v",
					size, otherCount, ownCount, err)
			}
		})
	}
}

func TestWriteBuffersThatGrowTogetherAllFinish(t *testing.T) {
	for _, writerCount := range []int{4, 8, 16, 32} {
		virtualtime.RunTest(t, func(t *testing.T) {
			share, results := New(0).WriteBuffers, make(chan error)
			for range writerCount {
				go func() {
					held := Reservation{Share: share}
					var err error
					for size := SmallSize; size <= MaxBufferSize && err == nil; size *= 2 {
						err = held.Resize(t.Context(), size)
						time.Sleep(50 * time.Millisecond)
					}
					held.Release()
					results <- err
				}()
			}
			for range writerCount {
				if err := <-results; err != nil {
					t.Errorf("one of %d writers: %v", writerCount, err)
				}
			}
		})
	}
}

func TestJoinedMemoryCountsForEachTokenAndOnceInTotal(t *testing.T) {
	share := NewShare(Tier{MaxSize: 100, Capacity: 100})
	canReserve := func(name string, size int) bool {
		trial := Reservation{Share: share.GetTokenShare(name)}
		defer trial.Release()
		return trial.TryResize(size)
	}
	source, joined := Reservation{Share: share.GetTokenShare("a")}, Reservation{Share: share.GetTokenShare("b")}
	if !source.TryResize(100) || !joined.TryJoin(&source) || !canReserve("c", 25) {
		t.Fatal("a reservation failed, expected the joined memory to count once")
	}
	if excess := (Reservation{Share: joined.Share}); excess.TryJoin(&source) {
		t.Error("token b joined more than its capacity")
	}
	source.Release()
	if !canReserve("a", 25) || canReserve("a", 26) || canReserve("b", 1) {
		t.Error("after the release of source, expected its memory to count for token b and the total only")
	}
	joined.Release()
	if !canReserve("b", 100) || share.ReservedBytes.Load() != 0 || share.RefusalCount.Load() != 0 {
		t.Errorf("%d reserved bytes and %d refusals, expected none",
			share.ReservedBytes.Load(), share.RefusalCount.Load())
	}
}

func TestReserveAdmitsATokenThatNeedsLessThanThoseThatFillTheTier(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const slowSize = 10 << 20
		share := New(0).Reads
		var held []*Reservation
		for i := range 100 {
			held = append(held, fillTier(share.GetTokenShare(strconv.Itoa(i)), slowSize)...)
		}
		if size, limit := share.ReservedBytes.Load(), int64(240<<20+readReserveSize); size > limit {
			t.Errorf("%d bytes are reserved, expected at most %d", size, limit)
		}
		waiter, result := Reservation{Share: share.GetTokenShare("waiter")}, make(chan error)
		go func() { result <- waiter.Resize(t.Context(), slowSize) }()
		time.Sleep(time.Second)
		small, joined := &Reservation{Share: share.GetTokenShare("small")}, &Reservation{Share: share}
		if !small.TryResize(slowSize/4) || !small.TryResize(slowSize/2) || !joined.TryJoin(small) {
			t.Error("a reservation of half the size of the others failed")
		}
		for _, reservation := range append(held, small, joined) {
			reservation.Release()
		}
		testutil.RequireNoError(t, <-result)
		waiter.Release()
		if tier := share.tiers[1]; tier.total.getUsedSize() != 0 || tier.reserve.getUsedSize() != 0 {
			t.Errorf("the pools hold %d and %d bytes, expected none", tier.total.usedSize, tier.reserve.usedSize)
		}
	})
}
