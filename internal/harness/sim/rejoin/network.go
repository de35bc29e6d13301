package rejoin

import (
	"math"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	step = 10 * time.Millisecond
	// linkEfficiency is the payload's share of a link, after 5% loss and headers.
	linkEfficiency = 0.9
	// fairShareRounds of progressive filling approximate max-min fairness.
	fairShareRounds = 3

	// The CPU of a slow host, from journal/catch-up-one-core.md. Sending a byte costs about
	// as much as receiving, hashing and writing it.
	bytesPerCoreSecond = 15e6
	// replayedBytesPerCoreSecond is the rate at which spooled log is applied.
	replayedBytesPerCoreSecond = 20e6
	// rebuiltBytesPerCoreSecond is the rate at which a chunk is read, merged with a difference,
	// hashed and written.
	rebuiltBytesPerCoreSecond = 100e6
	// currentCores is for the live log and reads, behindCores for spooling the live log, and
	// pausedCores for membership, polls and clients while gossip is paused.
	currentCores, behindCores, pausedCores = 0.42, 0.25, 0.15
	// saturatedCores is the idle CPU under which reads suffer.
	saturatedCores = 0.1
)

func getRoundTrip(a, b *node) time.Duration {
	return simnet.RoundTrip(simnet.Region(a.region), simnet.Region(b.region))
}

// resource is what a link or a CPU can still carry during a step.
type resource struct {
	spareBytes float64
	flowCount  int
}

// flow is a response in transit.
type flow struct {
	from, to                     *node
	resources                    []*resource
	remainingBytes, grantedBytes float64
	request                      *request
	// finish runs once, when the response has left or was abandoned.
	finish func()
}

func (s *simulation) startFlow(started *flow) {
	from, to := started.from, started.to
	started.resources = []*resource{&from.uplink, &from.cpu, &to.downlink, &to.cpu}
	if from.region != to.region {
		started.resources = append(started.resources, &s.regionLinks[to.region])
	}
	s.flows = append(s.flows, started)
}

func getSpareRate(linkBytesPerSecond float64) float64 {
	return max(linkBytesPerSecond*linkEfficiency-liveBytesPerSecond, linkBytesPerSecond/2)
}

// resetResources gives each link and CPU what the live log and reads leave of one step.
func (s *simulation) resetResources() {
	for _, n := range s.nodes {
		rate, usedCores := getSpareRate(n.bytesPerSecond), currentCores
		if n.head != 0 {
			usedCores = behindCores
		}
		if n.core.IsGossipPaused() {
			rate, usedCores = n.bytesPerSecond*linkEfficiency, pausedCores
		} else {
			n.receivedBytes += liveBytesPerSecond * step.Seconds()
		}
		cores := max(n.getUnstolenCores()-usedCores, 0)
		n.previousFlowCount = n.downlink.flowCount
		rebuildSeconds := min(n.rebuildSeconds, cores*step.Seconds())
		n.rebuildSeconds -= rebuildSeconds
		n.downlink = resource{spareBytes: rate * step.Seconds()}
		n.uplink = resource{spareBytes: min(rate, n.getRateLimit()*linkEfficiency) * step.Seconds()}
		n.cpu = resource{spareBytes: (cores*step.Seconds() - rebuildSeconds) * bytesPerCoreSecond}
		n.limitInflow()
	}
	for i := range s.regionLinks {
		s.regionLinks[i] = resource{spareBytes: math.Inf(1)}
		if s.RegionBytesPerSecond > 0 {
			s.regionLinks[i].spareBytes = getSpareRate(s.RegionBytesPerSecond) * step.Seconds()
		}
	}
}

// advanceFlows moves one step's bytes, and gives the CPU that is left to replay.
func (s *simulation) advanceFlows() {
	s.flows = slices.DeleteFunc(s.flows, func(f *flow) bool {
		isFinished := f.remainingBytes < 1 || f.request.isAnswered || f.from.isDead || f.to.isDead
		if isFinished {
			f.finish()
		}
		return isFinished
	})
	s.resetResources()
	for _, f := range s.flows {
		for _, used := range f.resources {
			used.flowCount++
		}
	}
	for range fairShareRounds {
		s.shareResources()
	}
	for _, n := range s.nodes {
		idleSeconds := n.replayLog(n.cpu.spareBytes / bytesPerCoreSecond)
		n.idleSeconds += idleSeconds
		if n.head != 0 && n.isRunning() {
			s.behindSeconds, s.behindIdleSeconds = s.behindSeconds+step.Seconds(), s.behindIdleSeconds+idleSeconds
		}
		if !n.isRejoining && !n.isDead && n.info.Role == peer.Replica {
			s.sourceSteps++
			if idleSeconds < saturatedCores*step.Seconds() {
				s.saturatedSteps++
			}
		}
	}
}

func (s *simulation) shareResources() {
	for _, f := range s.flows {
		f.grantedBytes = f.remainingBytes
		for _, used := range f.resources {
			f.grantedBytes = max(0, min(f.grantedBytes, used.spareBytes/float64(used.flowCount)))
		}
	}
	for _, f := range s.flows {
		f.remainingBytes -= f.grantedBytes
		for _, used := range f.resources {
			used.spareBytes -= f.grantedBytes
		}
		f.from.servedBytes += f.grantedBytes
		f.to.receivedBytes += f.grantedBytes
		if f.from.info.FailureDomain != f.to.info.FailureDomain {
			s.crossSiteBytes += f.grantedBytes
		}
		if f.from.region != f.to.region {
			s.crossRegionBytes += f.grantedBytes
		}
	}
}
