package node

import (
	"net/netip"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// revokedKeyInterval bounds how long a node accepts a key whose revocation it has applied.
const revokedKeyInterval = time.Second

// listVoterKeys implements sequencer.Config.ListVoterKeys.
func (n *Node) listVoterKeys() (own system.VoterKey, others []system.VoterKey) {
	for _, endpoint := range n.endpoints {
		for _, subject := range endpoint.ListVoterSubjects() {
			others = append(others, describeVoterKey(subject))
		}
	}
	return describeVoterKey(n.credentials.GetSubject()), others
}

func describeVoterKey(subject auth.Subject) system.VoterKey {
	return system.VoterKey{PublicKey: subject.PublicKey.String(), Name: subject.Name, IssuedAt: subject.IssuedAt.UTC()}
}

// listVoterGossipAddresses returns where voters may be. Sessions reveal those that a restore has added or moved.
func (n *Node) listVoterGossipAddresses() (addresses []netip.AddrPort) {
	for _, info := range n.peerRegistry.ListPeers(nil) {
		if info.Role == peer.Voter {
			addresses = append(addresses, info.Address)
		}
	}
	for _, subject := range n.endpoint.ListVoterSubjects() {
		if address, found := n.endpoint.FindSessionAddress(subject.Name); found {
			addresses = append(addresses, address)
		}
	}
	slices.SortFunc(addresses, netip.AddrPort.Compare)
	return slices.Compact(addresses)
}
