package gossip

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/hulvane/epilog/internal/base/bootclock"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/capacity"
)

// maintenanceInterval is the resolution of every timeout except those of repair and
// pacing, which have their own deadlines.
const maintenanceInterval = bootclock.MaxRefreshInterval

// starvationHoldTime bridges the moments in which a starved host runs without a pause.
const starvationHoldTime = time.Second

// CoreConfig configures a Core.
type CoreConfig struct {
	Self peer.Info
	// Applied is the position of the store at the start.
	Applied block.Position
	// OpenBlock parses and verifies a block from a peer. See NewBlockOpener.
	OpenBlock func(encoded []byte) (*block.Block, error)
	ProofKey  ProofKey
	Random    *rand.Rand
	// Secret makes the nonces of challenges unpredictable.
	Secret string
	// GetHardwareTime returns a reading of a clock that never runs over 0.1% fast, taken after the current
	// event and before its now. Only a voter calls it. If it is nil, now is that reading.
	GetHardwareTime func() time.Duration
	// UplinkBytesPerSecond paces shards and limits the number of children. Zero
	// selects a default for the role and address of Self.
	UplinkBytesPerSecond int64
	// MemoryLimit is that of the process in bytes, or zero if it is unknown.
	MemoryLimit int64
	// DisablePush leaves only anti-entropy. It saves the parity and adds seconds
	// of latency (journal/overlay.md); it exists to test anti-entropy alone.
	DisablePush bool
	// HasDiverged, which may be nil, reports whether the cluster's log is known to lack the local block at head.
	HasDiverged func(head block.Position) bool
	// Logger may be nil.
	Logger *slog.Logger
}

// NewBlockOpener returns a CoreConfig.OpenBlock that checks signatures with
// verifier.
func NewBlockOpener(verifier block.Verifier) func([]byte) (*block.Block, error) {
	return func(encoded []byte) (*block.Block, error) {
		parsed, err := block.ParseDetached(encoded)
		if err != nil {
			return nil, err
		}
		return parsed, parsed.Verify(verifier)
	}
}

// Core is the gossip state machine of one node. It performs no I/O, is
// deterministic, and is not safe for concurrent use. Each now parameter is a
// monotonic time, read after the event that it accompanies.
type Core struct {
	*environment
	gaps       *gapTable
	repairer   *repairer
	holders    *holderSelector
	stream     *pullStream
	jumper     *jumper
	upstream   *upstream
	downstream *downstream
	sender     *sender
	prober     *prober
	discovery  *discovery
	staleness  *stalenessTracker
	prover     *prover
	route      leaderRoute
	voter      voterState
	leaf       *leafMode
	suspension *pushSuspension
	// laterHeads holds, by name, the claims of replicas that exceed a leader's head.
	laterHeads map[string]block.Position

	maintenanceAt time.Duration
	// logRate is that of the latest maintenance.
	logRate    int
	linkStatus linkStatusMeter
	// hasDiverged is set once the divergence of the window has been reported.
	hasDiverged bool
	// mismatchAlarmAt is the earliest time of the next log line about a peer's hash.
	mismatchAlarmAt time.Duration
}

// NewCore returns a Core that knows no peer yet.
func NewCore(config CoreConfig, now time.Duration) *Core {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.UplinkBytesPerSecond <= 0 {
		config.UplinkBytesPerSecond = config.Self.GetDefaultUplink()
	}
	e := &environment{
		config: config, labels: hashLabels(config.Self), now: now,
		window:    newWindow(config.Applied, computeBufferSize(config.MemoryLimit)),
		neighbors: neighborTable{byName: map[string]*neighbor{}},
		inbound:   inboundEstimator{loss: initialLoss, sampledAt: now},
		uplink:    uplinkWindow{isDisabled: config.Self.Role == peer.Voter},
	}
	leaf := &leafMode{environment: e, spare: capacity.Spare{Recent: 1, Sustained: 1}}
	c := &Core{
		environment: e, leaf: leaf, upstream: newUpstream(e, leaf),
		gaps: &gapTable{environment: e, byID: map[blockID]*gap{}, repairAt: never},
		sender: &sender{
			environment: e, bytesPerSecond: getEgressRate(config.Self.Role, config.UplinkBytesPerSecond),
			busyUntil: minTime, backupsBusyUntil: minTime,
		},
		staleness: newStalenessTracker(e), route: leaderRoute{asOf: minTime}, maintenanceAt: now,
		laterHeads: map[string]block.Position{},
		voter:      voterState{isSource: config.Self.Role == peer.Voter, published: config.Applied},
	}
	c.stream = &pullStream{environment: e, gaps: c.gaps}
	c.holders = &holderSelector{environment: e, gaps: c.gaps, stream: c.stream}
	c.repairer = &repairer{environment: e, stream: c.stream, gaps: c.gaps, upstream: c.upstream, sender: c.sender}
	c.suspension = &pushSuspension{
		environment: e, stream: c.stream, gaps: c.gaps, upstream: c.upstream, endedAt: minTime,
	}
	c.jumper = &jumper{environment: e, gaps: c.gaps, progressAt: now, availableAt: now}
	c.downstream = &downstream{environment: e, sender: c.sender, leaf: leaf, depths: c.getDepths()}
	c.prober = &prober{
		environment: e, upstream: c.upstream, buildSummary: c.buildSummary, nextNonce: config.Random.Uint64()>>2 + 1,
	}
	c.prover = newProver(e, c.staleness, c.prober.nextNonce)
	c.discovery = &discovery{environment: e, upstream: c.upstream, prober: c.prober}
	c.SetPeers(nil)
	return c
}

// SetPeers replaces the candidates for links. A working link stays until a better one
// works. The Core retains peers, which the caller must not modify afterwards.
func (c *Core) SetPeers(peers []peer.Info) {
	c.topology = newTopology(&c.config.Self, peers)
	for _, n := range c.neighbors.all {
		n.member = c.topology.byName[n.name]
	}
}

// SetLeader records whether this voter leads.
func (c *Core) SetLeader(isLeader bool) { c.voter.isLeader = isLeader }

// SetPaused makes a replica leave the live log to catch-up, whose transfers cost much less for
// each byte. A paused replica has no parents, and only jumps to a peer's head every few seconds.
func (c *Core) SetPaused(isPaused bool) {
	if c.isPaused && !isPaused {
		c.jumper.noteProgress() // Another jump would leave those seconds to a new catch-up.
	}
	c.isPaused = isPaused && c.config.Self.Role != peer.Voter
}

// NoteSpare records the latest measurement of the host.
func (c *Core) NoteSpare(spare capacity.Spare) { c.leaf.spare = spare }

// Publish spreads a block that Raft has committed on this voter.
func (c *Core) Publish(now time.Duration, committed *block.Block) {
	c.now = now
	c.voter.published = selectNewer(c.voter.published, committed.Position())
	if c.window.isDiverged() && committed.Follows(c.window.head) && c.isChainSupported() {
		c.dropUnlinkedBlocks()
	}
	if c.window.isMissing(getBlockID(committed.Position())) {
		c.acceptBlock(committed.Detach(), nil)
		c.sender.flushShards()
	}
}

// Confirm starts the staleness chain on the leader: a majority has confirmed that
// position was the newest committed state at asOf.
func (c *Core) Confirm(now time.Duration, position block.Position, asOf time.Duration) {
	c.now = now
	c.staleness.addConfirmation(confirmation{position: position, asOf: min(asOf, now)})
	c.route.addConfirmation(netip.AddrPort{}, min(asOf, now))
}

// TakeDatagrams returns what the calls since the previous one have sent. The slice is
// valid until the next call of any other method.
func (c *Core) TakeDatagrams() []Datagram {
	taken := c.outbox
	c.outbox = c.outbox[:0]
	return taken
}

// NextDeadline returns when Tick is due. Any other method may change it.
func (c *Core) NextDeadline() time.Duration {
	return min(c.maintenanceAt, c.gaps.repairAt, c.sender.getDeadline())
}

// Tick runs the timers that are due.
func (c *Core) Tick(now time.Duration) {
	c.now = now
	if now >= c.maintenanceAt {
		if pause := now - c.maintenanceAt; pause > silenceTimeout/2 {
			c.extendTimeouts(pause)
		}
		c.linkStatus.update((now - c.maintenanceAt + maintenanceInterval).Seconds())
		c.maintenanceAt = now + maintenanceInterval
		c.inbound.update(now)
		c.logRate = c.window.measureLogRate(now)
		c.neighbors.expire(now)
		if c.config.Self.Role == peer.Voter {
			c.window.releaseOverdueBlocks(now - raftLagTimeout)
			c.voter.update(now, c.window.received)
		} else {
			c.suspension.update()
			c.holders.update()
		}
		c.maintainLinks()
		c.considerJump()
		c.pullLaterHead()
		c.gaps.updateOpenRate()
		c.gaps.expireGaps()
		c.repairer.expireParkedPulls()
		c.sender.dropBlockedShards()
		c.window.trim(now - c.sender.pushes.getBacklog(now))
		c.prover.maintainChallenges()
		c.staleness.updateFreshness()
	}
	if now >= c.gaps.repairAt {
		c.repairer.requestRepairs(c.jumper.target)
	}
	c.sender.flushShards()
	c.prober.probeUplink()
}

// extendTimeouts keeps a pause of this process from counting as silence of its peers. A timeout
// that restarted instead would never expire on a host that pauses all the time.
func (c *Core) extendTimeouts(pause time.Duration) {
	extend := func(startedAt *time.Duration) { *startedAt = min(*startedAt+pause, c.now) }
	extend(&c.jumper.progressAt)
	extend(&c.inbound.shardAt)
	extend(&c.inbound.busySince)
	c.starvedUntil = c.now + starvationHoldTime
	// The answers to its pulls may wait in the socket.
	c.repairer.earliestPullAt = c.now + minRepairDelay
	for _, n := range c.neighbors.all {
		extend(&n.unansweredSince)
	}
	for stripe := range c.upstream.sources {
		source := &c.upstream.sources[stripe]
		extend(&source.connectedAt)
		extend(&source.coveredAt)
		extend(&source.missedAt)
	}
}

func (c *Core) maintainLinks() {
	wasLeaf := c.leaf.isLeaf
	if c.topology.getGroupSize() > 1 || wasLeaf {
		c.leaf.maintain(c.isPushSuspended || max(c.window.getBacklog(c.now), c.inbound.queueingDelay) > maxBacklog,
			!c.hasDiverged && !c.isPaused && c.downstream.getCapacity() >= max(c.topology.getGroupSize(), stripeCount))
	}
	c.prober.retryProbes()
	c.upstream.maintain(upstreamInput{
		needsParents:  !c.config.DisablePush && !c.voter.isSource && !c.isPaused && !c.isPushSuspended,
		servedStripes: c.downstream.servedTo[audienceMesh],
	})
	c.downstream.maintain()
	c.serveLateChildren()
	// The peers would otherwise learn of a change only with the next periodic probe.
	affected := c.downstream.setDepths(c.getDepths())
	if c.leaf.isLeaf != wasLeaf {
		c.config.Logger.Info("changed the role in the gossip group", "is_leaf", c.leaf.isLeaf,
			"spare_cores", c.leaf.getSpare(), "is_short", c.leaf.isShort, "mesh_size", c.leaf.census.meshSize)
		affected = c.neighbors.filter(func(n *neighbor) bool { return c.isInGroup(n) || n.subscription.stripes != 0 })
	}
	for _, n := range affected {
		c.prober.sendProbe(n)
	}
	// Without parents, only these replies show new blocks, and the end of the last response.
	if n := c.stream.holder; n != nil && n.probedAt != c.now && !c.uplink.isQueued(c.now, n.probedAt) {
		c.prober.sendProbe(n)
	}
	c.prober.syncSubscriptions()
	c.discovery.sendProbes(c.voter.isLeader, c.staleness.newest.asOf)
}

// getDepths returns the depths at which this node offers the stripes.
func (c *Core) getDepths() stripeDepths {
	switch {
	case c.config.DisablePush || c.hasDiverged:
		return fillDepths(noDepth)
	case c.voter.isSource:
		return fillDepths(0)
	case c.config.Self.Role == peer.Voter:
		return fillDepths(noDepth)
	}
	return c.upstream.getDepths()
}

func (c *Core) buildSummary() summary {
	return summary{
		labels: c.labels, head: c.window.head, first: c.window.first, heldBeyond: c.window.getHeldBeyond(),
		depths: c.downstream.depths, sparePercent: uint8(100 * c.leaf.getSpare()), isLeaf: c.leaf.isLeaf,
		isLeader: c.voter.isLeader, logRate: c.logRate, hasDiverged: c.isHeadLost(),
	}
}

// NoteApplied records the position of the store's newest view.
func (c *Core) NoteApplied(now time.Duration, position block.Position) {
	c.now = now
	if position.Compare(c.window.applied) < 0 {
		// The store was replaced by an older state, for which no bound is known.
		c.staleness.appliedAsOf, c.staleness.isClaimApplied = minTime, false
	}
	c.window.applied = position
	if position.Compare(c.window.head) > 0 {
		c.restartWindow(position)
	}
	c.staleness.noteApplied(position)
}

// NextDelivery returns the next block for the store, or nil. It returns the same
// block until NoteDelivered or NoteApplied passes it. Blocks ascend, and are
// contiguous except after a jump.
func (c *Core) NextDelivery() *block.Block { return c.window.getNextDelivery() }

// NoteDelivered records that the consumer accepted a block of NextDelivery.
func (c *Core) NoteDelivered(delivered *block.Block) { c.window.delivered = delivered.Position() }

// NeedsHeadBlock reports whether the block at head is in the log only. Peers that
// are behind need it to jump while no leader commits; see SetHeadBlock.
func (c *Core) NeedsHeadBlock() (head block.Position, isNeeded bool) {
	return c.window.head, c.window.first > c.window.head.Sequence
}

// SetHeadBlock supplies the block that NeedsHeadBlock named.
func (c *Core) SetHeadBlock(stored *block.Block) {
	if head, isNeeded := c.NeedsHeadBlock(); isNeeded && stored.Position() == head {
		c.window.add(stored.Detach(), c.now, nil)
		c.window.first = stored.Sequence
	}
}

// KnownHead returns the position of the newest signed block that this node has received.
func (c *Core) KnownHead() block.Position { return c.window.highest }

// GetAvailableHead returns the newest position that a voter's signature proves, and that this node or a reachable peer
// holds. On a full link only the oldest missing blocks arrive, so KnownHead does not show how far the node is behind.
func (c *Core) GetAvailableHead() block.Position { return c.staleness.getAvailableHead() }

// Staleness returns an upper bound on how long ago the applied state was the
// newest committed state, or false if no bound is known.
func (c *Core) Staleness(now time.Duration) (time.Duration, bool) {
	return computeStaleness(now, c.staleness.appliedAsOf)
}

// IsCurrent reports whether staleness is known and the store has everything that
// the reachable peers had a moment ago.
func (c *Core) IsCurrent(now time.Duration) bool { return now < c.staleness.getCurrentUntil() }
