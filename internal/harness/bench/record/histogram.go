package record

import (
	"math"
	"time"
)

// bucketsPerDoubling keeps a quantile within 9% of the true value.
const bucketsPerDoubling = 8

// Histogram counts durations in logarithmic buckets, from 1 µs up.
type Histogram []uint64

// AddDuration counts duration count times.
func (h *Histogram) AddDuration(duration time.Duration, count uint64) {
	microseconds := max(1, float64(duration)/float64(time.Microsecond))
	h.addToBucket(int(math.Ceil(math.Log2(microseconds)*bucketsPerDoubling)), count)
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other Histogram) {
	for bucket, count := range other {
		h.addToBucket(bucket, count)
	}
}

func (h *Histogram) addToBucket(bucket int, count uint64) {
	for len(*h) <= bucket {
		*h = append(*h, 0)
	}
	(*h)[bucket] += count
}

// Count returns the number of durations.
func (h Histogram) Count() (total uint64) {
	for _, count := range h {
		total += count
	}
	return total
}

// GetQuantile returns an upper bound on the quantile, or 0 if h is empty.
func (h Histogram) GetQuantile(quantile float64) time.Duration {
	rank := uint64(math.Ceil(quantile * float64(h.Count())))
	for bucket, count := range h {
		if rank <= count {
			return time.Duration(math.Exp2(float64(bucket)/bucketsPerDoubling) * float64(time.Microsecond))
		}
		rank -= count
	}
	return 0
}
