package gossip

import (
	"math"
	"testing"
	"time"
)

func TestOnlyLossThatOutlastsALowerPaceIsRandom(t *testing.T) {
	const linkRate = 1_000_000
	for _, isRandom := range []bool{false, true} {
		e := environment{inbound: inboundEstimator{arrivalRate: linkRate, peakArrivalRate: linkRate}}
		// receiveSample passes one sample, in which every fifth shard is lost if hasLoss is set.
		receiveSample := func(pulledAt time.Duration, hasLoss bool) {
			for position := range 9 * 25 {
				if !hasLoss || position%5 != 2 {
					e.inbound.countPacedShard(time.Second, pulledAt,
						&shard{segment: position / 25, index: uint8(position % 25)})
				}
			}
		}
		receiveSample(0, true)
		receiveSample(0, true) // These pulls had the higher pace too.
		if rate := e.getPullRate(); rate >= linkRate || e.inbound.loss != 0 {
			t.Fatalf("pace = %d and loss = %v after an overflow, expected under %d and 0", rate, e.inbound.loss,
				linkRate)
		}
		receiveSample(time.Second, isRandom)
		expectedLoss := 0.0
		if isRandom {
			expectedLoss = 0.2
		}
		arrivalRate := float64(e.getPullRate()) * (1 - expectedLoss)
		if math.Abs(e.inbound.loss-expectedLoss) > 0.02 || arrivalRate < linkRate*pullRateGain {
			t.Errorf("loss = %v and %.0f bytes/s would arrive, expected %v and at least %.0f", e.inbound.loss,
				arrivalRate, expectedLoss, linkRate*pullRateGain)
		}
	}
}

func TestReorderedShardsAreNotLost(t *testing.T) {
	var m responseLossMeter
	for _, index := range []uint8{1, 0, 3, 2, 4, 7, 6} {
		m.addShard(&shard{id: blockID{1, 1}, index: index})
	}
	if m.expectedCount != 7 || m.lostCount != 1 {
		t.Errorf("%d of %d shards are lost, expected 1 of 7", m.lostCount, m.expectedCount)
	}
}
