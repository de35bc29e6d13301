package syncutil

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
)

func TestEventsReplaceTheTimerOfRepeat(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const interval, eventCount = time.Second, 10
		events, calls := make(chan struct{}), make(chan struct{}, 4*eventCount)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go Repeat(ctx, interval, events, func() { calls <- struct{}{} })
		requireCallCount := func(expected int) {
			t.Helper()
			if synctest.Wait(); len(calls) != expected {
				t.Fatalf("call count = %d, expected %d", len(calls), expected)
			}
		}
		for range eventCount {
			events <- struct{}{}
			time.Sleep(interval - time.Nanosecond)
		}
		requireCallCount(1 + eventCount)
		time.Sleep(time.Nanosecond)
		requireCallCount(2 + eventCount)
	})
}
