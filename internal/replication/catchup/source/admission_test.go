package source

import (
	"math"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

// hostModel sends at the limit of an Admission, with the CPU that its other work leaves.
type hostModel struct {
	admission *Admission
	usage     Usage
	now       time.Duration
}

func newHostModel(role peer.Role, uplinkBytesPerSecond float64) *hostModel {
	usage := Usage{IdleTime: time.Hour}
	return &hostModel{admission: NewAdmission(role, uplinkBytesPerSecond, usage), usage: usage}
}

// run returns the least idle cores of any sample, and those of the last.
func (h *hostModel) run(freeCores, sentBytesPerCoreSecond, receivedBytesPerSecond float64) (least, last float64) {
	least = freeCores
	for range 10 * time.Second / SampleInterval {
		sent := min(float64(h.admission.GetOfferedRate()), freeCores*sentBytesPerCoreSecond)
		last = freeCores - sent/sentBytesPerCoreSecond
		least = min(least, last)
		h.now += SampleInterval
		h.usage.IdleTime += time.Duration(last * float64(SampleInterval))
		h.usage.SentBytes += uint64(sent * SampleInterval.Seconds())
		h.usage.ReceivedBytes += uint64(receivedBytesPerSecond * SampleInterval.Seconds())
		h.admission.UpdateRate(h.now, h.usage)
	}
	return least, last
}

func TestRateLeavesReservedCoresIdle(t *testing.T) {
	for _, sentBytesPerCoreSecond := range []float64{8e6, 14e6, 50e6} {
		least, last := newHostModel(peer.Replica, 0).run(0.6, sentBytesPerCoreSecond, 0)
		if least < reservedCores-0.01 || last > reservedCores+0.01 {
			t.Errorf("at %g bytes per core second: least idle cores %.2f, finally %.2f, expected %.2f",
				sentBytesPerCoreSecond, least, last, reservedCores)
		}
	}
}

func TestOfferedRate(t *testing.T) {
	tests := []struct {
		name                                        string
		role                                        peer.Role
		freeCores, receivedBytesPerSecond, expected float64
	}{
		{"large replica", peer.Replica, 8, 0, replicaUplinkShare * 25e6},
		{"large voter", peer.Voter, 8, 0, voterUplinkShare * 25e6},
		{"busy host", peer.Replica, 0.1, 0, minBytesPerSecond},
		{"receiver that is short of CPU", peer.Replica, 0.1, 8e6, 0},
		{"receiver with spare CPU", peer.Replica, downloadReservedCores + 0.5, 2e6, 7e6},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			host := newHostModel(test.role, 25e6)
			host.run(test.freeCores, 14e6, test.receivedBytesPerSecond)
			if actual := float64(host.admission.GetOfferedRate()); math.Abs(actual-test.expected) > test.expected/100 {
				t.Errorf("offered rate = %g, expected %g", actual, test.expected)
			}
			if actual := host.admission.AdmitTransfer(1); actual != (test.expected > 0) {
				t.Errorf("AdmitTransfer = %v at an offered rate of %g", actual, test.expected)
			}
		})
	}
}

func TestBacklogIsBounded(t *testing.T) {
	for uplink, expected := range map[float64]int{2 << 20: 2, 1e12: maxBacklogSize >> 20} {
		admission, admittedCount := NewAdmission(peer.Voter, uplink, Usage{}), 0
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
