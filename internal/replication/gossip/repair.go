package gossip

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// maxRequestedBytes bounds the pulled bytes in flight. It carries 4 MB/s over
	// a round trip of 250 ms. On a longer one, the bound follows the pace.
	maxRequestedBytes = 1 << 20
	// congestedRequestedBytes applies instead while pulled shards would displace
	// pushed ones from a full link.
	congestedRequestedBytes = 16 << 10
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
	// parked holds the pulls of peers for blocks that have not arrived yet.
	parked []parkedPull
	// earliestPullAt follows a pause of this process.
	earliestPullAt time.Duration
	// latestHolder was the target of a recent pull, or is nil. It gets the pulls while push is suspended.
	latestHolder *neighbor
	holderSample holderSample
}

// requestRepairs pulls the gaps that push has stopped filling, oldest first.
func (r *repairer) requestRepairs(jumpTarget blockID) {
	r.gaps.repairAt = never
	budget, pushedAt := maxRequestedBytes, minTime
	if r.inbound.isCongested(r.now) && r.upstream.hasPush() && r.mayBlameLink() && !r.isPushSuspended {
		budget = max(congestedRequestedBytes, 2*r.inbound.meanBlockSize)
	} else if n := r.latestHolder; n != nil {
		// The oldest gaps count until a repeated pull has filled them, which takes a second round trip.
		budget = max(budget, int(float64(r.getPullRate())*2*n.minRoundTrip.Seconds()))
	}
	visitGap := func(id blockID) {
		g := r.gaps.byID[id]
		if g == nil {
			return
		}
		// Parents push in order: while an earlier block progresses, the shards of
		// this one may still be queued behind it.
		pushedAt = max(pushedAt, g.pushedAt)
		idleAt := max(pushedAt, g.progressAt) + r.getIdleTimeout(g)
		if !r.isPushSuspended {
			// Pushed shards may also wait in the queue of this node's link, where a pull would only duplicate them.
			idleAt += r.inbound.queueingDelay
		}
		dueAt := max(g.retryAt, r.earliestPullAt, idleAt)
		if r.isPullPaced() {
			dueAt = max(dueAt, r.getPacedPullTime(g))
		}
		if r.now >= dueAt {
			r.pullGap(id, g)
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
		return r.inbound.getRepairDelay() + relayAllowance
	}
	if r.inbound.isBursting(r.now) || (len(g.assemblies) == 1 && len(g.assemblies[0].segments) > 1) {
		return r.inbound.getRepairDelay() + pacingAllowance
	}
	return r.inbound.getRepairDelay()
}

func (r *repairer) pullGap(id blockID, g *gap) {
	holder := r.latestHolder
	if !r.isPushSuspended || !r.isLatestHolderWorking(id, g) {
		holder = r.selectHolder(id, g, g.lastHolder)
	}
	if holder == nil {
		g.retryAt, g.requestedBytes = r.now+maintenanceInterval, 0
		return
	}
	r.sendPull(holder, id, g)
	// The backoff keeps repairs from adding to the congestion that caused them, unless the pace does.
	backoff := minRepairDelay << min(g.attemptCount, 6)
	if r.isPullPaced() {
		g.isSizeAssumed = len(g.assemblies) == 0
		r.gaps.responsesEndAt = max(r.gaps.responsesEndAt, r.now) +
			computeResponseDuration(g.requestedBytes, r.getPullRate())
		backoff = minRepairDelay + r.gaps.responsesEndAt - r.now
	}
	timeout := r.getRetryTimeout(holder)
	if g.requestedBytes <= maxHedgedBytes && r.upstream.hasPush() && !r.inbound.isCongested(r.now) {
		for _, n := range r.selectHedges(id, g, holder) {
			r.sendPull(n, id, g)
			timeout = min(timeout, r.getRetryTimeout(n))
		}
	}
	g.pulledAt, g.retryAt = r.now, r.now+timeout+backoff
	g.attemptCount++
	g.lastHolder, holder.pulledAt = holder, r.now
	// A peer that is sending responses keeps the pulls for the other gaps.
	if n := r.latestHolder; n == nil ||
		!r.isSlowHolder(holder) && r.now-n.pulledShardAt > r.getRetryTimeout(n)+maxPacedShardInterval {
		r.latestHolder = holder
	}
}

// isLatestHolderWorking reports whether the pull for g can go to the same peer as the previous pull.
// The responses of peers at different distances would lose their pace, and overflow a full link.
func (r *repairer) isLatestHolderWorking(id blockID, g *gap) bool {
	n := r.latestHolder
	if n == nil || !r.isUsable(n) {
		return false
	}
	// A voter has probably committed what another peer claims, although its own summary is older.
	isLikely := n.holdsBlock(id) || n.isVoter && g.attemptCount == 0
	isSingleLoss := g.attemptCount == 1 && n.answeredPullAt > g.pulledAt
	return isLikely && (n != g.lastHolder || g.progressAt > g.pulledAt || isSingleLoss)
}

// selectHolder returns a near neighbor that holds id. It returns avoided only if
// there is no other, and nil if there is none.
func (r *repairer) selectHolder(id blockID, g *gap, avoided *neighbor) *neighbor {
	holder, _ := r.neighbors.findLowestCost(func(n *neighbor) time.Duration {
		// A relay that has forwarded a shard of id has probably completed it by now. If
		// that guess has failed, its whole group may lack the block.
		isLikely := n.holdsBlock(id) || (n.hasPushed(id) && id.sequence >= n.summary.first)
		switch {
		case !r.isUsable(n) || !isLikely:
			return never
		case n == avoided:
			return never - 1
		case g.attemptCount > 0 && !n.holdsBlock(id):
			return never - 2
		case r.isPushSuspended && r.isSlowHolder(n):
			return r.estimateResponseTime(n) + computeRatePenalty(n.deliveryRate)
		case r.isPushSuspended && g.attemptCount > 1 && n.pulledAt > n.pulledShardAt+maxPacedBacklog:
			return r.estimateResponseTime(n) + computeRatePenalty(0) // It may answer probes, but no pulls.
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

func (r *repairer) sendPull(to *neighbor, id blockID, g *gap) {
	request := pull{id: id, loss: r.inbound.getLossRate()}
	if r.isPullPaced() && g.attemptCount > 0 {
		request.loss = min(request.loss+retryLoss, maxLossRate)
	}
	g.requestedBytes = max(r.gaps.recentBlockSize, maxShardSize)
	usable := slices.DeleteFunc(slices.Clone(g.assemblies), func(a *assembly) bool {
		return a.isExclusive && a.creator != to
	})
	if len(usable) > 0 {
		fullest := slices.MaxFunc(usable, func(a, b *assembly) int {
			return cmp.Compare(len(a.contributions), len(b.contributions))
		})
		g.addMissingRanges(&request, fullest)
	}
	if r.isPullPaced() {
		request.bytesPerSecond = r.getPullRate()
		g.requestedBytes = request.measureResponse(cmp.Or(request.blockSize, r.gaps.recentBlockSize, maxShardSize))
	}
	to.solicitedUntil = r.now + solicitationTimeout
	r.counters.PullsSent++
	payload := appendPull(make([]byte, 0, maxControlSize), &request)
	r.sendControl(to, payload)
	if r.isPullPaced() && to.pacesResponses {
		// A lost pull would leave the link idle, and delay every later block by a round trip through its queue.
		r.sendControl(to, payload)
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
