package reliable

import (
	"math"
	"time"
)

const (
	// baseDelayPeriod bounds the error from clock drift: 2 ms at 100 ppm.
	baseDelayPeriod = 10 * time.Second
	// maxJitter keeps a long stall from hiding queues afterwards.
	maxJitter = 20 * time.Millisecond
)

// delayEstimator derives queueing delay from one-way delays.
type delayEstimator struct {
	// The base delay is the minimum over the current and the previous period.
	currentMin, previousMin time.Duration
	// periodEnd is zero before the first sample.
	periodEnd time.Duration
	// jitter is the mean part of a change that the next sample reverses. A queue
	// grows and drains over many samples, so it adds little.
	jitter, lastSample, lastChange time.Duration
}

// addSample returns the part of sample that neither the base delay nor jitter explains.
func (e *delayEstimator) addSample(sample, now time.Duration) time.Duration {
	if e.periodEnd == 0 || now >= e.periodEnd+baseDelayPeriod {
		*e = delayEstimator{currentMin: sample, lastSample: sample}
	}
	if now >= e.periodEnd {
		e.previousMin, e.currentMin, e.periodEnd = e.currentMin, sample, now+baseDelayPeriod
	}
	change, reversal := sample-e.lastSample, time.Duration(0)
	if (change < 0) != (e.lastChange < 0) {
		reversal = min(change.Abs(), e.lastChange.Abs(), maxJitter)
	}
	e.jitter += (reversal - e.jitter) / 16
	e.currentMin, e.lastSample, e.lastChange = min(e.currentMin, sample), sample, change
	return max(0, e.getRawDelay()-3*e.jitter)
}

// getRawDelay returns the last sample's excess over the base delay, with its jitter.
func (e *delayEstimator) getRawDelay() time.Duration {
	return e.lastSample - min(e.currentMin, e.previousMin)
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
