package receiver

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// Voters are asked once the replicas have failed to supply something for
	// voterDelayPerReplica each, so a small cluster hardly waits. maxVoterDelay
	// covers a handshake and a poll on the longest path, twice.
	voterDelayPerReplica = 25 * time.Millisecond
	maxVoterDelay        = 1500 * time.Millisecond
	// partitionDoublingTime is about what an item needs for one hop between replicas: a poll and a transfer.
	partitionDoublingTime = time.Second
	// A partition shrinks partitionShrinkSlowdown times slower than it grows. While many replicas are down, the
	// others supply each other in bursts, and must not wait for their partitions to grow again after each.
	partitionShrinkSlowdown = 4
	// A hop takes busyHopSlowdown times as long while the replicas have a backlog of other chunks.
	busyHopSlowdown = 4
)

// maintainVoters uses voters only while the replicas cannot supply everything, or have to be polled after a vouch.
func (c *Core) maintainVoters(now time.Duration) {
	replicaCount := time.Duration(c.sources.countOtherReplicas())
	if !c.hasUnpolledCandidates(voterTier) && !c.awaitsNewerVoter() && c.canReplicasSupplyAll(now) {
		c.attempt.lacksReplicaSince = now
		for voter := range c.sources.scan(c.sources.tierSlots[voterTier]) {
			if voter.flow.pendingCount == 0 && voter.info.Name != c.control.Peer.Name {
				c.removeSource(voter)
			}
		}
	} else if now-c.attempt.lacksReplicaSince >= min(maxVoterDelay, voterDelayPerReplica*replicaCount) {
		c.fillTier(now, voterTier)
	}
}

// awaitsNewerVoter reports whether a search has found a voter with later writes. The vouch waits for it until a poll
// fails, so the polls must continue even if nothing can be fetched from it, as from a later history.
func (c *Core) awaitsNewerVoter() bool {
	return c.local.AcceptsOutdatedSources && slices.ContainsFunc(c.sources.candidates[voterTier],
		func(voter peer.Info) bool {
			reported := c.newerHeads[voter.Name]
			return reported.Compare(c.local.Head) > 0 && reported.Index > c.local.Head.Index
		})
}

// selectSuppliers returns the replicas that offer some capacity, and have not refused every
// request for longer than their backlog can last.
func (c *Core) selectSuppliers(now time.Duration) slotMask {
	return c.sources.selectSlots(func(s *source) bool {
		isRefusing := s.isRefusing() && now < s.busyUntil+retryDelay
		return s.tier != voterTier && s.offer.BytesPerSecond > 0 && !isRefusing
	})
}

func (c *Core) canReplicasSupplyAll(now time.Duration) bool {
	suppliers := c.selectSuppliers(now)
	for missing := range c.missing.scan(0) {
		if missing.holders&suppliers == 0 {
			return false
		}
	}
	return c.installation != nil || !c.needsSnapshot()
}

// buildVoterFilter returns a predicate for the items that may be fetched from a voter.
//
// When every replica needs a snapshot, none can supply it at first. If each then took whatever it lacked from the
// voters, those would send at their limit until the end. So the items lie on a ring, which is partitioned among the
// replicas by name. Each imports only its partition and takes the rest from its peers, so the voters send one copy.
//
// Nothing is negotiated. A peer may be down, be unreachable or know other members, so a partition doubles with each
// partitionDoublingTime in which the replicas do not deliver. A replica that is alone among n therefore imports
// everything after log2(n) of those. The wait is measured for all chunks together, since most must wait for
// their turn. It is measured for each log piece, since a steady supply of new pieces must not hide a missing old one.
//
// The partition also grows, more slowly, while the replicas deliver but no further chunk comes on offer. A
// chunk whose importer is too slow to serve it would otherwise be imported again only when nothing else is left, and
// every replica would be idle while it spreads.
func (c *Core) buildVoterFilter(now time.Duration) func(*item) bool {
	suppliers := c.selectSuppliers(now)
	if len(c.missing.chunks) == 0 || c.self.Role == peer.Voter || c.local.AcceptsOutdatedSources {
		return func(missing *item) bool { return missing.holders&suppliers == 0 }
	}
	// A snapshot that fits in one response is not worth a wait.
	initialSize := max(1/float64(c.sources.countOtherReplicas()+1),
		typicalResponseSize/float64(max(c.installation.Target.Size, 1)))
	getSize := func(wait time.Duration) float64 {
		return initialSize * math.Exp2(float64(wait/partitionDoublingTime))
	}
	sizeForChunks := getSize(max(c.attempt.chunkWait, (now-c.sources.offered.changedAt)/busyHopSlowdown))
	return func(missing *item) bool {
		switch {
		case missing.holders&suppliers != 0:
			return false
		case missing.key.kind == chunkItem:
			return c.getRingDistance(missing) < sizeForChunks
		default:
			return missing.key.kind == repairItem || c.getRingDistance(missing) < getSize(now-missing.listedAt)
		}
	}
}

// measureChunkWait adds the time since its last call if no replica is sending a needed chunk, and otherwise
// subtracts a part of it. The wait ends just beyond that at which the partition is the whole ring.
func (c *Core) measureChunkWait(now time.Duration) {
	isSupplied := slices.ContainsFunc(c.transfers, func(running transfer) bool {
		return running.key.kind == chunkItem && running.source.tier != voterTier
	})
	c.recordOfferedChunks(now)
	elapsed := now - c.attempt.advancedAt
	if isSupplied || len(c.missing.chunks) == 0 {
		elapsed /= -partitionShrinkSlowdown
	}
	maxWait := partitionDoublingTime * time.Duration(bits.Len(uint(c.sources.countOtherReplicas()))+1)
	c.attempt.chunkWait, c.attempt.advancedAt = min(max(c.attempt.chunkWait+elapsed, 0), maxWait), now
}

// offeredChunks holds the chunks of an installation that some replica offers to send.
type offeredChunks struct {
	installation *Installation
	isOffered    []bool
	// changedAt is when the last one was added, or the attempt got this installation.
	changedAt time.Duration
}

func (c *Core) recordOfferedChunks(now time.Duration) {
	if len(c.missing.chunks) == 0 {
		return
	}
	offered, suppliers := &c.sources.offered, c.selectSuppliers(now)
	if offered.installation != c.installation || offered.changedAt < c.attempt.startedAt {
		chunks := c.installation.MissingChunks
		*offered = offeredChunks{c.installation, make([]bool, chunks[len(chunks)-1].Index+1), now}
	}
	for _, missing := range c.missing.chunks {
		isOffered := missing.holders&suppliers != 0
		if isOffered && !offered.isOffered[missing.chunk.Index] {
			offered.changedAt = now
		}
		offered.isOffered[missing.chunk.Index] = isOffered
	}
}

func acceptAnyItem(*item) bool { return true }

// getRingDistance returns how far an item lies after the start of this node's partition, in [0, 1). Multiples
// of the golden ratio spread consecutive numbers evenly, so the partitions are nearly equal.
func (c *Core) getRingDistance(missing *item) float64 {
	const goldenRatioFraction = 0x9e3779b97f4a7c15
	number := missing.key.pieceNumber + uint64(missing.chunk.Index) // One of them is zero.
	distance := float64(number*goldenRatioFraction)/(1<<64) - c.sources.fleetOffset
	return distance - math.Floor(distance)
}
