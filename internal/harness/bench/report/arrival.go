package report

import (
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// freshnessLimit is the promised time from a commit to a connected replica. It counts
// from the acknowledgement.
const freshnessLimit = 3 * time.Second

// regionArrivals holds, by rank, when the last eligible replica of a region
// served each committed transaction, or 0 if none was eligible.
type regionArrivals struct {
	name     string
	replicas []*node
	eligible []time.Duration
	// lastReplicas holds the replica of each time in eligible.
	lastReplicas []*node
	// undisturbed omits the replicas that any fault touches in the transaction's window.
	undisturbed []time.Duration
}

func (a *analysis) computeArrivals() {
	for _, node := range a.nodes {
		if node.Role != plan.Replica {
			continue
		}
		i := slices.IndexFunc(a.regions, func(region *regionArrivals) bool { return region.name == node.Region })
		if i < 0 {
			i, a.regions = len(a.regions), append(a.regions, &regionArrivals{name: node.Region})
		}
		a.regions[i].replicas = append(a.regions[i].replicas, node)
	}
	var workers sync.WaitGroup
	for _, region := range a.regions {
		workers.Go(func() {
			region.eligible = make([]time.Duration, len(a.history.committed))
			region.lastReplicas = make([]*node, len(a.history.committed))
			region.undisturbed = make([]time.Duration, len(a.history.committed))
			for _, replica := range region.replicas {
				a.addReplica(region, replica)
			}
		})
	}
	workers.Wait()
}

func (a *analysis) addReplica(region *regionArrivals, replica *node) {
	isDisturbed := make([]bool, len(a.plan.Windows))
	for i, window := range a.plan.Windows {
		isDisturbed[i] = replica.isDisturbed(window)
	}
	progress := replica.observed.Progress
	for rank, t := range a.history.committed {
		for len(progress) > 0 && progress[0].Index < t.Index {
			progress = progress[1:]
		}
		arrival := never
		if len(progress) > 0 {
			arrival = progress[0].At
		}
		arrival = replica.applyEligibility(t.ScheduledAt, arrival)
		if arrival > region.eligible[rank] {
			region.eligible[rank], region.lastReplicas[rank] = arrival, replica
		}
		if !isDisturbed[t.windowIndex] {
			region.undisturbed[rank] = max(region.undisturbed[rank], arrival)
		}
		if arrival-t.getAcknowledgementTime() > freshnessLimit {
			replica.lateCounts[t.windowIndex]++
		}
	}
}

// getFleetArrival returns when the last eligible replica served t.
func (a *analysis) getFleetArrival(t *transaction) time.Duration {
	return getLastArrival(t, a.regions, func(region *regionArrivals) []time.Duration { return region.eligible })
}

func (a *analysis) getUndisturbedArrival(t *transaction) time.Duration {
	return getLastArrival(t, a.regions, func(region *regionArrivals) []time.Duration { return region.undisturbed })
}

func getLastArrival(
	t *transaction, regions []*regionArrivals, getArrivals func(*regionArrivals) []time.Duration,
) (last time.Duration) {
	if !t.isCommitted() {
		return never
	}
	for _, region := range regions {
		last = max(last, getArrivals(region)[t.rank])
	}
	return last
}
