package faults

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/netem"
)

const randomDuration = time.Minute

func (r *run) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

// injectRandomFaults runs rounds of up to three overlapping outages. A round
// damages at most one disk, and ends only when every node serves a new write.
func injectRandomFaults(r *run) {
	for deadline := time.Now().Add(randomDuration); time.Now().Before(deadline); {
		remaining := r.shuffleNodes(r.listNodes())
		if leader := r.waitForLeader(); r.random.IntN(2) == 0 {
			remaining = append([]*node{leader}, excludeNodes(remaining, leader)...)
		}
		outages := []outage{
			pause, gracefulStop, partition, inboundLoss, outboundLoss, {(*run).degradeLinks, (*run).restoreLinks},
			{(*run).crashHosts, crash.end}, {(*run).damageDisk, crash.end}, {(*run).crashRepeatedly, crash.end},
		}
		var endings []func()
		for _, offset := range r.random.Perm(len(outages))[:1+r.random.IntN(3)] {
			nodes := remaining[:1+r.random.IntN(2)]
			remaining = remaining[len(nodes):]
			outages[offset].begin(r, nodes...)
			endings = append(endings, func() { outages[offset].end(r, nodes...) })
			r.runLoad(r.drawDuration(2 * time.Second))
		}
		if countHealthy(r.voters) >= quorumSize {
			r.waitForCommit(r.voters[slices.IndexFunc(r.voters, func(n *node) bool { return n.isHealthy })])
		}
		for _, offset := range r.random.Perm(len(endings)) {
			r.runLoad(r.drawDuration(time.Second))
			endings[offset]()
		}
		r.waitForRecovery(r.listNodes()...)
		r.waitForFullMembership()
	}
}

// crashHosts is a power loss if the nodes have volumes, and otherwise SIGKILL.
func (r *run) crashHosts(nodes ...*node) {
	if nodes[0].volume != nil {
		r.cutPower(nodes...)
	} else {
		r.killNodes(nodes...)
	}
}

// damageDisk crashes nodes, and empties or corrupts the data of the first.
func (r *run) damageDisk(nodes ...*node) {
	r.crashHosts(nodes...)
	patterns := []string{"*.log", "*.chunk", "*.wal", "*"}
	if choice := r.random.IntN(len(patterns) + 1); choice < len(patterns) {
		r.corruptFiles(nodes[0], patterns[choice], 1)
	} else {
		r.emptyData(nodes[0])
	}
	r.interruptRecovery(r.random.IntN(3), nodes)
}

func (r *run) crashRepeatedly(nodes ...*node) {
	r.crashHosts(nodes...)
	r.interruptRecovery(3, nodes)
}

func (r *run) interruptRecovery(crashCount int, nodes []*node) {
	for range crashCount {
		r.startNodes(nodes...)
		r.runLoad(r.drawDuration(time.Millisecond + r.drawDuration(2*time.Second))) // Mostly early in the start.
		r.crashHosts(nodes...)
	}
}

func (r *run) degradeLinks(nodes ...*node) {
	r.beginFault("lose 40% of the packets, and delay them by up to 500 ms, of", nodes...)
	r.setPaths(nodes, netem.Path{Jitter: 500 * time.Millisecond, Loss: 0.4})
}

func (r *run) restoreLinks(nodes ...*node) {
	r.logEvent("restore the links of %v", nodes)
	r.setPaths(nodes, emulatedPath)
	r.restoreFollowerLinks()
}

// setPaths changes the loss and delay of the links of nodes, and keeps partitions.
func (r *run) setPaths(nodes []*node, replacement netem.Path) {
	for _, n := range nodes {
		r.network.UpdatePaths(func(from, to int, path *netem.Path) {
			replacement.Blocked = path.Blocked
			if from == n.hostIndex || to == n.hostIndex {
				*path = replacement
			}
		})
	}
}
