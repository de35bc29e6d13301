package restore

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

func TestOnlyASiteThatStaysCurrentShowsALeader(t *testing.T) {
	for name, test := range map[string]struct {
		history             uint64
		lag                 time.Duration
		isStopped, expected bool
	}{
		"current":         {history: 1, lag: 200 * time.Millisecond, expected: true},
		"lagging":         {history: 1, lag: 2 * time.Second, expected: true},
		"just stopped":    {history: 1, lag: 200 * time.Millisecond, isStopped: true},
		"planned history": {history: 2, lag: 200 * time.Millisecond},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			plan, startTime := &Plan{}, time.Now()
			plan.History = 2
			_, current := plan.pollSites(t.Context(), func() []*apitypes.Status {
				staleness := test.lag
				if test.isStopped {
					staleness += time.Since(startTime)
				}
				return []*apitypes.Status{{History: test.history, StalenessMs: new(staleness.Milliseconds())}, {}}
			})
			if (current != nil) != test.expected {
				t.Errorf("%s: current = %+v", name, current)
			}
		})
	}
}
