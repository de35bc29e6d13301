package gossip

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// maxRequestedBytes bounds the pulled bytes in flight. It carries 4 MB/s over
	// a round trip of 250 ms.
	maxRequestedBytes = 1 << 20
	// congestedRequestedBytes applies instead while pulled shards would displace
	// pushed ones from a full link.
	congestedRequestedBytes = 16 << 10
	// claimDelay is how long push may take to bring a block that a peer already
	// holds. It exceeds the difference in delay between any two regions.
	claimDelay = 300 * time.Millisecond
	// pacingAllowance covers the time in which a paced sender serves its other
	// children between two groups of a large block.
	pacingAllowance = 40 * time.Millisecond
	// maxHedgedBytes is the largest response that is requested from several peers
	// at once, so that a lost pull does not cost a second round trip.
	maxHedgedBytes = 16 << 10
	// A pull for a block that has not arrived waits for parkTimeout, since the
	// requester may be closer to the voters than this node.
	parkTimeout    = 200 * time.Millisecond
	maxParkedPulls = 64
)

type parkedPull struct {
	from      *neighbor
	request   pull
	expiresAt time.Duration
}

// requestRepairs pulls the gaps that push has stopped filling, oldest first.
func (c *Core) requestRepairs() {
	c.gaps.repairAt = never
	budget, pushedAt := maxRequestedBytes, longAgo
	if c.inbound.isCongested(c.now) && c.upstream.delay != unknownDelay {
		budget = max(congestedRequestedBytes, 2*c.inbound.meanBlockSize)
	}
	visitGap := func(id blockID) {
		g := c.gaps.byID[id]
		if g == nil {
			return
		}
		// Parents push in order: while an earlier block progresses, the shards of
		// this one may still be queued behind it.
		pushedAt = max(pushedAt, g.pushedAt)
		dueAt := max(g.retryAt, max(pushedAt, g.progressAt)+c.getIdleTimeout(g))
		if c.now >= dueAt {
			c.pullGap(id, g)
			dueAt = g.retryAt
		}
		budget -= g.requestedBytes
		c.gaps.repairAt = min(c.gaps.repairAt, dueAt)
	}
	visitGap(c.jump.target)
	if c.window.isDiverged() {
		return
	}
	for id := c.getNextID(); id.sequence <= c.window.head.Sequence+maxRepairSpan && budget > 0; id.sequence++ {
		visitGap(id)
	}
	if budget <= 0 {
		c.gaps.repairAt = min(c.gaps.repairAt, c.now+minRepairDelay)
	}
}

// getIdleTimeout returns how long g must receive nothing before it is pulled.
func (c *Core) getIdleTimeout(g *gap) time.Duration {
	if c.inbound.isBursting(c.now) || (len(g.assemblies) == 1 && len(g.assemblies[0].groups) > 1) {
		return c.inbound.getRepairDelay() + pacingAllowance
	}
	return c.inbound.getRepairDelay()
}

func (c *Core) pullGap(id blockID, g *gap) {
	holder := c.selectHolder(id, g.lastHolder)
	if holder == nil {
		g.retryAt, g.requestedBytes = c.now+maintenanceInterval, 0
		return
	}
	c.sendPull(holder, id, g)
	timeout := holder.getRetryTimeout()
	if g.requestedBytes <= maxHedgedBytes && c.upstream.delay != unknownDelay && !c.inbound.isCongested(c.now) {
		for _, n := range c.selectHedges(id, holder) {
			c.sendPull(n, id, g)
			timeout = min(timeout, n.getRetryTimeout())
		}
	}
	// The backoff keeps repairs from adding to the congestion that caused them.
	g.retryAt = c.now + timeout + minRepairDelay<<min(g.attemptCount, 6)
	g.attemptCount++
	g.lastHolder = holder
}

// selectHolder returns a near neighbor that holds id. It returns avoided only if
// there is no other, and nil if there is none.
func (c *Core) selectHolder(id blockID, avoided *neighbor) *neighbor {
	holder, _ := c.findLowestCostNeighbor(func(n *neighbor) time.Duration {
		switch {
		case !c.isUsable(n) || !n.holdsBlock(id):
			return never
		case n == avoided:
			return never - 1
		}
		// The random factor spreads pulls over holders at similar distances.
		timeout := n.getRetryTimeout()
		return timeout + time.Duration(c.config.Random.Int64N(int64(timeout)))
	})
	return holder
}

// selectHedges returns whom to ask besides holder. If holder is in another
// region, neighbors in this one will probably have the block before it answers.
func (c *Core) selectHedges(id blockID, holder *neighbor) []*neighbor {
	if !c.isLocal(holder) {
		local := c.filterNeighbors(func(n *neighbor) bool { return c.isLocal(n) && c.isUsable(n) })
		c.config.Random.Shuffle(len(local), func(i, j int) { local[i], local[j] = local[j], local[i] })
		if len(local) > 0 {
			return local[:min(len(local), 2)]
		}
	}
	if second := c.selectHolder(id, holder); second != holder {
		return []*neighbor{second}
	}
	return nil
}

func (c *Core) sendPull(to *neighbor, id blockID, g *gap) {
	request := pull{id: id, loss: c.inbound.getLossRate()}
	g.requestedBytes = max(c.inbound.meanBlockSize, maxShardSize)
	usable := slices.DeleteFunc(slices.Clone(g.assemblies), func(a *assembly) bool {
		return a.isExclusive && a.creator != to
	})
	if len(usable) > 0 {
		fullest := slices.MaxFunc(usable, func(a, b *assembly) int {
			return cmp.Compare(len(a.contributions), len(b.contributions))
		})
		g.addMissingRanges(&request, fullest)
	}
	to.solicitedUntil = c.now + solicitationTimeout
	c.counters.PullsSent++
	c.sendControl(to, appendPull(c.controlBuffer[:0], &request))
}

// addMissingRanges narrows request to the shards that complete a.
func (g *gap) addMissingRanges(request *pull, a *assembly) {
	request.blockSize, g.requestedBytes = a.blockSize, 0
	largestCount := 0
	// A late parent pushes from the first group, so pulls start at the last.
	for group := len(a.groups) - 1; group >= 0 && len(request.ranges) < maxPullRanges &&
		g.requestedBytes < maxRequestedBytes; group-- {
		if count := a.countMissingShards(group); count > 0 {
			count += request.loss.countParity(count, pullFailureProbability)
			request.ranges = append(request.ranges, shardRange{group: group, offset: g.nextOffset, count: uint8(count)})
			g.requestedBytes += count * maxShardSize
			largestCount = max(largestCount, count)
		}
	}
	g.nextOffset += uint8(largestCount)
}

func (c *Core) handlePull(from *neighbor, request pull) {
	if held, isHeld := c.window.getBlock(request.id); isHeld {
		c.enqueueResponse(from, held.block, request)
	} else if c.window.isMissing(request.id) && len(c.gaps.parked) < maxParkedPulls {
		c.gaps.parked = append(c.gaps.parked, parkedPull{from, request, c.now + parkTimeout})
	}
}

func (c *Core) answerParkedPulls(arrived *block.Block) {
	c.gaps.parked = slices.DeleteFunc(c.gaps.parked, func(p parkedPull) bool {
		isAnswered := p.request.id == getBlockID(arrived.Position())
		// The requester also pulled from a holder, so a large response would be wasted.
		if isAnswered && (len(p.request.ranges) > 0 || len(arrived.Bytes()) <= maxGroupSize) {
			c.enqueueResponse(p.from, arrived, p.request)
		}
		return isAnswered
	})
}
