package report

import (
	"slices"
	"sort"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/record"
)

const (
	recoveryDeadline         = 30 * time.Second
	snapshotRecoveryDeadline = 5 * time.Minute
	// recoveryTimePerGB extends snapshotRecoveryDeadline to the 10 minutes that 30 GB may take.
	recoveryTimePerGB = 20 * time.Second
	// A node is current once it serves everything acknowledged more than
	// currentLag ago. This is the required publish-to-fleet p99.
	currentLag = 500 * time.Millisecond
)

// outage is a fault on one node and the recovery from it.
type outage struct {
	record.Outage
	// needsSnapshot follows from the fault alone, not from what the node did.
	needsSnapshot bool
	// servingAt and currentAt may be never. eligibleAt is the earlier of
	// currentAt and the recovery deadline.
	servingAt, currentAt, eligibleAt time.Duration
}

func (n *node) findRecoveries(p *plan.Plan, h *history) {
	progress := n.observed.Progress
	for _, observed := range n.observed.Outages {
		o := outage{Outage: observed, servingAt: never, currentAt: never}
		for _, event := range progress[sort.Search(len(progress), func(i int) bool {
			return progress[i].At >= o.End
		}):] {
			o.servingAt = min(o.servingAt, event.At)
			if event.At-currentLag <= h.getSupersededTime(event.Index) {
				o.currentAt = event.At
				break
			}
		}
		o.eligibleAt = min(o.currentAt, o.End+recoveryDeadline)
		o.needsSnapshot = o.Emptied || o.End-o.Start > p.LogRetention
		if o.needsSnapshot {
			sizeInGB := time.Duration(p.Dataset.KeyCount * uint64(p.Dataset.MeanItemSize) / 1e9)
			o.eligibleAt = min(o.currentAt, o.End+max(snapshotRecoveryDeadline, sizeInGB*recoveryTimePerGB))
		}
		n.outages = append(n.outages, o)
	}
}

// applyEligibility returns the arrival time that counts for a transaction at
// this node. It is 0 if the node was not eligible at scheduledAt. If the node
// lost its eligibility before the arrival, the wait until then still counts.
func (n *node) applyEligibility(scheduledAt, arrival time.Duration) time.Duration {
	for i := range n.outages {
		switch o := &n.outages[i]; {
		case !o.Action.SuspendsEligibility() || o.eligibleAt <= scheduledAt:
		case o.Start <= scheduledAt:
			return 0
		default:
			arrival = min(arrival, o.Start)
		}
	}
	return arrival
}

// isDisturbed reports whether any fault or recovery of this node overlaps the window.
func (n *node) isDisturbed(window plan.Window) bool {
	return slices.ContainsFunc(n.outages, func(o outage) bool {
		return o.Start < window.End() && window.Start < o.eligibleAt
	})
}

// Recovery summarizes the outages of one kind that ended in a window. Its times
// count from the end of each outage.
type Recovery struct {
	// Kind is "snapshot" or "log".
	Kind string `json:"kind"`
	// FollowerRole is "" for voters and replicas. Followers have no NeededBytes and no Floor.
	FollowerRole plan.Role    `json:"follower_role,omitempty"`
	Serving      Distribution `json:"serving"`
	Current      Distribution `json:"current"`
	// NeededBytes is the compressed size of the data, or of the longest missed
	// log. Floor is the time to download it once at a replica's link rate.
	NeededBytes int64        `json:"needed_bytes"`
	Floor       Milliseconds `json:"floor_ms"`
}

func (a *analysis) summarizeRecoveries(windowIndexes []int) (recoveries []Recovery) {
	for _, role := range []plan.Role{"", plan.Follower, plan.ScopedFollower, plan.RemoteFollower} {
		for _, kind := range []string{"log", "snapshot"} {
			if recovery := a.summarizeRecovery(kind, role, windowIndexes); recovery.Current.Count > 0 {
				recoveries = append(recoveries, recovery)
			}
		}
	}
	return recoveries
}

func (a *analysis) summarizeRecovery(kind string, followerRole plan.Role, windowIndexes []int) Recovery {
	var serving, current []time.Duration
	var neededBytes float64
	for _, node := range a.nodes {
		if node.Role != followerRole && (followerRole != "" || node.Role.IsFollower()) {
			continue
		}
		for _, o := range node.outages {
			if o.Action.SuspendsEligibility() && o.needsSnapshot == (kind == "snapshot") &&
				slices.Contains(windowIndexes, a.findEndWindow(o)) {
				serving = append(serving, getElapsed(o.End, o.servingAt))
				current = append(current, getElapsed(o.End, o.currentAt))
				if followerRole == "" {
					neededBytes = max(neededBytes, a.estimateNeededBytes(o))
				}
			}
		}
	}
	floor := Milliseconds(neededBytes * 8 / plan.ReplicaBitsPerSecond * float64(time.Second))
	return Recovery{kind, followerRole, newDistribution(serving), newDistribution(current), int64(neededBytes), floor}
}

// findEndWindow assigns an outage that ends on a window boundary to the later
// window, even if the host's clock was slightly ahead.
func (a *analysis) findEndWindow(o outage) int {
	const clockTolerance = 500 * time.Millisecond
	return min(a.plan.FindWindow(o.End+clockTolerance), len(a.plan.Windows)-1)
}

func (a *analysis) estimateSnapshotBytes() float64 {
	return float64(a.plan.Dataset.KeyCount) * float64(a.plan.Dataset.MeanItemSize) / a.compressionRatio
}

func (a *analysis) estimateNeededBytes(o outage) float64 {
	if o.needsSnapshot {
		return a.estimateSnapshotBytes()
	}
	var size int
	var key []byte
	for _, t := range a.history.getScheduledBetween(o.Start, o.End) {
		for _, change := range t.Changes {
			key = a.plan.Dataset.AppendKey(key[:0], change.Key)
			size += len(key) + change.ValueSize
		}
	}
	return float64(size) / a.compressionRatio
}
