package consensus

import (
	"cmp"
	"fmt"
	"net"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// ChangeMembers proposes to remove the member called removedName, to add added
// as a learner, or with both to replace one by the other. The change has
// committed once HasPendingChange is false within the same leadership. A leader
// that is to be removed transfers its leadership and returns ErrNotLeader.
func (c *Core) ChangeMembers(now time.Duration, removedName string, added *Member) error {
	c.now = now
	if !c.isLeading() {
		return ErrNotLeader
	}
	next, err := c.checkChange(removedName, added, c.now-quorumTimeout-c.scheduling.margin, c.leader.lagSamples[0])
	if err == nil {
		c.proposeConfiguration(next)
	}
	return err
}

// checkChange returns the list to propose. It requires that a majority of the remaining
// voters has responded after since, and has made entry minIndex durable.
func (c *Core) checkChange(
	removedName string, added *Member, since time.Duration, minIndex uint64,
) (next Configuration, err error) {
	if !c.isLeading() {
		return next, ErrNotLeader
	}
	if c.HasPendingChange() {
		return next, ErrChangePending
	}
	if next, err = planChange(c.log.applied.Configuration, removedName, added); err != nil {
		return next, fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	progress := c.log.node.Status().Progress
	// A voter whose store fails will soon stop acknowledging, so it cannot stand in for a healthy one.
	isHealthy := func(name string) bool {
		response := c.getRecentResponse(name)
		return name == c.config.Name && c.isStoreUsable() || response != nil && response.canLead
	}
	if !next.hasQuorum(func(voter Member) bool {
		return c.hasRespondedAfter(voter, since) && c.wasIntactAfter(voter, since) &&
			progress[voter.ID].Match >= minIndex && (isHealthy(voter.Name) || !isHealthy(removedName))
	}) {
		return next, fmt.Errorf(
			"%w: fewer than %d voters that acknowledge writes would remain",
			errVoterUnavailable,
			next.computeQuorumSize(),
		)
	}
	if removedName == c.config.Name {
		return next, cmp.Or(c.TransferLeadership(c.now, ""), ErrNotLeader)
	}
	return next, nil
}

// HasPendingChange reports whether this leader's last member change is uncommitted.
func (c *Core) HasPendingChange() bool {
	return c.leader != nil && (c.leader.isChangePending || c.leader.queuedMembers != nil)
}

func planChange(current Configuration, removedName string, added *Member) (Configuration, error) {
	removed, found := current.findMember(removedName)
	if !found && (removedName != "" || added == nil) {
		return current, fmt.Errorf("no member is called %q", removedName)
	}
	next := current.replaceMember(removedName)
	if added != nil {
		if _, _, err := net.SplitHostPort(added.Address); err != nil {
			return current, fmt.Errorf("member %s: %w", added.Name, err)
		}
		if existing, exists := current.findMember(added.Name); exists && !found && existing.Address == added.Address {
			return current, nil // A retried addition.
		}
		next = current.replaceMember(removedName, buildLearner(*added, 0, removed))
	}
	return next, validateMembers(next.Members)
}

// buildLearner returns member as a learner with the given id, which will take
// over the vote of predecessor.
func buildLearner(member Member, id uint64, predecessor Member) Member {
	member.ID, member.Learner, member.RetiredID = id, true, predecessor.RetiredID
	if !predecessor.Learner {
		member.RetiredID = predecessor.ID
	}
	return member
}

// proposeConfiguration starts a change to next. If it changes the voter IDs, it is queued
// until a barrier has committed: see quorum.go.
// Invariant: the voter IDs of next differ from the applied ones by one added or removed ID at most,
// or by one replaced ID if their number is even.
func (c *Core) proposeConfiguration(next Configuration) {
	if current := c.log.applied.Configuration; !current.hasSameVoters(next) {
		c.leader.queuedMembers, next = next.Members, current
	}
	c.proposeConfChange(&raftpb.ConfChange{Context: appendMembers(nil, next.Members)})
}

// advanceMemberChange proposes the next entry of a change, once the previous one is applied.
func (c *Core) advanceMemberChange() {
	if c.leader.isChangePending {
		return
	}
	if members := c.leader.queuedMembers; members != nil {
		c.leader.queuedMembers = nil
		c.proposeConfChange(&raftpb.ConfChange{Id: new(afterBarrierID), Context: appendMembers(nil, members)})
	} else {
		c.promoteLearner()
	}
}

// proposeConfChange appends change, whose Context holds the whole member list.
func (c *Core) proposeConfChange(change *raftpb.ConfChange) {
	if err := c.log.node.ProposeConfChange(change); err != nil {
		c.stepDown(fmt.Sprintf("propose member change: %v", err))
		return
	}
	c.leader.isChangePending = true
}

// wasIntactAfter reports whether member has answered a probe that was sent after since, and did not ask to rejoin.
// A Raft response proves less: it may have been delayed beyond a crash of its sender.
func (c *Core) wasIntactAfter(member Member, since time.Duration) bool {
	peer := c.probes.peers[member.Name]
	return member.ID == c.log.id ||
		peer != nil && peer.response != nil && peer.response.sentAt > since && peer.response.joinID == 0
}

// admitLearner gives the member called name the new ID that request asks for.
func (c *Core) admitLearner(name string, request *probe) {
	if !c.isLeading() || c.HasPendingChange() {
		return
	}
	// A request that was sent under an older Configuration may be a delayed one.
	current := c.log.applied.Configuration
	member, found := current.findMember(name)
	if !found || member.ID == request.joinID || request.configuration.compare(current) != 0 {
		return
	}
	// The other voters must prove a majority after the request. An entry appended
	// without one would commit after `epilog member vouch`, and retire the ID that
	// the operator vouched for.
	requester := c.ensurePeer(name)
	if requester.joinID != request.joinID {
		requester.joinID, requester.joinRequestedAt = request.joinID, c.now
	}
	if !current.hasQuorum(func(voter Member) bool {
		return voter.Name != name && c.hasRespondedAfter(voter, requester.joinRequestedAt+probeInterval) &&
			c.wasIntactAfter(voter, requester.joinRequestedAt)
	}) {
		return
	}
	if next := current.replaceMember(
		name,
		buildLearner(member, request.joinID, member),
	); validateMembers(
		next.Members,
	) == nil {
		c.proposeConfiguration(next)
	}
}

// promoteLearner advances one caught-up learner by one step: it removes the
// RetiredID, or else makes the learner a voter. The second step has priority, so
// that concurrent recoveries shrink the voter set by at most one.
func (c *Core) promoteLearner() {
	current := c.log.applied.Configuration
	var learner Member
	for _, member := range current.Members {
		if member.Learner && c.leader.followers[member.ID].isCaughtUp && (learner.ID == 0 || member.RetiredID == 0) {
			learner = member
		}
	}
	if learner.ID == 0 {
		return
	}
	// With an even number of voters, the first step would lower the size of a majority. Both are taken at once then.
	learner.Learner, learner.RetiredID = learner.RetiredID != 0 && current.countVoters()%2 == 1, 0
	c.proposeConfiguration(current.replaceMember(learner.Name, learner))
}

// applyMembers makes the member list that committed at index the applied Configuration.
func (c *Core) applyMembers(index uint64, members []Member) {
	current := &c.log.applied.Configuration
	current.Index, current.Members = index, members
	if c.leader != nil && c.isVouched() {
		c.log.activateConfiguration(c.promoteVouchedLearners(*current))
	} else {
		c.log.activateConfiguration(*current)
	}
	if c.leader != nil {
		c.leader.isChangePending = false
		c.probes.nextAt = c.now // Only a probe tells a new learner that it was admitted.
	}
	c.adoptConfiguration(*current)
}

func (c *Core) adoptConfiguration(configuration Configuration) {
	if configuration.Index > 0 && configuration.compare(c.newest) > 0 {
		c.newest = configuration
		c.logger.Info("voter configuration", "index", configuration.Index, "members", configuration.Members)
	}
}
