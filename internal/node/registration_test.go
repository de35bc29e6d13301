package node

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/service/registry"
)

func TestPollOmitsOnlyFollowersThatWereForwardedBefore(t *testing.T) {
	var r registration
	var below []registry.Follower
	for i := range uint64(40) {
		below = append(below, registry.Follower{Instance: i})
	}
	for _, step := range []struct{ milliseconds, count, expected int }{
		{0, 39, 39}, {2000, 39, 39}, {2200, 39, 0}, {2400, 40, 40}, {2600, 40, 40}, {3500, 40, 0},
	} {
		now := time.UnixMilli(int64(step.milliseconds))
		if actual := len(r.selectForwardedLocked(below[:step.count], now)); actual != step.expected {
			t.Errorf("the poll of %+v has %d followers", step, actual)
		}
	}
}
