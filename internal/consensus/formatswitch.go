package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hulvane/epilog/internal/model/block"
)

// This release writes only blocks of format 3. An old voter reads and writes only format 2. The first
// committed block of format 3 is the switch: from then on no old node can follow the log, and no node can
// go back. These rules keep a cluster available during a rolling upgrade, and make the switch come last:
//
//  1. Before the switch, an elected voter accepts no block while an old voter responds. It commits the
//     entries of earlier terms, and transfers the leadership to an old voter.
//  2. An entry of format 3 is sent only to a voter that is known to read it. So the switch commits only on a
//     majority of upgraded voters, and an old voter's log never holds an entry that it would take for damage.
//  3. A leader admits no old voter under a new ID, which would make that voter erase its log.
//
// For example, voters a, b and c are upgraded, and d and e are old and cut off. Then a switches. When d
// returns, it gets heartbeats, so it forwards writes and does not campaign. It can win no election, because a
// majority has entries that it lacks. Its disk stays as it was, so once upgraded it continues under its ID.

const (
	// maxSwitchDelay bounds rule 1 while no block commits. Otherwise one old voter that responds but cannot
	// lead, as with a full disk, would stop the writes of an upgraded majority.
	maxSwitchDelay = 10 * time.Second
	// startupSwitchDelay is how long after its own start a voter assumes that a member from which
	// it has not heard is old. After an outage of all voters, they do not return at the same instant.
	startupSwitchDelay = 5 * time.Second
)

type formatSwitchState struct {
	// peers holds the voters from which this process has received a message, by name.
	peers map[string]peerFormat
	// delay is how long this voter has been elected, with an upgraded majority, while the log ended at delayedAt.
	delay     time.Duration
	delayedAt block.Position
}

type peerFormat struct {
	isOld   bool
	heardAt time.Duration
}

// ReportPeerFormat passes whether the voter called name reads only format 2. Call it before each Receive from
// that voter. Without a call, a voter counts as upgraded from its first message.
func (c *Core) ReportPeerFormat(name string, isOld bool) {
	c.formatSwitch.peers[name] = peerFormat{isOld: isOld, heardAt: c.formatSwitch.peers[name].heardAt}
}

func (c *Core) recordPeerMessage(name string) {
	c.formatSwitch.peers[name] = peerFormat{isOld: c.isOldVoter(name), heardAt: c.now}
}

func (c *Core) isOldVoter(name string) bool { return c.formatSwitch.peers[name].isOld }

func (c *Core) isUpgradedVoter(name string) bool {
	peer, isKnown := c.formatSwitch.peers[name]
	return name == c.config.Name || isKnown && !peer.isOld
}

// isSwitchDeferred reports whether rule 1 keeps this leader from proposing a block.
func (c *Core) isSwitchDeferred() bool {
	if !c.store.IsBeforeSwitch {
		return false
	}
	isDelayOver := c.formatSwitch.delayedAt == c.log.applied.Position && c.formatSwitch.delay >= maxSwitchDelay
	return !c.hasUpgradedQuorum() || !isDelayOver && slices.ContainsFunc(c.log.active.Members, c.mayRespondAsOldVoter)
}

func (c *Core) hasUpgradedQuorum() bool {
	return c.log.active.hasQuorum(func(member Member) bool {
		return c.isUpgradedVoter(member.Name) && c.isResponsive(member)
	})
}

func (c *Core) mayRespondAsOldVoter(member Member) bool {
	if member.Learner || c.isUpgradedVoter(member.Name) {
		return false
	}
	if peer, isKnown := c.formatSwitch.peers[member.Name]; isKnown {
		return c.now-peer.heardAt < quorumTimeout+c.scheduling.margin
	}
	isNewCluster := c.store.Head == block.Origin
	return !isNewCluster && c.now-c.recovery.startedAt < startupSwitchDelay
}

// measureSwitchDelay is called at each tick of a leader. The delay spans terms, because each failed transfer ends one.
func (c *Core) measureSwitchDelay() {
	state := &c.formatSwitch
	if state.delayedAt != c.log.applied.Position {
		state.delay, state.delayedAt = 0, c.log.applied.Position
	}
	if c.store.IsBeforeSwitch && c.hasUpgradedQuorum() {
		state.delay += TickInterval
	}
}

// transferToOldVoter applies rule 1. The successor must have offered to lead since the election: the old
// voter that has just handed over may be stopping for its upgrade, and would let the transfer time out.
func (c *Core) transferToOldVoter() {
	if successor, found := c.findSuccessor(func(member Member) bool {
		return c.isOldVoter(member.Name) && c.getRecentResponse(member.Name).sentAt >= c.leader.electedAt
	}); found {
		c.leader.isTransferRequested = true // Otherwise it may hand back to where writes are faster.
		c.startTransfer(successor, "a voter that reads only log format 2 must lead until all are upgraded")
	}
}

// isUnreadableTo reports whether rule 2 withholds entries from the voter called name.
func (c *Core) isUnreadableTo(name string, entries []*raftpb.Entry) bool {
	return !c.isUpgradedVoter(name) && slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool {
		held, _, _ := decodeEntry(entry)
		return held != nil && held.IsAfterSwitch()
	})
}
