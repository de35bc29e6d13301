package faults

import (
	"errors"
	"syscall"
)

// outage is a reversible way to take nodes out of service.
type outage struct{ begin, end func(*run, ...*node) }

var (
	crash        = outage{(*run).killNodes, (*run).startNodes}
	pause        = outage{(*run).pauseNodes, (*run).resumeNodes}
	gracefulStop = outage{(*run).stopNodes, (*run).startNodes}
	partition    = outage{(*run).isolateNodes, func(r *run, _ ...*node) { r.healNetwork() }}
	powerLoss    = outage{(*run).cutPower, (*run).startNodes}
	inboundLoss  = outage{(*run).blockInbound, partition.end}
	outboundLoss = outage{(*run).blockOutbound, partition.end}
)

func (r *run) startNodes(nodes ...*node) {
	r.logEvent("start %v", nodes)
	for _, n := range nodes {
		r.requireNoError(r.runOnHost(n, n.Start))
		n.isRunning = true
	}
}

// beginFault records a fault that is about to affect nodes.
func (r *run) beginFault(description string, nodes ...*node) {
	r.checkProcesses()
	r.logEvent("%s %v", description, nodes)
	r.markDisturbed(nodes...)
}

func signalNodes(nodes []*node, signal syscall.Signal) {
	for _, n := range nodes {
		n.Signal(signal)
	}
}

func (r *run) killNodes(nodes ...*node) {
	r.beginFault("SIGKILL", nodes...)
	signalNodes(nodes, syscall.SIGKILL) // All at once, since Kill waits for each exit.
	for _, n := range nodes {
		n.isRunning = false
		n.Kill()
	}
}

func (r *run) stopNodes(nodes ...*node) {
	r.beginFault("SIGTERM", nodes...)
	for _, n := range nodes {
		n.isRunning = false
		n.Stop()
		if n.DescribeExit() != "exit status 0" {
			r.reportFailure("%s ended with %q after SIGTERM, expected exit status 0", n, n.DescribeExit())
		}
	}
}

func (r *run) pauseNodes(nodes ...*node) {
	r.beginFault("SIGSTOP", nodes...)
	signalNodes(nodes, syscall.SIGSTOP)
}

func (r *run) resumeNodes(nodes ...*node) {
	r.logEvent("SIGCONT %v", nodes)
	signalNodes(nodes, syscall.SIGCONT)
}

// checkProcesses aborts the run if a node has exited by itself.
func (r *run) checkProcesses() {
	for _, n := range r.listNodes() {
		select {
		case <-n.Exited():
			if n.isRunning {
				r.abortRun("%s exited by itself (%s):\n%s", n, n.DescribeExit(), n.ReadLogTail())
			}
		default:
		}
	}
}

func (r *run) requireNetwork() {
	if r.network == nil {
		r.skipOnError(errors.New("network faults are unavailable on loopback"))
	}
}

func listHostIndexes(nodes []*node) (indexes []int) {
	for _, n := range nodes {
		indexes = append(indexes, n.hostIndex)
	}
	return indexes
}

// isolateNodes leaves nodes connected only to each other. Clients still reach them, and so do the
// other followers: an upstream that answers with old data is harder to leave than a silent one.
func (r *run) isolateNodes(nodes ...*node) {
	r.beginFault("isolate", nodes...)
	r.network.Partition(listHostIndexes(nodes), listHostIndexes(excludeNodes(r.listPeers(), nodes...)))
	r.network.Partition(listHostIndexes(excludeNodes(nodes, r.listPeers()...)),
		listHostIndexes(excludeNodes(r.followers, nodes...)))
}

// breakLinks cuts n off from peers. All of them must stay fresh.
func (r *run) breakLinks(n *node, peers ...*node) {
	r.logEvent("break the links between %s and %v", n, peers)
	r.setImpaired(true)
	r.network.Partition([]int{n.hostIndex}, listHostIndexes(peers))
}

func (r *run) blockInbound(nodes ...*node) {
	r.beginFault("drop all packets to", nodes...)
	r.network.BlockOneWay(listHostIndexes(r.listNodes()), listHostIndexes(nodes))
}

func (r *run) blockOutbound(nodes ...*node) {
	r.beginFault("drop all packets from", nodes...)
	r.network.BlockOneWay(listHostIndexes(nodes), listHostIndexes(r.listNodes()))
}

func (r *run) healNetwork() {
	r.logEvent("heal the network")
	r.network.Heal()
	r.setImpaired(false)
}
