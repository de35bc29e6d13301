package gossip

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// maxGroupMembers bounds the replicas that share one set of relays. It is the most
	// copies that a relay makes of one shard.
	maxGroupMembers = 64
	// firstLevelGroupCount is how many groups of a region subscribe to voters. The
	// relays of further groups subscribe to theirs, which bounds the voters' egress.
	firstLevelGroupCount = 3
	// candidateCount is how many of the first indexes of each stripe's order are spread evenly.
	candidateCount = 3
)

// member is a replica of this node's region.
type member struct {
	info *peer.Info
	rank uint64
	// groupIndex is its index in topology.groups.
	groupIndex int
	// priorities has its index in each order of its group, once they are computed.
	priorities [stripeCount]uint8
}

// relayGroup is a set of replicas that share one relay for each stripe.
type relayGroup struct {
	members []*member
	// orders has all members for each stripe, the preferred relay first.
	orders [stripeCount][]*member
}

// topology arranges the known peers, which need not be alive. It is a function of the
// list alone, so nodes agree on the relays as far as their lists agree. Adding or
// removing a replica changes few relays, unless the number of groups changes.
type topology struct {
	all    []peer.Info
	voters []*peer.Info
	// members is in rank order, and groups divides it into equal ranges.
	members []*member
	groups  []relayGroup
	byName  map[string]*member
	// self is nil on a voter.
	self *member
	// regions caches the results of findRegion, since Stats runs many times a second.
	regions map[string]string
}

// findRegion returns the region of the peer called name, or "".
func (t *topology) findRegion(name string) string {
	region, isCached := t.regions[name]
	if isCached {
		return region
	} else if index := slices.IndexFunc(t.all, func(info peer.Info) bool { return info.Name == name }); index >= 0 {
		region = t.all[index].Region
		t.regions[name] = region
	}
	return region
}

func newTopology(self *peer.Info, peers []peer.Info) topology {
	t := topology{all: peers, byName: map[string]*member{}, regions: map[string]string{}}
	if self.Role != peer.Voter {
		t.self = t.addMember(self)
	}
	for i := range peers {
		switch info := &peers[i]; {
		case info.Name == self.Name:
		case info.Role == peer.Voter:
			t.voters = append(t.voters, info)
		case info.Region == self.Region && t.self != nil:
			t.addMember(info)
		}
	}
	slices.SortFunc(t.members, func(a, b *member) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), strings.Compare(a.info.Name, b.info.Name))
	})
	groupCount := (len(t.members) + maxGroupMembers - 1) / maxGroupMembers
	if len(t.members) <= firstLevelGroupCount {
		// The voters can serve each replica directly.
		groupCount = len(t.members)
	}
	t.groups = make([]relayGroup, groupCount)
	for i, m := range t.members {
		m.groupIndex = i * groupCount / len(t.members)
		t.groups[m.groupIndex].members = append(t.groups[m.groupIndex].members, m)
	}
	if t.self != nil {
		t.groups[t.self.groupIndex].computeOrders()
	}
	return t
}

func (t *topology) addMember(info *peer.Info) *member {
	added := &member{info: info, rank: xxhash.Sum64String(info.Name)}
	t.members, t.byName[info.Name] = append(t.members, added), added
	return added
}

// hashStripe returns a number that is fixed for a rank and a stripe.
func hashStripe(rank uint64, stripe int) uint64 { return rand.NewPCG(rank, uint64(stripe)).Uint64() }

// computeOrders sorts the members of each stripe by a hash. It then fills each of the
// first candidateCount indexes, in all stripes, so that failure domains and members get
// equal shares.
func (g *relayGroup) computeOrders() {
	for stripe := range g.orders {
		g.orders[stripe] = slices.SortedFunc(slices.Values(g.members), func(a, b *member) int {
			return cmp.Compare(hashStripe(a.rank, stripe), hashStripe(b.rank, stripe))
		})
	}
	domains, memberShares := map[*member]uint32{}, map[*member]int{}
	for _, m := range g.members {
		domains[m] = hashLabels(*m.info).failureDomain
	}
	for index := range min(candidateCount, len(g.members)) {
		domainShares := map[uint32]int{}
		for _, order := range g.orders {
			best := slices.MinFunc(order[index:], func(a, b *member) int {
				return cmp.Or(domainShares[domains[a]]-domainShares[domains[b]], memberShares[a]-memberShares[b])
			})
			domainShares[domains[best]]++
			memberShares[best]++
			copy(order[index+1:], order[index:slices.Index(order, best)])
			order[index] = best
		}
	}
	for stripe, order := range g.orders {
		for index, m := range order {
			m.priorities[stripe] = uint8(index)
		}
	}
}

// getOrder returns the members of a group in their order for stripe.
func (t *topology) getOrder(groupIndex, stripe int) []*member {
	group := &t.groups[groupIndex]
	if group.orders[stripe] == nil {
		group.computeOrders()
	}
	return group.orders[stripe]
}

// getOwnOrder returns nil on a voter.
func (t *topology) getOwnOrder(stripe int) []*member {
	if t.self == nil {
		return nil
	}
	return t.getOrder(t.self.groupIndex, stripe)
}

func (t *topology) getGroupSize() int { return len(t.getOwnOrder(0)) }

func (t *topology) isSecondLevel() bool {
	return t.self != nil && t.self.groupIndex >= firstLevelGroupCount
}

// getPriority orders the members of a group for stripe, the lowest first and the leaves last.
func (m *member) getPriority(stripe int, isLeaf bool) int {
	if isLeaf {
		return int(m.priorities[stripe]) + maxGroupMembers
	}
	return int(m.priorities[stripe])
}

// The sample functions return nil if there is no such peer.

func (t *topology) samplePeer(random *rand.Rand) *peer.Info {
	if len(t.all) == 0 {
		return nil
	}
	return &t.all[random.IntN(len(t.all))]
}

func (t *topology) sampleVoter(random *rand.Rand) *peer.Info {
	if len(t.voters) == 0 {
		return nil
	}
	return t.voters[random.IntN(len(t.voters))]
}

func sampleMember(random *rand.Rand, members []*member) *peer.Info {
	if len(members) == 0 {
		return nil
	}
	return members[random.IntN(len(members))].info
}
