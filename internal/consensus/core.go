package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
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
	// errVoterUnavailable is an ErrInvalidChange that may only reflect the leader's
	// outdated view of a voter, as just after an election or a promotion.
	errVoterUnavailable = fmt.Errorf("%w", ErrInvalidChange)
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
	// Attachments may be nil.
	Attachments Attachments
	// Rand must be seeded differently at each start: new Raft IDs come from it.
	Rand *rand.Rand
	// Logger may be nil.
	Logger *slog.Logger
}

// StoreState describes the local store.
type StoreState struct {
	// Head is the applied position and Durable the result of the last Sync.
	Head, Durable block.Position
	// KnownHead is the newest block that the node knows to be committed, applied or not. It may be zero.
	KnownHead block.Position
	// Failing is set while the store cannot apply the next committed block.
	Failing bool
	// HasGap is set if the only cause of Failing is that the store lacks the blocks before that one.
	HasGap bool
	// IsImpaired is set while the store applies blocks but cannot write checkpoints.
	// Such a voter leads only if no other can.
	IsImpaired bool
	// IsLowOnSpace is set while the disk is nearly full. The Raft log then retains few applied entries.
	IsLowOnSpace bool
	// IsBeforeSwitch is set while the store is empty, or its last block is of format 1 or 2; see formatswitch.go.
	IsBeforeSwitch bool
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
	Branch       *BranchRequest
	// IsLogIncomplete reports that other nodes hold committed blocks which this leader lacks.
	IsLogIncomplete bool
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
	// Failure reports an internal error, after which the Core takes no part in Raft.
	// Its disk is intact, so the caller should exit and be started again.
	Failure error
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
	// IsVerifying reports that this voter has just started, and asks its peers whether its disk is outdated.
	IsVerifying bool
	// IsVouched reports that this voter's log depends on a vouch.
	IsVouched bool
	// DiskStall is the age of the oldest Write that is not durable yet.
	DiskStall time.Duration
	// LeaderSilence is the time since a leader's last message, or since the start. It is 0 on a leader.
	LeaderSilence time.Duration
}

// Stats holds a voter's counters and gauges.
type Stats struct {
	// LeaderChanges counts the terms in which this voter saw a leader.
	LeaderChanges, CommittedBlocks uint64
	SnapshotsInstalled, Recoveries uint64
	RejectedMessages, CommitIndex  uint64
	RetainedEntries, RetainedBytes int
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

	recovery     recoveryState
	probes       probeState
	election     electionState
	fetch        fetchState
	scheduling   schedulingMonitor
	storeLag     storeLagMeter
	flushes      flushMeter
	formatSwitch formatSwitchState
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
		newest:       Configuration{Members: config.InitialMembers},
		recovery:     recoveryState{startedAt: now},
		probes:       probeState{nonce: config.Rand.Uint64(), nextAt: now, peers: map[string]*peerState{}},
		scheduling:   schedulingMonitor{lastTickAt: now},
		storeLag:     storeLagMeter{committedAt: now},
		formatSwitch: formatSwitchState{peers: map[string]peerFormat{}},
	}
	c.inspectDisk(disk)
	return c, nil
}

// Tick runs the timers.
func (c *Core) Tick(now time.Duration) {
	c.now = now
	c.scheduling.recordTick(now)
	c.sendProbes()
	c.advanceRecovery()
	if c.recovery.phase != phaseActive {
		c.storeLag = storeLagMeter{committedAt: now}
		return
	}
	target := c.log.applied.Position
	if c.canReplaceBranch() {
		target = c.store.Head // The voter must stay eligible for a transfer to the newest store.
	}
	c.storeLag.recordTick(now, c.store.Head, target)
	if c.leader != nil {
		c.tickLeader()
	} else {
		c.requestFetch()
		c.tickElection()
	}
	c.requestStoreSync()
}

// Receive handles a payload from the authenticated voter called from, and does
// not retain it. An error means that the payload was rejected.
func (c *Core) Receive(now time.Duration, from string, payload []byte) error {
	c.now = now
	c.recordPeerMessage(from)
	var err error
	reader := wire.NewReader(payload)
	kind := reader.Byte()
	isSenderVouched := kind == kindVouched
	if isSenderVouched {
		kind = reader.Byte()
	}
	switch {
	case from == c.config.Name:
		err = errors.New("the sender has this voter's name")
	case kind == kindRaft:
		err = c.receiveRaftMessage(from, isSenderVouched, reader)
	case kind == kindProbe:
		err = c.receiveProbe(from, reader)
	case kind == kindAcknowledgement:
		err = c.receiveAcknowledgement(from, reader)
	case kind == kindFetchRequest:
		err = c.receiveFetchRequest(from, reader)
	case kind == kindFetchResponse:
		err = c.receiveFetchResponse(from, isSenderVouched, reader)
	case kind == kindConflict:
		err = c.receiveConflict(from, reader)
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
	if history := max(state.Head.History, state.KnownHead.History); history > c.log.applied.Configuration.History {
		c.followHistory(history, "the newest block")
		return
	}
	c.compactLog()
	c.acceptPendingSnapshot()
}

// TakeEffects returns the work that the input so far has caused.
func (c *Core) TakeEffects() Effects {
	c.startReadRound()
	for c.log != nil && c.log.node.HasReady() {
		c.handleReady(c.log.node.Ready())
	}
	if c.leader != nil {
		c.checkLogCompleteness()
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
	status.Recovering, status.IsVerifying = status.Reason != "", c.recovery.phase == phaseVerifying
	status.IsVouched = c.isVouched()
	if len(c.pendingWrites) > 0 {
		status.DiskStall = c.now - c.pendingWrites[0].issuedAt
	}
	if c.leader == nil {
		status.LeaderSilence = c.now - max(c.election.leaderContactAt, c.recovery.startedAt)
	}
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
		stats.CommitIndex = c.log.applied.Index
		stats.RetainedEntries, stats.RetainedBytes = len(c.log.retained), c.log.retainedBytes
	}
	return stats
}

// findID also searches the newest Configuration, because a lagging voter must
// follow, and vote for, members that its own log does not name yet.
func (c *Core) findID(id uint64) (Member, bool) {
	for _, members := range [...][]Member{c.newest.Members, c.log.applied.Configuration.Members} {
		for _, member := range members {
			if member.getVouchedID() == id {
				return member, true
			}
		}
	}
	return Member{}, false
}

func (c *Core) emitEvent(event Event) { c.effects.Events = append(c.effects.Events, event) }
