package gossip

import (
	"testing"
	"time"
)

func TestClockCountsSuspensionButNoWallClockJump(t *testing.T) {
	suspended := time.Minute
	c := newClock(func() time.Duration { return suspended })
	if now := c.addSuspended(time.Second, 5*time.Hour); now != time.Second {
		t.Errorf("time after a wall clock jump = %v, expected 1s", now)
	}
	beforeSuspension := time.Now()
	time.Sleep(time.Millisecond)
	suspended += time.Hour
	if now := c.addSuspended(time.Second, 6*time.Hour); now != time.Hour+time.Second {
		t.Errorf("time after a suspension = %v, expected 1h0m1s", now)
	}
	if converted, isValid := c.convertTime(beforeSuspension); isValid {
		t.Errorf("a time before the suspension was converted to %v", converted)
	}
	if converted, isValid := c.convertTime(time.Now()); !isValid || converted < time.Hour {
		t.Errorf("a time after the suspension = %v, %t, expected at least 1h", converted, isValid)
	}
}
