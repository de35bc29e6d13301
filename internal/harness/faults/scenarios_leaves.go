package faults

import (
	"slices"
	"syscall"
	"time"
)

// groupSize replicas in one region form a gossip group that is large enough for its leaves to have feeders.
const groupSize = 14

// withSlowGroup puts groupSize replicas into one region, and pins the last ones to busy cores.
func (s Scenario) withSlowGroup() Scenario {
	s.replicaCount, s.replicaRegion = groupSize, regions[0]
	s.preparations = append(s.preparations, (*run).pinSlowReplicas)
	return s
}

// waitForLeaves returns the replicas that feed leaves.
func (r *run) waitForLeaves(leaves ...*node) (feeders []*node) {
	const feederCount = 2
	for _, n := range leaves {
		var parents []*node
		description := n.Name + " is a leaf with two feeders, for which the other replicas need idle cores"
		r.waitUntil(recoveryTimeout, description, func() bool {
			parents = r.findNodes(r.getStatus(n).Parents)
			return len(parents) == feederCount && r.getMetric(n, "epilog_gossip_busy") == 1
		})
		feeders = append(excludeNodes(feeders, parents...), parents...)
	}
	return feeders
}

// interruptFeeders leaves it to the freshness check that a leaf does not stall without them.
func interruptFeeders(r *run) {
	leaves := r.listSlowReplicas()
	for i, o := range []outage{crash, pause, inboundLoss, outboundLoss} {
		o.interruptMinority(r, observationDuration, r.waitForLeaves(leaves[i])...)
	}
	// A feeder that is cut off from the log together with its leaf must not make it look fresh.
	island := append(r.waitForLeaves(leaves[0]), leaves[0])
	r.isolateNodes(island...)
	start := r.workload.GetTime()
	r.runLoad(observationDuration)
	r.expectStaleReads(start, island...)
	r.healNetwork()
	r.waitForRecovery(island...)

	crash.interruptMinority(r, observationDuration, append(r.waitForLeaves(leaves[1]), r.waitForLeader())...)
	r.waitForLeaves(leaves...)
	pause.interruptMinority(r, observationDuration, leaves...)
	r.waitForLeaves(leaves...)
	pause.interruptMinority(r, 2*observationDuration, r.listFastReplicas()...)
}

// killFeedersOfPausingLeaf requires a leaf to replace its feeders, although it never runs for as long as
// gossip's timeout of 250 ms.
func killFeedersOfPausingLeaf(r *run) {
	const pauseDuration, runDuration = 180 * time.Millisecond, 120 * time.Millisecond
	for _, leaf := range r.listSlowReplicas()[:2] {
		r.waitForLeaves(leaf)
		r.beginFault("repeated SIGSTOP", leaf)
		stop := r.startToggling(pauseDuration, runDuration, func(isPaused bool) {
			leaf.Signal(map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[isPaused])
		})
		defer stop()
		r.runLoad(time.Second)
		feeders := r.waitForLeaves(leaf)
		r.killNodes(feeders...)
		r.waitUntil(observationDuration, leaf.Name+" has only running parents", func() bool {
			parents := r.findNodes(r.getStatus(leaf).Parents)
			return len(parents) > 0 && !slices.ContainsFunc(parents, func(n *node) bool { return !n.isRunning })
		})
		r.expectFreshReads(observationDuration, leaf)
		stop()
		r.startNodes(feeders...)
		r.waitForRecovery(append(feeders, leaf)...)
	}
}

// writeBulkToBusyCores requires checkpoints to finish at low priority, and leaves to stay fresh meanwhile.
func writeBulkToBusyCores(r *run) {
	leaves := r.listSlowReplicas()
	r.waitForLeaves(leaves...)
	r.expectSteadyWrites(func() {
		r.putBulk(bulkSize, ruleSetRandomPercent)
		r.putBulk(bulkSize, ruleSetRandomPercent)
		expectedCount := r.getStatus(r.waitForLeader()).Counters.CheckpointsWritten + 1
		for _, n := range leaves {
			r.waitUntil(recoveryTimeout, n.Name+" has written the checkpoints of those transactions", func() bool {
				return r.getStatus(n).Counters.CheckpointsWritten >= expectedCount
			})
		}
	})
	crash.interruptMinority(r, time.Second, leaves...)
}
