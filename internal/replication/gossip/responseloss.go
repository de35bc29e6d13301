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
)

// responseLossMeter counts the indexes that responses with a whole block skip.
type responseLossMeter struct {
	// latest is the previous shard, without its data.
	latest                   shard
	expectedCount, lostCount int
	// isCalibrating is set from calibrationStart, when a sample exceeded the random loss, until the next
	// sample. The pace is then below the rate that the link has carried, so the loss that remains is random.
	isCalibrating    bool
	calibrationStart time.Duration
}

// countPacedShard measures the loss while pulls are paced. s answers a pull that was sent at pulledAt.
// Overflow that passed for random loss would raise the pace and the parity on a full link. Random
// loss that passed for overflow would keep the pace below the log.
func (e *inboundEstimator) countPacedShard(now, pulledAt time.Duration, s *shard) {
	m := &e.responseLoss
	if s.index >= firstRepairIndex || m.isCalibrating && pulledAt < m.calibrationStart {
		return
	}
	if s.id == m.latest.id && s.segment == m.latest.segment && s.index > m.latest.index {
		count := int(s.index - m.latest.index)
		m.expectedCount, m.lostCount = m.expectedCount+count, m.lostCount+count-1
	}
	m.latest = shard{id: s.id, segment: s.segment, index: s.index}
	if m.expectedCount < minLossSampleCount {
		return
	}
	sample := float64(m.lostCount) / float64(m.expectedCount)
	deviation := math.Sqrt(e.loss * (1 - e.loss) / float64(m.expectedCount))
	m.expectedCount, m.lostCount = 0, 0
	switch {
	case m.isCalibrating:
		e.loss, m.isCalibrating = min(sample, maxRandomLoss), false
	case sample > e.loss+2*deviation+lossTolerance:
		m.isCalibrating, m.calibrationStart = true, now
	default:
		e.loss = min((e.loss+sample)/2, maxRandomLoss)
		if e.queueingDelay <= maxPullQueueDelay {
			// The link has carried the pace, although lost pulls and wrongly assumed sizes left it idle at times.
			e.peakArrivalRate = max(e.peakArrivalRate, min(e.peakArrivalRate, e.arrivalRate*pullRateGain)*pullRateGain)
		}
	}
}
