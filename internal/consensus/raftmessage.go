package consensus

import (
	"fmt"
	"runtime/debug"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/wire"
)

func (c *Core) verifySender(name string, history, id uint64) error {
	if expected := c.log.applied.Configuration.History; history != expected {
		return fmt.Errorf("history %d, expected %d", history, expected)
	}
	if sender, found := c.findID(id); !found || sender.Name != name {
		return fmt.Errorf("sender ID %d does not belong to a member of that name", id)
	}
	return nil
}

func (c *Core) receiveRaftMessage(from string, isSenderVouched bool, reader *wire.Reader) error {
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
	if !c.admitRaftMessage(from, isSenderVouched, message) {
		return nil
	}
	c.recordContact(from, message)
	if !c.completeEntries(message) {
		return nil
	}

	switch kind := message.GetType(); {
	case kind == raftpb.MsgSnap:
		return c.receiveSnapshot(message)
	case kind == raftpb.MsgHeartbeat:
		c.receiveHeartbeat(from, message)
	case !c.isBacklogged(message) && !c.isElectionMessageRefused(message) && !c.isBranchCommitDeferred(message):
		if kind == raftpb.MsgTimeoutNow && string(message.GetContext()) == requestedTransferContext {
			c.election.requestedTerm = message.GetTerm() + 1
		}
		c.stepPeerMessage(message)
	}
	return nil
}

// receiveHeartbeat verifies the entry at the heartbeat's commit index. That index is at
// most what the recipient acknowledged, so Raft itself commits it without any check.
func (c *Core) receiveHeartbeat(from string, message *raftpb.Message) {
	committed := entryID{term: message.GetLogTerm(), index: message.GetCommit()}
	if !c.log.containsEntry(committed) {
		c.revokeID(fmt.Errorf("the Raft log lacks entry %d of term %d, which was acknowledged to %s",
			committed.index, committed.term, from))
		return
	}
	if committed.term == 0 {
		message.Commit = nil // The leader has compacted that entry, or has not synced it yet.
	}
	c.stepPeerMessage(message)
}

// stepPeerMessage passes message to Raft. A panic there is a bug, here or at the
// sender, and says nothing about the disk.
func (c *Core) stepPeerMessage(message *raftpb.Message) {
	defer func() {
		if cause := recover(); cause != nil {
			c.effects.Failure = fmt.Errorf("internal error in Raft at %s from ID %d: %v",
				message.GetType(), message.GetFrom(), cause)
			c.logger.Error("this voter stops", "error", c.effects.Failure, "stack", string(debug.Stack()))
			c.stopRaft(phaseFailed, c.effects.Failure)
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
	if message.GetFrom() == fetchSenderID {
		mustSucceed(c.log.node.ForgetLeader())
	}
	c.observeRole()
}

func (c *Core) sendRaftMessage(message *raftpb.Message) {
	recipient, found := c.findID(message.GetTo())
	if !found || c.isUnreadableTo(recipient.Name, message.GetEntries()) {
		return
	}
	kind := message.GetType()
	if kind == raftpb.MsgHeartbeat {
		message.LogTerm = new(c.log.getTerm(message.GetCommit())) // See receiveHeartbeat.
	}
	if kind == raftpb.MsgTimeoutNow && c.leader != nil && c.leader.isTransferRequested {
		message.Context = []byte(requestedTransferContext)
	}
	if kind == raftpb.MsgApp {
		c.detachEntries(recipient.Name, message)
	}
	isOrdered := kind == raftpb.MsgApp || kind == raftpb.MsgAppResp ||
		kind == raftpb.MsgSnap || kind == raftpb.MsgTimeoutNow
	payload := appendRaftMessage(c.encodeKind(kindRaft), c.log.applied.Configuration.History, message)
	if kind != raftpb.MsgApp || c.admitAppend(message, len(payload)) {
		c.effects.Messages = append(
			c.effects.Messages,
			Message{To: recipient.Name, Payload: payload, Datagram: !isOrdered},
		)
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
