// Package consensus makes the voters agree on one sequence of blocks with Raft,
// and keeps a voter with an empty, damaged or old disk from voting. Core holds
// every decision and performs no I/O; Runner connects it to sockets and disks.
package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/wire"
)

// TickInterval is how often to call Core.Tick. No commit waits for a tick.
const TickInterval = 10 * time.Millisecond

var (
	// ErrNotLeader reports a request that certainly had no effect, because this
	// voter does not lead.
	ErrNotLeader = errors.New("this voter is not the leader")
	// ErrInvalidChange reports a member change or transfer that was refused.
	ErrInvalidChange = errors.New("invalid member change")
	// ErrChangePending reports that an earlier member change is uncommitted.
	ErrChangePending = errors.New("another member change is in progress")
	// ErrOutcomeUnknown reports a member change or transfer that may still complete.
	ErrOutcomeUnknown = errors.New("the outcome of the member change is unknown")
)

// CoreConfig configures a Core.
type CoreConfig struct {
	Name string
	// InitialMembers are the founding voters, or for a voter that is added later
	// the voters to contact. Only Name, Address and Region are used.
	InitialMembers  []Member
	PreferredRegion string
	// RetainedEntryCount is how many applied entries compaction leaves for
	// lagging followers. 0 selects the default.
	RetainedEntryCount int
	// Rand must be seeded differently at each start: new Raft IDs come from it.
	Rand *rand.Rand
	// Logger may be nil.
	Logger *slog.Logger
}

// StoreState describes the local store.
type StoreState struct {
	// Head is the applied position and Durable the result of the last Sync.
	Head, Durable block.Position
	// Failing is set while the store cannot apply the next committed block.
	Failing bool
}

// Message is a payload for the Core of the voter called To.
type Message struct {
	To      string
	Payload []byte
	// Datagram marks a message that Core repeats by itself, and that must not
	// wait behind log entries. Any message may be lost, duplicated or reordered.
	Datagram bool
}

// Event is one notification. Exactly one field is set.
type Event struct {
	// Committed is the next block to publish and to apply to the store.
	Committed    *block.Block
	Leadership   *Leadership
	Confirmation *Confirmation
}

// Leadership starts or ends the period in which Propose accepts blocks. A term
// has at most one such period.
type Leadership struct {
	Term    uint64
	Leading bool
}

// Confirmation states that nothing beyond Position was committed at time AsOf.
// It answers every RequestRead that returned Round or less.
type Confirmation struct {
	Round    uint64
	Position block.Position
	AsOf     time.Duration
}

// Effects is the work that a Core asks of its caller. Each list is ordered.
type Effects struct {
	Messages []Message
	// Writes must be made durable in order, then reported with CompleteWrites.
	Writes []Write
	Events []Event
	// SyncStore asks for a sync of the store, followed by ReportStore.
	SyncStore bool
}

// Status is a voter's view of the cluster.
type Status struct {
	Term uint64
	// Leader is the zero Member if no leader is known.
	Leader Member
	// IsLeader reports whether Propose accepts blocks.
	IsLeader bool
	Members  []Member
	// Recovering reports that this node does not vote, and Reason says why.
	Recovering bool
	Reason     string
}

// Stats holds a voter's counters and gauges.
type Stats struct {
	// Elections counts this voter's candidacies that passed the pre-vote, and
	// LeaderChanges the terms in which it saw a leader.
	Elections, LeaderChanges        uint64
	ProposedBlocks, CommittedBlocks uint64
	MarkersInstalled, Recoveries    uint64
	RejectedMessages                uint64
	Term, CommitIndex               uint64
	RetainedEntries, RetainedBytes  int
	// DiskWrites counts group commits, which took DiskWriteTime in total. Only a
	// Runner sets these three.
	DiskWrites, DiskErrors uint64
	DiskWriteTime          time.Duration
}

// Core is the state machine of one voter. After any calls that pass input, call
// TakeEffects. It is deterministic and not safe for concurrent use.
type Core struct {
	config  CoreConfig
	logger  *slog.Logger
	now     time.Duration
	effects Effects
	stats   Stats
	store   StoreState
	// startHead is the store's position at the start. Blocks up to it are not
	// reported as committed again.
	startHead block.Position

	recovery recoveryState
	probes   probeState
	election electionState
	// newest is the newest Configuration applied here or reported by a peer.
	newest Configuration
	// pendingWrites are the Writes that CompleteWrites has not reported yet.
	pendingWrites []pendingWrite
	// readRound is the number of the last ReadIndex round that was started.
	readRound  uint64
	isStopping bool

	// log is nil unless the phase is phaseVerifying or phaseActive.
	log *raftLog
	// leader is nil unless Raft is in the leader state.
	leader *leaderState
}

// NewCore returns the Core of a voter that starts at time now with the given
// disk, and with a store that is durable at head.
func NewCore(config CoreConfig, disk DiskState, head block.Position, now time.Duration) (*Core, error) {
	config.InitialMembers = assignInitialIDs(config.InitialMembers)
	if err := validateMembers(config.InitialMembers); err != nil {
		return nil, fmt.Errorf("invalid InitialMembers: %w", err)
	}
	config.RetainedEntryCount = cmp.Or(config.RetainedEntryCount, defaultRetainedEntryCount)
	c := &Core{
		config: config, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), now: now,
		store: StoreState{Head: head, Durable: head}, startHead: head,
		newest:   Configuration{Members: config.InitialMembers},
		recovery: recoveryState{startedAt: now},
		probes:   probeState{nonce: config.Rand.Uint64(), nextAt: now, peers: map[string]*peerState{}},
		election: electionState{lastTickAt: now},
	}
	c.inspectDisk(disk)
	return c, nil
}

// Tick runs the timers.
func (c *Core) Tick(now time.Duration) {
	c.now = now
	c.measureSchedulingDelay()
	c.sendProbes()
	c.advanceRecovery()
	if c.recovery.phase != phaseActive {
		return
	}
	if c.leader != nil {
		c.tickLeader()
	} else {
		c.tickElection()
	}
	c.requestStoreSync()
}

// Receive handles a payload from the authenticated voter called from, and does
// not retain it. An error means that the payload was rejected.
func (c *Core) Receive(now time.Duration, from string, payload []byte) error {
	c.now = now
	var err error
	reader := wire.NewReader(payload)
	switch kind := reader.Byte(); {
	case from == c.config.Name:
		err = errors.New("the sender has this voter's name")
	case kind == kindRaft:
		err = c.receiveRaftMessage(from, reader)
	case kind == kindProbe:
		err = c.receiveProbe(from, reader)
	case kind == kindAcknowledgement:
		err = c.receiveAcknowledgement(from, reader)
	default:
		err = fmt.Errorf("unknown kind %d", kind)
	}
	if err != nil {
		c.stats.RejectedMessages++
		return fmt.Errorf("reject message from %s: %w", from, err)
	}
	return nil
}

// ReportStore passes the state of the store, whenever it has changed.
func (c *Core) ReportStore(now time.Duration, state StoreState) {
	c.now, c.store = now, state
	if c.log == nil {
		return
	}
	if history := c.log.applied.Configuration.History; state.Head.History > history {
		c.startRejoin(fmt.Errorf("the store is in history %d, the Raft log in history %d", state.Head.History, history))
		return
	}
	c.compactLog()
	c.acceptPendingMarker()
}

// TakeEffects returns the work that the input so far has caused.
func (c *Core) TakeEffects() Effects {
	c.startReadRound()
	for c.log != nil && c.log.node.HasReady() {
		c.handleReady(c.log.node.Ready())
	}
	if c.leader != nil {
		c.announceLeadership()
		c.confirmReads()
	} else if c.recovery.phase == phaseActive {
		c.reportEarlyCommits()
	}
	effects := c.effects
	c.effects = Effects{}
	return effects
}

// Status returns the voter's view of the cluster.
func (c *Core) Status() Status {
	status := Status{IsLeader: c.isLeading(), Members: slices.Clone(c.newest.Members), Reason: c.describeRecovery()}
	status.Recovering = status.Reason != ""
	if c.log != nil {
		status.Term = c.election.term
		status.Leader, _ = c.findID(c.election.leaderID)
	}
	return status
}

// Stats returns the counters and gauges.
func (c *Core) Stats() Stats {
	stats := c.stats
	if c.log != nil {
		stats.Term, stats.CommitIndex = c.election.term, c.log.applied.Index
		stats.RetainedEntries, stats.RetainedBytes = len(c.log.retained), c.log.retainedBytes
	}
	return stats
}

// findID also searches the newest Configuration, because a lagging voter must
// follow, and vote for, members that its own log does not name yet.
func (c *Core) findID(id uint64) (Member, bool) {
	if member, found := c.newest.findID(id); found {
		return member, true
	}
	return c.log.applied.Configuration.findID(id)
}

func (c *Core) verifySender(name string, history, id uint64) error {
	if expected := c.log.applied.Configuration.History; history != expected {
		return fmt.Errorf("history %d, expected %d", history, expected)
	}
	if sender, found := c.findID(id); !found || sender.Name != name {
		return fmt.Errorf("sender ID %d does not belong to a member of that name", id)
	}
	return nil
}

func (c *Core) receiveRaftMessage(from string, reader *wire.Reader) error {
	history, message, err := decodeRaftMessage(reader)
	if err != nil || c.recovery.phase != phaseActive {
		return err
	}
	if err := c.verifySender(from, history, message.GetFrom()); err != nil {
		return err
	}
	if message.GetTo() != c.log.id {
		return fmt.Errorf("recipient ID %d, expected %d", message.GetTo(), c.log.id)
	}
	c.recordContact(from, message)

	switch kind := message.GetType(); {
	case kind == raftpb.MsgSnap:
		return c.receiveMarker(message)
	case kind == raftpb.MsgHeartbeat && message.GetCommit() > c.log.getLastEntry().index:
		// A heartbeat's commit index is at most what its recipient acknowledged.
		c.revokeID(fmt.Errorf("the Raft log ends at index %d, but %s holds an acknowledgement of index %d",
			c.log.getLastEntry().index, from, message.GetCommit()))
	case !c.isBacklogged(message) && !c.isElectionMessageRefused(message):
		c.stepPeerMessage(message)
	}
	return nil
}

// stepPeerMessage passes message to Raft. The library panics if a peer's log
// contradicts the local one; this voter then stops voting and rejoins.
func (c *Core) stepPeerMessage(message *raftpb.Message) {
	defer func() {
		if cause := recover(); cause != nil {
			c.revokeID(fmt.Errorf("%s from ID %d contradicts the Raft log: %v", message.GetType(), message.GetFrom(), cause))
		}
	}()
	c.stepMessage(message)
	if message.GetFrom() == c.election.leaderID && message.GetTerm() == c.election.term {
		c.election.leaderContactAt = c.now
		c.resetElectionTimer(0)
	}
}

func (c *Core) stepMessage(message *raftpb.Message) {
	// Step fails only for a response from a removed member, which is obsolete.
	_ = c.log.node.Step(message)
	c.observeRole()
}

func (c *Core) sendRaftMessage(message *raftpb.Message) {
	recipient, found := c.findID(message.GetTo())
	if !found {
		return
	}
	kind := message.GetType()
	isOrdered := kind == raftpb.MsgApp || kind == raftpb.MsgAppResp || kind == raftpb.MsgSnap || kind == raftpb.MsgTimeoutNow
	payload := encodeRaftMessage(c.log.applied.Configuration.History, message)
	if kind != raftpb.MsgApp || c.admitAppend(message, len(payload)) {
		c.effects.Messages = append(c.effects.Messages, Message{To: recipient.Name, Payload: payload, Datagram: !isOrdered})
	}
}

// admitAppend refuses an early repetition of a large append. Until a follower has
// acknowledged one, Raft repeats it for every heartbeat response, of which a
// resumed follower sends hundreds. The transport would deliver every copy before
// any new entry.
func (c *Core) admitAppend(message *raftpb.Message, size int) bool {
	// repeatInterval lets maxAppendBytes cross a link at the transport's lowest rate.
	const largeSize, repeatInterval = 2 << 10, time.Second
	if c.leader == nil || size < largeSize {
		return true
	}
	follower, isKnown := c.leader.followers[message.GetTo()]
	if follower.appendIndex == message.GetIndex() && c.now < follower.appendRepeatAt {
		return false
	}
	if isKnown {
		follower.appendIndex, follower.appendRepeatAt = message.GetIndex(), c.now+repeatInterval
		c.leader.followers[message.GetTo()] = follower
	}
	return true
}

func (c *Core) emitEvent(event Event) { c.effects.Events = append(c.effects.Events, event) }
