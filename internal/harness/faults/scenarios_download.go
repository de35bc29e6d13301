package faults

import "time"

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
