package plan

import (
	"fmt"
	"net"
	"slices"
)

// The link of a RemoteFollower's host.
const (
	RemoteDownlinkBitsPerSecond = 20e6
	RemoteUplinkBitsPerSecond   = 5e6
)

// minScopedKeyCount gives the scope enough rows for a read of distinct keys.
const minScopedKeyCount = 1000

// addFollowers requires that the voters and the replicas have been added.
func (p *Plan) addFollowers() error {
	replicas := make([][]int, len(p.Hosts)) // For each host, indexes of p.Nodes.
	for i, node := range p.Nodes {
		if node.Role == Replica {
			replicas[node.HostIndex] = append(replicas[node.HostIndex], i)
		}
	}
	firstPort := p.BasePort + 1 + len(p.Nodes)*PortsPerNode
	countsByMachine, countsByRole := map[string]int{}, map[Role]int{}
	for hostIndex, host := range p.Hosts {
		machine := host.Address
		if net.ParseIP(machine).IsLoopback() {
			machine = "127.0.0.1"
		}
		roles := slices.Concat(slices.Repeat([]Role{Follower}, host.FollowerCount),
			slices.Repeat([]Role{ScopedFollower}, host.ScopedFollowerCount),
			slices.Repeat([]Role{RemoteFollower}, host.RemoteFollowerCount))
		for position, role := range roles {
			upstreams, found := p.chooseUpstreams(hostIndex, role, position, replicas)
			if !found {
				return fmt.Errorf("host %d (%s) has a %s, but no replica for it to follow", hostIndex, host.Address,
					role)
			}
			if role.IsScoped() && p.Dataset.KeyCount < minScopedKeyCount {
				return fmt.Errorf("the key count is %d, expected at least %d for a %s", p.Dataset.KeyCount,
					minScopedKeyCount, role)
			}
			countsByRole[role]++
			number := countsByRole[role]
			p.Nodes = append(p.Nodes, Node{
				Name: fmt.Sprintf("%s-%d", role, number), Role: role, Region: host.Region, HostIndex: hostIndex,
				Address: host.Address, FirstPort: firstPort + countsByMachine[machine]*PortsPerNode,
				HasReadLoad: role == Follower && p.hasReadLoad(number), Upstreams: upstreams,
			})
			countsByMachine[machine]++
			p.Nodes[upstreams[0]].FollowerCount++
			for _, i := range upstreams {
				p.Nodes[i].IsUpstream, p.Nodes[i].HasReadLoad = true, false
			}
		}
	}
	return nil
}

// chooseUpstreams returns up to two replicas for the follower at position among those of its host.
// The followers of a host take its sites in turn, and fall back to the host's next replica. A
// RemoteFollower prefers the last replica of the first other host in its region that has followers.
func (p *Plan) chooseUpstreams(hostIndex int, role Role, position int, replicas [][]int) ([2]int, bool) {
	host, candidates := p.Hosts[hostIndex], replicas[hostIndex]
	preferred := position % max(1, host.CountSites())
	if role == RemoteFollower {
		i := slices.IndexFunc(p.Hosts, func(other Host) bool {
			return other.Region == host.Region && other.HasLocalFollowers()
		})
		if i < 0 {
			return [2]int{}, false
		}
		candidates, preferred = replicas[i], len(replicas[i])-1
	}
	if len(candidates) == 0 {
		return [2]int{}, false
	}
	return [2]int{candidates[preferred], candidates[(preferred+1)%len(candidates)]}, true
}

// mapUpstreamPartners returns, for each upstream's name, the names of the other upstreams of its followers.
// A random fault must spare those: a follower without any upstream would be late, and still eligible.
func (p *Plan) mapUpstreamPartners() map[string][]string {
	partners := map[string][]string{}
	for _, node := range p.Nodes {
		preferred, fallback := p.Nodes[node.Upstreams[0]].Name, p.Nodes[node.Upstreams[1]].Name
		if preferred != fallback && !slices.Contains(partners[preferred], fallback) {
			partners[preferred] = append(partners[preferred], fallback)
			partners[fallback] = append(partners[fallback], preferred)
		}
	}
	return partners
}

// CountSites returns the number of replicas on the host that its followers may prefer.
func (h Host) CountSites() int { return h.ReplicaCount - h.StandbyCount }

// HasLocalFollowers reports whether the host's replicas have followers on the same host.
func (h Host) HasLocalFollowers() bool { return h.FollowerCount+h.ScopedFollowerCount > 0 }

// BuildSiteHosts returns the voters' hosts, siteHostCount copies of site, a single replica in each of their
// regions to compare them with, and remoteCount hosts with a RemoteFollower. Both voterCount and siteHostCount
// must be positive. The last regions come first, so that even one site is the farthest from the voters.
func BuildSiteHosts(
	voterCount int, site Host, siteHostCount, remoteCount int, getAddress func(hostIndex int) string,
) []Host {
	regionCount := min(siteHostCount, len(referenceRegions))
	hosts := BuildReferenceHosts(voterCount, 1, getAddress)
	addHosts := func(host Host, count int) {
		for i := range count {
			host.Address, host.Region = getAddress(len(hosts)), referenceRegions[len(referenceRegions)-1-i%regionCount]
			hosts = append(hosts, host)
		}
	}
	addHosts(site, siteHostCount)
	addHosts(Host{ReplicaCount: 1}, regionCount)
	addHosts(Host{RemoteFollowerCount: 1}, remoteCount)
	return hosts
}
