// Package gossip spreads committed blocks from the voters to every replica, and
// bounds each node's staleness. Parents push stripes of erasure-coded shards,
// and anti-entropy pulls what is still missing. docs/design/gossip.md describes the
// protocol.
package gossip

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// maintenanceInterval is the resolution of every timeout except those of
	// repair and pacing, which have their own deadlines.
	maintenanceInterval = 50 * time.Millisecond
	// tickLatenessWindow is the number of ticks over which lateness is averaged.
	tickLatenessWindow = 16

	// never and longAgo are times with room for arithmetic.
	never   = time.Duration(math.MaxInt64 / 4)
	longAgo = -never
)

// CoreConfig configures a Core.
type CoreConfig struct {
	Self peer.Info
	// Applied is the position of the store at the start.
	Applied block.Position
	// OpenBlock parses and verifies a block from a peer. See NewBlockOpener.
	OpenBlock func(encoded []byte) (*block.Block, error)
	// Send transmits datagrams. It must neither retain them nor call the Core.
	Send   func(to netip.AddrPort, payloads ...[]byte)
	Random *rand.Rand
	// UplinkBytesPerSecond paces shards and limits the number of children. Zero
	// selects a default for the role and address of Self.
	UplinkBytesPerSecond int64
	// DisablePush leaves only anti-entropy. It saves the parity and adds seconds
	// of latency (journal/overlay.md); it exists to test anti-entropy alone.
	DisablePush bool
	// Logger may be nil.
	Logger *slog.Logger
}

// NewBlockOpener returns a CoreConfig.OpenBlock that checks signatures with
// verifier.
func NewBlockOpener(verifier block.Verifier) func([]byte) (*block.Block, error) {
	return func(encoded []byte) (*block.Block, error) {
		parsed, err := block.Parse(encoded)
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
	config CoreConfig
	labels labels
	rank   uint64
	now    time.Duration

	window     window
	gaps       gapTable
	candidates candidateList
	neighbors  neighborTable
	probes     prober
	upstream   upstream
	children   []*neighbor
	sender     sender
	inbound    inboundEstimator
	staleness  stalenessTracker
	voter      voterState
	jump       jumpState

	maintenanceAt time.Duration
	// tickLateness is the moving mean of how late maintenance runs.
	tickLateness time.Duration
	counters     Counters
	// controlBuffer is reused for every message other than a shard.
	controlBuffer []byte
}

// NewCore returns a Core that knows no peer yet.
func NewCore(config CoreConfig, now time.Duration) *Core {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.UplinkBytesPerSecond <= 0 {
		config.UplinkBytesPerSecond = config.Self.GetDefaultUplink()
	}
	return &Core{
		config: config, labels: hashLabels(config.Self), rank: computeRank(config.Self.Name), now: now,
		window:    newWindow(config.Applied),
		gaps:      gapTable{byID: map[blockID]*gap{}, repairAt: never},
		neighbors: neighborTable{byName: map[string]*neighbor{}},
		probes:    prober{nextNonce: config.Random.Uint64()>>2 + 1},
		upstream:  upstream{delay: unknownDelay, coveredAt: now},
		sender: sender{
			bytesPerSecond: getEgressRate(config.Self.Role, config.UplinkBytesPerSecond), busyUntil: longAgo,
		},
		inbound:       inboundEstimator{loss: initialLoss, sampledAt: now},
		staleness:     newStalenessTracker(),
		voter:         voterState{isSource: config.Self.Role == peer.Voter, published: config.Applied},
		jump:          jumpState{progressAt: now, availableAt: now},
		maintenanceAt: now,
	}
}

// HandleDatagram processes a datagram from the peer with the authenticated Name,
// Role and Address of from. It does not retain payload.
func (c *Core) HandleDatagram(now time.Duration, from peer.Info, payload []byte) {
	c.now = now
	c.counters.DatagramsReceived++
	c.counters.BytesReceived += uint64(len(payload))
	if from.Name == c.config.Self.Name {
		return
	}
	source := c.getNeighbor(from)
	source.address, source.isVoter = from.Address, from.Role == peer.Voter
	source.heardAt, source.isUnreachable = now, false
	if err := c.dispatchMessage(source, wire.NewReader(payload)); err != nil {
		c.counters.MalformedDatagrams++
		c.config.Logger.Debug("dropped a gossip datagram", "peer", from.Name, "error", err)
	}
	c.flushShards()
}

func (c *Core) dispatchMessage(from *neighbor, reader *wire.Reader) error {
	switch kind := messageKind(reader.Byte()); kind {
	case kindPushedShard, kindPulledShard:
		if message := readShard(reader, kind); reader.Finish() == nil {
			c.handleShard(from, &message)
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
			c.handlePull(from, message)
		}
	case kindPrune:
		c.handlePrune(from)
	default:
		reader.Failf("message type %#x is not in protocol version %d", byte(kind), protocolVersion)
	}
	return reader.Err()
}

// NextDeadline returns when Tick is due. Any other method may change it.
func (c *Core) NextDeadline() time.Duration {
	return min(c.maintenanceAt, c.gaps.repairAt, c.sender.getDeadline())
}

// Tick runs the timers that are due.
func (c *Core) Tick(now time.Duration) {
	c.now = now
	if now >= c.maintenanceAt {
		if now-c.maintenanceAt > silenceTimeout/2 {
			c.restartTimeouts()
		}
		c.tickLateness += (min(now-c.maintenanceAt, lagTimeout) - c.tickLateness) / tickLatenessWindow
		c.maintenanceAt = now + maintenanceInterval
		c.inbound.update(now)
		c.expireNeighbors()
		c.maintainVoter()
		c.maintainParents()
		c.maintainChildren()
		c.sendProbes()
		c.considerJump()
		c.expireGaps()
		c.window.trim(now - c.sender.getPushBacklog(now))
		c.updateCurrency()
	}
	if now >= c.gaps.repairAt {
		c.requestRepairs()
	}
	c.flushShards()
}

// restartTimeouts runs after this process was paused, so that its own silence is
// not attributed to its peers.
func (c *Core) restartTimeouts() {
	c.upstream.coveredAt, c.jump.progressAt = c.now, c.now
	for _, n := range c.neighbors.all {
		n.unansweredCount = 0
	}
}

// getStarvation returns how late this process runs, without the effect of a
// single pause.
func (c *Core) getStarvation() time.Duration {
	return max(0, c.tickLateness-lagTimeout/tickLatenessWindow)
}

// NoteApplied records the position of the store's newest view.
func (c *Core) NoteApplied(now time.Duration, position block.Position) {
	c.now = now
	if position.Compare(c.window.applied) < 0 {
		// The store was replaced by an older state, for which no bound is known.
		c.staleness.appliedAsOf = longAgo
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
		c.window.add(stored, c.now)
		c.window.first = stored.Sequence
	}
}

// KnownHead returns the newest position that a voter's signature proves.
func (c *Core) KnownHead() block.Position { return c.window.highest }

// sendControl sends a message that was appended to c.controlBuffer[:0].
func (c *Core) sendControl(to *neighbor, payload []byte) {
	c.controlBuffer = payload
	c.counters.ControlDatagramsSent++
	c.counters.DatagramsSent++
	c.counters.BytesSent += uint64(len(payload))
	c.config.Send(to.address, payload)
}
