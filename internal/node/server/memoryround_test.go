package server

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/service/budget"
)

func TestGrowthOfTheNodesOwnMemoryStartsARoundAtOnce(t *testing.T) {
	const limit, ownSize = 192 << 20, 130 << 20
	g := &memoryGovernor{limit: budget.New(limit).Limit, ownSize: ownSize, ownSizeAt: time.Now()}
	for _, test := range []struct {
		delay    time.Duration
		size     int64
		expected bool
	}{{0, ownSize + limit/100, false}, {0, ownSize + limit/20, true}, {maxMemoryPollInterval, ownSize, true}} {
		if actual := g.isRoundDue(g.ownSizeAt.Add(test.delay), test.size); actual != test.expected {
			t.Errorf("isRoundDue(+%v, %d) = %t, expected %t", test.delay, test.size, actual, test.expected)
		}
	}
}
