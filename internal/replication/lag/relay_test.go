package lag

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

func (n *network) isRecipient(sender, recipient int) bool {
	return slices.Contains(n.cores[sender].recipients, n.peers[recipient].Address)
}

// routeThrough makes the replica at hub the next hop of every other one.
func (n *network) routeThrough(hub int) {
	for i := 1; i < len(n.routes); i++ {
		n.routes[i].NextHop = n.peers[hub].Address
	}
	n.routes[hub].NextHop = n.peers[0].Address
}

func TestLeaderLearnsOfEverySlowReplicaDespiteBrokenLinks(t *testing.T) {
	const replicaCount = 60
	for name, isBlocked := range map[string]func(n *network, sender, recipient, slow int) bool{
		"the first pair reaches no voter": func(n *network, sender, recipient, slow int) bool {
			return recipient == 0 && n.peers[sender].Region == n.peers[slow].Region
		},
		"the replica reaches neither parent": func(n *network, sender, recipient, slow int) bool {
			return sender == slow && n.isRecipient(sender, recipient)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for slow := 1; slow <= replicaCount; slow++ {
				n := newNetwork(t, replicaCount)
				n.routeThrough(slow%3 + 1) // In another region.
				n.isBlocked = func(sender, recipient int) bool { return isBlocked(n, sender, recipient, slow) }
				n.runFor(2 * time.Second)
				n.lags[slow] = 2 * time.Second
				n.runFor(1200 * time.Millisecond)
				n.expectSlowest(n.peers[slow].Name, 2*time.Second)
			}
		})
	}
}

func TestConnectedFleetRelaysFewReports(t *testing.T) {
	n := newNetwork(t, 300)
	n.routeThrough(1)
	clear(n.kindCounts[:])
	n.runFor(20 * time.Second)
	reportCount := n.kindCounts[reportVersion]
	if n.kindCounts[kindRelayedReport] > reportCount/1000 || n.kindCounts[kindAcknowledgement] > reportCount {
		t.Errorf("%d relayed reports and %d acknowledgements, expected at most 0.1%% and 100%% of %d reports",
			n.kindCounts[kindRelayedReport], n.kindCounts[kindAcknowledgement], reportCount)
	}
}

func TestCycleOfRoutesEnds(t *testing.T) {
	n := newNetwork(t, 2)
	n.routes[1].NextHop, n.routes[2].NextHop = n.peers[2].Address, n.peers[1].Address
	n.isDown[0] = true
	n.runFor(3 * time.Second)
	clear(n.kindCounts[:])
	n.runFor(5 * time.Second)
	count, limit := n.kindCounts[kindRelayedReport], n.kindCounts[reportVersion]*(maxRelayHops+1)
	if count == 0 || count > limit {
		t.Errorf("%d relayed reports, expected 1 to %d", count, limit)
	}
}

func TestVoterWithoutNextHopRelaysOnceToTheOtherVoters(t *testing.T) {
	voter := NewCore(peer.Info{Name: "voter", Role: peer.Voter})
	payload := append([]byte("\x81\x10\x06site-1"), encodeReport(Report{Replica: "site-2"})...)
	for _, expectedCount := range []int{1, 0} {
		if err := voter.HandleDatagram(0, Route{}, "site-3", netip.AddrPort{}, payload); err != nil {
			t.Fatal(err)
		}
		datagrams := voter.TakeDatagrams(0, Route{})
		if len(datagrams) != expectedCount {
			t.Fatalf("%d datagrams, expected %d", len(datagrams), expectedCount)
		}
		if expectedCount > 0 {
			payload = datagrams[0].Payload
		}
	}
}

func FuzzHandleDatagram(f *testing.F) {
	f.Add([]byte{kindAcknowledgement}, true)
	f.Add([]byte("\x81\x10\x06site-1\x01\x06site-2\x07"), false)
	f.Add([]byte("\x81\x10\x7f"), true)
	f.Fuzz(func(_ *testing.T, payload []byte, isLeader bool) {
		voter := NewCore(peer.Info{Name: "voter", Role: peer.Voter})
		_ = voter.HandleDatagram(0, Route{IsLeader: isLeader}, "site-1", netip.AddrPort{}, payload)
		voter.ListReports(0)
	})
}
