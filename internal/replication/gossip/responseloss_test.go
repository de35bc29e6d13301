package gossip

import (
	"math"
	"testing"
	"time"
)

const (
	testLinkRate = 1_000_000
	// maxExpectedLoss bounds the estimate after an overflow, unless a lower pace has shown more random loss.
	maxExpectedLoss = 0.06
)

// newPacedEnvironment returns a replica whose shards arrive at testLinkRate, and for which push has measured loss.
func newPacedEnvironment(loss float64) *environment {
	return &environment{inbound: inboundEstimator{
		loss: loss, arrivalRate: testLinkRate, peakArrivalRate: testLinkRate, measuredPeakRate: testLinkRate,
	}}
}

// receiveLossSample passes one sample, in which lostCount of every five shards are lost.
func receiveLossSample(e *environment, pulledAt time.Duration, lostCount int) {
	for position := 0; ; position++ {
		if remainder := position % 5; remainder >= 1 && remainder <= lostCount {
			continue
		}
		m := &e.inbound.responseLoss
		previousCount := m.expectedCount
		e.inbound.countPacedShard(time.Second, pulledAt, &shard{segment: position / 25, index: uint8(position % 25)})
		if m.expectedCount < previousCount || position > 2*minLossSampleCount {
			return
		}
	}
}

func TestOverflowOfResponsesDoesNotRaiseThePace(t *testing.T) {
	for _, pushLoss := range []float64{0, 0.05, 0.25} {
		for cleanSampleCount := range 3 {
			e := newPacedEnvironment(pushLoss)
			for range cleanSampleCount {
				receiveLossSample(e, 0, 0)
			}
			before := e.inbound
			for range 2 { // The pulls of the second sample had the higher pace too.
				receiveLossSample(e, 0, 1)
				if rate := e.getPullRate(); rate >= testLinkRate || e.inbound.loss > before.loss ||
					e.inbound.peakArrivalRate > before.peakArrivalRate {
					t.Errorf("push loss %v, %d clean samples: pace = %d, loss = %v and peakArrivalRate = %v, "+
						"expected under %d, at most %v and at most %v", pushLoss, cleanSampleCount, rate,
						e.inbound.loss, e.inbound.peakArrivalRate, testLinkRate, before.loss, before.peakArrivalRate)
				}
				if loss := e.inbound.loss; loss > maxExpectedLoss || pushLoss > 0 && loss == 0 {
					t.Errorf("push loss %v, %d clean samples: loss = %v, expected at most %v, and 0 only without "+
						"push loss", pushLoss, cleanSampleCount, loss, maxExpectedLoss)
				}
			}
		}
	}
}

func TestOverflowAfterACalibrationDoesNotRaiseThePace(t *testing.T) {
	for _, pushLoss := range []float64{0, 0.05, 0.25} {
		for randomLostCount, maxLoss := range []float64{maxExpectedLoss, 0.21} {
			e := newPacedEnvironment(pushLoss)
			receiveLossSample(e, 0, randomLostCount+1)
			receiveLossSample(e, time.Second, randomLostCount)
			before := e.inbound
			if !before.responseLoss.isCalibrated {
				t.Fatalf("push loss %v: isCalibrated = false after an overflow and another sample", pushLoss)
			}
			for range 2 { // The pulls of the second sample had the higher pace too.
				receiveLossSample(e, 0, randomLostCount+1)
				if rate := e.getPullRate(); rate >= testLinkRate || e.inbound.loss > min(before.loss, maxLoss) ||
					e.inbound.peakArrivalRate > testLinkRate {
					t.Errorf("push loss %v, %d of 5 lost at random: pace = %d, loss = %v and peakArrivalRate = %v, "+
						"expected under %d, at most %v and at most %d", pushLoss, randomLostCount, rate, e.inbound.loss,
						e.inbound.peakArrivalRate, testLinkRate, min(before.loss, maxLoss), testLinkRate)
				}
			}
		}
	}
}

func TestOnlyLossThatOutlastsALowerPaceIsRandom(t *testing.T) {
	for lostCount, expectedLoss := range []float64{0, 0.2, 0.3, 0.3} {
		e := newPacedEnvironment(0)
		receiveLossSample(e, 0, 1)
		receiveLossSample(e, time.Second, lostCount)
		if math.Abs(e.inbound.loss-expectedLoss) > 0.02 || e.inbound.peakArrivalRate != testLinkRate {
			t.Errorf("%d of 5 lost: loss = %v and peakArrivalRate = %v, expected %v and %v", lostCount, e.inbound.loss,
				e.inbound.peakArrivalRate, expectedLoss, testLinkRate)
		}
		if rate := float64(e.getPullRate()) * (1 - expectedLoss); rate < testLinkRate*pullRateGain {
			t.Errorf("%d of 5 lost: %.0f bytes/s would arrive, expected at least %.0f", lostCount, rate,
				testLinkRate*pullRateGain)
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

func TestOneLowSampleDoesNotReplaceTheLossEstimate(t *testing.T) {
	e := newPacedEnvironment(0)
	receiveLossSample(e, 0, 1)
	receiveLossSample(e, time.Second, 1)
	calibratedLoss := e.inbound.loss
	receiveLossSample(e, time.Second, 0)
	if minLoss := 0.7 * calibratedLoss; e.inbound.loss < minLoss || e.inbound.loss >= calibratedLoss {
		t.Errorf("loss = %v, expected from %v to under %v", e.inbound.loss, minLoss, calibratedLoss)
	}
}
