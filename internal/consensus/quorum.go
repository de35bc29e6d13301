package consensus

import (
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// The library expects a member change to take effect when it is applied. But only the
// leader may know that it has committed, and a majority of the new voters need not hold a
// majority of the old ones. So a candidate uses a change as soon as its log holds it.
//
// That is safe while all voter sets that can elect or commit differ by at most one ID,
// because their majorities then intersect. They also do if one of an even number is replaced:
// each includes a majority of the others. A barrier ensures it: an entry that repeats the
// applied member list, and commits before the change is proposed. A voter whose log has
// the barrier has applied every earlier change (see computeCommitIndex), and any other
// voter cannot be elected. docs/design/consensus.md has the whole argument.

// afterBarrierID is the ConfChange.Id of a change that was proposed after a barrier had
// committed. A stored log of version 1 or 2 may hold a change without it, which takes effect only when applied.
const afterBarrierID uint64 = 1

// findPendingConfiguration returns the first unapplied Configuration in the durable log
// if a barrier precedes it, and otherwise the zero Configuration.
func (l *raftLog) findPendingConfiguration() Configuration {
	lastIndex := l.getLastEntry().index
	if lastIndex <= l.applied.Index {
		return Configuration{}
	}
	entries, err := l.Entries(l.applied.Index+1, lastIndex+1, math.MaxUint64)
	mustSucceed(err)
	index := slices.IndexFunc(entries, func(entry *raftpb.Entry) bool {
		return entry.GetType() == raftpb.EntryConfChange
	})
	if index < 0 {
		return Configuration{}
	}
	entry, change := entries[index], &raftpb.ConfChange{}
	_, members, err := decodeEntry(entry)
	if err != nil || proto.Unmarshal(entry.GetData(), change) != nil || change.GetId() != afterBarrierID {
		return Configuration{}
	}
	return Configuration{History: l.applied.Configuration.History, Index: entry.GetIndex(), Members: members}
}

// activatePendingConfiguration prepares a campaign. A voter that the pending change
// removes campaigns with the applied Configuration, because its log may be the longest.
func (c *Core) activatePendingConfiguration() {
	if c.log.node.HasReady() || slices.ContainsFunc(c.pendingWrites, pendingWrite.changesLog) {
		return // Raft may have replaced entries of the durable log.
	}
	if pending := c.log.findPendingConfiguration(); c.promoteVouchedLearners(pending).isVoter(c.log.id) {
		c.log.activateConfiguration(pending)
	}
}

// activateConfiguration passes to Raft how configuration differs from the one it has.
func (l *raftLog) activateConfiguration(configuration Configuration) {
	previous, next := l.node.Status().Config, configuration.buildConfState()
	voters, learners := previous.Voters[0].Slice(), slices.Sorted(maps.Keys(previous.Learners))
	applyDifference := func(kind raftpb.ConfChangeType, ids, excluded []uint64) {
		for _, id := range ids {
			if !slices.Contains(excluded, id) {
				l.node.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
			}
		}
	}
	applyDifference(raftpb.ConfChangeAddNode, next.Voters, voters)
	applyDifference(raftpb.ConfChangeAddLearnerNode, next.Learners, learners)
	applyDifference(raftpb.ConfChangeRemoveNode,
		slices.Concat(voters, learners), slices.Concat(next.Voters, next.Learners))
	l.active = configuration
}
