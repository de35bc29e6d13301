package plan

import (
	"hash/crc64"
	"math"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/probe"
)

// probePortOffset is the port of a host's first node that the host's probe uses. No driver may use it for UDP.
const probePortOffset = PortsPerNode - 1

// BuildProbeConfig returns one host's part of the probe, for a run from start. It returns false if the
// host neither sends nor receives.
func (p *Plan) BuildProbeConfig(hostIndex int, start time.Time) (probe.Config, bool) {
	firstNodes := make([]Node, len(p.Hosts))
	for _, node := range slices.Backward(p.Nodes) {
		firstNodes[node.HostIndex] = node
	}
	config := probe.Config{
		RunID: crc64.Checksum([]byte(p.ID), crc64.MakeTable(crc64.ISO)), Start: start, End: p.End() + DrainTime,
		ListenAddress: firstNodes[hostIndex].GetListenAddress(probePortOffset),
	}
	for receiver, node := range firstNodes {
		if pathIndex := slices.Index(p.ListProbeSenders(receiver), hostIndex); pathIndex >= 0 {
			// Multiples of the golden ratio spread any range of hosts evenly over the interval.
			_, fraction := math.Modf(float64(receiver) * math.Phi)
			config.Targets = append(config.Targets, probe.Target{
				Address: node.GetPeerAddress(probePortOffset), PathIndex: pathIndex,
				Phase: time.Duration(fraction * float64(probe.Interval)),
			})
		}
	}
	return config, len(config.Targets)+len(p.ListProbeSenders(hostIndex)) > 0
}

// ListProbeSenders returns the hosts that send the probe's datagrams to receiver. There are none for a host
// without a replica, which has only voters or is behind NAT, and none in a plan with too few hosts.
//
// Senders come from the receiver's region, so that a partition does not interrupt them, and have no voter,
// as far as the plan has such hosts. They are far from the receiver and from each other in the host list,
// whose neighbors often share a physical machine and its pauses.
func (p *Plan) ListProbeSenders(receiver int) []int {
	if p.Hosts[receiver].ReplicaCount == 0 {
		return nil
	}
	hasOnlyReplicas := func(host Host) bool { return host.ReplicaCount > 0 && host.VoterCount == 0 }
	for _, isCandidate := range []func(Host) bool{
		func(host Host) bool { return hasOnlyReplicas(host) && host.Region == p.Hosts[receiver].Region },
		hasOnlyReplicas,
		func(host Host) bool { return host.ReplicaCount+host.VoterCount > 0 },
	} {
		var candidates []int
		for offset := 1; offset < len(p.Hosts); offset++ {
			if i := (receiver + offset) % len(p.Hosts); isCandidate(p.Hosts[i]) {
				candidates = append(candidates, i)
			}
		}
		if count := len(candidates); count >= probe.PathCount {
			return []int{candidates[count/3], candidates[2*count/3]}
		}
	}
	return nil
}
