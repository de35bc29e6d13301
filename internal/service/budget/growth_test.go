package budget

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

func TestLoneReservationGrowsToAllOfTheLastTier(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		for _, limit := range []int64{256 << 20, 1 << 30, 4 << 30} {
			reservation := Reservation{Share: New(limit).Writes}
			for _, size := range []int{SmallSize, kv.MaxValueSize, kv.MaxValueSize + 1} {
				if err := reservation.Grow(t.Context(), size, MaxSize); err != nil {
					t.Errorf("limit %d: Grow(%d) = %v, expected no error", limit, size, err)
				}
			}
		}
	})
}

func TestReservationsFollowAChangedLimit(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const size = 200 << 20
		budget := New(4 << 30)
		for _, share := range []*Share{budget.Writes, budget.Reads} {
			reservation := Reservation{Share: share}
			budget.Limit.SetSize(256 << 20)
			if err := reservation.Grow(t.Context(), size, size); errcode.Of(err) != errcode.TooLarge {
				t.Errorf("Grow beyond the lowered limit = %v, expected code %q", err, errcode.TooLarge)
			}
			if err := reservation.Grow(t.Context(), size/5, MaxSize); err != nil || reservation.Size() > size/3 {
				t.Errorf("Grow within the lowered limit = %v, and holds %d bytes", err, reservation.Size())
			}
			budget.Limit.SetSize(4 << 30)
			if err := reservation.Grow(t.Context(), size, size); err != nil {
				t.Errorf("Grow within the raised limit = %v, expected no error", err)
			}
			reservation.Release()
		}
	})
}

func TestLargestForwardedWriteLeavesRoomForOthers(t *testing.T) {
	for memoryLimit, otherSize := range map[int64]int{0: MaxSize, 16_000 << 20: MaxSize, 2 << 30: 24 << 20} {
		share := New(memoryLimit).ForwardedWrites
		reserve := func(tokenName string, size int) {
			if reservation := (Reservation{Share: share.GetTokenShare(tokenName)}); !reservation.TryResize(size) {
				t.Fatalf("limit %d: token %q cannot reserve %d bytes", memoryLimit, tokenName, size)
			}
		}
		reserve("first", MaxSize)
		reserve("first", otherSize)
		reserve("second", otherSize)
		for range 100 {
			reserve("first", 300<<10)
		}
	}
}
