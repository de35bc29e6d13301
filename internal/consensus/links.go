package consensus

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// A probe is missed unless its response arrives within missedProbeTimeout, which
	// exceeds the longest healthy round trip.
	missedProbeTimeout = 2 * probeInterval
	// probeWindowSize is the number of probes whose outcome is kept, six seconds' worth.
	probeWindowSize = 30
	// slowCommitTimeout exceeds a commit over the longest healthy round trip.
	slowCommitTimeout = 500 * time.Millisecond
	// degradedHoldDuration is how long a voter's links must have been as good as its
	// peers' before it wants to lead again.
	degradedHoldDuration = 10 * time.Second
)

// probeWindow has a bit for each unanswered probe to one peer, the newest lowest.
// The lowest two are not missed yet.
type probeWindow uint32

func (w *probeWindow) recordProbe() { *w = *w<<1 | 1 }

// recordResponse takes the time from the answered probe to the newest one.
func (w *probeWindow) recordResponse(age time.Duration) { *w &^= 1 << uint(age/probeInterval) }

func (w probeWindow) countMisses() int { return bits.OnesCount32(uint32(w) >> (32 - probeWindowSize)) }

// countQuorumMisses returns the missed probes on the worst link that this voter
// needs to reach a majority.
func (c *Core) countQuorumMisses() uint64 {
	counts := []int{0}
	for _, member := range c.newest.Members {
		if !member.Learner && c.getRecentResponse(member.Name) != nil {
			counts = append(counts, c.probes.peers[member.Name].unanswered.countMisses())
		}
	}
	if slices.Sort(counts); len(counts) < c.newest.computeQuorumSize() {
		return probeWindowSize
	}
	return uint64(counts[c.newest.computeQuorumSize()-1])
}

// hasDegradedLinks reports whether a voter that can lead reaches a majority much
// more reliably than this one. Loss or delay that affects all links does not count.
func (c *Core) hasDegradedLinks() bool {
	const noiseMargin = 3
	missCount := c.countQuorumMisses()
	return c.countResponses(func(response *probe) bool {
		return response.canLead && missCount > 2*response.quorumMissCount+noiseMargin
	}) > 0
}

// isDegraded reports whether this voter gave up leading because of its links, and
// they have not recovered.
func (c *Core) isDegraded() bool { return c.now < c.election.degradedUntil }

func (c *Core) markDegraded() { c.election.degradedUntil = c.now + degradedHoldDuration }

// latencyTimer follows one proposal at a time until it commits.
type latencyTimer struct {
	sequence   uint64
	proposedAt time.Duration
}

func (t *latencyTimer) measureWait(now time.Duration, committed, proposed uint64) time.Duration {
	if committed >= t.sequence {
		t.sequence, t.proposedAt = proposed, now
	}
	return now - t.proposedAt
}

func (c *Core) isSlowedByOwnLinks() bool {
	wait := c.leader.latency.measureWait(c.now, c.log.applied.Position.Sequence, c.leader.proposed.Sequence)
	return wait > slowCommitTimeout+c.election.schedulingMargin && c.hasDegradedLinks()
}
