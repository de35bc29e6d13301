package admission

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// smallFleetSiteCount is the fleet to which the limits of the test apply.
const smallFleetSiteCount = 70

var (
	stolenSiteCount = flag.Int("sites", smallFleetSiteCount, "replicas of the fleet whose hosts lose CPU time")
	stolenSeedCount = flag.Int("seeds", 3, "seeds with which that fleet runs")
)

// A one-core host of the benchmark spends these cores without any log, and on each rated load.
const smallHostFixedCores, smallHostCoresPerCost = 0.18, 0.09

// stolenFleet has one-core hosts, from which a hypervisor takes a share that changes twice a second.
type stolenFleet struct {
	*fleet
	// lags has the lag of the last replica at each step.
	lags []time.Duration
	// maxRate is what the worst host applies on average, in multiples of the rated load.
	maxRate    float64
	meanSteals []float64
}

// newStolenFleet gives the median host a mean steal of 6%, one in 25 over 35%, and none more than maxSteal.
func newStolenFleet(t *testing.T, siteCount int, maxSteal float64, seed uint64) *stolenFleet {
	const stealPeriod, reportLoss = 500 * time.Millisecond, 0.05
	random := rand.New(rand.NewPCG(seed, 0))
	f := &stolenFleet{fleet: newFleet(t, slices.Repeat([]float64{10}, siteCount)...)}
	f.maxRate = (1 - maxSteal - smallHostFixedCores) / smallHostCoresPerCost
	f.meanSteals = []float64{maxSteal}
	for len(f.meanSteals) < siteCount {
		f.meanSteals = append(f.meanSteals, min(0.06*math.Exp(random.NormFloat64()), maxSteal))
	}
	// The losses have a generator of their own, so that two designs meet the same stalls.
	lossRandom := rand.New(rand.NewPCG(seed, 1))
	f.isReportLost = func() bool { return lossRandom.Float64() < reportLoss }
	f.beforeStep = func() {
		var lag time.Duration
		for i, replica := range f.replicas {
			if (f.now+time.Duration(i)*step)%stealPeriod == 0 {
				replica.fixedCores = min(smallHostFixedCores+f.meanSteals[i]*(0.4+1.2*random.Float64()), 1)
				replica.coreCount, replica.coresPerCost = 1, smallHostCoresPerCost
				replica.rate = (1 - replica.fixedCores) / smallHostCoresPerCost
			}
			lag = max(lag, f.now-f.sealTimes[replica.appliedCount].Round(step))
		}
		f.lags = append(f.lags, lag)
	}
	f.offerLoad(20*time.Second, 1)
	return f
}

// takeLags returns the median and the p99 of lags since the last call.
func (f *stolenFleet) takeLags() (median, p99 time.Duration) {
	lags := slices.Sorted(slices.Values(f.lags))
	f.lags = nil
	return lags[len(lags)/2], lags[len(lags)*99/100]
}

// stageBesideRatedLoad returns how long the staging of size bytes of ordinary values takes.
func (f *stolenFleet) stageBesideRatedLoad(size int) time.Duration {
	startTime := f.now
	for f.unstagedSize, f.stagedRatio = size, ordinaryRatio; f.unstagedSize > 0; {
		if share := f.offerLoad(step, 1); share != 1 {
			f.Fatalf("accepted %.2f of the rated load beside a staging", share)
		}
	}
	return f.now - startTime
}

// With the default flags, a fleet is that of the benchmark's profile small-hosts. -v prints the figures.
func TestStagingFollowsTheCapacityOfHostsThatStall(t *testing.T) {
	const largeSize, smallSize, burstRate = 106_000_000, 7_200_000, 1.8
	for _, test := range []struct {
		// maxSlowdown is relative to the time that the worst host needs.
		maxSteal, maxSlowdown, minAcceptedShare float64
		maxLag                                  time.Duration
	}{{0.2, 1.25, 1, 500 * time.Millisecond}, {0.52, 2, 0.85, 3 * time.Second}} {
		for seed := range uint64(*stolenSeedCount) {
			f := newStolenFleet(t, *stolenSiteCount, test.maxSteal, seed)
			steadyMedian, steadyP99 := f.takeLags()
			seconds, leastSeconds := f.stageBesideRatedLoad(largeSize).Seconds(), largeSize/2.3e6/(f.maxRate-1)
			median, p99 := f.takeLags()
			f.offerLoad(5*time.Second, 1)
			smallDuration := f.stageBesideRatedLoad(smallSize)
			f.offerLoad(5*time.Second, 1)
			share := f.offerLoad(20*time.Second, burstRate)
			t.Logf("steal %.2f, seed %d: 100 MB in %.1f s, the worst host needs %.1f; 7 MB in %v; %.2f of a burst",
				test.maxSteal, seed, seconds, leastSeconds, smallDuration, share)
			t.Logf("lag beside 100 MB %v, p99 %v; steady %v, p99 %v", median, p99, steadyMedian, steadyP99)
			isMissed := seconds > test.maxSlowdown*leastSeconds || share < test.minAcceptedShare || p99 > test.maxLag
			if isMissed && *stolenSiteCount == smallFleetSiteCount {
				t.Errorf("the figures of seed %d miss %+v", seed, test)
			}
		}
	}
}

// A replica that pauses for 300 ms in every second is behind most of the time, but still applies 5.6 rated loads.
func TestStallsDoNotAccumulateInTheWindow(t *testing.T) {
	const period, stallDuration, rate = time.Second, 300 * time.Millisecond, 8
	f := &stolenFleet{fleet: newFleet(t, 200, rate)}
	f.beforeStep = func() {
		if f.replicas[1].rate = rate; f.now%period < stallDuration {
			f.replicas[1].rate = 0
		}
	}
	const size, leastSeconds = 46_000_000, 20 / (0.7*rate - 1)
	for i := range 3 {
		if seconds := f.stageBesideRatedLoad(size).Seconds(); seconds > 1.5*leastSeconds {
			t.Errorf("staging %d took %.1f s, expected at most 1.5 times %.1f", i, seconds, leastSeconds)
		}
	}
}
