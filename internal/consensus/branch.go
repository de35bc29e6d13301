package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// A vouched log may lack committed entries, and other nodes may hold their blocks. Extending
// it would give one position two blocks, so it can only end in a branch: a new history that
// outranks the old one. These rules ensure that:
//
//  1. A voter becomes vouched, durably, before it counts the vote or stores the entries of
//     a vouched voter. A vouched voter follows only a vouched leader. So a majority that
//     depends on a vouch consists of vouched voters.
//  2. A vouched voter reports only the blocks that it knew to be committed before the vouch, and as
//     the leader accepts no proposal but the first block of a branch. A majority has that branch's state by then.
//  3. Once that block has committed, each voter whose log holds it continues from there in the
//     new history, and is no longer vouched. Any other voter rejoins, as after a restore.
//  4. A leader accepts blocks once a majority of the stores has the branch.
//
// A vouched voter also asks to rejoin. While a majority of intact voters is reachable
// it does nothing else, so a needless vouch loses nothing.

// lostTermMargin exceeds the number of elections that a majority holds without a surviving voter.
const lostTermMargin = 100

// branchAppendTimeout bounds the wait for a responsive voter that does not store the first block of a branch.
const branchAppendTimeout = 2 * time.Second

var errBranched = errors.New("a new history has started")

// BranchRequest asks for the first block of a branch, once the store has caught up with the
// reachable nodes. Pass it to ProposeBranch.
type BranchRequest struct {
	Term uint64
	// Pending are the blocks of the Raft log beyond the store's head.
	Pending []*block.Block
	// LogHead is the position of the last block in the Raft log.
	LogHead block.Position
	// Voters have elected the leader. The branch must be durable on QuorumSize of them before it is proposed.
	Voters     []Member
	QuorumSize int
}

// Branch answers a BranchRequest.
type Branch struct {
	First *block.Block
	// Members are those that the state records, if it is beyond LogHead. The Raft log's list may then be
	// outdated. Only Name, Address and Region are used.
	Members []Member
}

func (c *Core) isVouched() bool { return c.recovery.vouched != nil }

// markVouched starts the vouched state with the term and vote of witness.
func (c *Core) markVouched(witness Witness) {
	c.recovery.vouched, c.recovery.joinID = &witness, c.drawID()
}

// isCommitFinal reports whether Raft's commit of the entry at index does not depend on a vouch.
func (c *Core) isCommitFinal(index uint64) bool {
	return !c.isVouched() || index <= c.log.finalCommitIndex
}

// skipLostTerms prepares the campaign of a vouched voter. The lost voters may have held elections that
// no surviving log or witness records, and entries of a reused term would pass for theirs.
func (c *Core) skipLostTerms() {
	if term := c.log.getLastEntry().term + lostTermMargin; c.isVouched() && c.election.term < term {
		c.election.leaderTerm += term - c.election.term // These terms add no backoff.
		c.raiseTerm(term)
	}
}

// isVouchNeedless reports whether this voter is vouched, and a majority can do without it.
func (c *Core) isVouchNeedless() bool {
	return c.isVouched() && (c.recovery.phase != phaseActive || c.newest.hasQuorum(func(member Member) bool {
		response := c.getRecentResponse(member.Name)
		return response != nil && response.joinID == 0 && response.lastEntry != entryID{}
	}))
}

// promoteVouchedLearners returns configuration with each vouched learner as a voter in place of its RetiredID.
// No leader may be left to promote it. The size of a majority stays the same, so the majorities of the two intersect.
func (c *Core) promoteVouchedLearners(configuration Configuration) Configuration {
	// An added voter leaves the majority of an even number unchanged.
	// A learner with an ID may be between its two steps, so it comes first.
	var added Member
	for _, member := range configuration.Members {
		if member.Learner && member.RetiredID == 0 && (added.Name == "" || added.ID == 0 && member.ID != 0) {
			added = member
		}
	}
	canAddVoter := configuration.countVoters()%2 == 0
	for _, member := range configuration.Members {
		if (member.RetiredID != 0 || canAddVoter && member == added) && c.isMemberVouched(member) {
			member.ID, member.Learner, member.RetiredID = member.getVouchedID(), false, 0
			configuration = configuration.replaceMember(member.Name, member)
		}
	}
	return configuration
}

// isMemberVouched reports whether member was vouched at its last response, and has not been admitted anew since.
func (c *Core) isMemberVouched(member Member) bool {
	if member.Name == c.config.Name {
		return c.isVouched()
	}
	peer := c.probes.peers[member.Name]
	return peer != nil && peer.response != nil && peer.response.isVouched() && peer.response.joinID != member.ID
}

// encodeKind starts the payload of a Raft message or a fetch response.
func (c *Core) encodeKind(kind byte) []byte {
	if c.isVouched() {
		return []byte{kindVouched, kind}
	}
	return []byte{kind}
}

// admitRaftMessage applies rule 1, and reports whether Raft may see message.
func (c *Core) admitRaftMessage(from string, isSenderVouched bool, message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return !c.isVouchNeedless()
	case raftpb.MsgVoteResp:
		if isSenderVouched && !message.GetReject() && message.GetTerm() == c.election.term &&
			c.log.node.BasicStatus().RaftState == raft.StateCandidate && !c.isVouched() {
			c.inheritVouch(from)
			c.startCampaign()
			return false
		}
	case raftpb.MsgApp, raftpb.MsgSnap, raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow:
		if isSenderVouched && message.GetTerm() >= c.election.term {
			c.inheritVouch(from)
		}
		return isSenderVouched || !c.isVouched()
	case raftpb.MsgAppResp:
		// A voter that returns may report committed entries that a vouched leader lacks.
		entry := entryID{term: message.GetLogTerm(), index: message.GetIndex()}
		if c.isVouched() && !message.GetReject() && !c.log.containsEntry(entry) && entry.term != c.election.term {
			c.reportConflict(from, entry)
			return false
		}
	}
	return true
}

// reportConflict tells a follower that this vouched leader lacks entry. Raft never replaces
// an entry that the follower counts as committed, so that one could acknowledge nothing.
func (c *Core) reportConflict(to string, entry entryID) {
	if c.leader != nil {
		payload := wire.AppendUvarints([]byte{kindConflict},
			c.log.applied.Configuration.History, c.log.id, c.election.term, entry.term, entry.index)
		c.effects.Messages = append(c.effects.Messages, Message{To: to, Payload: payload, Datagram: true})
	}
}

// receiveConflict discards a log that has forked from the vouched leader's. That log cannot hold a committed first
// block of a branch, since the leader's would then have the same prefix.
func (c *Core) receiveConflict(from string, reader *wire.Reader) error {
	history, id, term := reader.Uvarint(), reader.Uvarint(), reader.Uvarint()
	entry := entryID{term: reader.Uvarint(), index: reader.Uvarint()}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode conflict: %w", err)
	}
	if c.recovery.phase != phaseActive || !c.isVouched() {
		return nil
	}
	err := c.verifySender(from, history, id)
	if err == nil && term == c.election.term && id == c.election.leaderID && entry.term != 0 &&
		entry.term == c.log.getTerm(entry.index) {
		c.discardVouchedLog(fmt.Errorf("leader %s lacks entry %d of term %d", from, entry.index, entry.term))
	}
	return err
}

// discardVouchedLog continues like a voter that was vouched for with an empty disk: under
// the ID in the newest member list, and with its present term and vote.
func (c *Core) discardVouchedLog(cause error) {
	c.logger.Warn("this vouched voter continues with an empty Raft log", "cause", cause)
	status := c.log.node.BasicStatus()
	c.stopRaft(phaseAdopting, cause)
	c.recovery.vouched = &Witness{Acknowledged: Acknowledgement{Term: status.GetTerm(), Vote: status.GetVote()}}
}

// discardOutdatedLog is discardVouchedLog for a log that a newer member list contradicts. It first waits for the
// outcome of a branch in that log: if the branch commits, its majority may need this voter.
func (c *Core) discardOutdatedLog(cause error) {
	isBranch := func(entry *raftpb.Entry) bool {
		first, _, _ := decodeBranchEntry(entry)
		return first != nil
	}
	if c.now-max(c.election.leaderContactAt, c.recovery.startedAt) > progressTimeout ||
		!slices.ContainsFunc(c.log.listEntries(), isBranch) {
		c.discardVouchedLog(cause)
	}
}

func (c *Core) inheritVouch(from string) {
	if !c.isVouched() {
		c.logger.Warn("the majority depends on a vouch, so its leader will start a new history", "voter", from)
		c.markVouched(Witness{})
		c.log.finalCommitIndex = c.log.node.BasicStatus().GetCommit()
		c.issueWrite(Write{}, pendingWrite{})
	}
}

// advanceBranch has a vouched leader request a branch. Until it has proposed one, it passes the
// leadership to a voter whose store has more blocks.
func (c *Core) advanceBranch() {
	leader := c.leader
	if c.log.applied.Term != c.election.term || !c.isStoreUsable() || leader.isBranchProposed {
		return
	}
	if promoted := c.promoteVouchedLearners(c.log.active); !slices.Equal(promoted.Members, c.log.active.Members) {
		if leader.isBranchRequested { // A term has only one BranchRequest.
			c.stepDown("a learner was vouched for after the branch was requested")
			return
		}
		c.log.activateConfiguration(promoted)
	}
	if successor, found := c.findSuccessor(func(member Member) bool {
		response := c.getRecentResponse(member.Name)
		return response != nil && response.genesis.Compare(c.store.Head) > 0
	}); found {
		c.startTransfer(successor, "another voter's store has more blocks")
	} else if !leader.isBranchRequested {
		leader.isBranchRequested = true
		c.emitEvent(Event{Branch: &BranchRequest{
			Term: c.election.term, Pending: c.listPendingBlocks(), LogHead: c.log.applied.Position,
			Voters:     slices.DeleteFunc(slices.Clone(c.log.active.Members), func(m Member) bool { return m.Learner }),
			QuorumSize: c.log.active.computeQuorumSize(),
		}})
	}
}

// GetHistory returns the highest history that this voter knows to have begun.
func (c *Core) GetHistory() uint64 { return c.newest.History }

// IsBranchNeeded reports whether ProposeBranch would still accept the answer to the BranchRequest of term.
func (c *Core) IsBranchNeeded(term uint64) bool {
	return c.leader != nil && c.leader.phase == leaderElected && c.isVouched() && term == c.election.term
}

func (c *Core) listPendingBlocks() []*block.Block {
	return decodeBlocks(c.log.listEntries(), func(held *block.Block) bool {
		return held.Position().Compare(c.store.Head) > 0
	})
}

// listEntries returns the durable entries that are not compacted.
func (l *raftLog) listEntries() []*raftpb.Entry {
	firstIndex, err := l.FirstIndex()
	mustSucceed(err)
	lastIndex := l.getLastEntry().index
	if lastIndex < firstIndex {
		return nil
	}
	entries, err := l.Entries(firstIndex, lastIndex+1, math.MaxUint64)
	mustSucceed(err)
	return entries
}

// ProposeBranch answers the BranchRequest of term with branch, or with the error that
// kept the store from preparing one.
func (c *Core) ProposeBranch(now time.Duration, term uint64, branch Branch, err error) {
	c.now = now
	if !c.IsBranchNeeded(term) {
		return
	}
	c.leader.isBranchProposed, c.leader.branchAppendDeadline = true, now+branchAppendTimeout+c.scheduling.margin
	next := c.promoteVouchedLearners(c.log.applied.Configuration).reconcileMembers(branch.Members)
	if err = cmp.Or(err, validateMembers(next.Members)); err == nil && !next.isVoter(c.log.id) {
		err = fmt.Errorf("the newest state does not list %s as a voter", c.config.Name)
	}
	if history := c.log.applied.Configuration.History; err == nil && branch.First.History <= history {
		err = fmt.Errorf("history %d does not exceed history %d; check the clock", branch.First.History, history)
	}
	if err == nil {
		err = c.log.node.Propose(encodeBranchEntry(next.Members, branch.First))
	}
	if err != nil {
		c.logger.Error("cannot start a new history after the vouch", "error", err)
		c.resignLeadership(fmt.Sprintf("start a new history: %v", err))
	}
}

// isBranchCommitDeferred reports whether response acknowledges a branch that a responsive voter, or this leader, has
// yet to store. That voter would have to rejoin, so the history would start with a bare majority. The next heartbeat
// repeats response.
func (c *Core) isBranchCommitDeferred(response *raftpb.Message) bool {
	branch := entryID{term: c.election.term, index: c.log.applied.Index + 1}
	lacksBranch := func(member Member) bool {
		if member.ID == c.log.id {
			return c.log.getLastEntry().compare(branch) < 0
		}
		return c.isResponsive(member) && c.probes.peers[member.Name].acknowledged.getEntry().compare(branch) < 0
	}
	return c.leader != nil && c.now < c.leader.branchAppendDeadline && isAppendAccepted(response) &&
		response.GetIndex() >= branch.index && slices.ContainsFunc(c.log.active.Members, lacksBranch)
}

// reconcileMembers returns c with the names and addresses of recorded, unless that is empty.
// The members that c lacks become learners.
func (c Configuration) reconcileMembers(recorded []Member) Configuration {
	if len(recorded) == 0 {
		return c
	}
	var next Configuration
	for _, expected := range recorded {
		member, found := c.findMember(expected.Name)
		member.Name, member.Address, member.Region = expected.Name, expected.Address, expected.Region
		member.Learner = member.Learner || !found
		next = next.replaceMember(member.Name, member)
	}
	return next
}

// findBranch returns the index in entries of the first block of history, or -1.
func findBranch(entries []*raftpb.Entry, history uint64) int {
	return slices.IndexFunc(entries, func(entry *raftpb.Entry) bool {
		first, _, _ := decodeBranchEntry(entry)
		return first != nil && first.History == history
	})
}

// followHistory leaves the history of the Raft log, because the higher history has committed a block.
func (c *Core) followHistory(history uint64, source string) {
	var entries []*raftpb.Entry
	if c.isVouched() {
		entries = c.log.listEntries()
	}
	offset := findBranch(entries, history)
	if offset < 0 {
		cause := fmt.Errorf("%s is in history %d, the Raft log in history %d",
			source, history, c.log.applied.Configuration.History)
		if !c.isVouched() || c.recovery.phase != phaseVerifying {
			c.startRejoin(cause)
			return
		}
		// The vouch has not been used in the old history, and holds as if the store had shown the new one at the start.
		c.discardVouchedLog(cause)
		if c.newest.History < history {
			c.newest = Configuration{History: history, Members: c.newest.Members}
			c.forgetHistory()
		}
		return
	}
	entry := entries[offset]
	first, members, _ := decodeBranchEntry(entry)
	// Terms, votes and indexes continue, so the witness stays valid throughout the Write.
	log := Log{ID: c.log.id, HardState: HardState{Term: c.log.hardState.Term, Vote: c.log.hardState.Vote}}
	log.Snapshot = SnapshotMetadata{
		Index: entry.GetIndex(), Term: entry.GetTerm(), Position: first.Position(),
		Configuration: Configuration{History: history, Index: entry.GetIndex(), Members: members},
	}
	c.logger.Warn("the vouch has started a new history", "history", history, "index", first.Index)
	c.stopRaft(c.recovery.phase, errBranched)
	c.recovery.cause, c.recovery.joinID, c.fetch, c.probes.nextAt = nil, 0, fetchState{}, c.now
	clear(c.probes.peers)
	c.startRaft(log)
	c.resetElectionTimer(0)
	c.reportCommit(entry.GetIndex(), first)
}

// isAtHistoryStart reports whether no block or member list follows the snapshot with which the history began.
func (l *raftLog) isAtHistoryStart() bool {
	firstIndex, err := l.FirstIndex()
	mustSucceed(err)
	return l.applied.Position == l.compacted && l.applied.Configuration.Index == firstIndex-1
}

// isAtBranch reports whether the log ends with the first block of a branch, and has its member list.
func (l *raftLog) isAtBranch() bool {
	return l.isAtHistoryStart() && l.compacted.History > block.Origin.History &&
		l.applied.Configuration.Index > foundingTerm
}

// canReplaceBranch reports whether a further vouch may start from the store although that lacks the branch with
// which the log ends. Every copy of that branch's state may be lost.
func (c *Core) canReplaceBranch() bool {
	return c.isVouched() && c.log.isAtBranch() && c.store.Head != block.Origin &&
		c.store.Head.History < c.log.compacted.History
}

// canBranchBeforeLog reports whether this leader may request a branch although its store is behind the compacted log.
// No surviving store need ever reach that log, or even its history, and the branch first waits for the newest
// reachable state.
func (c *Core) canBranchBeforeLog() bool {
	return c.leader != nil && c.isVouched() && c.store.Head != block.Origin &&
		c.store.Head.History <= c.log.compacted.History
}

// isBranchUnreplicated reports whether the log ends with the first block of a branch that
// fewer than a majority of the stores are known to hold.
func (c *Core) isBranchUnreplicated() bool {
	return c.log.isAtBranch() && !c.log.applied.Configuration.hasQuorum(func(member Member) bool {
		response := c.getRecentResponse(member.Name)
		return member.ID == c.log.id || response != nil && response.canLead
	})
}

// isFounderUndecided reports whether the first leader must wait before retireAbsentVoters. A founder that has answered
// a probe, but stored no entry, may be distant or may just have crashed. It then acknowledges one within a round trip,
// or its response expires. The wait is bounded, because a founder whose disk has failed does neither.
func (c *Core) isFounderUndecided() bool {
	isUndecided := func(member Member) bool {
		response := c.getRecentResponse(member.Name)
		return response != nil && response.joinID == 0 && c.probes.peers[member.Name].acknowledged.Index == 0
	}
	return c.log.applied.Configuration.Index == foundingTerm && c.log.isAtHistoryStart() &&
		c.now-c.leader.electedAt < 2*probeTimeout+c.scheduling.margin &&
		slices.ContainsFunc(c.log.applied.Configuration.Members, isUndecided)
}

// retireAbsentVoters lists each voter that has missed the start of the history as a learner, since it must rejoin to
// vote. Its ID still counts toward the quorum size. The change precedes every block, so any later leader has it.
func (c *Core) retireAbsentVoters() {
	current := c.log.applied.Configuration
	next := current
	for _, member := range current.Members {
		response := c.getRecentResponse(member.Name)
		isSilent := (response == nil || response.isFounding) && !c.isResponsive(member)
		missedElection := isSilent && !c.hasAcknowledgedApplied(member)
		isRejoining := response != nil && response.joinID != 0
		if !member.Learner && member.ID != c.log.id && (missedElection || isRejoining) {
			next = next.replaceMember(member.Name, buildLearner(member, 0, member))
		}
	}
	// A majority of the remaining voters must have a durable log. A response proves none: a founder answers
	// heartbeats before its first sync, and must rejoin if it loses power then. No majority would be left to admit it.
	if !slices.Equal(next.Members, current.Members) && next.hasQuorum(c.hasAcknowledgedApplied) {
		c.proposeConfiguration(next)
	}
}

// hasAcknowledgedApplied reports whether member is this leader, or has acknowledged its last applied entry.
func (c *Core) hasAcknowledgedApplied(member Member) bool {
	peer, applied := c.probes.peers[member.Name], entryID{term: c.log.applied.Term, index: c.log.applied.Index}
	return member.ID == c.log.id ||
		peer != nil && peer.id == member.ID && peer.acknowledged.getEntry().compare(applied) >= 0
}
