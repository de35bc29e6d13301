package faults

import (
	"cmp"
	"slices"
	"time"
)

// interruptDownload injects one fault after another while a replica downloads a snapshot
// in place of the live log. The checks cover the old state that it serves meanwhile.
func interruptDownload(r *run) {
	// Gossip alone needs most of linkRate, and the download would take over a minute.
	const dataSize, randomPercent, linkRate = 120_000_000, 100, 12_000_000
	receiver, peers := r.replicas[1], excludeNodes(r.replicas, r.replicas[1])
	r.pauseNodes(receiver)
	r.runLoad(signalDelay)
	r.putBulk(dataSize, randomPercent)
	missedIndex := r.waitForCommit(peers[0])
	r.runLoad(gossipWindowDuration)
	r.waitForCompaction(missedIndex, excludeNodes(r.listNodes(), receiver))
	r.network.Host(receiver.hostIndex).SetLinkRate(linkRate)
	r.resumeNodes(receiver)
	for _, injectFault := range []func(){
		func() { crash.interruptMinority(r, time.Second, r.waitForLeader()) },
		func() { crash.interruptMinority(r, time.Second, peers...) },
		func() {
			r.cutPower(receiver)
			r.startNodes(receiver)
		},
		func() {
			defer r.fillDisk(receiver)()
			r.runLoad(observationDuration)
		},
		func() {
			r.isolateNodes(receiver)
			r.runLoad(observationDuration)
			r.healNetwork()
		},
	} {
		r.waitUntil(recoveryTimeout, receiver.Name+" downloads with its gossip paused", func() bool {
			current := r.getStatus(receiver)
			return current.Catchup.Phase == "downloading" && len(current.Parents) == 0
		})
		injectFault()
	}
	r.network.Host(receiver.hostIndex).SetLinkRate(0)
	r.waitForSnapshots([]*node{receiver})
}

// emptyAllReplicas leaves the voters with the only copy. While the replicas pass it on, the leader crashes, and then
// the busiest sources. Those stay down, so the chunks that only they had imported must come from the voters again.
func emptyAllReplicas(r *run) {
	// A download takes at least 20 s, which leaves time for the faults.
	const dataSize, randomPercent, linkRate = 120_000_000, 100, 48_000_000
	r.putBulk(dataSize, randomPercent)
	r.waitForCompaction(r.waitForCommit(r.replicas[0]), r.voters)
	r.killNodes(r.replicas...)
	for _, replica := range r.replicas {
		r.emptyData(replica)
		r.network.Host(replica.hostIndex).SetLinkRate(linkRate)
	}
	r.startNodes(r.replicas...)
	waitForExchange := func() {
		r.waitUntil(recoveryTimeout, "a downloading replica has served its peers", func() bool {
			busiest := r.sortByServedBytes(r.replicas)[0]
			return r.getStatus(busiest).Catchup.Phase == "downloading" && r.countServedBytes(busiest) > dataSize/20
		})
	}
	waitForExchange()
	crash.interruptMinority(r, time.Second, r.waitForLeader())
	waitForExchange()
	killed := slices.Concat(r.sortByServedBytes(r.replicas)[:2], r.sortByServedBytes(r.voters)[:1])
	r.killNodes(killed...)
	r.waitForLeader()
	survivors := excludeNodes(r.replicas, killed...)
	r.waitForSnapshots(survivors)
	if served := r.countServedBytes(survivors...); served < dataSize*float64(len(survivors))/3 {
		r.reportFailure("%d replicas served %.0f bytes, expected at least a third of their downloads of %d bytes each",
			len(survivors), served, dataSize)
	}
	r.emptyData(killed[0]) // The other replica resumes its download.
	r.startNodes(killed...)
	r.waitForRecovery(killed...)
}

func (r *run) countServedBytes(nodes ...*node) (total float64) {
	for _, n := range nodes {
		total += r.getMetric(n, "epilog_catchup_served_bytes_total")
	}
	return total
}

// sortByServedBytes returns a copy of nodes that starts with the busiest source.
func (r *run) sortByServedBytes(nodes []*node) []*node {
	servedBytes := map[*node]float64{}
	for _, n := range nodes {
		servedBytes[n] = r.countServedBytes(n)
	}
	return slices.SortedFunc(slices.Values(nodes), func(a, b *node) int {
		return cmp.Compare(servedBytes[b], servedBytes[a])
	})
}
