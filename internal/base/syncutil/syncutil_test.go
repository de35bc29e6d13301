package syncutil

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestEventsReplaceTheTimerOfRepeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
			time.Sleep(interval - 1)
		}
		requireCallCount(1 + eventCount)
		time.Sleep(1)
		requireCallCount(2 + eventCount)
	})
}
