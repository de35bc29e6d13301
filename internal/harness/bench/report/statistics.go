package report

import (
	"math"
	"slices"
	"time"
)

// Distribution summarizes durations by nearest rank. It is zero if there are none.
type Distribution struct {
	Count int          `json:"count"`
	P50   Milliseconds `json:"p50_ms"`
	P99   Milliseconds `json:"p99_ms"`
	P999  Milliseconds `json:"p999_ms"`
	Max   Milliseconds `json:"max_ms"`
}

// newDistribution sorts durations.
func newDistribution(durations []time.Duration) Distribution {
	slices.Sort(durations)
	return buildDistribution(len(durations), func(quantile float64) time.Duration {
		return getQuantile(durations, quantile)
	})
}

func buildDistribution(count int, get func(quantile float64) time.Duration) Distribution {
	return Distribution{
		count, Milliseconds(get(0.5)), Milliseconds(get(0.99)), Milliseconds(get(0.999)), Milliseconds(get(1)),
	}
}

// Spread summarizes one figure over nodes or hosts.
type Spread struct {
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

// newSpread sorts values.
func newSpread(values []float64) Spread {
	slices.Sort(values)
	return Spread{getQuantile(values, 0.5), getQuantile(values, 1)}
}

func getQuantile[T any](sorted []T, quantile float64) (value T) {
	if len(sorted) == 0 {
		return value
	}
	return sorted[int(math.Ceil(quantile*float64(len(sorted))))-1]
}

// getElapsed returns end minus start, or never if end is.
func getElapsed(start, end time.Duration) time.Duration {
	if end == never {
		return never
	}
	return end - start
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}
