package reliable

import (
	"math"
	"time"
)

// baseDelayPeriod bounds the error from clock drift: 2 ms at 100 ppm.
const baseDelayPeriod = 10 * time.Second

// minFilter tracks the minimum of the samples of the last one or two periods.
type minFilter struct {
	current, previous time.Duration
	// periodEnd is zero before the first sample.
	periodEnd time.Duration
}

// addSample returns the minimum, including sample.
func (f *minFilter) addSample(sample, now time.Duration) time.Duration {
	if now >= f.periodEnd {
		if f.periodEnd == 0 || now >= f.periodEnd+baseDelayPeriod {
			f.current = sample
		}
		f.previous, f.current, f.periodEnd = f.current, sample, now+baseDelayPeriod
	}
	f.current = min(f.current, sample)
	return min(f.current, f.previous)
}

// lossSampleCount packets measure 5% loss with a standard deviation of 1%.
const lossSampleCount = 512

// lossClassifier separates the path's random loss from loss that the sending
// rate causes, which is the only signal of a policer or a shallow buffer.
type lossClassifier struct {
	// randomLoss estimates the loss that is independent of the rate. Until
	// isCalibrated, maxRandomLoss stands in for it.
	randomLoss   float64
	isCalibrated bool
	// The sample being accumulated.
	lostCount, packetCount int
	// onsetRate is the rate at which the current run of excess loss began, or zero.
	onsetRate float64
}

// getSurvivalRatio returns the fraction of packets that congestion spared: 1
// unless the loss significantly exceeds the random loss.
func (c *lossClassifier) getSurvivalRatio(lostCount, packetCount int) float64 {
	loss, expected := float64(lostCount)/float64(packetCount), c.randomLoss
	if !c.isCalibrated {
		expected = maxRandomLoss
	}
	if loss <= expected+0.02+3*math.Sqrt(max(expected, 0.01)/float64(packetCount)) {
		return 1
	}
	return (1 - loss) / (1 - expected)
}

// addInterval returns the survival ratio of the packets since the last verdict.
func (c *lossClassifier) addInterval(i *interval) float64 {
	c.lostCount += i.lostCount
	c.packetCount += i.packetCount
	ratio := c.getSurvivalRatio(c.lostCount, c.packetCount)
	if ratio == 1 && c.packetCount < lossSampleCount {
		return 1
	}
	loss := min(float64(c.lostCount)/float64(c.packetCount), maxRandomLoss)
	c.lostCount, c.packetCount = 0, 0
	switch {
	case !c.isCalibrated:
		c.randomLoss, c.isCalibrated = loss, true
	case ratio == 1 && loss < c.randomLoss:
		c.randomLoss, c.onsetRate = c.randomLoss+(loss-c.randomLoss)/4, 0
	case ratio == 1:
		// Rising slowly keeps mild congestion out of the estimate.
		c.randomLoss, c.onsetRate = c.randomLoss+(loss-c.randomLoss)/16, 0
	case i.rate < c.onsetRate*0.6:
		// The loss outlasted a large reduction, so the rate does not cause it.
		c.randomLoss, c.onsetRate = loss, 0
	default:
		c.onsetRate = max(c.onsetRate, i.rate)
	}
	return ratio
}
