package http

import (
	"testing"
	"time"
)

func TestOnlyABusyNodePacesRefusals(t *testing.T) {
	const interval, maxDelay = 50 * time.Microsecond, time.Second // 20,000 refusals a second.
	var cpuTime time.Duration
	now, pacer := time.Unix(1, 0), newRefusalPacer()
	pacer.readCPUTime, pacer.coreCount = func() time.Duration { return cpuTime }, 4
	// refuse returns the longest delay of the flood, and of another token's occasional refusals.
	refuse := func(duration, interval time.Duration, usedCores int) (floodDelay, otherDelay time.Duration) {
		for i := range int(duration / interval) {
			now, cpuTime = now.Add(interval), cpuTime+time.Duration(usedCores)*interval
			if floodDelay = max(floodDelay, pacer.computeDelay(now, "flood", maxDelay)); i%100 == 0 {
				otherDelay = max(otherDelay, pacer.computeDelay(now, "other", maxDelay))
			}
		}
		return floodDelay, otherDelay
	}
	for _, step := range []struct {
		name      string
		interval  time.Duration
		usedCores int
		isPaced   bool
	}{
		{"spare CPU", interval, 2, false},
		{"busy", interval, 4, true},
		{"CPU freed by the pacing", interval, 1, true},
		{"fewer refusals than the pace", 20 * interval, 4, false},
		{"spare CPU again", 20 * interval, 2, false},
		{"flood with spare CPU", interval, 2, false},
	} {
		refuse(2*time.Second, step.interval, step.usedCores)
		floodDelay, otherDelay := refuse(time.Second, step.interval, step.usedCores)
		if (floodDelay > 0) != step.isPaced || floodDelay > maxDelay || otherDelay > 0 {
			t.Errorf("%s: delays are %v and %v for another token, expected pacing %t within %v and 0",
				step.name, floodDelay, otherDelay, step.isPaced, maxDelay)
		}
	}
}
