package node

import (
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

func TestLagCountsFromTheLastKnownCommitThatWasApplied(t *testing.T) {
	var tracker lagTracker
	now := time.Unix(1, 0)
	// Each step lasts for seconds, with one sample in each.
	for _, step := range []struct {
		name            string
		seconds         int
		applied, known  uint64
		isConnected     bool
		expectedSeconds int // -1 is an unknown lag.
	}{
		{"start", 2, 5, 5, true, -1},
		{"no commits", 60, 5, 5, true, 0},
		{"behind", 7, 5, 9, true, 7},
		{"has what it knew of first", 1, 9, 12, true, 7},
		{"caught up", 1, 12, 12, true, 0},
		{"cut off", 100, 12, 12, false, -1},
		{"back, and has heard nothing yet", 2, 12, 12, true, 102},
		{"downloading", 10, 12, 90, true, 112},
		{"current again", 1, 90, 90, true, 0},
		{"hears of a commit that only a voter holds", 2, 90, 91, true, 2},
		{"that voter has stopped", 1, 90, 90, true, 0},
	} {
		for range step.seconds {
			now = now.Add(time.Second)
			known := block.Position{Sequence: step.known, Index: step.known}
			tracker.addSample(lagSample{now, block.Position{Index: step.applied}, known, step.isConnected}, false)
		}
		lag, isKnown := tracker.measureLag(now)
		if !isKnown {
			lag = -time.Second
		}
		if lag != time.Duration(step.expectedSeconds)*time.Second {
			t.Errorf("%s: lag is %v, expected %d s", step.name, lag, step.expectedSeconds)
		}
	}
}

func TestHandoverContinuesTheConnectionOnlyOnce(t *testing.T) {
	var tracker lagTracker
	now := time.Unix(1, 0)
	for index, step := range []struct {
		isConnected, expectedKnown bool
		expectedLag                time.Duration
	}{{true, true, 0}, {true, true, 0}, {false, false, time.Second}, {true, true, 2 * time.Second}} {
		now = now.Add(time.Second)
		tracker.addSample(lagSample{time: now, isConnected: step.isConnected}, true)
		if lag, isKnown := tracker.measureLag(now); lag != step.expectedLag || isKnown != step.expectedKnown {
			t.Errorf("sample %d: lag = %v and isKnown = %t, expected %+v", index, lag, isKnown, step)
		}
	}
}
