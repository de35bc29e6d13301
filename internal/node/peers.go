package node

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/peer"
	"github.com/hulvane/epilog/internal/system"
)

const (
	// Writes depend on the voters' addresses. A site that moves announces itself
	// through membership, so its name is rarely looked up.
	voterResolveInterval, siteResolveInterval = 30 * time.Second, time.Hour
	// maxSiteLookupCount limits the name lookups of one refresh, which every node
	// of a fleet makes.
	maxSiteLookupCount = 32
)

// refreshPeers tells gossip, catch-up and membership which peers exist.
func (n *Node) refreshPeers(ctx context.Context) error {
	err := n.directory.reloadRoster()
	n.publishPeers() // A slow name service must not delay the remembered peers.
	n.directory.resolveNames(ctx)
	n.publishPeers()
	return err
}

func (d *directory) resolveNames(ctx context.Context) {
	current := d.roster.Load()
	var addresses []string
	for _, site := range current.sites {
		if !site.Retired && time.Since(d.getResolution(site.Address).attemptTime) > siteResolveInterval {
			addresses = append(addresses, site.Address)
		}
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	addresses = addresses[:min(len(addresses), maxSiteLookupCount)]
	for _, voter := range current.voters {
		if cached := d.getResolution(voter.Address); !cached.address.IsValid() || time.Since(cached.attemptTime) > voterResolveInterval {
			addresses = append(addresses, voter.Address)
		}
	}
	var lookups sync.WaitGroup
	for _, address := range addresses {
		lookups.Go(func() { d.updateResolution(ctx, address) })
	}
	lookups.Wait()
}

func (n *Node) publishPeers() {
	isSuperseded := n.gossip.KnownHead().History > n.store.Head().History
	if !n.directory.needsRefresh.Swap(false) && !isSuperseded {
		return
	}
	current, byName := n.directory.roster.Load(), map[string]peer.Info{}
	addPeer := func(info peer.Info) {
		if info.Address.IsValid() && info.Name != n.self.Name && !current.revoked[info.Name].Retired {
			byName[info.Name] = info
		}
	}
	for _, site := range current.sites {
		addPeer(n.directory.describeSite(site, peer.Replica))
	}
	for _, site := range current.voters {
		addPeer(n.directory.describeSite(site, peer.Voter))
	}
	n.membership.SetSeeds(slices.Collect(maps.Values(byName)))

	var aliveNames []string
	for _, member := range n.membership.Members() {
		if member.Alive {
			aliveNames = append(aliveNames, member.Name)
		}
		// A live member's own description is newer than its enrolment.
		if _, isEnrolled := byName[member.Name]; member.Alive || !isEnrolled {
			addPeer(member.Info)
		}
	}
	// A restore may have moved the voters, and membership accepts a new address
	// only once it has declared the old one dead, which can take minutes.
	if isSuperseded {
		for _, parent := range n.gossip.Stats().Parents {
			if info, found := byName[parent.Name]; found {
				info.Address = parent.Address
				addPeer(info)
			}
		}
	}
	n.gossip.SetPeers(slices.Collect(maps.Values(byName)))
	n.catchup.SetPeers(slices.Collect(maps.Values(byName)))
	n.catchup.SetAlivePeers(aliveNames)
}

func (d *directory) describeSite(site system.Site, role peer.Role) peer.Info {
	address := d.getResolution(site.Address).address
	return peer.Info{
		Name: site.Name, Role: role, Region: site.Region, Address: address,
		FailureDomain: cmp.Or(site.FailureDomain, address.Addr().String()),
	}
}

func (n *Node) getLiveness() map[string]bool {
	liveness := map[string]bool{}
	for _, member := range n.membership.Members() {
		liveness[member.Name] = member.Alive
	}
	return liveness
}
