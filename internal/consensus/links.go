package consensus

import (
	"slices"
	"time"
)

const (
	// A response is timely if it arrives within pendingProbeCount probe intervals,
	// which exceeds the longest healthy round trip.
	pendingProbeCount = 2
	// A link's quality is the number of timely responses to scoredProbeCount probes.
	// Each copy of a datagram counts, which shows loss that the copies would hide.
	scoredProbeCount    = 10
	probeWindowDuration = (pendingProbeCount + scoredProbeCount) * probeInterval
	// degradedHoldDuration is how long a voter's links must have been comparable to
	// its peers' before it offers to lead again.
	degradedHoldDuration = 10 * time.Second
)

// probeWindow holds a value for each recent probe, newest first.
type probeWindow [pendingProbeCount + scoredProbeCount]uint64

func (w *probeWindow) recordProbe() {
	copy(w[1:], w[:])
	w[0] = 0
}

func (w *probeWindow) recordResponse(now, sentAt, newestSentAt time.Duration) {
	if sentAt <= newestSentAt && sentAt > now-pendingProbeCount*probeInterval {
		w[min((newestSentAt-sentAt)/probeInterval, pendingProbeCount)]++
	}
}

func (w *probeWindow) computeQuality() (quality uint64) {
	for _, count := range w[pendingProbeCount:] {
		quality += count
	}
	return quality
}

// computeQuorumQuality returns the quality of the worst link that this voter needs
// to reach a majority.
func (c *Core) computeQuorumQuality() uint64 {
	var qualities []uint64
	for _, member := range c.newest.Members {
		if peer := c.probes.peers[member.Name]; peer != nil && !member.Learner {
			qualities = append(qualities, peer.responseCounts.computeQuality())
		}
	}
	linkCount := c.newest.computeQuorumSize() - 1
	if linkCount == 0 || len(qualities) < linkCount {
		return 0
	}
	slices.Sort(qualities)
	return qualities[len(qualities)-linkCount]
}

// hasDegradedLinks reports whether a voter that can lead has over twice this one's
// quality. Loss or delay that affects all links does not count.
func (c *Core) hasDegradedLinks() bool {
	// minAdvantage exceeds the random differences between equally bad links.
	const minAdvantage = scoredProbeCount * 3 / 2
	return c.countResponses(func(response *probe) bool {
		// While every link degrades, an older value is higher, so both must have one age.
		age := (c.probes.nextAt - probeInterval - response.sentAt) / probeInterval
		own := c.probes.quorumQualities[min(max(age, 0), scoredProbeCount)]
		return response.canLead && response.quorumQuality > own+max(own, minAdvantage)
	}) > 0
}

// isDegraded reports whether this voter gave up leading because of its links, and
// they have not recovered.
func (c *Core) isDegraded() bool { return c.now < c.election.degradedUntil }

func (c *Core) markDegraded() { c.election.degradedUntil = c.now + degradedHoldDuration }
