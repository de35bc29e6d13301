package kv

import (
	"testing"
	"time"
)

func TestEachDeadlineFollowsOnlyItsOwnClock(t *testing.T) {
	start := Instant{Wall: int64(1000 * time.Hour), Elapsed: int64(7 * time.Hour)}
	ttl, expiresAt := start.ComputeDeadline(time.Hour), Deadline{ExpiresAt: start.Add(time.Hour).Wall}
	for name, test := range map[string]struct{ wallAdvance, elapsedAdvance time.Duration }{
		"no advance":            {0, 0},
		"both reach the end":    {time.Hour, time.Hour},
		"wall steps forward":    {2 * time.Hour, time.Minute},
		"wall steps backward":   {-2 * time.Hour, time.Hour},
		"one nanosecond before": {time.Hour - 1, time.Hour - 1},
	} {
		now := Instant{Wall: start.Wall + int64(test.wallAdvance), Elapsed: start.Elapsed + int64(test.elapsedAdvance)}
		for deadline, expected := range map[Deadline]time.Duration{
			ttl: time.Hour - test.elapsedAdvance, expiresAt: time.Hour - test.wallAdvance, {}: InfiniteLifetime,
		} {
			actual := now.MeasureLifetime(deadline)
			if actual != expected || now.HasReached(deadline) != (expected <= 0) {
				t.Errorf("%s: %+v has lifetime %v and HasReached %t, expected %v",
					name, deadline, actual, now.HasReached(deadline), expected)
			}
		}
		actual, expected := now.EndsLater(ttl, expiresAt), test.elapsedAdvance < test.wallAdvance
		if actual != expected {
			t.Errorf("%s: EndsLater(ttl, expiresAt) = %t, expected %t", name, actual, expected)
		}
	}
}
