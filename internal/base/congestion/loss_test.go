package congestion

import (
	"testing"
	"time"
)

func TestOnlyLossWithoutAQueueBoundsAConnection(t *testing.T) {
	for _, test := range []struct {
		name                  string
		unsentSize, lossCount int
		roundTrip             time.Duration
		expected              bool
	}{
		{"lossy path", 32 << 10, 1, 25 * time.Millisecond, true},
		{"lossy path that carries the stream", 0, 1, 25 * time.Millisecond, false},
		{"slow reader", 32 << 10, 0, 25 * time.Millisecond, false},
		{"narrow link", 32 << 10, 1, 100 * time.Millisecond, false},
	} {
		var detector LossDetector
		var isBound bool
		var bytesPerSecond float64
		for sample := 0; sample < 5 && !isBound; sample++ {
			now := time.Unix(1, 0).Add(time.Duration(sample) * 100 * time.Millisecond)
			bytesPerSecond, isBound = detector.addSample(now, socketState{
				minRoundTrip: 20 * time.Millisecond, roundTrip: test.roundTrip, unsentSize: test.unsentSize,
				retransmissionCount: 100 + sample*test.lossCount,
				deliveredCount:      uint32(500 + 20*sample), packetSize: 1000,
			})
		}
		if isBound != test.expected {
			t.Errorf("%s: isBound = %t, expected %t", test.name, isBound, test.expected)
		} else if isBound && bytesPerSecond != 200_000 {
			t.Errorf("%s: bytesPerSecond = %g, expected 200000", test.name, bytesPerSecond)
		}
	}
}
