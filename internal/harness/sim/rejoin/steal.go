package rejoin

import "github.com/hulvane/epilog/internal/replication/capacity"

// The hosts of journal/full-fleet-cold-start.md, for Scenario.HasSteal.
const (
	// unstolenCores is a whole core of such a host, in the cores of bytesPerCoreSecond, which include a mean steal.
	unstolenCores = 1.25
	// stealSpread is how far the steal of one capacity.SampleInterval differs from the host's mean, as a part of it.
	stealSpread = 0.4
	// Sources take a receiver's run queue for congestion. So they leave it yieldedCores idle, and yieldedCoresPerSteal
	// times its steal, but send at least minFlowBytesPerSecond each.
	yieldedCores, yieldedCoresPerSteal = 0.06, 0.1
	minFlowBytesPerSecond              = 64e3
)

// stealClasses divides the fleet by the mean steal during the download.
var stealClasses = []struct{ fleetShare, minSteal, maxSteal float64 }{
	{0.03, 0.45, 0.66}, {0.03, 0.3, 0.45}, {0.4, 0.15, 0.3}, {0.54, 0.05, 0.15},
}

// drawMeanSteal returns the part of a host's CPU that its hypervisor takes.
func (s *simulation) drawMeanSteal() float64 {
	draw := s.random.Float64()
	for _, class := range stealClasses {
		if draw < class.fleetShare {
			return class.maxSteal - (class.maxSteal-class.minSteal)*draw/class.fleetShare
		}
		draw -= class.fleetShare
	}
	return 0
}

// getUnstolenCores returns the CPU of the current step.
func (n *node) getUnstolenCores() float64 {
	if s := n.simulation; n.meanSteal > 0 && s.now%capacity.SampleInterval == 0 {
		n.steal = n.meanSteal * (1 + stealSpread*(2*s.random.Float64()-1))
	}
	return n.coreCount * (1 - n.steal)
}

// limitInflow sets what the node's sources send in this step. Its own responses are paced by its Admission alone,
// so they keep the CPU that they took in the previous step, and only the download yields.
func (n *node) limitInflow() {
	sentBytes, flowCount := n.servedBytes-n.previousServedBytes, float64(n.previousFlowCount)
	n.previousServedBytes = n.servedBytes
	if n.meanSteal > 0 {
		yieldedBytes := (yieldedCores + yieldedCoresPerSteal*n.meanSteal) * bytesPerCoreSecond * step.Seconds()
		n.downlink.spareBytes = min(n.downlink.spareBytes,
			max(n.cpu.spareBytes-sentBytes-yieldedBytes, flowCount*minFlowBytesPerSecond*step.Seconds()))
	}
}
