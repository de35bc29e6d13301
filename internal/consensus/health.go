package consensus

import (
	"math"
	"time"
)

// A voter is unstable while its host stalls or starves it, and for a while after. That is weaker than being unable to
// lead: it only orders the voters. An unstable voter campaigns after the stable ones, is the last choice of a transfer,
// and never receives the leadership for its placement. A starved leader resigns only for a stable voter, so a cause
// that slows every voter leads to no election.
//
// Some faults show only while a voter leads, or erase its memory, as a crash does. So each voter also counts how often
// each other one has lost the leadership, and doubles the wait before it passes the leadership back.

const (
	// A gap between two ticks is ordinary up to maxOrdinaryGap. From minStallGap on it could cost a leader its lease.
	maxOrdinaryGap, minStallGap = 3 * TickInterval, leaderLeaseDuration
	// lostShareWindow is the time constant of healthState.lostShare.
	lostShareWindow = 3 * time.Second
	// A voter is unstable above unstableLostShare. A leader resigns after starvationTimeout above starvedLostShare.
	// The distance between the two keeps voters on equally slow hosts from passing the leadership around.
	unstableLostShare, starvedLostShare = 0.15, 0.5
	starvationTimeout                   = 2 * time.Second
	// unstableHoldDuration follows each sign of instability, and starvedHoldDuration the first resignation. The
	// latter is long, because a host with a CPU quota is starved only while it leads.
	unstableHoldDuration, starvedHoldDuration = 10 * time.Second, 30 * time.Second
	// A backoff doubles up to maxBackoffExponent times, and restarts after backoffLifetime without an event.
	maxBackoffExponent, backoffLifetime = 6, 45 * time.Minute
)

type healthState struct {
	// lostShare is the recent share of time in which this process was neither ticking nor using a CPU. A leader
	// that is merely busy also ticks late, but its successor would be just as busy.
	lostShare float64
	// cpuTime is the last argument of ReportCPUTime, and tickCPUTime its value at the last tick.
	cpuTime, tickCPUTime time.Duration
	// starvedDuration is for how long lostShare has been above starvedLostShare.
	starvedDuration, unstableUntil time.Duration
	starvations                    backoff
}

// backoff counts recent events.
type backoff struct {
	count  int
	lastAt time.Duration
}

func (b backoff) addEvent(now time.Duration) backoff {
	if now-b.lastAt > backoffLifetime {
		b.count = 0
	}
	return backoff{count: b.count + 1, lastAt: now}
}

// scaleDelay doubles delay for each event after the first.
func (b backoff) scaleDelay(delay time.Duration) time.Duration {
	return delay << min(max(b.count-1, 0), maxBackoffExponent)
}

// ReportCPUTime passes the CPU time that this process has used. Call it before each Tick.
func (c *Core) ReportCPUTime(used time.Duration) { c.scheduling.health.cpuTime = used }

// recordTick takes the time since the previous tick.
func (h *healthState) recordTick(now, gap time.Duration) {
	var lost float64
	if gap > maxOrdinaryGap {
		lost = max(1-float64(max(h.cpuTime-h.tickCPUTime, TickInterval))/float64(gap), 0)
	}
	// One long pause is a stall, and must not pass for lasting starvation.
	weight := 1 - math.Exp(-float64(min(gap, electionTimeout))/float64(lostShareWindow))
	h.lostShare, h.tickCPUTime = h.lostShare+weight*(lost-h.lostShare), h.cpuTime
	if h.starvedDuration += gap; h.lostShare <= starvedLostShare {
		h.starvedDuration = 0
	}
	if gap >= minStallGap || h.lostShare > unstableLostShare {
		h.unstableUntil = max(h.unstableUntil, now+unstableHoldDuration)
	}
}

// isUnstable reports what member, which may be this voter, says of itself.
func (c *Core) isUnstable(member Member) bool {
	if member.Name == c.config.Name {
		return c.now < c.scheduling.health.unstableUntil
	}
	response := c.getRecentResponse(member.Name)
	return response != nil && response.isUnstable
}

// transferIfStarved reports whether it has started a transfer to a stable voter.
func (c *Core) transferIfStarved() bool {
	health := &c.scheduling.health
	if health.starvedDuration < starvationTimeout {
		return false
	}
	successor, found := c.findSuccessor(func(member Member) bool { return !c.isUnstable(member) })
	if found {
		health.starvations = health.starvations.addEvent(c.now)
		health.unstableUntil = c.now + health.starvations.scaleDelay(starvedHoldDuration)
		c.startTransfer(successor, "the host is short of CPU while that of another voter is not")
	}
	return found
}

// recordLeader notes the leader of a new term. Its predecessor has lost the leadership, unless an operator moved it.
func (c *Core) recordLeader(name string) {
	election := &c.election
	if peer := c.probes.peers[election.lastLeader]; peer != nil && election.lastLeader != name &&
		election.requestedTerm != election.term {
		peer.lostLeaderships = peer.lostLeaderships.addEvent(c.now)
	}
	election.lastLeader = name
}

// hasProvenStable reports whether member has been able to lead, and stable, for delay and its backoff.
func (c *Core) hasProvenStable(member Member, delay time.Duration) bool {
	delay = c.ensurePeer(member.Name).lostLeaderships.scaleDelay(delay)
	return c.now-c.leader.followers[member.ID].ineligibleAt >= delay
}
