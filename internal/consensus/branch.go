package consensus

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/block"
)

// A vouched log may lack committed entries, and other nodes may hold their blocks. Extending
// it would give one position two blocks, so it can only end in a branch: a new history that
// outranks the old one. These rules ensure that:
//
//  1. A voter becomes vouched, durably, before it counts the vote or stores the entries of
//     a vouched voter. A vouched voter follows only a vouched leader. So a majority that
//     depends on a vouch consists of vouched voters.
//  2. A vouched voter reports no block as committed, and as the leader accepts no proposal
//     but the first block of a branch.
//  3. Once that block has committed, each voter whose log holds it continues from there in the
//     new history, and is no longer vouched. Any other voter rejoins, as after a restore.
//  4. A leader accepts blocks once a majority of the stores has the branch.
//
// A vouched voter also asks to rejoin. While a majority of intact voters is reachable
// it does nothing else, so a needless vouch loses nothing.

var errBranched = errors.New("a new history has started")

// BranchRequest asks for the first block of a branch, once the store has caught up with the
// reachable nodes. Pass it to ProposeBranch.
type BranchRequest struct {
	Term uint64
	// Pending are the blocks of the Raft log beyond the store's head.
	Pending []*block.Block
}

func (c *Core) isVouched() bool { return c.recovery.vouched != nil }

// markVouched starts the vouched state with the term and vote of witness.
func (c *Core) markVouched(witness Witness) {
	c.recovery.vouched, c.recovery.joinID = &witness, c.drawID()
}

// isVouchNeedless reports whether this voter is vouched, and a majority can do without it.
func (c *Core) isVouchNeedless() bool {
	return c.isVouched() && (c.recovery.phase != phaseActive || c.newest.hasQuorum(func(member Member) bool {
		response := c.getRecentResponse(member.Name)
		return response != nil && response.joinID == 0 && response.lastEntry != entryID{}
	}))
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
			c.log.node.BasicStatus().RaftState == raft.StateCandidate {
			c.inheritVouch(from)
		}
	case raftpb.MsgApp, raftpb.MsgSnap, raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow:
		if isSenderVouched && message.GetTerm() >= c.election.term {
			c.inheritVouch(from)
		}
		return isSenderVouched || !c.isVouched()
	case raftpb.MsgAppResp:
		// A voter that returns may report committed entries that a vouched leader lacks.
		return !c.isVouched() || message.GetReject() ||
			c.log.containsEntry(entryID{term: message.GetLogTerm(), index: message.GetIndex()}) ||
			message.GetLogTerm() == c.election.term
	}
	return true
}

func (c *Core) inheritVouch(from string) {
	if !c.isVouched() {
		c.logger.Warn("the majority depends on a vouch, so its leader will start a new history", "voter", from)
		c.markVouched(Witness{})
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
	if successor, found := c.findSuccessor(func(member Member) bool {
		response := c.getRecentResponse(member.Name)
		return response != nil && response.genesis.Compare(c.store.Head) > 0
	}); found {
		c.startTransfer(successor, "another voter's store has more blocks")
	} else if !leader.isBranchRequested {
		leader.isBranchRequested = true
		c.emitEvent(Event{Branch: &BranchRequest{Term: c.election.term, Pending: c.listPendingBlocks()}})
	}
}

// GetHistory returns the highest history that this voter knows to have begun.
func (c *Core) GetHistory() uint64 { return c.newest.History }

// IsBranchNeeded reports whether ProposeBranch would still accept the answer to the BranchRequest of term.
func (c *Core) IsBranchNeeded(term uint64) bool {
	return c.leader != nil && c.leader.phase == leaderElected && c.isVouched() && term == c.election.term
}

func (c *Core) listPendingBlocks() (pending []*block.Block) {
	for _, entry := range c.log.listEntries() {
		if held, _, _ := decodeEntry(entry); held != nil && held.Position().Compare(c.store.Head) > 0 {
			pending = append(pending, held)
		}
	}
	return pending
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

// ProposeBranch answers the BranchRequest of term with the first block of the branch,
// or with the error that kept the store from preparing one.
func (c *Core) ProposeBranch(now time.Duration, term uint64, first *block.Block, err error) {
	c.now = now
	if !c.IsBranchNeeded(term) {
		return
	}
	c.leader.isBranchProposed = true
	if err == nil {
		err = c.log.node.Propose(first.Bytes())
	}
	if err != nil {
		c.logger.Error("cannot start a new history after the vouch", "error", err)
		c.resignLeadership(fmt.Sprintf("start a new history: %v", err))
	}
}

// findBranch returns the index in entries of the first block of history, or -1.
func findBranch(entries []*raftpb.Entry, history uint64) int {
	return slices.IndexFunc(entries, func(entry *raftpb.Entry) bool {
		held, _, _ := decodeEntry(entry)
		return held != nil && held.History == history
	})
}

// followHistory leaves the history of the Raft log, because the higher history has committed a block.
func (c *Core) followHistory(history uint64, source string) {
	var entries []*raftpb.Entry
	if c.isVouched() {
		entries = c.log.listEntries()
	}
	offset, members := findBranch(entries, history), c.log.applied.Configuration.Members
	if offset < 0 {
		c.startRejoin(fmt.Errorf("%s is in history %d, the Raft log in history %d",
			source, history, c.log.applied.Configuration.History))
		return
	}
	for _, entry := range entries[:offset] {
		if _, changed, _ := decodeEntry(entry); changed != nil {
			members = changed
		}
	}
	entry := entries[offset]
	first, _, _ := decodeEntry(entry)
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

// isBranchUnreplicated reports whether the log ends with the first block of a branch that
// fewer than a majority of the stores are known to hold.
func (c *Core) isBranchUnreplicated() bool {
	log := c.log
	firstIndex, err := log.FirstIndex()
	mustSucceed(err)
	isAtBranch := log.applied.Position == log.compacted && log.compacted.History > block.Origin.History &&
		log.applied.Configuration.Index == firstIndex-1 && log.applied.Configuration.Index > foundingTerm
	return isAtBranch && !log.applied.Configuration.hasQuorum(func(member Member) bool {
		response := c.getRecentResponse(member.Name)
		return member.ID == log.id || response != nil && response.canLead
	})
}
