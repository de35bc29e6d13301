package admission

import (
	"math"
	"slices"
	"testing"
	"time"
)

// maxAcceptedRate is within what maxWindow allows one token with oneWayDelay.
const maxAcceptedRate = 7

func TestOverloadIsRefusedBeforeAnyCommitIsLate(t *testing.T) {
	for _, slowestRate := range []float64{2.3, 3, 6, 12} {
		for _, offeredRate := range []float64{1.3 * slowestRate, 3 * slowestRate, 100} {
			f := newFleet(t, 200, slowestRate)
			f.offerLoad(15*time.Second, offeredRate)
			peakLag := f.maxLag
			f.maxLag = 0
			acceptedRate := offeredRate * f.offerLoad(5*time.Minute, offeredRate)
			if peakLag > 2*time.Second || f.maxLag > time.Second/2 ||
				acceptedRate < 0.9*min(slowestRate, maxAcceptedRate) {
				t.Errorf("offered %.1f to a replica that applies %.1f: accepted %.2f with a lag of %v, later %v",
					offeredRate, slowestRate, acceptedRate, peakLag, f.maxLag)
			}
		}
	}
}

func TestFleetWithRoomAcceptsWhatItApplies(t *testing.T) {
	f := newFleet(t, 20)
	if share := f.offerLoad(2*time.Second, 2.5); share != 1 {
		t.Errorf("accepted %.2f of a step to 2.5 times the rated load, expected all", share)
	}
	f.offerLoad(2*time.Second, maxAcceptedRate)
	if share := f.offerLoad(time.Minute, maxAcceptedRate); share != 1 || f.maxLag > 300*time.Millisecond {
		t.Errorf("accepted %.2f of maxAcceptedRate with a lag of %v, expected all and 300ms", share, f.maxLag)
	}

}

func TestRuleSetIsStagedAtThePaceOfTheFleet(t *testing.T) {
	const compressible, incompressible = 4.5, 1
	for _, test := range []struct {
		rate, compressionRatio float64
		maxDuration, maxLag    time.Duration
	}{
		{20, compressible, 700 * time.Millisecond, 150 * time.Millisecond},
		{20, incompressible, 1700 * time.Millisecond, 150 * time.Millisecond},
		{3, compressible, 1800 * time.Millisecond, 500 * time.Millisecond},
		// The log is 13.1 s of the rated load, and this link has room for twice that load.
		{3, incompressible, 7000 * time.Millisecond, 700 * time.Millisecond},
		{5, incompressible, 3700 * time.Millisecond, 600 * time.Millisecond},
	} {
		f := newFleet(t, test.rate)
		for range 3 {
			f.maxLag = 0
			duration := f.stageRuleSet(test.compressionRatio)
			if duration > test.maxDuration || f.maxLag > test.maxLag {
				t.Errorf("%+v: staging took %v with a lag of %v", test, duration, f.maxLag)
			}
		}
	}
}

func TestStagingKeepsABusyHostsQueueShort(t *testing.T) {
	for _, test := range []struct {
		rate, busyCores     float64
		maxDuration, maxLag time.Duration
	}{
		{2, 0.8, 2500 * time.Millisecond, 550 * time.Millisecond},
		{5, 0.4, 800 * time.Millisecond, 350 * time.Millisecond},
		{6, 0.6, 800 * time.Millisecond, 300 * time.Millisecond},
		{12, 0.15, 700 * time.Millisecond, oneWayDelay + step},
	} {
		f := newFleet(t, 200, test.rate)
		f.replicas[1].limitByCPU(test.busyCores)
		f.offerLoad(15*time.Second, 1)
		f.maxLag = 0
		if duration := f.stageRuleSet(4.5); duration > test.maxDuration || f.maxLag > test.maxLag {
			t.Errorf("%+v: staging took %v with a lag of %v", test, duration, f.maxLag)
		}
	}
}

// Only log time confirms the log of a replica of the previous release, and a log that compresses to almost nothing.
func TestStagingKeepsItsPaceWithoutMarks(t *testing.T) {
	for _, test := range []struct {
		rate                float64
		maxDuration, maxLag time.Duration
	}{{20, 3500 * time.Millisecond, 150 * time.Millisecond}, {2, 4 * time.Second, time.Second}} {
		f := newFleet(t, 200, test.rate)
		f.replicas[1].reportsNoMarks = true
		f.offerLoad(5*time.Second, 1)
		for range 3 {
			if duration := f.stageRuleSet(4.5); duration > test.maxDuration || f.maxLag > test.maxLag {
				t.Errorf("%+v: staging took %v with a lag of %v", test, duration, f.maxLag)
			}
		}
	}
}

func TestOverloadStartsNearTheCapacityOfABusyHost(t *testing.T) {
	for _, rate := range []float64{1.1, 1.5, 2.3} {
		f := newFleet(t, 200, rate)
		f.replicas[1].limitByCPU(1 - (rate-1)*coresPerRatedLoad)
		f.offerLoad(15*time.Second, 1)
		acceptedRate := 100 * f.offerLoad(time.Minute, 100)
		if acceptedRate < 0.9*rate || f.maxLag > 1600*time.Millisecond {
			t.Errorf("a host that applies %.1f: accepted %.2f with a lag of %v", rate, acceptedRate, f.maxLag)
		}
	}
}

// The host falls below the guaranteed rate, which with its burst alone makes 2.6 s of lag in that time.
func TestBurstContinuesWhileSomeHostAlwaysLosesItsCore(t *testing.T) {
	const rate, reducedRate, burstRate = 3, 0.9, 1.8
	f := newFleet(t, slices.Repeat([]float64{rate}, 8)...)
	for _, replica := range f.replicas {
		replica.limitByCPU(0.6)
	}
	for _, replica := range f.replicas {
		replica.rate = reducedRate
		if share := f.offerLoad(8*time.Second, burstRate); share < 0.45 || f.maxLag > 2700*time.Millisecond {
			t.Errorf("while %s is slow: accepted %.2f with a lag of %v", replica.name, share, f.maxLag)
		}
		replica.rate = rate
	}
}

func TestReplicaThatSlowsDownLowersALearnedLimit(t *testing.T) {
	f := newFleet(t, 20, 20)
	f.offerLoad(10*time.Second, 8)
	f.replicas[1].rate = 3
	f.offerLoad(10*time.Second, 8)
	if f.maxLag > 3*time.Second || f.GetState().SlowestReplica != "site-1" {
		t.Errorf("lag reached %v, and the state is %+v; expected 3s and site-1", f.maxLag, f.GetState())
	}
}

func TestOnlyAReplicaThatKeepsUpCostsHeadroom(t *testing.T) {
	for name, test := range map[string]struct {
		applyFault func(*fleet, *simulatedReplica)
		isLimiting bool
	}{
		"nearly too slow": {func(_ *fleet, r *simulatedReplica) { r.rate = 1.05 }, true},
		"claims to lag":   {func(_ *fleet, r *simulatedReplica) { r.claimedLag = 2 * time.Second }, true},
		"claims to lead":  {func(_ *fleet, r *simulatedReplica) { r.rate, r.claimedLag = 0.3, -time.Hour }, false},
		"catching up":     {func(_ *fleet, r *simulatedReplica) { r.rate, r.isCatchingUp = 0.3, true }, false},
		"stops reporting": {func(_ *fleet, r *simulatedReplica) { r.core.SetPeers(nil, nil) }, false},
		"under maintenance": {func(f *fleet, r *simulatedReplica) {
			r.claimedLag = 2 * time.Second
			f.voter.SetPeers(nil, map[string]bool{r.name: true})
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 20, 20)
			test.applyFault(f, f.replicas[1])
			f.offerLoad(3*time.Second, 1)
			f.offerLoad(time.Second, 3) // The window grows.
			share := f.offerLoad(5*time.Second, 3)
			if test.isLimiting && (f.GetState().WriteLimit > 1.3 || f.GetState().SlowestReplica != "site-1") {
				t.Errorf("state = %+v, expected the floor because of site-1", f.GetState())
			}
			if f.GetState().IsLimiting() != test.isLimiting || (share < 1) != test.isLimiting {
				t.Errorf("accepted %.2f of three times the rated load in state %+v", share, f.GetState())
			}
		})
	}
}

func TestReplicaBelowTheGuaranteedRateStopsLimitingTheOthers(t *testing.T) {
	f := newFleet(t, 20, 20)
	f.replicas[1].rate = 0.3
	f.offerLoad(12*time.Second, 3)
	if share := f.offerLoad(time.Minute, 3); share != 1 || !f.replicas[1].core.IsBelowGuaranteedRate() {
		t.Errorf("accepted %.2f of three times the rated load in state %+v, expected all and an alarm",
			share, f.GetState())
	}
}

func TestBaseLimitAppliesWithoutFeedback(t *testing.T) {
	f := newFleet(t)
	if acceptedRate := 10 * f.offerLoad(time.Minute, 10); math.Abs(acceptedRate-tokenShare*BaseWriteLimit) > 0.15 {
		t.Errorf("accepted %.2f times the rated load, expected %.2f", acceptedRate, tokenShare*BaseWriteLimit)
	}
}

// The report's staleness exceeds the lag, so the limit leaves some room below the promise.
func TestReplicaThatAppliesTheFloorStaysFreshInAnyFlood(t *testing.T) {
	const slowRate, maxLag = 1.25, 2700 * time.Millisecond
	for name, initialRate := range map[string]float64{"always slow": slowRate, "slows down during the flood": 50} {
		f := newFleet(t, 200, initialRate)
		f.offerLoad(20*time.Second, 100)
		f.replicas[1].rate = slowRate
		f.offerLoad(time.Minute, 100)
		if f.maxLag > maxLag {
			t.Errorf("%s: lag reached %v, expected at most %v", name, f.maxLag, maxLag)
		}
	}
}

func TestReplicaThatSlowsDownDuringAStagingStaysFresh(t *testing.T) {
	const slowRate, maxLag = 1.25, 2700 * time.Millisecond
	for delay := time.Duration(0); delay < time.Second; delay += 130 * time.Millisecond {
		f := newFleet(t, 200, 200)
		f.unstagedSize, f.stagedRatio = 100_000_000, 1
		f.offerLoad(2*time.Second+delay, 1)
		if f.window.getSize() != maxWindow {
			t.Fatalf("window = %v before the fault, expected %v", f.window.getSize(), maxWindow)
		}
		f.replicas[1].rate = slowRate
		if share := f.offerLoad(30*time.Second, 1); share != 1 || f.maxLag > maxLag {
			t.Errorf("accepted %.2f of the rated load with a lag of %v, expected all and %v", share, f.maxLag, maxLag)
		}
	}
}

// A replica with a quarter to spare needs four seconds of the rated load to work off each second of backlog.
func TestBacklogOfASlowReplicaDoesNotPassForItsUsualLag(t *testing.T) {
	const slowRate, maxLag = 1.25, 1700 * time.Millisecond
	for recovery := 5 * time.Second; recovery <= 15*time.Second; recovery += 2 * time.Second {
		f := newFleet(t, 200, slowRate)
		f.replicas[1].rate = 0
		f.offerLoad(2500*time.Millisecond, 1)
		f.replicas[1].rate = slowRate
		f.offerLoad(recovery, 1)
		f.maxLag = 0
		if f.stageRuleSet(1); f.maxLag > maxLag {
			t.Errorf("%v after a pause, a staging caused a lag of %v, expected at most %v", recovery, f.maxLag, maxLag)
		}
	}
}

func TestRaisedGuaranteedRateRaisesTheWindow(t *testing.T) {
	f := newFleet(t, 50)
	f.setScale(10)
	if share := f.offerLoad(time.Minute, 15); share != 1 || f.maxLag > 300*time.Millisecond {
		t.Errorf("accepted %.2f of 15 times the rated load with a lag of %v, expected all and 300ms", share, f.maxLag)
	}
}

func TestFloodLeavesRoomForAnotherTokenAndForStaging(t *testing.T) {
	f := newFleet(t, 50)
	f.offerLoad(5*time.Second, 100)
	f.unstagedSize, f.stagedRatio = 7_200_000, 4.5
	var acceptedCount int
	const stepCount, writesPerStep = 150, 3 // That is the rated load, for 1.5 s.
	for range stepCount {
		f.admitWrites("writer", 300)
		acceptedCount += f.admitWrites("other", writesPerStep)
		f.offerLoad(step, 100)
	}
	if acceptedCount < stepCount*writesPerStep*4/5 || f.unstagedSize > 0 {
		t.Errorf("%d of the other token's %d writes were accepted, and %d bytes are not staged; expected four "+
			"fifths, and none", acceptedCount, stepCount*writesPerStep, f.unstagedSize)
	}
}

func TestReplicaThatLiesCannotStopStaging(t *testing.T) {
	f := newFleet(t, 20, 20)
	f.replicas[1].claimedLag = 4 * time.Second
	f.offerLoad(5*time.Second, 1.1)
	f.unstagedSize, f.stagedRatio = 100_000, 1
	if f.offerLoad(10*time.Second, 1.1); f.unstagedSize > 0 {
		t.Errorf("%d bytes are not staged after 10s, expected none", f.unstagedSize)
	}
}
