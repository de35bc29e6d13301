package gossip

import (
	"fmt"
	"math"
	"testing"
	"time"
)

// sendPhases passes count pairs of phases over a link without a queue, which delivers at most capacity bytes per
// second and loses the fraction randomLoss before that limit.
func sendPhases(m *linkModel, count int, capacity, randomLoss, minRate float64) {
	for i := range 2 * count {
		isHigh := i%2 == 1
		sentSize := m.getSendRate(isHigh, minRate, 0) * phaseDuration.Seconds()
		m.addPhase(&phase{
			isHigh: isHigh, sentSize: int(sentSize), sendDuration: phaseDuration, arrivalDuration: phaseDuration,
			receivedSize: int(min(sentSize*(1-randomLoss), capacity*phaseDuration.Seconds())),
		})
	}
}

func TestLinkModelFindsTheRateAndTheRandomLoss(t *testing.T) {
	const capacity = 1e6
	for _, randomLoss := range []float64{0, 0.05, 0.2, 0.4} {
		for _, initialRate := range []float64{capacity / 10, capacity, 5 * capacity} {
			// The loss that push has measured may include overflow.
			for _, initialLoss := range []float64{0, 0.25, 0.5} {
				t.Run(fmt.Sprint(randomLoss, initialRate, initialLoss), func(t *testing.T) {
					m := newLinkModel(initialRate, initialLoss)
					sendPhases(&m, 100, capacity, randomLoss, 0)
					if rate := m.getDeliveryRate(); math.Abs(rate-capacity) > capacity/100 ||
						math.Abs(m.loss-randomLoss) > 0.01 {
						t.Errorf("rate = %.0f and loss = %.3f, expected %.0f and %v", rate, m.loss, capacity,
							randomLoss)
					}
				})
			}
		}
	}
}

func TestOverflowRaisesNeitherTheLossNorTheRate(t *testing.T) {
	const capacity = 1e6
	for _, initialLoss := range []float64{0, 0.05, 0.25} {
		for _, minRate := range []float64{1.4 * capacity, 5 * capacity} {
			m := newLinkModel(3*capacity, initialLoss)
			for pair := range 10 {
				sendPhases(&m, 1, capacity, 0, minRate)
				if rate := m.getDeliveryRate(); m.loss > initialLoss || rate > capacity {
					t.Fatalf("minRate %.0f, pair %d: loss = %v and rate = %.0f, expected at most %v and %.0f", minRate,
						pair, m.loss, rate, initialLoss, capacity)
				}
			}
		}
	}
}

func TestOnePhaseDoesNotReplaceTheEstimates(t *testing.T) {
	const capacity, randomLoss = 1e6, 0.2
	for name, outlier := range map[string]phase{
		"pause":         {isHigh: true, sentSize: 150_000, receivedSize: 100_000, arrivalDuration: time.Second},
		"after a pause": {isHigh: true, sentSize: 150_000, receivedSize: 150_000},
		"no loss":       {sentSize: 90_000, receivedSize: 90_000, arrivalDuration: phaseDuration},
	} {
		m := newLinkModel(capacity, randomLoss)
		sendPhases(&m, 10, capacity, randomLoss, 0)
		outlier.sendDuration = phaseDuration
		m.addPhase(&outlier)
		if rate := m.getDeliveryRate(); math.Abs(rate-capacity) > capacity/100 || m.loss < 0.65*randomLoss {
			t.Errorf("%s: rate = %.0f and loss = %.3f, expected %.0f and at least %.3f", name, rate, m.loss, capacity,
				0.65*randomLoss)
		}
	}
}
