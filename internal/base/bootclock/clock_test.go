package bootclock

import (
	"testing"
	"time"
)

func TestClockCountsSuspensionButNoWallClockJump(t *testing.T) {
	suspended := time.Minute
	c := newClock(func() time.Duration { return suspended })
	if now := c.addMissedTime(time.Second, 5*time.Hour); now != time.Second {
		t.Errorf("time after a wall clock jump = %v, expected 1s", now)
	}
	beforeSuspension := time.Now()
	time.Sleep(time.Millisecond)
	suspended += time.Hour
	if now := c.addMissedTime(time.Second, 6*time.Hour); now != time.Hour+time.Second {
		t.Errorf("time after a suspension = %v, expected 1h0m1s", now)
	}
	if converted, isValid := c.ConvertTime(beforeSuspension); isValid {
		t.Errorf("a time before the suspension was converted to %v", converted)
	}
	if converted, isValid := c.ConvertTime(time.Now()); !isValid || converted < time.Hour {
		t.Errorf("a time after the suspension = %v, %t, expected at least 1h", converted, isValid)
	}
}

func TestStalenessIsNotUnderstatedWhileTheClockIsSlewed(t *testing.T) {
	const step = 7 * time.Millisecond
	var actual, awake time.Duration
	c := newClock(func() time.Duration { return 0 })
	c.readSlew = func() time.Duration { return actual - awake }
	c.sample.Store(&clockSample{})
	// What the clock gains in the first phase must not hide its loss in the second.
	for _, ratePercent := range []time.Duration{110, 90, 100} {
		actualStart, asOf := actual, c.addMissedTime(awake, awake)
		for range 10_000 {
			actual, awake = actual+step, awake+step*ratePercent/100
			bound := AddDriftMargin(c.addMissedTime(awake, awake) - asOf)
			elapsed := actual - actualStart
			if bound < elapsed || ratePercent <= 100 && bound > elapsed+elapsed/500+2*MaxUnnoticedSlew {
				t.Fatalf("at a rate of %d%%, the bound is %v after %v", ratePercent, bound, elapsed)
			}
		}
	}
}

func TestTicksSpareReadersTheSamples(t *testing.T) {
	for tickInterval := time.Millisecond; tickInterval <= MaxRefreshInterval; tickInterval += time.Millisecond {
		c := newClock(func() time.Duration { return 0 })
		for awake := time.Duration(0); awake < time.Second; awake += time.Millisecond {
			sample := c.sample.Load()
			if c.addMissedTime(awake, awake); c.sample.Load() != sample {
				t.Fatalf("with a tick every %v, a reader took a sample at %v", tickInterval, awake)
			}
			if awake%tickInterval == 0 {
				c.refreshSample(awake, awake)
			}
		}
	}
}
