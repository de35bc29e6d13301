package gossip

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// A working parent is replaced only for a gain above replacementMargin, which is
	// looked for once in replacementInterval.
	replacementInterval = 200 * time.Millisecond
	replacementMargin   = 5 * time.Millisecond
	// maxBackupCount is the most stripes that a node also receives from a second voter. It
	// bounds the bytes that a replica of a small group receives twice.
	maxBackupCount = stripeCount / 8

	// A parent is probed when it has missed suspicionCount blocks in suspicionDelay.
	// It is avoided for avoidanceDuration when it has missed lagCount in lagTimeout.
	suspicionCount    = 3
	suspicionDelay    = 50 * time.Millisecond
	lagCount          = 8
	lagTimeout        = 400 * time.Millisecond
	avoidanceDuration = 10 * time.Second
)

// stripeSource is who pushes one stripe. Each neighbor may be nil.
type stripeSource struct {
	// pending replaces parent once it has granted the stripe. backup is a second voter:
	// a relay forwards whichever copy arrives first.
	parent, pending, backup *neighbor
	// connectedAt is when parent last had a path to a voter, and coveredAt when it was
	// also a predecessor.
	connectedAt, coveredAt time.Duration

	// lastPushed is the block of the latest shard from parent. Since missedAt, missCount
	// later blocks were completed without one. missCount is zero while parent is nil.
	lastPushed blockID
	missCount  int
	missedAt   time.Duration
}

// upstream chooses the parents. The prober sends its subscriptions.
type upstream struct {
	*environment
	leaf    *leafMode
	rank    uint64
	sources [stripeCount]stripeSource
	// isChanged is set when a neighbor's subscription may differ from the one last sent.
	isChanged     bool
	replacementAt time.Duration
	// voterGraftedAt is when a voter last became a parent.
	voterGraftedAt time.Duration

	// The inputs of the latest call of maintain.
	upstreamInput
}

type upstreamInput struct {
	needsParents bool
	// servedStripes is the stripes that have children in the mesh.
	servedStripes stripeSet
}

func newUpstream(e *environment, leaf *leafMode) *upstream {
	u := &upstream{environment: e, leaf: leaf, rank: xxhash.Sum64String(e.config.Self.Name)}
	u.restartTimeouts()
	return u
}

func (u *upstream) restartTimeouts() {
	for stripe := range u.sources {
		source := &u.sources[stripe]
		source.connectedAt, source.coveredAt, source.missCount = u.now, u.now, 0
	}
}

// getRequest returns the stripes that n pushes or has been asked to push.
func (u *upstream) getRequest(n *neighbor) (request stripeRequest) {
	for stripe := range u.sources {
		switch source := &u.sources[stripe]; n {
		case source.parent, source.pending:
			request.stripes |= 1 << stripe
		case source.backup:
			request.stripes |= 1 << stripe
			request.backups |= 1 << stripe
		}
	}
	return request
}

func (u *upstream) isConnected(stripe int) bool {
	parent := u.sources[stripe].parent
	// A feeder computes the shards of any stripe from the block.
	return parent != nil && (parent.summary.depths[stripe] < maxDepth || u.leaf.isFeeder(parent, stripe))
}

// hasPush reports whether enough stripes arrive to complete most blocks.
func (u *upstream) hasPush() bool {
	connectedCount := 0
	for stripe := range u.sources {
		if u.isConnected(stripe) {
			connectedCount++
		}
	}
	return connectedCount >= stripeCount*3/4
}

// getDepths returns the depths at which this node can offer the stripes.
func (u *upstream) getDepths() stripeDepths {
	depths := fillDepths(noDepth)
	for stripe := range u.sources {
		parent := u.sources[stripe].parent
		if u.isConnected(stripe) && u.getRelation(parent, stripe) != relationSuccessor {
			depths[stripe] = min(parent.summary.depths[stripe]+1, noDepth)
		}
	}
	return depths
}

// countVoterStripes returns how many stripes have a voter as their parent.
func (u *upstream) countVoterStripes() (count int) {
	for stripe := range u.sources {
		if parent := u.sources[stripe].parent; parent != nil && parent.isVoter {
			count++
		}
	}
	return count
}

func (u *upstream) maintain(input upstreamInput) {
	u.upstreamInput = input
	for _, n := range u.neighbors.all {
		if n.isParent() && (!u.needsParents || !u.isUsable(n)) {
			u.dropParent(n)
		}
	}
	if !u.needsParents {
		u.restartTimeouts()
		return
	}
	mayReplace := u.now >= u.replacementAt
	if mayReplace {
		u.replacementAt = u.now + replacementInterval
	}
	for stripe := range u.sources {
		u.checkParent(stripe)
		if u.sources[stripe].pending == nil && (mayReplace || u.leaf.isFed || !u.isConnected(stripe)) {
			u.selectParent(stripe)
			u.selectBackup(stripe)
		}
	}
}

func (u *upstream) checkParent(stripe int) {
	source := &u.sources[stripe]
	if !u.isConnected(stripe) {
		return
	}
	if source.missCount >= lagCount && u.now-source.missedAt > lagTimeout+u.getRetryTimeout(source.parent) {
		source.parent.avoidedUntil = u.now + avoidanceDuration
	}
	if u.now < source.parent.avoidedUntil {
		return
	}
	source.connectedAt = u.now
	if u.getRelation(source.parent, stripe) == relationPredecessor {
		source.coveredAt = u.now
	}
}

func (u *upstream) selectParent(stripe int) {
	source := &u.sources[stripe]
	if feeder := u.leaf.feeders[stripe%feederCount]; feeder != nil {
		// A former relay continues until its children have found the next one.
		isRelaying := u.isConnected(stripe) && u.servedStripes.contains(stripe) && !u.isInGroup(source.parent)
		switch {
		case source.parent == feeder || isRelaying:
		case u.leaf.isShort:
			// The stripe would otherwise arrive twice until the grant has passed this node's queues.
			source.parent, source.missCount, u.isChanged = feeder, 0, true
		default:
			source.pending, u.isChanged = feeder, true
		}
		return
	}
	if source.parent != nil && u.getCost(source.parent, stripe) == 0 {
		return
	}
	best, cost := u.findBestParent(stripe)
	if best != nil && (source.parent == nil || u.isCheaper(best, cost, source.parent, stripe)) {
		source.pending, u.isChanged = best, true
	}
}

func (u *upstream) selectBackup(stripe int) {
	source := &u.sources[stripe]
	var best *neighbor
	if source.parent != nil && source.parent.isVoter && u.countVoterStripes() <= maxBackupCount {
		var cost time.Duration
		best, cost = u.findBestBackup(stripe)
		if source.backup != nil && (best == nil || !u.isCheaper(best, cost, source.backup, stripe)) {
			return
		}
	}
	u.isChanged = u.isChanged || best != source.backup
	source.backup = best
}

// isCheaper reports whether candidate, at cost, should replace current.
func (u *upstream) isCheaper(candidate *neighbor, cost time.Duration, current *neighbor, stripe int) bool {
	margin := replacementMargin
	if u.getRelation(candidate, stripe) != relationPredecessor {
		// The cost is measured, and noise must not move links.
		margin += min(u.inbound.queueingDelay, lagTimeout)
	}
	return cost+margin < u.getCost(current, stripe)
}

// handleGrant applies the answer of from to the current subscription.
func (u *upstream) handleGrant(from *neighbor, granted stripeSet) {
	for stripe := range u.sources {
		source, isGranted := &u.sources[stripe], granted.contains(stripe)
		previous := *source
		if !isGranted && u.leaf.isFeeder(from, stripe) && from.requested.stripes.contains(stripe) {
			from.avoidedUntil = u.now + avoidanceDuration
		}
		switch {
		case source.pending == from && isGranted:
			source.parent, source.pending, source.missCount = from, nil, 0
			u.counters.Grafts++
			if from.isVoter {
				u.voterGraftedAt = u.now
			}
		case source.pending == from:
			source.pending = nil
			if from.offered.contains(stripe) {
				// A peer that refuses what it offers must not stay the best candidate.
				from.avoidedUntil = u.now + avoidanceDuration
			}
		case source.parent == from && !isGranted:
			source.parent, source.missCount = source.backup, 0
			u.counters.ParentsLost++
		}
		if source.backup == source.parent || (source.backup == from && !isGranted) {
			source.backup = nil
		}
		if source.pending == source.parent {
			source.pending = nil
		}
		u.isChanged = u.isChanged || *source != previous
	}
}

func (u *upstream) dropParent(n *neighbor) {
	n.offered = 0
	u.handleGrant(n, 0)
}

// notePushedShard measures the parent from. It reports whether from is a source of the
// shard's stripe.
func (u *upstream) notePushedShard(from *neighbor, s *shard) (isSource bool) {
	source := &u.sources[s.getStripe()]
	isPlausible := s.id.history == u.window.highest.History && s.id.sequence <= u.window.highest.Sequence+maxRepairSpan
	if source.parent == from && isPlausible {
		source.lastPushed, source.missCount = s.id, 0
		u.inbound.countReceivedShard(s)
	}
	if from.lastPushed != s.id {
		from.lastPushed = s.id
		u.measureLateness(from, s.id)
	}
	return source.parent == from || source.pending == from || source.backup == from
}

func (u *upstream) measureLateness(parent *neighbor, id blockID) {
	if u.inbound.isBursting(u.now) {
		// The parents with the most children are late now, but not worse.
		return
	}
	var sample time.Duration
	if held, isHeld := u.window.getBlock(id); isHeld {
		sample = u.now - held.addedAt
	} else if !u.window.isMissing(id) {
		sample = lagTimeout
	}
	parent.lateness += (min(sample, lagTimeout) - parent.lateness) / 64
}

// getExpectedStripes returns the stripes that have a parent and one of the shards of a segment
// that every subscription includes, and the number of these shards.
func (u *upstream) getExpectedStripes(id blockID, blockSize, segment int) (expected stripeSet, shardCount int) {
	for index := range countMinShards(locateSegment(blockSize, segment).getDataCount()) {
		if stripe := getStripe(id, segment, index); u.sources[stripe].parent != nil {
			expected |= 1 << stripe
			shardCount++
		}
	}
	return expected, shardCount
}

// expectSegment records, for the loss estimate, that the parents are pushing the segment of s.
func (u *upstream) expectSegment(s *shard) {
	_, shardCount := u.getExpectedStripes(s.id, s.blockSize, s.segment)
	u.inbound.expectedCount += shardCount
}

// noteCompletedBlock finds the parents that have not pushed their shards of completed. A
// block that needed a pull says nothing about one relay, since all may have lacked it. It
// does count against a feeder, without whose half every block needs a pull.
func (u *upstream) noteCompletedBlock(completed *block.Block, wasPushed bool) {
	id := getBlockID(completed.Position())
	expected, _ := u.getExpectedStripes(id, len(completed.Bytes()), 0)
	for stripe := range u.sources {
		source := &u.sources[stripe]
		isMissed := source.lastPushed.history != id.history || source.lastPushed.sequence < id.sequence
		if expected.contains(stripe) && isMissed &&
			(wasPushed || source.parent.isVoter || u.leaf.isFeeder(source.parent, stripe)) {
			if source.missCount == 0 {
				source.missedAt = u.now
			}
			source.missCount++
		}
	}
}

// listSuspects returns the parents that have recently stopped pushing.
func (u *upstream) listSuspects() (suspects []*neighbor) {
	for stripe := range u.sources {
		source := &u.sources[stripe]
		if source.missCount >= suspicionCount && u.now-max(source.missedAt, source.parent.heardAt) > suspicionDelay {
			suspects = append(suspects, source.parent)
		}
	}
	return suspects
}

func (u *upstream) isPending(n *neighbor) bool {
	return slices.ContainsFunc(u.sources[:], func(source stripeSource) bool { return source.pending == n })
}
