package cluster

import (
	"errors"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/consensus"
	"github.com/hulvane/epilog/internal/model/peer"
)

// The faults in this file destroy data or change the quorum. Each is skipped
// unless the cluster is specified to recover from it without an operator.

const minMemberCount = 3

// updateLostData clears hasLostData on the voters that have recovered.
func (s *simulation) updateLostData() {
	leader := s.findLeader()
	if leader == nil {
		return
	}
	for _, member := range leader.core.Status().Members {
		n := s.nodesByName[member.Name]
		if !s.isRecovering(member) && !n.store.isDamaged && n.store.durable > n.lostSequence {
			n.hasLostData = false
		}
	}
}

// hasIntactMajority reports whether, without excluded, a majority of memberCount
// are voters that have all of their data.
func (s *simulation) hasIntactMajority(members []consensus.Member, excluded *node, memberCount int) bool {
	intactCount := 0
	for _, member := range members {
		if n := s.nodesByName[member.Name]; n != excluded && !member.Learner && !n.hasLostData {
			intactCount++
		}
	}
	return intactCount > memberCount/2
}

func (n *node) isRedundant() bool {
	if n.info.Role == peer.Replica {
		return true
	}
	leader := n.findLeader()
	if leader == nil || leader.core.HasPendingChange() {
		return false
	}
	members := leader.core.Status().Members
	for _, member := range members {
		// A founder that missed the forming of the cluster has no data either.
		if other := n.nodesByName[member.Name]; other.raftDisk.Witness.ID != member.ID {
			other.hasLostData = true
		}
	}
	return n.hasIntactMajority(members, n, len(members))
}

// requireRedundancy returns the fault that crashes a node and applies destroyData.
func requireRedundancy(destroyData func(*node)) func(*node, time.Duration) {
	return func(n *node, duration time.Duration) {
		if n.isRedundant() {
			n.crashWithDataLoss(duration)
			destroyData(n)
		}
	}
}

func (n *node) crashWithDataLoss(duration time.Duration) {
	n.countEvent("crashes with data loss on a " + string(n.info.Role))
	n.crashFor(duration)
	n.hasLostData, n.lostSequence = true, n.history.getHead().Sequence
}

func (n *node) emptyDisk() {
	n.preparedBranch = nil
	n.store, n.raftDisk = n.newStoreModel(), consensus.DiskState{Witness: n.raftDisk.Witness}
}

func (n *node) saveBackup() {
	n.backup.store, n.backup.raftLog = n.store.clone(), n.raftDisk.Log.Clone()
}

func (n *node) rollBackDisk() {
	n.store, n.raftDisk.Log = n.backup.store.clone(), n.backup.raftLog.Clone()
	n.store.truncateLog(n.store.head)
}

func (n *node) damageRaftFiles() {
	if log := &n.raftDisk.Log; n.drawChance(2) {
		log.Entries, n.raftDisk.Damage = log.Entries[:n.random.IntN(len(log.Entries)+1)],
			errors.New("checksum mismatch")
	} else {
		n.raftDisk.Witness = consensus.Witness{}
	}
}

func (n *node) damageChunk() { n.store.isDamaged = n.store.base > 0 }

// damageBlockLogs cuts synced blocks off the stores of a group, which may hold a
// majority of the voters. Their Raft logs stay intact, but may have been compacted
// beyond the new heads. The leader's store is spared, so that a copy remains.
func (n *node) damageBlockLogs(duration time.Duration) {
	leader := n.findLeader()
	if leader == nil || leader.hasLostData || leader.store.head < n.history.getHead().Sequence {
		return
	}
	leader.store.durable = leader.store.head
	for index, isIncluded := range n.drawGroup() {
		if damaged := n.nodes[index]; isIncluded && damaged != leader.node {
			damaged.crashWithDataLoss(duration)
			damaged.store.truncateLog(n.drawSequence(damaged.store.base, damaged.store.head))
		}
	}
}

// changeMembers adds, removes or replaces a member.
func (n *node) changeMembers(time.Duration) {
	leader := n.findLeader()
	if leader == nil {
		return
	}
	leader.scheduleAfter(0, func() {
		members := leader.core.Status().Members
		removed, added := n.nodesByName[drawElement(n.simulation, members...).Name],
			new(drawElement(n.simulation, n.voters...).describeMember())
		removedName, memberCount := removed.info.Name, len(members)
		if !removed.isRedundant() {
			return
		}
		switch isMember := slices.ContainsFunc(members, func(member consensus.Member) bool {
			return member.Name == added.Name
		}); {
		case !isMember && n.drawChance(2):
			removed, removedName, memberCount = nil, "", memberCount+1
		case isMember && memberCount > minMemberCount && n.drawChance(2):
			added, memberCount = nil, memberCount-1
		case isMember:
			added = new(removed.describeMember())
		}
		if n.hasIntactMajority(members, removed, memberCount) &&
			leader.core.ChangeMembers(leader.readClock(), removedName, added) == nil {
			leader.logger.Info("member change", "removed", removedName, "added", added)
			n.countEvent("member changes")
		}
		leader.dispatchEffects()
	})
}
