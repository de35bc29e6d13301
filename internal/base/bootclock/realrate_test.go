package bootclock

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestRealRateClockIgnoresASlewButKeepsAFrequencyCorrection(t *testing.T) {
	const phaseDuration, hardwareRate = 10 * time.Minute, 1.0001
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		var boot, hardware time.Duration
		clock := newRealRateClock(func() time.Duration { return boot }, func() time.Duration { return hardware - boot })
		for _, bootRate := range []float64{1, 1.083, 1, 0.917, 1.1, 1.002, 1} {
			start := clock.ReadTime()
			last, actual := start, time.Duration(0)
			for actual < phaseDuration {
				step := time.Duration(random.Int64N(int64(time.Microsecond) << random.IntN(22)))
				actual += step
				boot += time.Duration(float64(step) * bootRate)
				hardware += time.Duration(float64(step) * hardwareRate)
				now := clock.ReadTime()
				if now < last {
					t.Fatalf("seed %d: at a rate of %v, the time fell from %v to %v", seed, bootRate, last, now)
				}
				last = now
			}
			tolerance := 3 * time.Millisecond
			if bootRate != 1 {
				tolerance += time.Duration(float64(actual) * (hardwareRate - 1))
			}
			if measured := last - start; (measured - actual).Abs() > tolerance {
				t.Errorf("seed %d: at a rate of %v, the clock advanced by %v in %v", seed, bootRate, measured, actual)
			}
		}
	}
}
