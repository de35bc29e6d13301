package service

import (
	"context"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil/virtualtime"
)

func TestWaitForCapacityFollowsTheDeadline(t *testing.T) {
	for timeout, expected := range map[time.Duration]time.Duration{
		time.Second: time.Second, 15 * time.Second: reservationTimeout, time.Minute: 30 * time.Second,
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			tier := newWriteBudget()[0]
			tier.available.TryAcquire(tier.capacity)
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			start := time.Now()
			if isAdmitted := tier.waitForCapacity(ctx, 1); isAdmitted || time.Since(start) != expected {
				t.Errorf("timeout %v: admitted = %t after %v, expected a refusal after %v",
					timeout, isAdmitted, time.Since(start), expected)
			}
		})
	}
}
