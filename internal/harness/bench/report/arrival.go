package report

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

// freshnessLimit is the promised time from a commit to a connected replica. It counts
// from the acknowledgement.
const freshnessLimit = 3 * time.Second

// fleetArrival says when the eligible replicas served one committed transaction. A time is 0 if no replica defines it.
type fleetArrival struct {
	last, tenthLast time.Duration
	lastReplica     *node
	// undisturbed omits the replicas that any fault touches in the transaction's window.
	undisturbed time.Duration
	// floor is what last would be if only the round trips and the hosts' pauses delayed a transaction.
	floor time.Duration
	// limit is the same for the round trips and the probe's delays. The host limitHostIndex sets it.
	limit          time.Duration
	limitHostIndex int
}

// groupArrivals holds, by rank, when the last eligible server of a region or a role
// served each committed transaction, or 0 if none was eligible.
type groupArrivals struct {
	name     string
	eligible []time.Duration
}

// replicaCursor follows one server through ascending indexes.
type replicaCursor struct {
	*node
	region, role *groupArrivals
	// phaseIndex is the index of the node's role in analysis.phases.
	phaseIndex int
	progress   []record.Progress
	pauses     pauseCursor
	isScoped   bool
	// minLatency is the result of plan.ComputeMinLatency.
	minLatency time.Duration
	// isDisturbedIn has one element for each window.
	isDisturbedIn []bool
}

func (a *analysis) computeArrivals() {
	committed := a.history.committed
	a.arrivals = make([]fleetArrival, len(committed))
	writerHost, voters := new(record.Host), a.plan.GetVoters()
	var cursors []replicaCursor
	for _, node := range a.nodes {
		if node.HostIndex == a.plan.WriterHostIndex {
			writerHost = node.host
		}
		cursor := replicaCursor{
			node: node, progress: node.observed.Progress, isScoped: node.Role.IsScoped(),
			pauses: pauseCursor{host: node.host}, minLatency: plan.ComputeMinLatency(voters, node.Node),
		}
		cursor.phaseIndex = a.addToPhase(string(node.Role)+"s", cursor.minLatency)
		if node.Role != plan.Voter {
			cursor.region = a.ensureGroup(&a.regions, node.Region)
			cursor.role = a.ensureGroup(&a.roles, string(node.Role))
		}
		for _, window := range a.plan.Windows {
			cursor.isDisturbedIn = append(cursor.isDisturbedIn, node.isDisturbed(window))
		}
		cursors = append(cursors, cursor)
	}
	for _, cursor := range cursors {
		if cursor.Role != plan.Voter {
			a.addToPhase(fleetPhaseName, cursor.minLatency)
		}
	}
	var workers sync.WaitGroup
	for transactions := range slices.Chunk(committed, len(committed)/runtime.GOMAXPROCS(0)+1) {
		workers.Go(func() {
			cursors, writerPauses := slices.Clone(cursors), pauseCursor{host: writerHost}
			meters := make([]milestoneMeter, len(a.phases))
			for _, t := range transactions {
				a.arrivals[t.rank] = computeArrival(t, writerPauses.skipPause(t.ScheduledAt), cursors, meters)
				for i := range meters {
					a.phases[i].milestones[t.rank] = meters[i].takeMilestones()
				}
			}
		})
	}
	workers.Wait()
}

func (a *analysis) ensureGroup(groups *[]*groupArrivals, name string) *groupArrivals {
	i := slices.IndexFunc(*groups, func(group *groupArrivals) bool { return group.name == name })
	if i < 0 {
		i, *groups = len(*groups), append(*groups, &groupArrivals{name, make([]time.Duration, len(a.arrivals))})
	}
	return (*groups)[i]
}

// computeArrival also updates the regions' arrivals and the replicas' late counts, and adds each arrival
// to meters, which has one element for each phase.
func computeArrival(
	t *transaction, earliestSend time.Duration, replicas []replicaCursor, meters []milestoneMeter,
) (fleet fleetArrival) {
	var latest [10]time.Duration // In descending order.
	for i := range replicas {
		replica := &replicas[i]
		if replica.isScoped && !t.isInScope {
			continue
		}
		arrival := replica.applyEligibility(t.ScheduledAt, replica.advanceTo(t.Index))
		if arrival == 0 {
			continue
		}
		meters[replica.phaseIndex].addArrival(arrival)
		if replica.region == nil {
			continue // A voter is not part of the fleet.
		}
		meters[len(meters)-1].addArrival(arrival)
		if arrival > fleet.last {
			fleet.last, fleet.lastReplica = arrival, replica.node
		}
		for position := len(latest) - 1; position >= 0 && arrival > latest[position]; position-- {
			if position+1 < len(latest) {
				latest[position+1] = latest[position]
			}
			latest[position] = arrival
		}
		if !replica.isDisturbedIn[t.windowIndex] {
			fleet.undisturbed = max(fleet.undisturbed, arrival)
		}
		fleet.floor = max(fleet.floor, replica.pauses.skipPause(earliestSend+replica.minLatency))
		if limit := t.ScheduledAt + replica.minLatency + replica.getProbeDelay(t.ScheduledAt); limit > fleet.limit {
			fleet.limit, fleet.limitHostIndex = limit, replica.HostIndex
		}
		replica.region.eligible[t.rank] = max(replica.region.eligible[t.rank], arrival)
		replica.role.eligible[t.rank] = max(replica.role.eligible[t.rank], arrival)
		if arrival-t.getAcknowledgementTime() > freshnessLimit {
			replica.lateCounts[t.windowIndex].Add(1)
		}
	}
	fleet.tenthLast = latest[len(latest)-1]
	return fleet
}

// advanceTo returns when the replica first served index, or never.
func (c *replicaCursor) advanceTo(index uint64) time.Duration {
	for len(c.progress) > 0 && c.progress[0].Index < index {
		c.progress = c.progress[1:]
	}
	if len(c.progress) == 0 {
		return never
	}
	return c.progress[0].At
}

// getArrival returns never for every observed time of a transaction that was not acknowledged.
func (a *analysis) getArrival(t *transaction) fleetArrival {
	if !t.isCommitted() {
		return fleetArrival{last: never, tenthLast: never, undisturbed: never}
	}
	return a.arrivals[t.rank]
}

// getFleetArrival returns when the last eligible replica served t.
func (a *analysis) getFleetArrival(t *transaction) time.Duration { return a.getArrival(t).last }
