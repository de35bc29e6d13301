package faults

import (
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
)

func (r *run) markDisturbed(nodes ...*node) {
	for _, n := range nodes {
		n.isHealthy, n.lacksUpstream = false, false
	}
	// A follower without a healthy upstream is cut off. Each comes after its upstreams in r.followers.
	for _, n := range r.followers {
		if n.isHealthy && countHealthy(n.upstreams) == 0 {
			n.isHealthy, n.lacksUpstream = false, true
		}
	}
	r.updatePeriods()
}

// waitForReconnectedFollowers holds a follower to the promises again once one of its upstreams has recovered.
// Otherwise it would stay exempt, and with it the availability of every node, for the rest of the scenario.
func (r *run) waitForReconnectedFollowers() {
	for _, n := range r.followers {
		if n.lacksUpstream && countHealthy(n.upstreams) > 0 {
			r.waitForRecovery(n)
		}
	}
}

func (r *run) setImpaired(isImpaired bool) {
	r.isImpaired = isImpaired
	r.updatePeriods()
}

func countHealthy(nodes []*node) (count int) {
	for _, n := range nodes {
		if n.isHealthy {
			count++
		}
	}
	return count
}

// updatePeriods holds a node to the freshness promise while it and a majority of voters
// are healthy, and requires its operations to succeed while there is no fault at all.
func (r *run) updatePeriods() {
	nodes, now := r.listNodes(), r.workload.GetTime()
	hasQuorum, hasNoFault := countHealthy(r.voters) > len(r.voters)/2,
		countHealthy(nodes) == len(nodes) && !r.isImpaired
	r.workload.InspectHistory(func(history *checker.History) {
		for _, n := range nodes {
			updatePeriod := func(periods *[]checker.Period, start *time.Duration, isOpen bool) {
				if isOpen && *start == 0 {
					*start = now
				} else if !isOpen && *start != 0 {
					*periods = append(*periods, checker.Period{Node: n.Name, Start: *start, End: now})
					*start = 0
				}
			}
			updatePeriod(&history.Connected, &n.connectedSince, n.isHealthy && hasQuorum)
			updatePeriod(&history.Healthy, &n.healthySince, hasNoFault)
		}
	})
}
