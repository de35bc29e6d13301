package probe

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// pause holds every datagram that is due during it until its end.
type pause struct{ start, end time.Duration }

func (p pause) skip(at time.Duration) time.Duration {
	if p.start <= at && at < p.end {
		return p.end
	}
	return at
}

// simulatePaths returns a minute of arrivals. The paths differ in distance, clock offset and drift.
// senderPause applies to the first, after the stamp.
func simulatePaths(seed uint64, loss float64, senderPause, receiverPause pause) (paths [PathCount][]Arrival) {
	random := rand.New(rand.NewPCG(seed, 1))
	for i := range paths {
		distance := time.Duration(random.Int64N(int64(150 * time.Millisecond)))
		offset, drift := time.Duration(random.Int64N(int64(time.Second)))-time.Second/2, (random.Float64()-0.5)*2e-4
		for at := time.Duration(0); at < time.Minute; at += Interval {
			departure := at
			if i == 0 {
				departure = senderPause.skip(at)
			}
			if random.Float64() >= loss {
				paths[i] = append(paths[i], Arrival{
					SentAt:    at + offset + time.Duration(drift*float64(at)),
					HandledAt: receiverPause.skip(departure + distance),
				})
			}
		}
	}
	return paths
}

func TestOnlyTheReceiversPauseIsADelay(t *testing.T) {
	const maxDriftError = 1100 * time.Microsecond
	senderPause, receiverPause := pause{10 * time.Second, 12 * time.Second}, pause{30 * time.Second, 31 * time.Second}
	for seed := range uint64(50) {
		loss := []float64{0, 0.05, 0.3}[seed%3]
		result := ComputeDelays(simulatePaths(seed, loss, senderPause, receiverPause), time.Minute)
		for i, delay := range result.Delays {
			// A sample may be up to an Interval away from the time that it stands for.
			at, most, least := time.Duration(i)*Interval, maxDriftError, time.Duration(0)
			if receiverPause.start-Interval < at && at < receiverPause.end+Interval {
				most += receiverPause.end - at + Interval
			}
			if receiverPause.start+10*Interval < at && at < receiverPause.end {
				least = receiverPause.end - at - Interval
			}
			if delay < least || delay > most {
				t.Fatalf("seed %d: the delay at %v is %v, expected %v to %v", seed, at, delay, least, most)
			}
		}
	}
}

func TestOnePathAloneShowsNoDelay(t *testing.T) {
	paths := simulatePaths(1, 0, pause{10 * time.Second, 12 * time.Second}, pause{})
	paths[1] = nil
	if result := ComputeDelays(paths, time.Minute); result.MeasuredCount != 0 || slices.Max(result.Delays) != 0 {
		t.Errorf("%d measurements with delays up to %v, expected none", result.MeasuredCount, slices.Max(result.Delays))
	}
}
