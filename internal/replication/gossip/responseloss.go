package gossip

import (
	"math"
	"time"
)

const (
	// lossTolerance, beyond two standard deviations, is the excess of a sample over the random loss
	// that shows no overflow.
	lossTolerance = 0.01
	// maxRandomLoss bounds the loss that responses attribute to the path.
	maxRandomLoss = 0.3
	// maxUncalibratedLoss applies until a calibration, since the loss that push has measured may include overflow.
	maxUncalibratedLoss = 0.06
)

// responseLossMeter counts the indexes that responses with a whole block skip.
type responseLossMeter struct {
	// The latest shards, which may be out of order, are of one segment, with indexes from lowest to highest.
	id                       blockID
	segment                  int
	lowest, highest          uint8
	expectedCount, lostCount int
	// isCalibrating is set from calibrationStart, when a sample exceeded the random loss, until the next
	// sample. The pace is then below the rate that the link has carried, so the loss that remains is random.
	isCalibrating, isCalibrated bool
	calibrationStart            time.Duration
}

func (m *responseLossMeter) addShard(s *shard) {
	if s.id != m.id || s.segment != m.segment {
		m.id, m.segment, m.lowest, m.highest = s.id, s.segment, s.index, s.index
		return
	}
	previousSpan := m.highest - m.lowest
	m.lowest, m.highest = min(m.lowest, s.index), max(m.highest, s.index)
	addedCount := int(m.highest - m.lowest - previousSpan)
	m.expectedCount, m.lostCount = m.expectedCount+addedCount, m.lostCount+addedCount-1
}

// countPacedShard measures the loss while pulls are paced. s answers a pull that was sent at pulledAt.
// Overflow that passed for random loss would raise the pace and the parity on a full link. Random
// loss that passed for overflow would keep the pace below the log.
func (e *inboundEstimator) countPacedShard(now, pulledAt time.Duration, s *shard) {
	m := &e.responseLoss
	if s.index >= firstRepairIndex || m.isCalibrating && pulledAt < m.calibrationStart {
		return
	}
	m.addShard(s)
	if m.expectedCount < minLossSampleCount {
		return
	}
	sample := float64(max(m.lostCount, 0)) / float64(m.expectedCount)
	randomLoss := e.loss
	if !m.isCalibrated {
		randomLoss = min(randomLoss, maxUncalibratedLoss)
	}
	deviation := math.Sqrt(randomLoss * (1 - randomLoss) / float64(m.expectedCount))
	m.expectedCount, m.lostCount = 0, 0
	// Samples of correlated loss vary widely, so no single low sample replaces the estimate.
	switch {
	case m.isCalibrating:
		e.loss = min(max(sample, (e.loss+sample)/2), maxRandomLoss)
		m.isCalibrating, m.isCalibrated = false, true
	case sample > randomLoss+2*deviation+lossTolerance:
		e.loss, m.isCalibrating, m.calibrationStart = randomLoss, true, now
	default:
		e.loss = min(e.loss+(sample-e.loss)/4, maxRandomLoss)
		if e.queueingDelay <= maxPullQueueDelay {
			// The link has carried the pace, although lost pulls and wrongly assumed sizes left it idle at times.
			e.peakArrivalRate = max(e.peakArrivalRate, min(e.peakArrivalRate, e.arrivalRate*pullRateGain)*pullRateGain)
		}
	}
}
