package gossip

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
)

// banDuration is how long a peer that sent wrong data is not used as a source.
const banDuration = 30 * time.Second

// maxPushedSpan is how far below the newest block a relay still pushes a completed one.
const maxPushedSpan = 8

var errWrongShard = errors.New("shard differs from the verified block")

// HandleDatagram is AddDatagram and FinishBatch.
func (c *Core) HandleDatagram(now time.Duration, from peer.Info, payload []byte) {
	c.AddDatagram(now, from, payload)
	c.FinishBatch(now)
}

// AddDatagram processes a datagram from the peer with the authenticated Name, Role and Address of from.
// It does not retain payload. Call FinishBatch after the datagrams that arrived together.
func (c *Core) AddDatagram(now time.Duration, from peer.Info, payload []byte) {
	c.now = now
	c.counters.DatagramsReceived++
	c.counters.BytesReceived += uint64(len(payload))
	if from.Name == c.config.Self.Name {
		return
	}
	source := c.getNeighbor(from)
	source.address, source.isVoter = from.Address, from.Role == peer.Voter
	source.heardAt, source.isUnreachable = now, false
	if err := c.dispatchMessage(source, payload); err != nil {
		c.counters.MalformedDatagrams++
		c.config.Logger.Debug("dropped a gossip datagram", "peer", from.Name, "error", err)
	}
}

// FinishBatch forwards the shards that AddDatagram has queued. Those for one child are consecutive, so
// they leave in one system call and wake the child once.
func (c *Core) FinishBatch(now time.Duration) {
	c.now = now
	c.sender.flushShards()
	c.prober.syncSubscriptions()
	c.prober.probeUplink()
}

func (c *Core) dispatchMessage(from *neighbor, payload []byte) error {
	reader := wire.NewReader(payload)
	switch kind := messageKind(reader.Byte()); kind {
	case kindPushedShard, kindPulledShard:
		if message := readShard(reader, kind); reader.Finish() == nil {
			c.handleShard(from, &message, payload)
		}
	case kindProbe:
		if message := readProbe(reader); reader.Err() == nil {
			c.handleProbe(from, &message)
		}
	case kindReply:
		if message := readReply(reader); reader.Err() == nil {
			c.handleReply(from, &message)
		}
	case kindPull:
		if message := readPull(reader); reader.Err() == nil {
			c.repairer.handlePull(from, message)
		}
	case kindChallenge:
		if message := readChallenge(reader); reader.Err() == nil {
			c.prover.handleChallenge(from, message)
		}
	case kindChallengeResponse:
		if message := readChallengeResponse(reader); reader.Err() == nil {
			c.prover.handleResponse(from, &message)
		}
	default:
		reader.Failf("message type %#x is not in protocol version %d", byte(kind), protocolVersion)
	}
	return reader.Err()
}

func (c *Core) handleProbe(from *neighbor, message *probe) {
	c.handleSummary(from, &message.summary)
	offered := c.downstream.updateSubscription(from, message)
	if c.isReplyQueued(from, message.subscription.stripeRequest) || !c.uplink.admitReply(c.now) {
		return
	}
	from.repliedAt, from.repliedRequest = c.now, message.subscription.stripeRequest
	c.sendReply(from, message.nonce, offered)
}

func (c *Core) sendReply(to *neighbor, nonce uint64, offered stripeSet) {
	response := reply{
		nonce: nonce, summary: c.buildSummary(), granted: to.subscription.stripes, offered: offered,
		canFeed:        c.leaf.canFeed(c.downstream.countServedStripes(to), c.downstream.getCapacity()),
		pacesResponses: true,
	}
	if newest := c.staleness.newest; newest.asOf != minTime {
		response.confirmed, response.confirmedAge = newest.position, bootclock.AddDriftMargin(c.now-newest.asOf)
		response.proof, response.hardwareTime = c.prover.getNewestProof(), c.prover.getHardwareTime()
	}
	c.sendControl(to, appendReply(make([]byte, 0, maxControlSize), &response))
}

// isReplyQueued reports whether a reply to the same request probably still waits in the queue of the
// uplink. The children repeat their probes meanwhile, and a reply to each would keep that queue full.
func (c *Core) isReplyQueued(to *neighbor, request stripeRequest) bool {
	return request == to.repliedRequest && c.uplink.isQueued(c.now, to.repliedAt)
}

func (c *Core) handleReply(from *neighbor, message *reply) {
	if message.nonce == unsolicitedNonce {
		c.handleUnsolicitedReply(from, message)
		return
	}
	sentAt, isMatched := c.prober.matchReply(from, message.nonce)
	if !isMatched {
		return
	}
	c.handleSummary(from, &message.summary)
	c.stream.noteReply(from, sentAt)
	from.pacesResponses = message.pacesResponses
	if message.confirmed.History != 0 && c.isUsable(from) {
		// The peer measured the age after sentAt, so this time is not too late.
		claim := confirmation{position: message.confirmed, asOf: sentAt - message.confirmedAge, proof: message.proof}
		c.prover.handleClaim(from, claim, sentAt, message.hardwareTime)
		c.staleness.noteClaim(claim.position)
		c.route.addConfirmation(from.address, claim.asOf)
	}
	if message.nonce >= from.requestNonce {
		from.unansweredCount = 0
		from.offered, from.canFeed, from.offerAt = message.offered, message.canFeed, c.now
		c.upstream.handleGrant(from, message.granted)
	}
}

// handleSummary is the anti-entropy step: it schedules pulls for what from holds.
func (c *Core) handleSummary(from *neighbor, received *summary) {
	from.summary, from.summaryAt = *received, c.now
	from.summary.isLeader = received.isLeader && from.isVoter
	c.linkStatus.noteSummary(from)
	c.noteClaimedHead(from)
	c.noteDispute(from)
	if c.window.contradicts(received.head) {
		c.reportMismatch(from)
	}
	if c.isOverruled(from) {
		from.summaryAt = minTime
	}
	if !c.isUsable(from) || received.first > c.window.head.Sequence+maxRepairSpan {
		return
	}
	delay := claimDelay
	if !c.upstream.hasPush() && !c.voter.isSource {
		delay = 0
	}
	c.gaps.openGapsThrough(received.head, delay)
}

func (c *Core) reportMismatch(from *neighbor) {
	c.counters.HashMismatches++
	from.summaryAt = minTime
	if head := from.summary.head; c.now >= c.mismatchAlarmAt {
		c.mismatchAlarmAt = c.now + banDuration
		c.config.Logger.Error("a gossip peer has another block at the same position",
			"peer", from.name, "history", head.History, "sequence", head.Sequence, "peer_hash", head.Hash)
	}
}

// handleShard processes s, of which payload is the datagram.
func (c *Core) handleShard(from *neighbor, s *shard, payload []byte) {
	if c.now > from.solicitedUntil || c.now < from.bannedUntil {
		return
	}
	c.inbound.countArrivedShard(c.now, len(s.data))
	c.stream.noteShard(from, s)
	isFromParent := s.kind == kindPushedShard && c.upstream.notePushedShard(from, s)
	if !c.window.isMissing(s.id) || (c.window.isDiverged() && s.id.history == c.window.head.History) {
		return
	}
	g, a := c.gaps.findAssembly(from, s)
	if a == nil {
		return
	}
	if isFromParent {
		if a.segments[s.segment] == nil {
			c.upstream.expectSegment(s)
		}
		c.downstream.relayShard(s, payload, &g.relayed)
	}
	if !a.addShard(from, s) {
		return
	}
	g.progressAt = c.now
	c.counters.ShardsAdded++
	c.linkStatus.neededBytes += len(s.data)
	if 2*len(a.contributions)*len(s.data) > a.blockSize || a.incompleteCount == 0 {
		g.halfAt = min(g.halfAt, c.now)
		c.gaps.openGap(s.id, c.inbound.getRepairDelay())
	}
	if s.kind == kindPushedShard {
		g.pushedAt = c.now
	}
	if a.incompleteCount == 0 {
		c.completeAssembly(s.id, g, a)
	}
}

func (c *Core) completeAssembly(id blockID, g *gap, complete *assembly) {
	opened, err := c.config.OpenBlock(complete.joinSegments())
	if err == nil && getBlockID(opened.Position()) != id {
		err = fmt.Errorf("block %d of history %d was sent as block %d of history %d", opened.Sequence, opened.History,
			id.sequence, id.history)
	}
	if err != nil {
		c.rejectAssembly(g, complete, err)
		return
	}
	for _, other := range g.listAssemblies() {
		if other != complete {
			for _, sender := range other.findWrongSenders(opened.Bytes()) {
				c.banNeighbor(sender, errWrongShard)
			}
		}
	}
	c.counters.BlocksReceived++
	c.counters.BlockBytesReceived += uint64(complete.blockSize)
	if g.pushedAt != c.now {
		c.counters.BlocksRepaired++
	} else if len(complete.segments) == 1 {
		c.inbound.assemblyTime.addSample(c.now - g.halfAt)
	}
	c.inbound.meanBlockSize += (complete.blockSize - c.inbound.meanBlockSize) / 128
	c.window.received = selectNewer(c.window.received, opened.Position())
	c.upstream.noteCompletedBlock(opened, g.pushedAt == c.now)
	// A peer that has only relayed the block has not checked that it follows its own log.
	holder := complete.creator
	if holder.summary.head.Compare(opened.Position()) < 0 {
		holder = nil
	}
	c.acceptBlock(opened, holder)
}

// rejectAssembly discards an assembly that failed verification. The block is pulled again at once,
// unless that would probably bring the same bytes: honest peers hold blocks whose signer is no longer trusted.
func (c *Core) rejectAssembly(g *gap, rejected *assembly, cause error) {
	c.counters.InvalidBlocks++
	g.assemblies = slices.DeleteFunc(g.assemblies, func(a *assembly) bool { return a == rejected })
	isUntrusted := errors.Is(cause, block.ErrUntrustedSigner)
	if !isUntrusted || g.rejected == nil {
		g.retryAt, c.gaps.repairAt = c.now, c.now
	}
	if rejected.hasOneSender() && !isUntrusted {
		c.banNeighbor(rejected.creator, cause)
	} else if g.rejected == nil {
		g.rejected = rejected
		return
	}
	c.gaps.releaseAssembly(rejected)
}

func (c *Core) banNeighbor(n *neighbor, cause error) {
	if c.now >= n.bannedUntil {
		c.counters.PeersBanned++
		c.config.Logger.Warn("ignoring a gossip peer that sent wrong data", "peer", n.name, "duration", banDuration,
			"error", cause)
	}
	n.bannedUntil = c.now + banDuration
	c.upstream.dropParent(n)
}

// acceptBlock stores and forwards a verified block that was missing. holder is as in heldBlock.
func (c *Core) acceptBlock(accepted *block.Block, holder *neighbor) {
	if accepted.History > c.window.head.History {
		c.jumpTo(accepted)
	}
	id := getBlockID(accepted.Position())
	var relayed shardSet
	isPulled := false
	if g := c.gaps.byID[id]; g != nil {
		relayed, isPulled = g.relayed, holder != nil && g.pushedAt == minTime
	}
	c.gaps.closeGap(id)
	c.window.add(accepted, c.now, holder)
	if c.mayPassOn(accepted, isPulled) {
		// The children have long since pulled a block that so many have overtaken.
		if c.voter.isSource || c.window.highest.Sequence-id.sequence < maxPushedSpan {
			c.downstream.pushBlock(accepted, relayed)
		}
		c.repairer.answerParkedPulls(accepted)
	}
	c.advanceHead()
	c.gaps.openGapsThrough(accepted.Position(), c.inbound.getRepairDelay())
	if c.window.isFull() {
		c.window.trim(c.now)
		c.considerJump()
	}
}

func (c *Core) advanceHead() {
	previous := c.window.head
	c.window.advanceHead()
	if c.window.head != previous {
		c.jumper.noteProgress()
	}
	c.staleness.verifyConfirmations()
	isDiverged := c.window.isDiverged()
	if isDiverged && !c.hasDiverged {
		c.counters.HashMismatches++
		c.config.Logger.Error("the next signed block does not follow the local log; the leader decides which is wrong",
			"history", c.window.head.History, "sequence", c.window.head.Sequence, "hash", c.window.head.Hash)
	}
	c.hasDiverged = isDiverged
}

func (c *Core) considerJump() {
	if first := c.jumper.findJump(); first != nil && !c.keepsSupportedChain(first) {
		c.jumpTo(first)
	}
}

// jumpTo makes first the next block after the head.
func (c *Core) jumpTo(first *block.Block) {
	c.counters.Jumps++
	if !c.isPaused {
		c.config.Logger.Info("joining the live log", "history", first.History, "sequence", first.Sequence,
			"previous_history", c.window.head.History, "previous_sequence", c.window.head.Sequence)
	}
	c.restartWindow(first.Previous())
}

func (c *Core) restartWindow(head block.Position) {
	c.window.restartAt(head)
	c.jumper.noteProgress()
	c.advanceHead()
	c.gaps.expireGaps()
}
