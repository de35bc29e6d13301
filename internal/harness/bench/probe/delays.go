package probe

import (
	"cmp"
	"slices"
	"time"
)

// baselineInterval spans enough datagrams that one of them meets no delay. A baseline comes from three
// such intervals, in which a drift of 100 ppm adds at most 1 ms.
const baselineInterval = 5 * time.Second

// Arrival is one received datagram. SentAt is on the sender's clock, and HandledAt on the receiver's.
type Arrival struct{ SentAt, HandledAt time.Duration }

// sample says that a datagram could have been handled at dueAt, on the receiver's clock.
type sample struct{ dueAt, delay time.Duration }

// ComputeDelays returns the host's delay at each multiple of Interval before end.
//
// A datagram's delay is its one-way time minus the least one-way time of its path in the surrounding
// seconds. That removes the distance, and the offset and drift of the clocks.
//
// The result must never overstate a delay, since a high limit would excuse a slow server. A datagram
// can also be held on the sender's host, after it was stamped. So the host's delay is the least among
// its paths, and requires a datagram on each of them. Without one, only the remainder of the previous
// delay counts: the host was demonstrably not handling datagrams until then.
func ComputeDelays(paths [PathCount][]Arrival, end time.Duration) Result {
	var samples [PathCount][]sample
	for i, arrivals := range paths {
		samples[i] = subtractBaseline(arrivals)
	}
	var result Result
	var previous time.Duration
	for at := time.Duration(0); at < end; at += Interval {
		var delays []time.Duration
		for _, path := range samples {
			if nearest, found := findNearestSample(path, at); found {
				delays = append(delays, nearest.delay)
			}
		}
		previous = max(0, previous-Interval)
		if len(delays) == PathCount {
			previous = slices.Min(delays)
			result.MeasuredCount++
		}
		result.Delays = append(result.Delays, previous)
	}
	return result
}

// subtractBaseline returns the samples of one path, ascending in dueAt.
func subtractBaseline(arrivals []Arrival) []sample {
	leastTimes := map[time.Duration]time.Duration{} // By SentAt / baselineInterval.
	for _, arrival := range arrivals {
		key, oneWayTime := arrival.SentAt/baselineInterval, arrival.HandledAt-arrival.SentAt
		if least, found := leastTimes[key]; !found || oneWayTime < least {
			leastTimes[key] = oneWayTime
		}
	}
	samples := make([]sample, len(arrivals))
	for i, arrival := range arrivals {
		key := arrival.SentAt / baselineInterval
		baseline := leastTimes[key]
		for _, neighborKey := range []time.Duration{key - 1, key + 1} {
			if least, found := leastTimes[neighborKey]; found {
				baseline = min(baseline, least)
			}
		}
		samples[i] = sample{arrival.SentAt + baseline, arrival.HandledAt - arrival.SentAt - baseline}
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.dueAt, b.dueAt) })
	return samples
}

// findNearestSample ignores the samples that are an Interval or more away from at.
func findNearestSample(samples []sample, at time.Duration) (nearest sample, found bool) {
	next, _ := slices.BinarySearchFunc(samples, at, func(s sample, at time.Duration) int {
		return cmp.Compare(s.dueAt, at)
	})
	distance := Interval
	for _, candidate := range samples[max(0, next-1):min(len(samples), next+1)] {
		if (candidate.dueAt - at).Abs() < distance {
			nearest, found, distance = candidate, true, (candidate.dueAt - at).Abs()
		}
	}
	return nearest, found
}
