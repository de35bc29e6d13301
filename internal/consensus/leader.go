package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// quorumTimeout is how long a leader goes on without responses from a
	// majority: electionTimeout and one long round trip.
	quorumTimeout = 600 * time.Millisecond
	// diskStallTimeout is far above a healthy sync, also of the largest block.
	diskStallTimeout = 800 * time.Millisecond
	// storeFailureTimeout gives catch-up time to close a short gap.
	storeFailureTimeout = 500 * time.Millisecond
	// progressTimeout ends a leadership that commits or applies nothing although
	// work is outstanding and no error is reported. It is long, because the cause
	// may affect every voter alike.
	progressTimeout = 5 * time.Second
	// transferTimeout covers a last replication round trip and MsgTimeoutNow,
	// with retransmissions.
	transferTimeout = time.Second
	// snapshotRetryInterval paces the retransmission of a snapshot, which its
	// recipient does not acknowledge before its store has caught up.
	snapshotRetryInterval = time.Second
	// A follower has caught up if it holds what was committed one to two
	// lagSampleIntervals ago.
	lagSampleInterval = 500 * time.Millisecond
)

// leaderPhase only advances within a term.
type leaderPhase int

const (
	// leaderElected waits until the store has applied all earlier terms.
	leaderElected leaderPhase = iota
	leaderAccepting
	leaderResigning
)

type leaderState struct {
	phase                                        leaderPhase
	electedAt, nextHeartbeatAt, transferDeadline time.Duration
	// initial is the position before the first accepted block, proposed after the last.
	initial, proposed block.Position
	// isChangePending is set while a proposed member list is not applied. If that is
	// a barrier, queuedMembers is the list to propose after it.
	isChangePending bool
	queuedMembers   []Member
	followers       map[uint64]followerState
	// lagSamples are the commit indexes at the last two samples, oldest first.
	lagSamples      [2]uint64
	nextLagSampleAt time.Duration
	storeUsableAt   time.Duration
	// diskLevelAt is the last time at which a majority was not committing ahead of the leader's disk. When
	// all disks stall together, a transfer would only add an election, which needs them too.
	diskLevelAt                 time.Duration
	commitIndex, commits, store progressTimer
	reads                       readState
	// writeShares is the last argument of ReportWriteShares.
	writeShares WriteShares
	// stagingProtectedUntil is 0 unless ReportLargeStaging has reported an open staging.
	stagingProtectedUntil time.Duration
	// isTransferRequested is set if the transfer in progress is to an operator's choice.
	isTransferRequested bool
	// knownAtElection is the StoreState.KnownHead of then.
	knownAtElection block.Position
	// A vouched leader sets these in turn.
	isBranchRequested, isBranchProposed bool
	// branchAppendDeadline ends isBranchCommitDeferred. It is 0 until a branch is proposed.
	branchAppendDeadline time.Duration
}

type followerState struct {
	isCaughtUp bool
	// ineligibleAt is the last time at which the follower could not have led, or was unstable.
	ineligibleAt time.Duration
	// lastNotFasterAt is the last time at which writes would not have been faster with it leading.
	lastNotFasterAt time.Duration
	snapshotSentAt  time.Duration
	// The last large append followed appendIndex, and may be repeated from appendRepeatAt on.
	appendIndex    uint64
	appendRepeatAt time.Duration
	// detachedIndex is the last entry that was sent without its attachments.
	detachedIndex uint64
}

// progressTimer measures how long a sequence number has stayed below a target.
type progressTimer struct {
	sequence   uint64
	advancedAt time.Duration
}

func (p *progressTimer) measureStall(now time.Duration, sequence, target uint64) time.Duration {
	if sequence != p.sequence || sequence >= target {
		p.sequence, p.advancedAt = sequence, now
	}
	return now - p.advancedAt
}

func newLeaderState(now time.Duration) *leaderState {
	return &leaderState{
		electedAt: now, storeUsableAt: now,
		commits: progressTimer{advancedAt: now}, store: progressTimer{advancedAt: now},
	}
}

func (c *Core) isLeading() bool { return c.leader != nil && c.leader.phase == leaderAccepting }

// Propose appends proposed, which must follow the previous proposal, or the
// store's head for the first one of term. Any error wraps ErrNotLeader and means
// that neither this block nor a later one of term is appended.
func (c *Core) Propose(now time.Duration, term uint64, proposed *block.Block) error {
	c.now = now
	if !c.isLeading() || term != c.election.term {
		return ErrNotLeader
	}
	var err error
	switch size := len(proposed.Bytes()); {
	case size > block.MaxSize:
		err = fmt.Errorf("size %d exceeds the limit of %d bytes", size, block.MaxSize)
	case !proposed.Follows(c.leader.proposed):
		err = fmt.Errorf("it does not follow block %d", c.leader.proposed.Sequence)
	default:
		err = c.log.node.Propose(proposed.Bytes())
	}
	if err != nil {
		err = fmt.Errorf("propose block %d: %w", proposed.Sequence, err)
		c.stepDown(err.Error())
		return fmt.Errorf("%w: %w", ErrNotLeader, err)
	}
	c.leader.proposed = proposed.Position()
	return nil
}

// TransferLeadership starts a transfer to the voter called name, or to the best
// successor if name is empty. It refuses while that would discard a large staging.
func (c *Core) TransferLeadership(now time.Duration, name string) error {
	c.now = now
	if !c.isLeading() {
		return ErrNotLeader
	}
	if name == c.config.Name {
		c.election.requestedTerm = c.election.term
		return nil
	}
	successor, found := c.findSuccessor(func(member Member) bool { return name == "" || member.Name == name })
	_, isMember := c.log.applied.Configuration.findMember(name)
	switch {
	case found && c.isStagingProtected():
		return errStagingOpen
	case found:
		c.leader.isTransferRequested = name != ""
		c.startTransfer(successor, "a transfer was requested")
		return nil
	case name == "":
		return fmt.Errorf("%w: no other voter is reachable and caught up", errVoterUnavailable)
	case !isMember:
		return fmt.Errorf("%w: no member is called %q", ErrInvalidChange, name)
	default:
		return fmt.Errorf("%w: %q is not a reachable, caught-up voter", errVoterUnavailable, name)
	}
}

// BeginShutdown keeps this voter from leading again. It reports whether a
// transfer is in progress, for which the caller should keep running briefly.
func (c *Core) BeginShutdown(now time.Duration) bool {
	c.now, c.isStopping = now, true
	if c.leader != nil && c.leader.phase != leaderResigning {
		c.resignLeadership("the voter is stopping")
	}
	return c.leader != nil
}

// announceLeadership continues from the store's head. The store is ahead of the
// log only if this leader is already deposed, and then nothing it proposes commits.
func (c *Core) announceLeadership() {
	applied := c.log.applied
	if c.leader.phase == leaderElected && c.hasAppliedEarlierTerms() && !c.isVouched() &&
		c.isStoreUsable() && !c.isBranchUnreplicated() && !c.isSwitchDeferred() && !c.isFounderUndecided() {
		if c.store.IsBeforeSwitch && c.store.Head != block.Origin {
			c.logger.Info("switching the log to format 3, which no voter of an older release can follow")
		}
		c.leader.phase, c.leader.initial, c.leader.proposed = leaderAccepting, c.store.Head, c.store.Head
		c.leader.lagSamples = [2]uint64{applied.Index, applied.Index}
		c.emitEvent(Event{Leadership: &Leadership{Term: c.election.term, Leading: true}})
		if c.log.isAtHistoryStart() {
			c.retireAbsentVoters()
		}
	}
}

// hasAppliedEarlierTerms reports whether this leader's first entry has committed, and its store has every block.
func (c *Core) hasAppliedEarlierTerms() bool {
	return c.log.applied.Term == c.election.term && c.store.Head.Compare(c.log.applied.Position) >= 0
}

func (c *Core) stopLeading(reason string) {
	if c.leader.phase != leaderResigning {
		c.logger.Info("leadership ends", "term", c.election.term, "reason", reason)
	}
	if c.isLeading() {
		c.emitEvent(Event{Leadership: &Leadership{Term: c.election.term}})
	}
	c.leader.phase, c.leader.reads = leaderResigning, readState{}
}

// stepDown makes the leader a follower. The library has no call for that, but a
// message of the next term has this effect, and raising a term is always safe.
func (c *Core) stepDown(reason string) {
	c.stopLeading(reason)
	c.raiseTerm(c.election.term + 1)
}

func (c *Core) raiseTerm(term uint64) {
	c.stepMessage(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(c.log.id), Term: &term})
}

func (c *Core) startTransfer(successor Member, reason string) {
	c.stopLeading(reason)
	c.leader.transferDeadline = c.now + transferTimeout
	c.log.node.TransferLeader(successor.ID)
}

func (c *Core) resignLeadership(reason string) {
	if successor, found := c.findSuccessor(func(Member) bool { return true }); found {
		c.startTransfer(successor, reason)
	} else {
		c.stepDown(reason)
	}
}

// findSuccessor returns the best voter that matches and could lead now.
func (c *Core) findSuccessor(matches func(Member) bool) (best Member, found bool) {
	for _, member := range c.log.applied.Configuration.Members {
		if c.isEligibleSuccessor(member) && matches(member) && (!found || c.compareCandidates(member, best) < 0) {
			best, found = member, true
		}
	}
	return best, found
}

func (c *Core) isEligibleSuccessor(member Member) bool {
	response := c.getRecentResponse(member.Name)
	canReadLog := !c.isOldVoter(member.Name) || c.store.IsBeforeSwitch && !c.isLeading()
	return !member.Learner && canReadLog && response != nil && response.canLead &&
		c.leader.followers[member.ID].isCaughtUp
}

// isResponsive reports whether member has recently answered this leader.
func (c *Core) isResponsive(member Member) bool {
	return c.hasRespondedAfter(member, c.now-quorumTimeout-c.scheduling.margin)
}

func (c *Core) hasRespondedAfter(member Member, since time.Duration) bool {
	peer := c.probes.peers[member.Name]
	return member.ID == c.log.id || peer != nil && peer.id == member.ID && peer.respondedAt > since
}

func (c *Core) tickLeader() {
	leader, margin := c.leader, c.scheduling.margin
	c.election.leaderContactAt = c.now
	firstResponseAt := leader.electedAt + c.probes.quorumRoundTrip
	if c.now-firstResponseAt >= quorumTimeout+margin && !c.log.active.hasQuorum(c.isResponsive) {
		c.stepDown("no majority responds")
		return
	}
	if c.now >= leader.nextHeartbeatAt {
		leader.nextHeartbeatAt = c.now + heartbeatInterval - TickInterval/2
		c.log.node.Tick()
	}
	c.updateFollowers()
	c.measureSwitchDelay()
	if leader.phase == leaderResigning {
		if c.now >= leader.transferDeadline+margin {
			c.stepDown("the transfer timed out")
		}
		return
	}
	switch fault := c.detectLeaderFault(); {
	case fault != "":
		c.resignLeadership(fault)
	case c.now-leader.electedAt > probeWindowDuration+margin && c.hasDegradedLinks():
		// A transfer would have to cross the same links, behind every queued entry.
		c.markDegraded()
		c.stepDown("another voter has much better links to a majority")
	case c.isLeading():
		if !c.transferIfStarved() {
			c.advanceMemberChange()
			c.moveToBetterPlacement()
		}
	case c.isSwitchDeferred():
		// Entries that are not applied yet may hold the switch, and could not be sent to an old voter.
		if c.hasAppliedEarlierTerms() || c.isVouched() {
			c.transferToOldVoter()
		}
	case c.isVouched():
		c.advanceBranch()
	}
}

// detectLeaderFault returns why another voter should lead, or "".
func (c *Core) detectLeaderFault() string {
	leader, committed := c.leader, c.log.applied.Position.Sequence
	if c.isStoreUsable() {
		leader.storeUsableAt = c.now
	}
	// Heartbeat blocks advance the commit index more often than this timeout.
	if commitIndex := c.log.hardState.Commit; commitIndex <= c.log.getLastEntry().index ||
		leader.commitIndex.measureStall(c.now, commitIndex, commitIndex+1) > diskStallTimeout/2 {
		leader.diskLevelAt = c.now
	}
	switch {
	case c.isStopping:
		return "the voter is stopping"
	case c.now-leader.storeUsableAt > storeFailureTimeout:
		return "the store cannot apply committed blocks"
	case c.isDiskStalled() && c.now-leader.diskLevelAt > diskStallTimeout/2 && c.isMajorityDiskFaster():
		return "the disk is stalled while those of a majority are not"
	case !c.isVouched() && leader.store.measureStall(c.now, c.store.Head.Sequence, committed) > progressTimeout:
		return "the store is stalled"
	case leader.commits.measureStall(c.now, committed, leader.proposed.Sequence) >
		progressTimeout+c.flushes.getCommitDuration():
		return "no majority makes entries durable"
	case c.store.IsImpaired && slices.ContainsFunc(c.log.applied.Configuration.Members, c.isEligibleSuccessor):
		return "the store cannot write checkpoints, or the sequencer has hung"
	case c.isStoreLagAbove(maxLeaderStoreLag) &&
		slices.ContainsFunc(c.log.applied.Configuration.Members, c.isEligibleSuccessor):
		return "the store lags while that of another voter does not"
	default:
		return ""
	}
}

func (c *Core) updateFollowers() {
	leader := c.leader
	if c.now >= leader.nextLagSampleAt {
		leader.nextLagSampleAt = c.now + lagSampleInterval
		leader.lagSamples = [2]uint64{leader.lagSamples[1], c.log.applied.Index}
	}
	followers := make(map[uint64]followerState, len(leader.followers))
	c.log.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		member, _ := c.log.applied.Configuration.findID(id)
		follower, isKnown := leader.followers[id]
		follower.isCaughtUp = c.isResponsive(member) && progress.Match >= max(leader.lagSamples[0], 1)
		if !isKnown || !c.isEligibleSuccessor(member) || c.isUnstable(member) {
			follower.ineligibleAt = c.now
		}
		if !c.isFasterLeader(member) {
			follower.lastNotFasterAt = c.now
		}
		if !isKnown || progress.State != tracker.StateSnapshot {
			follower.snapshotSentAt = c.now
		} else if c.now-follower.snapshotSentAt > snapshotRetryInterval {
			follower.snapshotSentAt = c.now
			c.log.node.ReportSnapshot(id, raft.SnapshotFailure)
		}
		followers[id] = follower
	})
	leader.followers = followers
}
