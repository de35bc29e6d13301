package rejoin

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/sim/simnet"
)

const (
	step = 10 * time.Millisecond
	// linkEfficiency is the payload's share of a link, after 5% loss and headers.
	linkEfficiency = 0.9
	// fairShareRounds of progressive filling approximate max-min fairness.
	fairShareRounds = 3
)

func getRoundTrip(a, b *node) time.Duration {
	return simnet.RoundTrip(simnet.Region(a.region), simnet.Region(b.region))
}

// link is one direction of a node's connection during a step.
type link struct {
	spareBytes float64
	flowCount  int
}

// flow is a response in transit.
type flow struct {
	from, to       *node
	remainingBytes float64
	grantedBytes   float64
	request        *request
	// finish runs once, when the response has left or was abandoned.
	finish func()
}

// advanceFlows moves one step's bytes.
func (s *simulation) advanceFlows() {
	s.flows = slices.DeleteFunc(s.flows, func(f *flow) bool {
		isFinished := f.remainingBytes < 1 || f.request.isAnswered || f.from.isDead || f.to.isDead
		if isFinished {
			f.finish()
		}
		return isFinished
	})
	for _, n := range s.nodes {
		capacity := link{
			spareBytes: max(n.bytesPerSecond*linkEfficiency-liveBytesPerSecond, n.bytesPerSecond/2) * step.Seconds(),
		}
		n.uplink, n.downlink, n.queuedBytes = capacity, capacity, 0
	}
	for _, f := range s.flows {
		f.from.uplink.flowCount++
		f.to.downlink.flowCount++
		f.from.queuedBytes += f.remainingBytes
		s.maxQueueSeconds = max(s.maxQueueSeconds, f.from.queuedBytes/f.from.bytesPerSecond)
	}
	for range fairShareRounds {
		for _, f := range s.flows {
			up, down := &f.from.uplink, &f.to.downlink
			f.grantedBytes = min(f.remainingBytes, up.spareBytes/float64(up.flowCount),
				down.spareBytes/float64(down.flowCount))
		}
		for _, f := range s.flows {
			f.remainingBytes -= f.grantedBytes
			f.from.uplink.spareBytes -= f.grantedBytes
			f.to.downlink.spareBytes -= f.grantedBytes
			f.from.servedBytes += f.grantedBytes
			if f.from.region != f.to.region {
				s.crossRegionBytes += f.grantedBytes
			}
		}
	}
}
