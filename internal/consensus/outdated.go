package consensus

import (
	"fmt"

	"github.com/hulvane/epilog/internal/model/block"
)

// A voter that restarts from an old machine image may be a majority of the member list in
// that image, alone or with another such voter. Raft then has no reason to ask the current
// voters. Only their probes, which carry the current list, reveal the rollback.

// maxRolledBackCount is how many voters may start from old images at once.
const maxRolledBackCount = 2

// lacksConfiguration reports whether l cannot hold the entry that committed configuration.
func (l *raftLog) lacksConfiguration(configuration Configuration) bool {
	if applied := l.applied.Configuration; configuration.History != applied.History ||
		configuration.Index <= applied.Index {
		return false
	}
	return configuration.Index <= l.applied.Index ||
		configuration.Index > max(l.getLastEntry().index, l.hardState.Commit)
}

// checkPeerConfiguration keeps this voter from leading if message has a committed member
// list that its log lacks.
func (c *Core) checkPeerConfiguration(from string, message *probe) {
	newer := message.configuration
	if c.log == nil || !c.log.lacksConfiguration(newer) {
		return
	}
	applied := c.log.applied.Configuration
	sender, _ := newer.findMember(from)
	// After a vouch, no voter's log may hold the list. Raft's own rules cover a known voter.
	isHeld := message.lastEntry.index >= newer.Index
	isHeldByNewVoter := isHeld && !applied.isVoter(sender.ID)
	// No list can follow that of an only voter without its acknowledgement.
	isOnlyVoter := c.log.isVoter() && applied.countVoters() == 1
	cause := fmt.Errorf("the Raft log lacks the member list that %s knows to be committed at entry %d",
		from, newer.Index)
	hasForked := isHeldByNewVoter && newer.Index <= c.log.applied.Index
	// A log that ends later has forked too. This voter could neither lead with it nor vote for the sender.
	blocksElection := isHeld && c.log.getLastEntry().compare(message.lastEntry) > 0 &&
		(isHeldByNewVoter || c.lacksElectors())
	switch {
	case c.isVouched() && (hasForked || blocksElection || c.log.isRecreated()):
		c.discardOutdatedLog(cause)
	case !c.isVouched() && (isOnlyVoter || hasForked):
		c.revokeID(cause)
	case isHeldByNewVoter:
		c.election.outdatedUntil = c.now + probeTimeout + c.scheduling.margin
		if c.leader != nil {
			c.stepDown(cause.Error())
		}
	}
}

// lacksElectors reports whether less than a majority of the applied member list is reachable under its IDs there.
func (c *Core) lacksElectors() bool {
	applied := c.promoteVouchedLearners(c.log.applied.Configuration)
	return c.hasAskedAllPeers() && !applied.hasQuorum(func(member Member) bool {
		current, _ := c.newest.findMember(member.Name)
		return current.getVouchedID() == member.ID && c.isReachable(member)
	})
}

// checkLogCompleteness stops a leader whose whole majority has lost committed blocks, as when the
// only voter returns to an old image, or a restore plan runs twice. Once a majority has answered
// the leader, its log must hold every block that had committed before it asked.
func (c *Core) checkLogCompleteness() {
	leader := c.leader
	var known, last block.Position
	switch rounds := leader.reads.rounds; {
	case c.isVouched():
		return
	case leader.phase == leaderElected && c.log.applied.Term == c.election.term:
		known, last = leader.knownAtElection, c.log.applied.Position
	case len(rounds) > 0 && rounds[0].commitIndex != 0:
		known, last = rounds[0].known, rounds[0].proposed
	}
	if known.History == last.History && known.Sequence >= last.Sequence && known != last {
		c.emitEvent(Event{IsLogIncomplete: true})
		c.revokeID(fmt.Errorf("the voters' log ends at index %d of block %d, but other nodes hold index %d of block %d",
			last.Index, last.Sequence, known.Index, known.Sequence))
	}
}
