package clocksync

import (
	"context"
	"math"
	"net"
	"testing"
	"time"
)

func TestProbesBoundAKnownOffset(t *testing.T) {
	const offset = 7 * time.Second
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	start := time.Now()
	go ServeTime(t.Context(), socket, start.Add(-offset))
	connection, err := net.Dial("udp", socket.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	estimate := NewEstimate(CollectSamples(ctx, connection, start))
	if difference := estimate.ConvertTime(0) - offset; difference.Abs() > estimate.ErrorBound+time.Microsecond {
		t.Errorf("the offset is wrong by %v, expected at most %v", difference, estimate.ErrorBound)
	}
}

func TestEstimateFollowsDriftAndIgnoresQueuedProbes(t *testing.T) {
	const ms = time.Millisecond
	estimate := NewEstimate([]Sample{
		{0, 10 * ms, 20 * ms}, {50 * time.Second, 40 * ms, 80 * ms}, {100 * time.Second, 12 * ms, 20 * ms},
	})
	if actual, expected := estimate.ConvertTime(50*time.Second), 50*time.Second+11*ms; actual != expected {
		t.Errorf("ConvertTime = %v, expected %v", actual, expected)
	}
	if math.Round(estimate.DriftPPM) != 20 || estimate.ErrorBound != 10*ms {
		t.Errorf("estimate = %+v, expected a drift of 20 ppm and a bound of 10 ms", estimate)
	}
}
