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

// sampledPeerCount is how many random peers a node asks for a certificate. Nearly every node has it.
const sampledPeerCount = 8

// listVoterKeys implements sequencer.Config.ListVoterKeys.
func (n *Node) listVoterKeys() (own system.VoterKey, others []system.VoterKey) {
	for _, certificate := range n.listVoterCertificates() {
		others = append(others, describeVoterKey(certificate))
	}
	return describeVoterKey(n.credentials.GetCertificate()), others
}

// listVoterCertificates returns those of the voters that this node has met, and its own if it is one.
func (n *Node) listVoterCertificates() []auth.VerifiedPeer {
	certificates := n.endpoint.ListVoterCertificates()
	if n.voter != nil {
		certificates = append(append(certificates, n.voter.endpoint.ListVoterCertificates()...),
			n.credentials.GetCertificate())
	}
	return certificates
}

func describeVoterKey(certificate auth.VerifiedPeer) system.VoterKey {
	return system.VoterKey{
		PublicKey: certificate.PublicKey.String(), Name: certificate.Name, IssuedAt: certificate.IssuedAt.UTC(),
		AdmittedAt: certificate.AdmittedAt.UTC(), Certificate: certificate.Encoded,
	}
}

// listCertificateSources implements revocation.Config.ListCertificateSources.
func (n *Node) listCertificateSources() (parents, others []netip.AddrPort) {
	for _, parent := range n.gossip.Stats().Parents {
		parents = append(parents, parent.Address)
	}
	for _, info := range n.peerRegistry.ListPeers(n.membership.Members()) { // The order of a map is random.
		if info.Role == peer.Replica && len(others) < sampledPeerCount {
			others = append(others, info.Address)
		}
	}
	newerPeer, _ := n.catchup.Receiver.FindNewerPeer() // Before a vouch, it may be the only holder.
	if address, found := n.endpoint.FindSessionAddress(newerPeer); found {
		others = append(others, address)
	}
	return parents, append(others, n.listVoterGossipAddresses()...)
}

// listVoterGossipAddresses returns where voters may be. Sessions reveal those that a restore has added or moved.
func (n *Node) listVoterGossipAddresses() (addresses []netip.AddrPort) {
	for _, info := range n.peerRegistry.ListPeers(nil) {
		if info.Role == peer.Voter {
			addresses = append(addresses, info.Address)
		}
	}
	for _, subject := range n.endpoint.ListVoterCertificates() {
		if address, found := n.endpoint.FindSessionAddress(subject.Name); found {
			addresses = append(addresses, address)
		}
	}
	slices.SortFunc(addresses, netip.AddrPort.Compare)
	return slices.Compact(addresses)
}
