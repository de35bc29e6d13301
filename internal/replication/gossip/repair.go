package gossip

import (
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// maxRequestedBytes bounds the bytes of unpaced pulls in flight. It carries 4 MB/s over a round trip of 250 ms.
	maxRequestedBytes = 1 << 20
	// claimDelay is how long push may take to bring a block that a peer already
	// holds. It exceeds the difference in delay between any two regions.
	claimDelay = 300 * time.Millisecond
	// pacingAllowance covers the time between two shards of a paced sender.
	pacingAllowance = 15 * time.Millisecond
	// relayAllowance is how much earlier than the other shards a relay may get its own.
	relayAllowance = 40 * time.Millisecond
	// maxHedgedBytes is the largest response that is requested from several peers
	// at once, so that a lost pull does not cost a second round trip.
	maxHedgedBytes = 16 << 10
	// busyHolderPenalty is the assumed delay of a holder without spare CPU.
	busyHolderPenalty = 60 * time.Millisecond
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

// repairer sends pulls, and answers those of its peers.
type repairer struct {
	*environment
	gaps     *gapTable
	upstream *upstream
	sender   *sender
	stream   *pullStream
	// parked holds the pulls of peers for blocks that have not arrived yet.
	parked []parkedPull
	// earliestPullAt follows a pause of this process.
	earliestPullAt time.Duration
}

// requestRepairs pulls the gaps that push has stopped filling, oldest first.
func (r *repairer) requestRepairs(jumpTarget blockID) {
	r.gaps.repairAt = never
	budget, pushedAt := maxRequestedBytes, minTime
	visitGap := func(id blockID) {
		g := r.gaps.byID[id]
		if g == nil {
			return
		}
		// Parents push in order: while an earlier block progresses, the shards of
		// this one may still be queued behind it.
		pushedAt = max(pushedAt, g.pushedAt)
		dueAt := max(g.retryAt, r.earliestPullAt, max(pushedAt, g.progressAt)+r.getIdleTimeout(g))
		isPaced := r.isPullPaced() && id != jumpTarget
		if isPaced {
			dueAt, g.requestedBytes = max(dueAt, r.stream.getSendTime()), 0
		}
		if r.now >= dueAt {
			if isPaced {
				r.stream.pullGap(id, g)
			} else {
				r.pullGap(id, g)
			}
			dueAt = g.retryAt
		}
		budget -= g.requestedBytes
		r.gaps.repairAt = min(r.gaps.repairAt, dueAt)
	}
	visitGap(jumpTarget)
	if r.window.isDiverged() {
		return
	}
	for id := r.window.getNextID(); id.sequence <= r.window.head.Sequence+maxRepairSpan && budget > 0; id.sequence++ {
		visitGap(id)
	}
	if budget <= 0 {
		r.gaps.repairAt = min(r.gaps.repairAt, r.now+minRepairDelay)
	}
}

// getIdleTimeout returns how long g must receive nothing before it is pulled.
func (r *repairer) getIdleTimeout(g *gap) time.Duration {
	if len(g.assemblies) > 0 && g.halfAt == never {
		return r.inbound.getEarlyRepairDelay()
	}
	if r.inbound.isBursting(r.now) || (len(g.assemblies) == 1 && len(g.assemblies[0].segments) > 1) {
		return r.inbound.getRepairDelay() + pacingAllowance
	}
	return r.inbound.getRepairDelay()
}

func (r *repairer) pullGap(id blockID, g *gap) {
	holder := r.selectHolder(id, g, g.lastHolder)
	if holder == nil {
		g.retryAt, g.requestedBytes = r.now+maintenanceInterval, 0
		return
	}
	r.sendPull(holder, r.gaps.buildPull(id, g, holder, r.inbound.getLossRate()))
	timeout := r.getRetryTimeout(holder)
	// A pull that has failed twice probably meets heavy loss, and every later block waits for it.
	isOrdinary := r.upstream.hasPush() && !r.inbound.isCongested(r.now)
	if g.requestedBytes <= maxHedgedBytes && (isOrdinary || g.attemptCount > 1) {
		for _, n := range r.selectHedges(id, g, holder) {
			r.sendPull(n, r.gaps.buildPull(id, g, n, r.inbound.getLossRate()))
			timeout = min(timeout, r.getRetryTimeout(n))
		}
	}
	// The backoff keeps repairs from adding to the congestion that caused them.
	g.retryAt = r.now + timeout + minRepairDelay<<min(g.attemptCount, 6)
	g.attemptCount++
	g.lastHolder = holder
}

// selectHolder returns a near neighbor that holds id. It returns avoided only if
// there is no other, and nil if there is none.
func (r *repairer) selectHolder(id blockID, g *gap, avoided *neighbor) *neighbor {
	// The peers of a host that pauses may pause too, and then no pull completes while both run. So it repeats a
	// pull at a voter. A group with feeders does not, because the voters could not serve all its members.
	prefersVoter := g.attemptCount > 0 && r.now < r.starvedUntil && !r.topology.hasFeeders()
	holder, _ := r.neighbors.findLowestCost(func(n *neighbor) time.Duration {
		// A relay that has forwarded a shard of id has probably completed it by now. If
		// that guess has failed, its whole group may lack the block.
		isLikely := n.holdsBlock(id) || (n.hasPushed(id) && id.sequence >= n.summary.first)
		isPreferred := prefersVoter && n.isVoter && n.mayHoldBlock(id, g)
		switch {
		case !r.isUsable(n) || !isLikely && !isPreferred:
			return never
		case n == avoided:
			return never - 1
		case isPreferred:
			return r.estimateResponseTime(n)
		case g.attemptCount > 0 && !n.holdsBlock(id):
			return never - 2
		case prefersVoter:
			return r.estimateResponseTime(n) + reserveHolderPenalty
		}
		return r.estimateResponseTime(n)
	})
	return holder
}

// selectHedges returns whom to ask besides holder. If holder is in another
// region, neighbors in this one will probably have the block before it answers.
func (r *repairer) selectHedges(id blockID, g *gap, holder *neighbor) []*neighbor {
	if !r.isLocal(holder) {
		local := r.neighbors.filter(func(n *neighbor) bool {
			return r.isLocal(n) && r.isUsable(n) && !n.summary.isLeaf
		})
		r.config.Random.Shuffle(len(local), func(i, j int) { local[i], local[j] = local[j], local[i] })
		if len(local) > 0 {
			return local[:min(len(local), 2)]
		}
	}
	if second := r.selectHolder(id, g, holder); second != holder {
		return []*neighbor{second}
	}
	return nil
}

// buildPull returns a pull for what g lacks, with parity for loss.
func (t *gapTable) buildPull(id blockID, g *gap, to *neighbor, loss lossRate) pull {
	request := pull{id: id, loss: loss}
	g.requestedBytes = max(t.recentBlockSize, maxShardSize)
	usable := slices.DeleteFunc(slices.Clone(g.assemblies), func(a *assembly) bool {
		return a.isExclusive && a.creator != to
	})
	if fullest := findFullestAssembly(usable); fullest != nil {
		g.addMissingRanges(&request, fullest)
	}
	return request
}

func (e *environment) sendPull(to *neighbor, request pull) {
	if !e.uplink.admitPaced(e.now, &e.uplink.nextPullAt) {
		return // It counts as lost, and is repeated.
	}
	to.solicitedUntil = e.now + solicitationTimeout
	e.counters.PullsSent++
	payload := appendPull(make([]byte, 0, maxControlSize), &request)
	e.sendControl(to, payload)
	if request.bytesPerSecond > 0 && to.pacesResponses {
		// A lost pull would leave the link idle, and delay every later block by a round trip through its queue.
		e.sendControl(to, payload)
	}
}

// addMissingRanges narrows request to the shards that complete a.
func (g *gap) addMissingRanges(request *pull, a *assembly) {
	request.blockSize, g.requestedBytes = a.blockSize, 0
	largestCount := 0
	// A late parent pushes from the first segment, so pulls start at the last.
	for segment := len(a.segments) - 1; segment >= 0 && len(request.ranges) < maxPullRanges &&
		g.requestedBytes < maxRequestedBytes; segment-- {
		if count := a.countMissingShards(segment); count > 0 {
			count += request.loss.countParity(count, pullFailureProbability)
			request.ranges = append(request.ranges, shardRange{
				segment: segment, offset: g.nextOffset, count: uint8(count),
			})
			g.requestedBytes += count * maxShardSize
			largestCount = max(largestCount, count)
		}
	}
	g.nextOffset += uint8(largestCount)
}

func (r *repairer) handlePull(from *neighbor, request pull) {
	if r.window.isDiverged() && request.id.sequence > r.window.head.Sequence || r.withholdsBlocks(from) {
		return
	}
	if held, isHeld := r.window.getBlock(request.id); isHeld {
		r.sender.enqueueResponse(from, held.block, request)
	} else if r.window.isMissing(request.id) && len(r.parked) < maxParkedPulls {
		r.parked = append(r.parked, parkedPull{from, request, r.now + parkTimeout})
	}
}

func (r *repairer) answerParkedPulls(arrived *block.Block) {
	r.parked = slices.DeleteFunc(r.parked, func(p parkedPull) bool {
		isAnswered := p.request.id == getBlockID(arrived.Position())
		// The requester also pulled from a holder, so a large response would be wasted.
		if isAnswered && (len(p.request.ranges) > 0 || len(arrived.Bytes()) <= maxSegmentSize) {
			r.sender.enqueueResponse(p.from, arrived, p.request)
		}
		return isAnswered
	})
}

func (r *repairer) expireParkedPulls() {
	r.parked = slices.DeleteFunc(r.parked, func(p parkedPull) bool { return r.now > p.expiresAt })
}
