package faults

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
	"github.com/hulvane/epilog/internal/harness/faults/load"
	"github.com/hulvane/epilog/internal/replication/gossip"
)

// interruptMinority requires the other nodes to commit while nodes are out for at least duration.
func (o outage) interruptMinority(r *run, duration time.Duration, nodes ...*node) {
	o.begin(r, nodes...)
	r.waitForLeader()
	r.waitForCommit(r.findHealthyNode())
	r.runLoad(duration)
	o.end(r, nodes...)
	r.waitForRecovery(nodes...)
}

func (o outage) interruptLeader(r *run) {
	// The old leader returns before and after its peers' timeouts have expired.
	for _, duration := range []time.Duration{0, observationDuration, time.Second} {
		o.interruptMinority(r, duration, r.waitForLeader())
	}
}

func (o outage) interruptVoterPairs(r *run) {
	for i, first := range r.voters {
		for _, second := range r.voters[i+1:] {
			o.interruptMinority(r, time.Second, first, second)
		}
	}
}

func (o outage) interruptMajority(r *run) {
	for _, firstOffset := range []int{0, 1} {
		majority := r.listVotersFromLeader()[firstOffset:][:quorumSize]
		o.begin(r, majority...)
		r.runLoad(signalDelay)
		start, others := r.workload.GetTime(), excludeNodes(r.listNodes(), majority...)
		r.expectWritesRefused(2*time.Second, others[0])
		r.expectStaleReads(start, others...)
		r.expectWritesRefused(time.Second, r.replicas[0])
		r.expectStaleReads(start, others...)
		o.end(r, majority[quorumSize-1])
		r.waitForCommit(r.replicas[0]) // A bare majority suffices.
		o.end(r, majority[:quorumSize-1]...)
		r.waitForRecovery(r.listNodes()...)
	}
}

// signalDelay allows for SIGSTOP taking effect after the system call that sends it has returned.
const signalDelay = 100 * time.Millisecond

func (o outage) interruptAll(r *run) {
	for _, duration := range []time.Duration{0, observationDuration} {
		o.begin(r, r.listNodes()...)
		r.runLoad(duration)
		o.end(r, r.listNodes()...)
		r.waitForRecovery(r.listNodes()...)
		r.runLoad(time.Second)
	}
}

func cutPowerRepeatedly(r *run) {
	for range 3 {
		powerLoss.interruptMinority(r, time.Second, r.listVotersFromLeader()[:2]...)
		for _, nodes := range [][]*node{r.voters, r.listNodes()} {
			r.runLoad(time.Second + r.drawDuration(shortRetention))
			r.cutPower(nodes...)
			r.startNodes(nodes...)
			r.waitForRecovery(r.listNodes()...)
		}
	}
}

func restartEachNode(r *run) {
	for _, n := range slices.Concat(r.listVotersFromLeader(), r.replicas) {
		wasLeader := r.getStatus(n).IsLeader
		r.stopNodes(n)
		if wasLeader && !slices.ContainsFunc(r.voters, func(voter *node) bool { return r.getStatus(voter).IsLeader }) {
			r.reportFailure("%s exited before another voter led, expected a leadership transfer", n)
		}
		r.startNodes(n)
		r.waitForRecovery(n)
	}
}

// exceedRetention pauses a voter and a replica, so that their watches stay open across the snapshot.
func exceedRetention(r *run) {
	// Beside the block log, the Raft log and gossip's memory must lose the missed blocks.
	nodes := []*node{r.listVotersFromLeader()[1], r.replicas[0]}
	r.pauseNodes(nodes...)
	r.runLoad(signalDelay)
	missedIndex := r.waitForCommit(r.replicas[1])
	r.overflowRaftLog(r.replicas[1])
	r.runLoad(gossipWindowDuration)
	r.waitForCompaction(missedIndex, excludeNodes(r.listNodes(), nodes...))
	r.resumeNodes(nodes...)
	r.waitForSnapshots(nodes)
}

// gossipWindowDuration exceeds the time for which gossip keeps a block in memory.
const gossipWindowDuration = gossip.WindowRetention + time.Second

func (r *run) waitForCompaction(missedIndex uint64, sources []*node) {
	for _, source := range sources {
		r.waitUntil(recoveryTimeout, source.Name+
			" has trimmed the missed log", func() bool { return r.isCompacted(source, missedIndex) })
	}
}

func (r *run) waitForSnapshots(nodes []*node) {
	r.waitForRecovery(nodes...)
	for _, n := range nodes {
		r.waitUntil(recoveryTimeout, n.Name+
			" reports a snapshot", func() bool { return r.getStatus(n).SnapshotsInstalled > 0 })
	}
	r.runLoad(observationDuration)
}

// overflowRaftLog commits more than the 32 MiB that the Raft log keeps. Padding compresses to about 60%.
func (r *run) overflowRaftLog(n *node) {
	const valueSize, valueCount, writerCount = 64 << 10, 1000, 8
	var committedCount atomic.Int64
	r.waitUntil(3*recoveryTimeout, "64 MB of values have committed", func() bool {
		var group sync.WaitGroup
		for range writerCount {
			group.Go(func() {
				for committedCount.Load() < valueCount &&
					r.workload.WriteOnce(n.getEndpoint(), "large", valueSize).Index != 0 {
					committedCount.Add(1)
				}
			})
		}
		group.Wait()
		return committedCount.Load() >= valueCount
	})
}

// isCompacted reports whether n refuses to watch from index.
func (r *run) isCompacted(n *node, index uint64) bool {
	ctx, cancel := context.WithTimeout(r.ctx, statusTimeout)
	defer cancel()
	refusal, isRefused := errors.AsType[*load.Error](n.http.Watch(ctx, r.workload.GetPrefix(), index,
		func(uint64, []checker.Op) { cancel() }))
	return isRefused && refusal.Code == "compacted"
}

func stopWrites(r *run) {
	defer r.workload.PauseWrites()()
	r.expectFreshReads(2*observationDuration, r.listNodes()...)
}

// rejoinManyReplicas leaves it to the freshness check that the other nodes do not stall.
func rejoinManyReplicas(r *run) {
	sources, returning := r.replicas[:defaultReplicaCount], r.replicas[defaultReplicaCount:]
	r.expectNoElection(func() {
		r.killNodes(returning...)
		missedIndex := r.waitForCommit(sources[0])
		r.runLoad(gossipWindowDuration)
		r.waitForCompaction(missedIndex, excludeNodes(r.listNodes(), returning...))
		r.startNodes(returning...)
		r.waitForSnapshots(returning)
	})
}
