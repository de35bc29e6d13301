package gossip

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/model/peer"
)

func listReplicas(count, domainCount int) (peers []peer.Info) {
	for i := range count {
		peers = append(peers, peer.Info{
			Name: fmt.Sprint("replica-", i), Role: peer.Replica, FailureDomain: fmt.Sprint(i % domainCount),
		})
	}
	return peers
}

// listRelays returns the first candidate of each stripe in the group of self.
func listRelays(self *peer.Info, peers []peer.Info) (relays []peer.Info) {
	arranged := newTopology(self, peers)
	for stripe := range stripeCount {
		relays = append(relays, *arranged.getOwnOrder(stripe)[0].info)
	}
	return relays
}

func TestStripesAreSpreadEvenly(t *testing.T) {
	tests := []struct{ replicaCount, domainCount, expectedPerMember, expectedPerDomain int }{
		{replicaCount: 4, domainCount: 4, expectedPerMember: 12, expectedPerDomain: 12},
		{replicaCount: 11, domainCount: 11, expectedPerMember: 5, expectedPerDomain: 5},
		{replicaCount: 150, domainCount: 150, expectedPerMember: 1, expectedPerDomain: 1},
		{replicaCount: 60, domainCount: 6, expectedPerMember: 1, expectedPerDomain: 8},
		{replicaCount: 24, domainCount: 1, expectedPerMember: 2, expectedPerDomain: 48},
	}
	for _, test := range tests {
		peers := listReplicas(test.replicaCount, test.domainCount)
		byMember, byDomain := map[string]int{}, map[string]int{}
		for _, relay := range listRelays(&peers[0], peers) {
			byMember[relay.Name]++
			byDomain[relay.FailureDomain]++
		}
		perMember, perDomain := slices.Max(slices.Collect(maps.Values(byMember))),
			slices.Max(slices.Collect(maps.Values(byDomain)))
		if perMember != test.expectedPerMember || perDomain != test.expectedPerDomain {
			t.Errorf("%+v: most stripes of a member = %d, of a domain = %d", test, perMember, perDomain)
		}
	}
}

func TestGroupAgreesOnRelaysWhateverTheListOrder(t *testing.T) {
	peers := listReplicas(150, 150)
	expected := listRelays(&peers[0], peers)
	reversed := slices.Clone(peers)
	slices.Reverse(reversed)
	for _, relay := range expected {
		if actual := listRelays(&relay, reversed); !slices.Equal(actual, expected) {
			t.Fatalf("%s has the relays %v, expected %v", relay.Name, actual, expected)
		}
	}
}

func TestNewReplicaMovesFewStripes(t *testing.T) {
	peers := listReplicas(60, 60)
	movedCount := 0
	for count := 50; count < len(peers); count++ {
		before, after := listRelays(&peers[0], peers[:count]), listRelays(&peers[0], peers[:count+1])
		for stripe := range before {
			if before[stripe] != after[stripe] {
				movedCount++
			}
		}
	}
	if movedCount > 10*stripeCount/8 {
		t.Errorf("10 new replicas moved %d stripes, expected at most an eighth of the stripes each", movedCount)
	}
}
