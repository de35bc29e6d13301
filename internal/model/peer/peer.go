package peer

import "net/netip"

// Role is what a node's certificate allows it to do.
type Role string

// The roles. A voter is also a replica. A follower has no certificate, and is no peer.
const (
	Voter    Role = "voter"
	Replica  Role = "replica"
	Follower Role = "follower"
)

// MaxReplicaCount bounds the replicas on the roster, since each node keeps a table of all of them.
const MaxReplicaCount = 16_000

// Info is what a node needs to choose and contact a peer. It is a hint: only
// the transport's handshake proves a name and a role.
type Info struct {
	Name          string         `json:"name"`
	Role          Role           `json:"role"`
	Region        string         `json:"region,omitempty"`
	FailureDomain string         `json:"failure_domain,omitempty"`
	Address       netip.AddrPort `json:"address"`
}

// GetDefaultUplink returns the assumed capacity of the node's link, in bytes per second.
func (i Info) GetDefaultUplink() int64 {
	const bytesPerMegabit = 125_000
	switch {
	case i.Address.Addr().IsLoopback(): // There is no link to fill.
		return 3000 * bytesPerMegabit
	case i.Role == Voter:
		return 1000 * bytesPerMegabit
	default:
		return 200 * bytesPerMegabit
	}
}

// ConsensusAddress returns where the voter at peerAddress receives Raft
// messages and forwarded writes: the next port. An invalid address stays as it is.
func ConsensusAddress(peerAddress netip.AddrPort) netip.AddrPort {
	if !peerAddress.IsValid() {
		return peerAddress
	}
	return netip.AddrPortFrom(peerAddress.Addr(), peerAddress.Port()+1)
}
