package report

import (
	"slices"
	"sort"
	"time"
)

// Breakdown says where the time of a period's commits, and of its machines, went.
type Breakdown struct {
	Phases []Phase `json:"phases"`
	// Budget divides the publish-to-fleet latency into consecutive parts.
	Budget     []BudgetItem `json:"budget"`
	TimeShares []TimeShares `json:"time_shares"`
	// TailHosts and TailCauses count the commits at or above the p99, by the host of their last server
	// and by the result of findTailCause.
	TailHosts  map[string]int `json:"tail_hosts,omitempty"`
	TailCauses map[string]int `json:"tail_causes,omitempty"`
	// Limit is nil if no host has a probe.
	Limit *Limit `json:"limit,omitempty"`
}

// milestones holds the times at which half, 90% and all of some servers had a transaction.
type milestones [3]time.Duration

// The indexes of milestones.
const (
	halfMilestone = iota
	mostMilestone
	lastMilestone
)

// computeMilestones sorts times.
func computeMilestones(times []time.Duration) milestones {
	slices.Sort(times)
	return milestones{getQuantile(times, 0.5), getQuantile(times, 0.9), getQuantile(times, 1)}
}

// Phase is the time from a transaction's scheduled send until half, 90% and all of the eligible servers of
// one role serve it. Floors are the same for the reference round trips alone.
type Phase struct {
	Name        string          `json:"name"`
	ServerCount int             `json:"server_count"`
	Milestones  [3]Distribution `json:"milestones"`
	Floors      [3]Milliseconds `json:"floors_ms"`
}

// BudgetItem is the mean of one part of the latency, over all commits and over those at or above the p99.
type BudgetItem struct {
	Name     string       `json:"name"`
	Mean     Milliseconds `json:"mean_ms"`
	TailMean Milliseconds `json:"tail_mean_ms"`
}

// fleetPhaseName names the phase of the servers that count in the headline.
const fleetPhaseName = "all but the voters"

// phase holds the observations behind a Phase.
type phase struct {
	name string
	// minLatencies has one element for each server.
	minLatencies []time.Duration
	// milestones is indexed by a transaction's rank. An element is zero if no server was eligible.
	milestones []milestones
}

// addToPhase counts one server in the named phase, and returns that phase's index.
func (a *analysis) addToPhase(name string, minLatency time.Duration) int {
	i := slices.IndexFunc(a.phases, func(p *phase) bool { return p.name == name })
	if i < 0 {
		i = len(a.phases)
		a.phases = append(a.phases, &phase{name: name, milestones: make([]milestones, len(a.arrivals))})
	}
	a.phases[i].minLatencies = append(a.phases[i].minLatencies, minLatency)
	return i
}

// milestoneMeter computes the milestones of one transaction after another. The transactions of a block
// mostly have equal arrivals, so it sorts only when they change: a sort of 10,000 arrivals for each of
// a million transactions would take ten minutes.
type milestoneMeter struct {
	arrivals, previousArrivals []time.Duration
	previous                   milestones
}

func (m *milestoneMeter) addArrival(arrival time.Duration) { m.arrivals = append(m.arrivals, arrival) }

// takeMilestones returns the milestones of the arrivals added since its last call.
func (m *milestoneMeter) takeMilestones() milestones {
	if len(m.arrivals) == 0 {
		return milestones{}
	}
	if !slices.Equal(m.arrivals, m.previousArrivals) {
		m.previousArrivals = append(m.previousArrivals[:0], m.arrivals...)
		m.previous = computeMilestones(m.arrivals)
	}
	m.arrivals = m.arrivals[:0]
	return m.previous
}

// findBlockEnds returns, by rank, when the last transaction of the same block was sent. A server applies
// whole blocks, so an index that any server reported ends one.
func (a *analysis) findBlockEnds() []time.Duration {
	committed := a.history.committed
	isBlockEnd := make([]bool, len(committed)+1)
	for _, n := range a.nodes {
		if n.Role.IsFollower() {
			continue // It reports the indexes of its upstream.
		}
		for _, event := range n.observed.Progress {
			isBlockEnd[sort.Search(len(committed), func(i int) bool { return committed[i].Index > event.Index })] = true
		}
	}
	ends := make([]time.Duration, len(committed))
	start, latestSend := 0, time.Duration(0)
	for rank, t := range committed {
		latestSend = max(latestSend, t.ScheduledAt+t.SendDelay)
		if isBlockEnd[rank+1] || rank+1 == len(committed) {
			for ; start <= rank; start++ {
				ends[start] = latestSend
			}
			latestSend = 0
		}
	}
	return ends
}

func (a *analysis) summarizeBreakdown(transactions []*transaction, windowIndexes []int, latency Latency) Breakdown {
	var served, tail []*transaction
	for _, t := range transactions {
		if last := a.getFleetArrival(t); t.isCommitted() && last != 0 {
			served = append(served, t)
			if getElapsed(t.ScheduledAt, last) >= time.Duration(latency.PublishToFleet.P99) {
				tail = append(tail, t)
			}
		}
	}
	breakdown := Breakdown{Phases: a.summarizePhases(served)}
	if len(served) > 0 {
		means, tailMeans := a.computeMeanBudget(served), a.computeMeanBudget(tail)
		for i, name := range budgetNames {
			breakdown.Budget = append(breakdown.Budget,
				BudgetItem{name, Milliseconds(means[i]), Milliseconds(tailMeans[i])})
		}
	}
	var tailHostIndexes []int
	breakdown.TailHosts, breakdown.TailCauses, tailHostIndexes = a.explainTail(tail, latency)
	breakdown.TimeShares = a.summarizeTimeShares(windowIndexes, tailHostIndexes)
	breakdown.Limit = a.summarizeLimit(served, tail, latency, tailHostIndexes)
	return breakdown
}

func (a *analysis) summarizePhases(transactions []*transaction) (phases []Phase) {
	for _, p := range a.phases {
		if p.name == fleetPhaseName && len(a.roles) == 1 {
			continue // It equals the phase of the replicas.
		}
		summary := Phase{Name: p.name, ServerCount: len(p.minLatencies)}
		for i, floor := range computeMilestones(p.minLatencies) {
			summary.Floors[i] = Milliseconds(floor)
			summary.Milestones[i] = newDistribution(collectLatencies(transactions, func(t *transaction) time.Duration {
				return p.milestones[t.rank][i]
			}))
		}
		phases = append(phases, summary)
	}
	return phases
}

var budgetNames = [...]string{
	"inside the load generator", "waiting for the block to close", "network: the floor of the round trips",
	"voters: computing, syncs and loss", "spread to 90%: relays, loss, computing and run queues",
	"from 90% to the last server",
}

// computeMeanBudget returns the mean of each part in budgetNames. It omits a transaction that some server
// never had. The voters' part is what the median voter needed beyond its own floor.
func (a *analysis) computeMeanBudget(transactions []*transaction) (means [len(budgetNames)]time.Duration) {
	voters, fleet := a.phases[0], a.phases[len(a.phases)-1]
	voterFloor := computeMilestones(voters.minLatencies)[halfMilestone]
	fleetFloor := computeMilestones(fleet.minLatencies)[mostMilestone]
	var count time.Duration
	for _, t := range transactions {
		reached, atVoters := fleet.milestones[t.rank], voters.milestones[t.rank][halfMilestone]
		if reached[lastMilestone] == never || atVoters == never || atVoters == 0 {
			continue
		}
		blockEnd := a.blockEnds[t.rank]
		previous := t.ScheduledAt
		for i, end := range [len(means)]time.Duration{
			t.ScheduledAt + t.SendDelay, blockEnd, blockEnd + fleetFloor, atVoters - voterFloor + fleetFloor,
			reached[mostMilestone], reached[lastMilestone],
		} {
			means[i], previous = means[i]+end-previous, end
		}
		count++
	}
	for i := range means {
		means[i] /= max(1, count)
	}
	return means
}
