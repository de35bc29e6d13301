package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func buildTestSiteHosts() []Host {
	site := Host{ReplicaCount: 2, StandbyCount: 1, FollowerCount: 36, ScopedFollowerCount: 2}
	return BuildSiteHosts(5, site, 6, 12, strconv.Itoa)
}

func TestSitesKillsThePreferredUpstreamOfAWholeSite(t *testing.T) {
	p, err := buildPlanOnHosts(buildTestSiteHosts(), "sites")
	if err != nil {
		t.Fatal(err)
	}
	killed := p.FilterNodes(func(node Node) bool { return node.Name == p.Faults[0].Nodes[0] })[0]
	if killed.FollowerCount != 38 {
		t.Errorf("%s has %d followers, expected 38", killed.Name, killed.FollowerCount)
	}
	for _, node := range p.FilterNodes(func(node Node) bool { return node.Role.IsFollower() }) {
		preferred, fallback := p.Nodes[node.Upstreams[0]], p.Nodes[node.Upstreams[1]]
		isRemote := preferred.HostIndex != node.HostIndex
		if preferred == fallback || preferred.Region != node.Region || isRemote != (node.Role == RemoteFollower) {
			t.Errorf("%+v follows %+v and %+v", node, preferred, fallback)
		}
	}
}

func TestRandomKillsLeaveEveryFollowerAnUpstream(t *testing.T) {
	p, err := buildPlanOnHosts(buildTestSiteHosts(), "steady")
	if err != nil {
		t.Fatal(err)
	}
	selections := [][]string{p.selectNodes(Fault{Action: Kill, Fraction: 0.5}, rand.New(rand.NewPCG(1, 1)))}
	for i := 1; i < len(p.Faults); i++ { // Consecutive kills overlap.
		selections = append(selections, slices.Concat(p.Faults[i-1].Nodes, p.Faults[i].Nodes))
	}
	for _, names := range selections {
		for _, node := range p.FilterNodes(func(node Node) bool { return node.Role.IsFollower() }) {
			preferred, fallback := p.Nodes[node.Upstreams[0]], p.Nodes[node.Upstreams[1]]
			if slices.Contains(names, preferred.Name) && slices.Contains(names, fallback.Name) {
				t.Fatalf("%v are killed together, which leaves %s no upstream", names, node.Name)
			}
		}
	}
}

func TestDensePlanHasDistinctLowPortsOnEachHost(t *testing.T) {
	list := "address,region,voters,replicas,followers,scoped_followers\nvoters,us-east,5,0,,\n"
	for i := range 100 {
		list += fmt.Sprintf("host-%d,japan,0,9,50,49\n", i)
	}
	hosts, err := ParseHosts(strings.NewReader(list))
	if err != nil {
		t.Fatal(err)
	}
	p, err := buildPlanOnHosts(hosts, "dense")
	if err != nil {
		t.Fatal(err)
	}
	addresses := map[string]bool{}
	for _, node := range p.FilterNodes(func(node Node) bool { return node.HostIndex > 0 }) {
		addresses[node.GetPeerAddress(0)] = true
		if node.FirstPort+PortsPerNode > 1<<14 || node.Role == Replica && node.FollowerCount != 11 {
			t.Fatalf("node = %+v, expected ports below 16384, and 11 followers for a replica", node)
		}
	}
	if len(addresses) != 10_800 {
		t.Errorf("the servers have %d addresses, expected 10800", len(addresses))
	}
}
