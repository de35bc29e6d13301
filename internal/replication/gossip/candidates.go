package gossip

import (
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/model/peer"
)

type rankedPeer struct {
	rank uint64
	info *peer.Info
}

// candidateList holds the peers that may be probed. They need not be alive.
type candidateList struct {
	all    []peer.Info
	voters []*peer.Info
	// local has the replicas of this region in rank order, with this node at
	// predecessorCount if it is a replica.
	local            []rankedPeer
	predecessorCount int
}

// SetPeers replaces the candidates for probes. It never closes a working link.
// The Core retains peers, which the caller must not modify afterwards.
func (c *Core) SetPeers(peers []peer.Info) {
	list, self := candidateList{all: peers}, &c.config.Self
	if self.Role != peer.Voter {
		list.local = append(list.local, rankedPeer{c.rank, self})
	}
	for i := range peers {
		switch info := &peers[i]; {
		case info.Name == self.Name:
		case info.Role == peer.Voter:
			list.voters = append(list.voters, info)
		case info.Region == self.Region:
			list.local = append(list.local, rankedPeer{computeRank(info.Name), info})
		}
	}
	slices.SortFunc(list.local, func(a, b rankedPeer) int { return cmp.Compare(a.rank, b.rank) })
	list.predecessorCount = list.countBelow(c.rank)
	c.candidates = list
}

func (l *candidateList) countBelow(rank uint64) int {
	index, _ := slices.BinarySearchFunc(l.local, rank, func(p rankedPeer, rank uint64) int {
		return cmp.Compare(p.rank, rank)
	})
	return index
}

// findTierStart returns the index in local of the first replica that has the
// same depth as rank if every replica is alive and every parent is full.
func (l *candidateList) findTierStart(rank uint64) int {
	index, start := l.countBelow(rank), 0
	for size := entryCount; start+size <= index; size = size * maxReplicaStripes / stripeCount {
		start += size
	}
	return start
}

func (l *candidateList) hasThirdTier() bool {
	return len(l.local) > entryCount+entryCount*maxReplicaStripes/stripeCount
}

// The sample functions return nil if there is no such candidate.

func (c *Core) sampleAnyPeer() *peer.Info {
	if len(c.candidates.all) == 0 {
		return nil
	}
	return &c.candidates.all[c.config.Random.IntN(len(c.candidates.all))]
}

func (c *Core) sampleVoter() *peer.Info {
	if len(c.candidates.voters) == 0 {
		return nil
	}
	return c.candidates.voters[c.config.Random.IntN(len(c.candidates.voters))]
}

// sampleLocalPeer draws from the count lowest ranks of the region.
func (c *Core) sampleLocalPeer(count int) *peer.Info {
	if count == 0 {
		return nil
	}
	return c.candidates.local[c.config.Random.IntN(count)].info
}

// samplePredecessor prefers the tiers above this node, which have the best parents.
func (c *Core) samplePredecessor() *peer.Info {
	if count := c.candidates.findTierStart(c.rank); count > 0 && c.config.Random.IntN(4) > 0 {
		return c.sampleLocalPeer(count)
	}
	return c.sampleLocalPeer(c.candidates.predecessorCount)
}
