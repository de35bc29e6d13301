package admission

import (
	"sort"
	"time"
)

const (
	// capacitySampleInterval is the resolution of a capacityMeter, and capacityDuration the time that it averages over.
	capacitySampleInterval, capacityDuration = 100 * time.Millisecond, 3 * time.Second
	// maxCapacityLag is the longest lag at which a capacityMeter still knows the log that a replica is applying.
	maxCapacityLag = 2 * time.Minute
	// A replica that applies less than minRecoveryGain times the writes needs 20 s to recover each second of lag.
	minRecoveryGain = 1.05
)

// capacityMeter measures how much log the slowest replica can apply, while that replica is stale.
//
// A stale replica always has log to apply, so the cost that it confirms in a second is its capacity. Unlike its lag,
// that does not depend on what the leader adds. A rule that looked at the lag would see the effect of its own staging.
type capacityMeter struct {
	totalCost time.Duration
	// samples is ordered by blockTime. The slowest replica has been stale since staleSince.
	samples    []capacitySample
	staleSince time.Duration
	// rate is in multiples of the rated load. It is valid if isKnown.
	rate    float64
	isKnown bool
	// writeRate is the cost of the writes alone. The sums cover the recent blocks that held nothing else.
	writeRate                  rateMeter
	writeCostSum, writeSizeSum float64
}

// addBlock takes a block of which writes have writeSize bytes, before compression.
//
// A block is compressed as a whole, so the accounts share its cost by their sizes. Beside a staging that compresses
// well, random values would then seem a fifth cheaper than they are. So they count at their cost in unmixed blocks.
func (m *capacityMeter) addBlock(cost time.Duration, writeSize int, hasOnlyWrites bool) {
	const decay = 0.95
	m.totalCost += cost
	if hasOnlyWrites {
		m.writeCostSum, m.writeSizeSum = decay*m.writeCostSum+float64(cost), decay*m.writeSizeSum+float64(writeSize)
	}
	m.writeRate.cost += min(time.Duration(float64(writeSize)*m.writeCostSum/max(m.writeSizeSum, 1)), cost)
}

// isExceededByWrites reports whether the slowest replica is stale, and would stay so without any background work.
func (m *capacityMeter) isExceededByWrites() bool {
	return m.isKnown && m.rate < minRecoveryGain*m.writeRate.mean
}

// capacitySample holds the cost of all log up to blockTime, and the fleet's confirmedTime at that moment.
type capacitySample struct{ blockTime, totalCost, confirmedTime time.Duration }

func (m *capacityMeter) update(blockTime, elapsed time.Duration, fleet *fleetState) {
	m.writeRate.update(elapsed)
	if fleet.queueDelay <= maxWindow {
		m.staleSince, m.isKnown = blockTime, false
	}
	if len(m.samples) > 0 && blockTime < m.samples[len(m.samples)-1].blockTime+capacitySampleInterval {
		return
	}
	m.samples = append(m.samples, capacitySample{blockTime, m.totalCost, fleet.confirmedTime})
	m.samples = m.samples[m.findSample(blockTime-maxCapacityLag):]
	start := m.samples[m.findSample(blockTime-capacityDuration)]
	if m.isKnown = start.blockTime > m.staleSince && start.blockTime < blockTime; m.isKnown {
		confirmedCost := m.samples[m.findSample(fleet.confirmedTime)].totalCost -
			m.samples[m.findSample(start.confirmedTime)].totalCost
		m.rate = float64(confirmedCost) / float64(blockTime-start.blockTime)
	}
}

// findSample returns the index of the last sample up to blockTime, or 0 if there is none.
func (m *capacityMeter) findSample(blockTime time.Duration) int {
	return max(sort.Search(len(m.samples), func(i int) bool { return m.samples[i].blockTime > blockTime })-1, 0)
}
