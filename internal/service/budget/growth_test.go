package budget

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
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
