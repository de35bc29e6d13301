package faults

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
)

func (r *run) markDisturbed(nodes ...*node) {
	for _, n := range nodes {
		n.isHealthy = false
	}
	r.updatePeriods()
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

// isConnected reports whether n is healthy and, if it is a follower, a chain of healthy upstreams leads to a peer.
func (n *node) isConnected() bool {
	return n.isHealthy && (!n.isFollower() || slices.ContainsFunc(n.upstreams, (*node).isConnected))
}

// updatePeriods holds a node to the freshness promise while it is connected and a majority of voters
// is healthy, and requires its operations to succeed while there is no fault at all.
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
			updatePeriod(&history.Connected, &n.connectedSince, n.isConnected() && hasQuorum)
			updatePeriod(&history.Healthy, &n.healthySince, hasNoFault)
		}
	})
}
