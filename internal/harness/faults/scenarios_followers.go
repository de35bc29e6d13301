package faults

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
	"github.com/hulvane/epilog/internal/harness/netem"
)

// interruptUpstreams takes out the upstream of a full and of a scoped follower in turn, and then a follower that is
// itself an upstream. The others stay undisturbed, so the checker holds them to the freshness promise throughout.
func interruptUpstreams(r *run) {
	defer r.startFleetChecks()()
	heads, outages := r.listChainHeads(), []outage{crash, pause, partition, inboundLoss}
	for round, offset := range r.random.Perm(len(outages)) {
		outages[offset].interruptMinority(r, observationDuration, r.findCurrentUpstream(heads[round%len(heads)]))
	}
	crash.interruptMinority(r, observationDuration, r.findCurrentUpstream(r.listChainTails()[1]))
}

// delayUpstreams gives the followers upstreams that answer but are behind, some even behind the followers.
func delayUpstreams(r *run) {
	defer r.startFleetChecks()()
	heads := r.listChainHeads()
	upstreams := listPreferredUpstreams(heads)
	r.killNodes(upstreams[0])
	r.requireNoError(copyDirectory(upstreams[0].directory, r.getOldCopyPath(upstreams[0])))
	r.startNodes(upstreams[0])
	r.waitForRecovery(upstreams[0])

	r.waitForPreferredUpstreams(heads...)
	r.beginFault("delay by 4 s the gossip of", upstreams...)
	r.network.UpdatePaths(func(from, to int, path *netem.Path) {
		if slices.Contains(listHostIndexes(upstreams), to) && slices.Contains(listHostIndexes(r.listPeers()), from) {
			path.Delay = 4 * time.Second
		}
	})
	r.runLoad(2 * observationDuration)
	r.restoreLinks(upstreams...)
	r.waitForRecovery(upstreams...)

	r.waitForPreferredUpstreams(heads...)
	r.beginFault("narrow to 100 kbit/s the link of", upstreams[0])
	r.network.Host(upstreams[0].hostIndex).SetLinkRate(100_000)
	func() {
		defer r.stallDisk(upstreams[1])()
		r.runLoad(2 * observationDuration)
	}()
	r.network.Host(upstreams[0].hostIndex).SetLinkRate(0)
	r.waitForRecovery(upstreams...)

	// Without peers, they stay at their old state, and are the only upstreams for a while.
	r.waitForPreferredUpstreams(heads...)
	r.isolateNodes(upstreams...)
	r.killNodes(upstreams...)
	r.rollBackData(upstreams[0])
	r.emptyData(upstreams[1])
	r.startNodes(upstreams...)
	r.runLoad(observationDuration)
	r.expectMonotonicIndexes(r.followers, func() {
		r.pauseNodes(r.replicas[0])
		r.runLoad(observationDuration)
		r.healNetwork()
		r.waitForRecovery(slices.Concat(upstreams, r.followers)...)
	})
	r.resumeNodes(r.replicas[0])
}

// expectMonotonicIndexes requires that no answer of nodes during action is older than their state before it.
func (r *run) expectMonotonicIndexes(nodes []*node, action func()) {
	minIndexes := map[string]uint64{}
	for _, n := range nodes {
		minIndexes[n.Name] = r.readProbe(n, checker.Query{}).Index
	}
	start := r.workload.GetTime()
	action()
	r.workload.InspectHistory(func(history *checker.History) {
		for _, read := range history.Reads {
			isCurrentState := read.Index != 0 && read.ExactIndex == 0
			if read.Start > start && isCurrentState && read.Index < minIndexes[read.Node] {
				r.reportFailure("%s answered at index %d at %s, expected at least its earlier index %d", read.Node,
					read.Index, read.Start, minIndexes[read.Node])
				return
			}
		}
	})
}

// cutOffFollowers requires followers that get no news to serve their data, and to say how old it is.
func cutOffFollowers(r *run) {
	defer r.startFleetChecks()()
	heads, tails := r.listChainHeads(), r.listChainTails()
	for _, step := range []struct {
		outage
		nodes, cutOff []*node
	}{
		{crash, r.replicas, r.followers},
		{pause, heads, tails},
		{partition, r.replicas, r.followers},
		{crash, r.voters[:quorumSize], r.followers},
	} {
		step.begin(r, step.nodes...)
		r.runLoad(signalDelay)
		start := r.workload.GetTime()
		r.runLoad(observationDuration)
		r.expectStaleReads(start, step.cutOff...)
		step.end(r, step.nodes...)
		r.waitForRecovery(r.listNodes()...)
		r.runLoad(observationDuration)
	}

	// The tails still reach the heads, whose bounds date from before the tails' start.
	r.isolateNodes(r.followers...)
	r.runLoad(time.Second)
	for _, restarted := range [][]*node{tails, heads} {
		r.killNodes(restarted...)
		r.startNodes(restarted...)
		r.runLoad(observationDuration)
		for _, n := range restarted {
			if read := r.readProbe(n, checker.Query{}); read.ErrorCode != "not_ready" {
				r.reportFailure("%s gave %s after a start while cut off, expected not_ready", n,
					describeStaleness(read))
			}
		}
	}
	r.healNetwork()
}

// damageFollowerDisks damages the heads of the chains while the tails follow them, and then the tails.
func damageFollowerDisks(r *run) {
	const manyBits = 64
	defer r.startFleetChecks()()
	// A tail whose upstream has lost its log may need a snapshot, which is not held to the freshness promise.
	r.markDisturbed(r.followers...)
	r.runLoad(2 * shortRetention)
	for _, nodes := range [][]*node{r.listChainHeads(), r.listChainTails()} {
		for _, damage := range []func(*node){
			func(n *node) { r.requireNoError(copyDirectory(n.directory, r.getOldCopyPath(n))) },
			r.emptyData,
			r.rollBackData,
			func(n *node) { r.corruptFiles(n, "*.log", 1) },
			func(n *node) { r.corruptFiles(n, "*.chunk", 1) },
			func(n *node) { r.corruptFiles(n, "*", 1) },
		} {
			r.cutPower(nodes...)
			for _, n := range nodes {
				damage(n)
			}
			r.startNodes(nodes...)
			r.expectFollowerRepair(nodes)
		}
		for _, n := range nodes {
			r.corruptFiles(n, "*", manyBits)
		}
		r.expectFollowerRepair(nodes)
		// A restart reads the files that the running node had no reason to read.
		r.killNodes(nodes...)
		r.startNodes(nodes...)
		r.expectFollowerRepair(nodes)
	}
}

// expectFollowerRepair is expectRepair for several followers at once.
func (r *run) expectFollowerRepair(nodes []*node) {
	for _, n := range nodes {
		r.waitUntilEveryKeyIsServed(n)
	}
	r.runLoad(2 * shortRetention) // The next checkpoint reads the old one.
	r.waitForRecovery(r.followers...)
}

// fillFollowerDisks requires a follower whose disk is full to stay correct, and to recover by itself once there is
// space. follower-4 has a second upstream, so it must stay fresh while follower-3 cannot store the log.
func fillFollowerDisks(r *run) {
	defer r.startFleetChecks()()
	for _, restarts := range []bool{false, true} {
		for _, n := range r.followers {
			r.runWithFullDisk(n, restarts)
			r.waitForRecovery(n)
			r.waitUntilEveryKeyIsServed(n)
		}
	}
}

// exceedFollowerRetention pauses the heads of the chains, so that their watches and the tails' streams stay open
// across the snapshot. The second time, the upstreams die while they send it.
func exceedFollowerRetention(r *run) {
	const bulkSize, bulkValueSize = 8 << 20, 4 << 10
	defer r.startFleetChecks()()
	heads := r.listChainHeads()
	for _, interruptsDownload := range []bool{false, true} {
		r.waitForPreferredUpstreams(heads...)
		r.markDisturbed(r.followers...)
		r.isolateNodes(r.followers...) // Otherwise the sockets' buffers would hold the missed log.
		r.pauseNodes(heads...)
		missedIndex := r.waitForCommit(r.replicas[0])
		r.waitUntil(recoveryTimeout, "8 MB of values have committed", func() bool {
			return r.workload.PutBulk(r.replicas[0].getEndpoint(), bulkSize, bulkValueSize, 50,
				recoveryTimeout).ErrorCode == ""
		})
		// An upstream that has sent a snapshot keeps the log after it for five minutes, or until it restarts.
		crash.interruptMinority(r, 0, r.replicas...)
		r.waitForCompaction(missedIndex, r.replicas)
		r.healNetwork()
		r.resumeNodes(heads...)
		if interruptsDownload {
			r.waitUntil(recoveryTimeout, "a follower receives a snapshot", func() bool {
				return slices.ContainsFunc(heads, func(n *node) bool { return r.getStatus(n).Catchup.Phase != "" })
			})
			r.killNodes(listPreferredUpstreams(heads)...)
		}
		r.waitForSnapshots(heads)
		r.waitForRecovery(r.followers...)
	}
	r.startNodes(listPreferredUpstreams(heads)...)
}
