package source

import (
	"math"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
)

// hostModel sends at the limit of an Admission, with the CPU that its other work leaves.
type hostModel struct {
	admission *Admission
	usage     Usage
	now       time.Duration
}

func newHostModel(role peer.Role, uplinkBytesPerSecond float64) *hostModel {
	return &hostModel{admission: NewAdmission(role, uplinkBytesPerSecond)}
}

// run returns the least idle cores of any sample, and those of the last.
func (h *hostModel) run(duration time.Duration, freeCores, sentBytesPerCoreSecond float64) (least, last float64) {
	least = freeCores
	for range duration / capacity.SampleInterval {
		h.admission.UpdateRate(h.now, h.usage)
		sent := min(float64(h.admission.GetOfferedRate()), freeCores*sentBytesPerCoreSecond)
		last = freeCores - sent/sentBytesPerCoreSecond
		least = min(least, last)
		h.now += capacity.SampleInterval
		h.usage.Spare.AddSample(last)
		h.usage.SentBytes += uint64(sent * capacity.SampleInterval.Seconds())
	}
	return least, last
}

func TestRateLeavesReservedCoresIdle(t *testing.T) {
	for _, sentBytesPerCoreSecond := range []float64{8e6, 14e6, 50e6} {
		least, last := newHostModel(peer.Replica, 0).run(20*time.Second, 0.6, sentBytesPerCoreSecond)
		if least < reservedCores-0.01 || last > reservedCores+0.01 {
			t.Errorf("at %g bytes per core second: least idle cores %.2f, finally %.2f, expected %.2f",
				sentBytesPerCoreSecond, least, last, reservedCores)
		}
	}
}

func TestRateFollowsMeasuredCost(t *testing.T) {
	const freeCores = 0.9
	for _, sentBytesPerCoreSecond := range []float64{14e6, 50e6, 300e6} {
		host := newHostModel(peer.Replica, 0)
		host.usage.CoreCount, host.usage.Spare = 1, capacity.Spare{Recent: freeCores, Sustained: freeCores}
		least, last := host.run(1500*time.Millisecond, freeCores, sentBytesPerCoreSecond)
		if least < reservedCores-0.01 || last > reservedCores+0.1 {
			t.Errorf("at %g bytes per core second: least idle cores %.2f, after 1.5 s %.2f, expected about %.2f",
				sentBytesPerCoreSecond, least, last, reservedCores)
		}
	}
}

func TestRateFallsAtOnceWhenHostLosesItsCore(t *testing.T) {
	host := newHostModel(peer.Replica, 0)
	host.run(20*time.Second, 0.7, 20e6)
	before := host.admission.GetRateLimit()
	host.run(2*capacity.SampleInterval, 0.3, 20e6)
	if after := host.admission.GetRateLimit(); before < 7e6 || after != protocol.LastResortBytesPerSecond {
		t.Errorf("the rate fell from %g to %g in one sample, expected from over 7e6 to the last resort", before, after)
	}
}

func TestOfferedRate(t *testing.T) {
	tests := []struct {
		name                string
		role                peer.Role
		isCatchingUp        bool
		freeCores, expected float64
	}{
		{"large replica", peer.Replica, false, 8, replicaUplinkShare * 25e6},
		{"large voter", peer.Voter, false, 8, voterUplinkShare * 25e6},
		{"busy host", peer.Replica, false, 0.1, protocol.LastResortBytesPerSecond},
		{"receiver that is short of CPU", peer.Replica, true, catchUpReservedCores - 0.01, 0},
		{"receiver with spare CPU", peer.Replica, true, catchUpReservedCores + 0.5, 7e6},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			host := newHostModel(test.role, 25e6)
			host.usage.IsCatchingUp = test.isCatchingUp
			host.run(20*time.Second, test.freeCores, 14e6)
			if actual := float64(host.admission.GetOfferedRate()); math.Abs(actual-test.expected) > test.expected/100 {
				t.Errorf("offered rate = %g, expected %g", actual, test.expected)
			}
			if actual := host.admission.AdmitTransfer(1); actual != (test.expected > 0) {
				t.Errorf("AdmitTransfer = %v at an offered rate of %g", actual, test.expected)
			}
		})
	}
}

// The host sends 14 MB for each core second, so the expected rate is that times its free cores beyond the reserve.
func TestLaggingDownloadServesOnlyWithAmpleCPU(t *testing.T) {
	tests := []struct {
		name                                     string
		lagShare, coreCount, freeCores, expected float64
	}{
		{"level with its peers", 0, 1, 0.3, 2.8e6},
		{"waiting for sources like its peers", 0, 1, 0.65, 7.7e6},
		{"ahead of its peers", -0.3, 1, 0.3, 3.92e6},
		{"starved", 0.15, 1, 0.3, 0},
		{"slow and far behind", 0.3, 1, 0.65, 0},
		{"slightly behind", 0.05, 1, 0.65, 6.3e6},
		{"on a starved host with four cores", 0.3, 4, 1.2, 0},
		{"started late on a large host", 0.9, 8, 7, replicaUplinkShare * 25e6},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			host := newHostModel(peer.Replica, 25e6)
			host.usage = Usage{IsCatchingUp: true, LagShare: test.lagShare, CoreCount: test.coreCount}
			host.run(20*time.Second, test.freeCores, 14e6)
			rate, isAdmitted := float64(host.admission.GetOfferedRate()), host.admission.AdmitTransfer(1)
			if math.Abs(rate-test.expected) > test.expected/100 || isAdmitted != (test.expected > 0) {
				t.Errorf("offered rate = %g and AdmitTransfer = %v, expected %g", rate, isAdmitted, test.expected)
			}
		})
	}
}

func TestOnlyAReceiverDrainsItsBacklogAboveItsRate(t *testing.T) {
	for _, isCatchingUp := range []bool{true, false} {
		host := newHostModel(peer.Replica, 25e6)
		host.usage.IsCatchingUp = isCatchingUp
		host.run(20*time.Second, 0.9, 14e6)
		for host.admission.AdmitTransfer(1 << 20) {
			continue
		}
		expected := float64(protocol.LastResortBytesPerSecond)
		if isCatchingUp {
			expected = float64(host.admission.backlogSize) / drainTime.Seconds()
		}
		if host.run(5*time.Second, 0, 14e6); host.admission.GetRateLimit() != expected {
			t.Errorf("rate = %g without spare CPU and with IsCatchingUp = %v, expected %g",
				host.admission.GetRateLimit(), isCatchingUp, expected)
		}
		host.usage.IsCatchingUp = false
		host.run(drainTime+time.Second, 0, 14e6)
		if host.admission.GetRateLimit() != protocol.LastResortBytesPerSecond {
			t.Errorf("rate = %g on a current host without spare CPU", host.admission.GetRateLimit())
		}
	}
}

func TestBacklogIsBounded(t *testing.T) {
	for uplink, expected := range map[float64]int{2 << 20: 3, 1e12: maxBacklogSize >> 20} {
		admission, admittedCount := NewAdmission(peer.Voter, uplink), 0
		for admittedCount < 1000 && admission.AdmitTransfer(1<<20) {
			admittedCount++
		}
		if admittedCount != expected {
			t.Errorf("admitted %d MiB on an uplink of %g, expected %d", admittedCount, uplink, expected)
		}
		admission.ReleaseTransfer(1 << 20)
		if !admission.AdmitTransfer(1 << 20) {
			t.Errorf("a released transfer made no room on an uplink of %g", uplink)
		}
	}
}

func TestSitesLeaveHalfOfTheBacklogToADownloadingVoter(t *testing.T) {
	const size = 1 << 20
	admission := NewAdmission(peer.Replica, 0)
	countAdmitted := func(now time.Duration, role peer.Role) (count int64) {
		for admission.AdmitTransferFor(now, role, size) {
			count++
		}
		return count
	}
	releaseAll := func() {
		for admission.transferCount > 0 {
			admission.ReleaseTransfer(size)
		}
	}
	fullCount := countAdmitted(0, peer.Replica)
	countAdmitted(0, peer.Voter)
	releaseAll()
	siteCount, voterCount := countAdmitted(time.Second, peer.Replica), countAdmitted(time.Second, peer.Voter)
	if siteCount != fullCount/2 || voterCount != fullCount/2 {
		t.Errorf("sites got %d transfers and the voter %d, expected %d each", siteCount, voterCount, fullCount/2)
	}
	releaseAll()
	if count := countAdmitted(time.Second+protocol.MaxBacklog, peer.Replica); count != fullCount {
		t.Errorf("sites got %d transfers after the voter's download, expected %d", count, fullCount)
	}
}
