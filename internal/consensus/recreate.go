package consensus

import (
	"cmp"
	"errors"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// If a majority is vouched for and no reachable voter has a Raft log, a voter recreates one: a snapshot of
// foundingTerm with a member list and no block. That is like the log of a very old machine image, so the rules
// in branch.go apply. It can only end in a branch, and loses each election against a log that has had a leader.

// logRecreationDelay lets a voter with a log start and pass phaseVerifying, before which it reports no entry.
const logRecreationDelay = 10 * time.Second

var errNoLog = errors.New("no reachable voter has a Raft log")

// NeedsRecordedMembers reports whether this voter is vouched for, and knows no member list of any Raft log.
func (c *Core) NeedsRecordedMembers() bool {
	return c.recovery.phase == phaseAdopting && c.newest.Index == 0
}

// ReportRecordedMembers passes the members that the store records, without IDs.
func (c *Core) ReportRecordedMembers(members []Member) {
	recorded := Configuration{History: c.newest.History, Members: assignInitialIDs(members)}
	for _, member := range members {
		if member.Learner {
			recorded = recorded.replaceMember(member.Name, member)
		}
	}
	_, isMember := recorded.findMember(c.config.Name)
	if c.NeedsRecordedMembers() && isMember && validateMembers(recorded.Members) == nil {
		c.newest, c.recovery.hasRecordedMembers = recorded, true
	}
}

// canRecreateLog reports whether no reachable voter has a Raft log, and this voter may supply the first.
func (c *Core) canRecreateLog() bool {
	head := c.store.Head
	if !c.isVouched() || c.log != nil && c.log.applied.Index > 0 || head == block.Origin ||
		head.History < max(c.newest.History, c.store.KnownHead.History) {
		return false
	}
	if c.newest.Index == 0 { // Stores may record different members, so the newest one decides.
		isAhead := func(response *probe) bool { return response.genesis.Compare(head) > 0 }
		if !c.recovery.hasRecordedMembers || c.countResponses(isAhead) > 0 {
			return false
		}
	} else if c.newest.History != head.History {
		return false
	}
	hasLog := func(response *probe) bool { return response.lastEntry != entryID{} }
	promoted := c.promoteVouchedLearners(c.newest)
	self, _ := promoted.findMember(c.config.Name)
	return promoted.isVoter(self.ID) && c.countResponses(hasLog) == 0 && promoted.hasQuorum(func(member Member) bool {
		response := c.getRecentResponse(member.Name)
		return member == self || response != nil && response.isVouched()
	})
}

// isVouched reports whether the sender is vouched. Any other voter that asks to rejoin omits its store's position.
func (p *probe) isVouched() bool { return p.joinID != 0 && p.genesis != block.Position{} }

// isRecreated reports whether l starts from a snapshot of recreateLogIfNeeded, and so holds no write.
func (l *raftLog) isRecreated() bool {
	return l.compacted == block.Position{History: l.applied.Configuration.History}
}

// recreateLogIfNeeded starts a new Raft log once canRecreateLog has held for logRecreationDelay.
func (c *Core) recreateLogIfNeeded() {
	if !c.canRecreateLog() {
		c.recovery.logRecreationAt = 0
		return
	}
	c.recovery.logRecreationAt = cmp.Or(c.recovery.logRecreationAt, c.now+logRecreationDelay)
	if c.now < c.recovery.logRecreationAt {
		return
	}
	if c.log != nil {
		c.discardVouchedLog(errNoLog)
	}
	c.logger.Warn("starting a new Raft log", "cause", errNoLog)
	self, _ := c.newest.findMember(c.config.Name)
	history, index := c.store.Head.History, max(c.newest.Index, foundingTerm)
	c.startVouched(Log{
		ID: self.getVouchedID(), HardState: HardState{Term: foundingTerm + 1},
		Snapshot: SnapshotMetadata{
			// No other log has this entry, so Raft appends none of their entries to it.
			Index: max(index, foundingTerm+1), Term: foundingTerm, Position: block.Position{History: history},
			Configuration: Configuration{History: history, Index: index, Members: c.newest.Members},
		},
	})
}
