package node

import (
	"net/netip"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
)

// findTunnelHop returns the peer to which a packet for the voter at a tunnel address goes next. A replica's
// route ends at some voter, and voters reach each other.
func (n *Node) findTunnelHop(destination netip.AddrPort) netip.AddrPort {
	if n.config.Role != peer.Voter {
		return n.gossip.GetNextHopToLeader()
	}
	for _, voter := range n.peerRegistry.ListVoters() {
		if transport.GetTunnelAddress(voter.Name) == destination {
			return n.peerRegistry.GetVoterAddress(voter.Address)
		}
	}
	return netip.AddrPort{}
}

// listTunnelAddresses returns those of all voters.
func (n *Node) listTunnelAddresses() (addresses []netip.AddrPort) {
	for _, voter := range n.peerRegistry.ListVoters() {
		addresses = append(addresses, transport.GetTunnelAddress(voter.Name))
	}
	return addresses
}
