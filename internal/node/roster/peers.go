package roster

import (
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/replication/membership"
)

// ListPeers returns, by name, the other nodes whose address is known: those of the
// roster, and members that are not retired. A live member's own description is
// newer than its enrolment, unless it does not know its own address. Membership keeps a voter's
// old address until it has declared that dead, which can take minutes, so a known move overrides it.
func (r *Registry) ListPeers(members []membership.Member) map[string]peer.Info {
	current, peers := r.snapshot.Load(), map[string]peer.Info{}
	ownAddress := r.getResolution(r.config.Self.Address).address
	addPeer := func(info peer.Info) {
		// Sites behind separate NATs may share a private address. A call to it would reach this node itself.
		isReachable := info.Address.IsValid() && (info.Address != ownAddress || info.Role == peer.Voter)
		if isReachable && info.Name != r.config.Self.Name && !current.isRetired[info.Name] {
			peers[info.Name] = info
		}
	}
	for _, site := range current.sites {
		addPeer(r.describeSite(site, peer.Replica))
	}
	for _, voter := range current.voters {
		voter.Address = r.locateVoter(voter.Address)
		addPeer(r.describeSite(voter, peer.Voter))
	}
	for _, member := range members {
		enrolled, isEnrolled := peers[member.Name]
		advertised := member.Address.Addr()
		isUsable := !advertised.IsUnspecified() && (!advertised.IsLoopback() || enrolled.Address.Addr().IsLoopback())
		_, hasMoved := r.FindMovedVoter(member.Name)
		former, hasFormer := current.formerAddresses[member.Name]
		isOutdated := hasMoved || hasFormer && r.getResolution(former).address == member.Address
		if !isEnrolled || member.Alive && isUsable && !isOutdated {
			addPeer(member.Info)
		}
	}
	return peers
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
	for _, sites := range [...][]system.Site{current.voters, current.sites} {
		if index := slices.IndexFunc(sites, func(site system.Site) bool { return site.Name == name }); index >= 0 {
			return sites[index].Region
		}
	}
	return ""
}

// HasPeers reports whether the roster names another node, resolved or not.
func (r *Registry) HasPeers() bool {
	current := r.snapshot.Load()
	isOther := func(site system.Site) bool { return site.Name != r.config.Self.Name }
	return slices.ContainsFunc(current.voters, isOther) || slices.ContainsFunc(current.sites, isOther)
}

func (r *Registry) describeSite(site system.Site, role peer.Role) peer.Info {
	address := r.getResolution(site.Address).address
	return peer.Info{
		Name: site.Name, Role: role, Region: site.Region, Address: address,
		FailureDomain: cmp.Or(site.FailureDomain, address.Addr().String()),
	}
}
