package node

import (
	"testing"
	"time"
)

func TestRequestsAreRefusedOnlyJustAfterALongPause(t *testing.T) {
	var staleness time.Duration
	detector := pauseDetector{getStaleness: func() (time.Duration, bool) { return staleness, true }}
	checkRefusal := func(description string, expected bool) {
		t.Helper()
		if err := detector.checkRequestDelay(); (err != nil) != expected {
			t.Fatalf("%s: error = %v at staleness %s", description, err, staleness)
		}
		_ = detector.recordSample(t.Context()) // It never fails.
	}
	for ; staleness < time.Hour; staleness += pauseSampleInterval {
		checkRefusal("lagging", false)
	}
	staleness += maxRequestDelay
	for range detector.samples {
		checkRefusal("just resumed", true)
	}
	checkRefusal("resumed earlier", false)
}
