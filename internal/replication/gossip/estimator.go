package gossip

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// initialLoss sizes parity until loss has been measured.
	initialLoss = 0.05
	// A loss sample covers at least this time and this many shards.
	lossSampleInterval = time.Second
	minLossSampleCount = 200
	// maxQueueingDelay bounds a sample of the queueing delay.
	maxQueueingDelay = 4 * time.Second
	// congestionDelay is the mean queueing delay above which loss is attributed
	// to congestion.
	congestionDelay = 30 * time.Millisecond
	// congestionHoldTime bridges the moments in which a full queue drains.
	congestionHoldTime = 2 * time.Second

	// A maintenance interval is part of a burst if it brings burstFactor times
	// the mean bytes and at least minBurstBytes. Queues upstream may take
	// burstHoldTime to drain afterwards.
	burstFactor   = 2
	minBurstBytes = 128 << 10
	burstHoldTime = time.Second

	// The peak of the arrival rate covers the last one to two peakIntervals. A link that stays
	// too narrow for longer has broken the promise anyway.
	peakInterval = 1200 * time.Millisecond
	// A link is saturated if shards have arrived for minSaturationDuration without a silence of maxSaturatedInterval.
	minSaturationDuration, maxSaturatedInterval = 150 * time.Millisecond, 12 * time.Millisecond

	minRepairDelay = 3 * time.Millisecond
	maxRepairDelay = 100 * time.Millisecond
)

// durationEstimator keeps a moving mean and deviation, as TCP does for round trips.
type durationEstimator struct {
	mean, deviation time.Duration
	hasSample       bool
}

func (e *durationEstimator) addSample(sample time.Duration) {
	if !e.hasSample {
		*e = durationEstimator{mean: sample, deviation: sample / 8, hasSample: true}
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

func (e *durationEstimator) getUpperBound() time.Duration { return e.mean + 4*e.deviation }

// inboundEstimator measures the pushed stream that a node receives.
type inboundEstimator struct {
	// loss estimates the random packet loss, without that of congestion.
	loss                         float64
	sampleCount                  int
	sampledAt                    time.Duration
	expectedCount, receivedCount int
	// wasSteep is set if the previous sample was far above loss.
	wasSteep bool
	// queueingDelay is the mean excess of round trips to parents over their minimum.
	queueingDelay  time.Duration
	recentDelays   [4]time.Duration
	congestedUntil time.Duration

	// The means of intervalBytes cover about 0.4 s and 6 s.
	intervalBytes, recentIntervalBytes, meanIntervalBytes int
	burstUntil                                            time.Duration

	// arrivedBytes counts the pushed and pulled shards since arrivalSampledAt. arrivalRate is their bytes
	// per second over about 0.2 s.
	arrivedBytes                int
	arrivalRate                 float64
	arrivalSampledAt, updatedAt time.Duration
	// peakRate is the highest arrivalRate since peakStartedAt, and previousPeakRate that of the interval before.
	peakRate, previousPeakRate float64
	peakStartedAt              time.Duration
	// Shards have arrived without a silence from busySince to shardAt.
	busySince, shardAt time.Duration

	// assemblyTime is the time from the arrival of half of a block to its completion.
	assemblyTime durationEstimator
	// repairDelayLimit, unless it is zero, bounds the repair delay; see leafMode.getRepairDelayLimit.
	repairDelayLimit time.Duration
	// meanBlockSize covers the last hundred blocks or so.
	meanBlockSize int
}

// countArrivedShard takes every shard, pushed or pulled, needed or not.
func (e *inboundEstimator) countArrivedShard(now time.Duration, size int) {
	// If update is overdue, this process has paused, and the link may have been busy meanwhile.
	if now-e.shardAt > maxSaturatedInterval && now-e.updatedAt < 2*maintenanceInterval {
		e.busySince = now
	}
	e.shardAt = now
	e.arrivedBytes += size
}

// countReceivedShard counts the shards that every subscription includes. The upstream adds
// them to expectedCount at the first shard of their segment.
func (e *inboundEstimator) countReceivedShard(s *shard) {
	e.intervalBytes += len(s.data)
	if int(s.index) < countMinShards(locateSegment(s.blockSize, s.segment).getDataCount()) {
		e.receivedCount++
	}
}

// addQueueingDelay takes the excess of a round trip to a parent. A slow parent delays only
// its own replies, so the least of several samples measures this node's queues.
func (e *inboundEstimator) addQueueingDelay(sample time.Duration) {
	copy(e.recentDelays[1:], e.recentDelays[:])
	e.recentDelays[0] = min(sample, maxQueueingDelay)
	e.queueingDelay += (slices.Min(e.recentDelays[:]) - e.queueingDelay) / 4
}

// update runs once in each maintenance interval.
func (e *inboundEstimator) update(now time.Duration) {
	if e.intervalBytes > max(minBurstBytes, burstFactor*e.meanIntervalBytes) {
		e.burstUntil = now + burstHoldTime
	}
	if e.queueingDelay > congestionDelay {
		e.congestedUntil = now + congestionHoldTime
	}
	e.recentIntervalBytes += (e.intervalBytes - e.recentIntervalBytes) / 8
	e.meanIntervalBytes += (e.intervalBytes - e.meanIntervalBytes) / 128
	// The shards that arrived during a pause of the process may still be in its socket, so that sample lasts longer.
	if now-e.updatedAt < 2*maintenanceInterval || e.updatedAt != e.arrivalSampledAt {
		elapsed := max(now-e.arrivalSampledAt, maintenanceInterval)
		e.arrivalRate += (float64(e.arrivedBytes)/elapsed.Seconds() - e.arrivalRate) / 4
		e.arrivedBytes, e.arrivalSampledAt = 0, now
	}
	if now-e.peakStartedAt >= peakInterval {
		e.previousPeakRate, e.peakRate, e.peakStartedAt = e.peakRate, 0, now
	}
	e.peakRate = max(e.peakRate, e.arrivalRate)
	e.intervalBytes, e.updatedAt = 0, now
	if now-e.sampledAt < lossSampleInterval || e.expectedCount < minLossSampleCount {
		return
	}
	sample := max(0, 1-float64(e.receivedCount)/float64(e.expectedCount))
	// More parity would worsen loss that comes with a higher rate or with queues.
	// A steep rise must last two samples, since queueing delay is measured later.
	isSteep := sample > 2*e.loss+0.01
	isRandom := max(e.burstUntil, e.congestedUntil) <= e.sampledAt && (!isSteep || e.wasSteep)
	e.wasSteep = isSteep
	if isRandom {
		e.sampleCount++
		e.loss += (sample - e.loss) / float64(min(e.sampleCount, 4))
	}
	e.sampledAt, e.expectedCount, e.receivedCount = now, 0, 0
}

// isRising reports whether the log has recently grown by half.
func (e *inboundEstimator) isRising() bool { return 2*e.recentIntervalBytes > 3*e.meanIntervalBytes }

func (e *inboundEstimator) isBursting(now time.Duration) bool { return now < e.burstUntil }

func (e *inboundEstimator) isCongested(now time.Duration) bool { return now < e.congestedUntil }

// isSaturated reports whether shards arrive without a break. A link with room delivers each block in a burst.
func (e *inboundEstimator) isSaturated(now time.Duration) bool {
	return now-e.shardAt <= maxSaturatedInterval && now-e.busySince >= minSaturationDuration
}

func (e *inboundEstimator) getPeakArrivalRate() float64 { return max(e.peakRate, e.previousPeakRate) }

func (e *inboundEstimator) getLossRate() lossRate { return convertLoss(e.loss) }

func convertLoss(loss float64) lossRate {
	return lossRate(min(math.Round(loss/lossRateUnit), maxLossRate))
}

// getRepairDelay returns how long the next pushed shard of a block may take.
func (e *inboundEstimator) getRepairDelay() time.Duration {
	return min(max(e.assemblyTime.getUpperBound(), minRepairDelay), maxRepairDelay,
		cmp.Or(e.repairDelayLimit, never))
}

// getEarlyRepairDelay is getRepairDelay for a block of which at most half has arrived.
func (e *inboundEstimator) getEarlyRepairDelay() time.Duration {
	return min(e.getRepairDelay()+relayAllowance, cmp.Or(e.repairDelayLimit, never))
}
