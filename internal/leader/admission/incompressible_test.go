package admission

import (
	"math/rand/v2"
	"testing"
	"time"
)

// newLossyFleet returns a fleet whose writes do not compress. The link of its second replica carries between
// minRate and twice that, and changes each second. It cannot carry the guaranteed rate of such values.
func newLossyFleet(t *testing.T, seed uint64, minRate float64) *fleet {
	const maxLiveLag = 10 * time.Second
	random, f := rand.New(rand.NewPCG(seed, 0)), newFleet(t, 50, minRate)
	f.writeRatio, f.isReportLost = 1, func() bool { return random.Float64() < 0.05 }
	lossy := f.replicas[1]
	f.beforeStep = func() {
		if f.now%time.Second == 0 {
			lossy.rate = minRate * (1 + random.Float64())
		}
		lag := f.now - f.sealTimes[lossy.appliedCount]
		lossy.isCatchingUp = lag > maxLiveLag || lossy.isCatchingUp && lag > time.Second
	}
	return f
}

func TestIncompressibleFloodLeavesALossySiteFresh(t *testing.T) {
	const maxLag = 2700 * time.Millisecond
	for seed := range uint64(20) {
		minRate, offeredRate := 1.25+float64(seed%4)/4, []float64{2, 3, 10, 100, 4}[seed%5]
		f := newLossyFleet(t, seed, minRate)
		acceptedRate := offeredRate * f.offerLoad(time.Minute, offeredRate) * ordinaryRatio
		if f.maxLag > maxLag || acceptedRate < minRate {
			t.Errorf("seed %d: accepted %.2f rated loads with a lag of %v, expected at least %.2f and at most %v",
				seed, acceptedRate, f.maxLag, minRate, maxLag)
		}
	}
}

func TestSiteThatCarriesTheRatedLoadLimitsStagingHoweverFarItIsBehind(t *testing.T) {
	for seed := range uint64(20) {
		f := newLossyFleet(t, seed, 1.25+float64(seed%4)/4)
		if share := f.offerLoad(time.Duration(25+seed)*time.Second, 1); share != 1 || f.maxLag < 3*time.Second {
			t.Fatalf("seed %d: accepted %.2f of the rated load with a lag of %v, expected all and over 3s",
				seed, share, f.maxLag)
		}
		if !f.replicas[1].core.IsBelowGuaranteedRate() {
			t.Errorf("seed %d: no alarm at a lag of %v", seed, f.maxLag)
		}
		f.writeRatio, f.unstagedSize, f.stagedRatio = ordinaryRatio, 1<<30, 1
		f.offerLoad(3*time.Minute, 0.1)
		f.maxLag = 0
		if f.offerLoad(10*time.Second, 0.1); f.maxLag > 2*time.Second {
			t.Errorf("seed %d: lag = %v during a staging, expected at most 2s", seed, f.maxLag)
		}
	}
}

func TestGuaranteedRateReturnsAfterAnIncompressibleFlood(t *testing.T) {
	f := newLossyFleet(t, 1, 1.5)
	f.offerLoad(10*time.Second, 10)
	f.offerLoad(5*time.Second, 0.1)
	if share := f.offerLoad(10*time.Second, 1); share != 1 {
		t.Errorf("accepted %.2f of the rated load, expected all", share)
	}
}

func TestSteadyLoadIsAcceptedAgainAfterOneBurst(t *testing.T) {
	for seed := range uint64(20) {
		f := newLossyFleet(t, seed, 1.25+float64(seed%4)/4)
		const queuedCount = 400 // A stall of 1.6 s queues that many writes.
		if f.offerLoad(time.Second, 0.8); f.admitWrites("writer", queuedCount) == queuedCount {
			t.Fatalf("seed %d: the burst was accepted whole", seed)
		}
		f.offerLoad(20*time.Second, 0.8)
		if share := f.offerLoad(10*time.Second, 0.8); share != 1 {
			t.Errorf("seed %d: accepted %.2f of a load within the guaranteed rate, expected all", seed, share)
		}
	}
}

func TestStagingDoesNotWaitForASiteThatASteadyLoadKeepsStale(t *testing.T) {
	f := newFleet(t, 50, 1.25)
	f.writeRatio = 1
	if f.offerLoad(20*time.Second, 0.5); f.maxLag < 3*time.Second {
		t.Fatalf("lag = %v, expected over 3s", f.maxLag)
	}
	f.unstagedSize, f.stagedRatio = 7_200_000, ordinaryRatio
	if share := f.offerLoad(5*time.Second, 0.5); share != 1 || f.unstagedSize > 0 {
		t.Errorf("accepted %.2f of the load, and %d bytes are not staged; expected all and none", share, f.unstagedSize)
	}
}

// The start of such a flood looks like a steady load for too long, but a recheck knows what to expect.
func TestRecheckOfASlightFloodLeavesTheSiteFresh(t *testing.T) {
	const maxLag = 2700 * time.Millisecond
	for seed := range uint64(20) {
		f, offeredRate := newLossyFleet(t, seed, 1.25+float64(seed%4)/4), 1.3+float64(seed%5)/10
		f.offerLoad(3*time.Second, 10)
		f.maxLag = 0
		if f.offerLoad(time.Minute, offeredRate); f.maxLag > maxLag {
			t.Errorf("seed %d: lag = %v at %.1f rated loads, expected at most %v", seed, f.maxLag, offeredRate, maxLag)
		}
	}
}

func TestStagingWaitsForAStaleSiteThatCarriesTheSteadyLoad(t *testing.T) {
	const siteRate = 2.8
	f := newFleet(t, 50, siteRate)
	f.writeRatio, f.unstagedSize, f.stagedRatio = 1, 1<<30, ordinaryRatio
	f.offerLoad(10*time.Second, 0.5)
	f.replicas[1].rate = 0.01
	f.offerLoad(3500*time.Millisecond, 0.5)
	f.replicas[1].rate = siteRate
	if f.offerLoad(30*time.Second, 0.5); f.maxLag < 3*time.Second {
		t.Fatalf("lag = %v after the stall, expected over 3s", f.maxLag)
	}
	f.maxLag = 0
	if f.offerLoad(5*time.Second, 0.5); f.maxLag > 3*time.Second {
		t.Errorf("lag = %v long after the stall, expected at most 3s", f.maxLag)
	}
}

func TestCostOfWritesIgnoresAStagingInTheSameBlocks(t *testing.T) {
	const writeSize, writeCost, stagingCost = 25_000, 45 * time.Millisecond, 20 * time.Millisecond
	var meter capacityMeter
	meter.addBlock(writeCost, writeSize, true)
	if meter.addBlock(writeCost+stagingCost, writeSize, false); meter.writeRate.cost != 2*writeCost {
		t.Errorf("cost of the writes = %v, expected %v", meter.writeRate.cost, 2*writeCost)
	}
}

func TestFloodOfSeveralTokensLeavesANarrowSiteFresh(t *testing.T) {
	for _, tokenCount := range []int{4, 16} {
		for _, offeredRate := range []float64{1.3, 1.5, 1.8, 4} {
			f := newFleet(t, 50, 2.1)
			f.writeRatio, f.tokenCount = 1, tokenCount
			if f.offerLoad(40*time.Second, offeredRate); f.maxLag > 3*time.Second {
				t.Errorf("%d tokens at %.1f rated loads: lag = %v, expected at most 3s",
					tokenCount, offeredRate, f.maxLag)
			}
		}
	}
}

func TestSteadyLoadOfSeveralTokensIsAccepted(t *testing.T) {
	f := newFleet(t, 50, 2.1)
	f.writeRatio, f.tokenCount = 1, 4
	if share := f.offerLoad(20*time.Second, 1.05); share != 1 {
		t.Errorf("accepted %.2f of a load within the guaranteed rate, expected all", share)
	}
}

func TestSteadyLoadOfSeveralTokensIsAcceptedAgainAfterAFlood(t *testing.T) {
	for seed := range uint64(10) {
		f := newLossyFleet(t, seed, 1.25+float64(seed%4)/4)
		f.tokenCount = 4
		f.offerLoad(time.Duration(1+seed)*time.Second, 3)
		f.offerLoad(30*time.Second, 0.8)
		if share := f.offerLoad(10*time.Second, 0.8); share != 1 {
			t.Errorf("seed %d: accepted %.2f of a load within the guaranteed rate, expected all", seed, share)
		}
	}
}
