package roster

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/replication/membership"
)

// ListPeers returns, by name, the other nodes whose address is known: those of the roster, after AddMembers.
func (r *Registry) ListPeers(members []membership.Member) map[string]peer.Info {
	current := r.snapshot.Load()
	peers := make(map[string]peer.Info, len(current.sites)+len(current.voters))
	addPeer := r.buildPeerAdder(current, peers)
	for i, address := range current.siteAddresses {
		if !address.IsValid() {
			address = r.getNameResolution(current.sites[i].Address).address
		}
		addPeer(describeSite(&current.sites[i], peer.Replica, address))
	}
	for _, voter := range current.voters {
		addPeer(describeSite(&voter, peer.Voter, r.GetVoterAddress(voter.Address)))
	}
	r.AddMembers(peers, members)
	return peers
}

// AddMembers adds the members that are not retired to peers, which is the result of ListPeers(nil). A live member's
// own description is newer than its enrolment, unless it does not know its own address. Membership keeps a voter's
// old address until it has declared that dead, which can take minutes, so a known move overrides it.
func (r *Registry) AddMembers(peers map[string]peer.Info, members []membership.Member) {
	current := r.snapshot.Load()
	addPeer := r.buildPeerAdder(current, peers)
	for _, member := range members {
		enrolled, isEnrolled := peers[member.Name]
		if isEnrolled && enrolled == member.Info {
			continue
		}
		advertised := member.Address.Addr()
		isUsable := !advertised.IsUnspecified() && (!advertised.IsLoopback() || enrolled.Address.Addr().IsLoopback())
		_, hasMoved := r.FindMovedVoter(member.Name)
		former, hasFormer := current.formerAddresses[member.Name]
		isOutdated := hasMoved || hasFormer && r.getResolution(former).address == member.Address
		if !isEnrolled || member.Alive && isUsable && !isOutdated {
			addPeer(member.Info)
		}
	}
}

// buildPeerAdder returns a function that adds a node to peers, if the local node can call it.
func (r *Registry) buildPeerAdder(current *snapshot, peers map[string]peer.Info) func(peer.Info) {
	ownAddress := r.getResolution(r.config.Self.Address).address
	return func(info peer.Info) {
		// Sites behind separate NATs may share a private address. A call to it would reach this node itself.
		isReachable := info.Address.IsValid() && (info.Address != ownAddress || info.Role == peer.Voter)
		if isReachable && info.Name != r.config.Self.Name && !current.isRetired[info.Name] {
			peers[info.Name] = info
		}
	}
}

// ListSitesInMaintenance returns the set of their names.
func (r *Registry) ListSitesInMaintenance() map[string]bool {
	names := map[string]bool{}
	for _, site := range r.snapshot.Load().sites {
		if site.Maintenance {
			names[site.Name] = true
		}
	}
	return names
}

// FindRegion returns the region of the node called name, or "".
func (r *Registry) FindRegion(name string) string {
	current := r.snapshot.Load()
	for _, voter := range current.voters {
		if voter.Name == name {
			return voter.Region
		}
	}
	index, found := slices.BinarySearchFunc(current.sites, system.Site{Name: name}, compareNames)
	if !found {
		return ""
	}
	return current.sites[index].Region
}

func compareNames(a, b system.Site) int { return strings.Compare(a.Name, b.Name) }

// HasPeers reports whether the roster names another node, resolved or not.
func (r *Registry) HasPeers() bool {
	current := r.snapshot.Load()
	isOther := func(site system.Site) bool { return site.Name != r.config.Self.Name }
	return slices.ContainsFunc(current.voters, isOther) || slices.ContainsFunc(current.sites, isOther)
}

func describeSite(site *system.Site, role peer.Role, address netip.AddrPort) peer.Info {
	info := peer.Info{Name: site.Name, Role: role, Region: site.Region, Address: address}
	if info.FailureDomain = site.FailureDomain; info.FailureDomain == "" {
		info.FailureDomain = address.Addr().String()
	}
	return info
}
