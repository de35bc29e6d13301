package consensus

import (
	"slices"
	"time"
)

// maxFlushDuration bounds how far a slow disk extends the timeouts.
const maxFlushDuration = 10 * time.Second

// flushMeter holds how long the disk took for its last group of Writes, without their wait for the previous one.
// A step of Raft that needs a sync on another voter cannot be expected sooner: the voters' disks are usually alike,
// and often share the cause of a delay.
type flushMeter struct{ duration, completedAt time.Duration }

// recordFlush takes the Writes that have just become durable together. Those that only order messages need no sync.
func (m *flushMeter) recordFlush(now time.Duration, writes []pendingWrite) {
	if slices.ContainsFunc(writes, func(w pendingWrite) bool { return w.changesLog() || w.log == nil }) {
		m.duration = min(now-max(writes[0].issuedAt, m.completedAt), maxFlushDuration)
	}
	m.completedAt = now
}

// getVotingDuration returns how long the disks can delay an election after its pre-vote: the candidate syncs its
// term, and then each voter its vote. A voter that campaigns sooner starts the next term, and that election again.
// The third flush is slack.
func (m *flushMeter) getVotingDuration() time.Duration { return 3 * m.duration }

// getCommitDuration returns how long the disks can delay a commit: the flush in progress, and the entry's own.
func (m *flushMeter) getCommitDuration() time.Duration { return 2 * m.duration }

func (c *Core) isDiskStalled() bool {
	return len(c.pendingWrites) > 0 && c.now-c.pendingWrites[0].issuedAt > diskStallTimeout+c.scheduling.margin
}

// isMajorityDiskFaster reports whether a majority has committed an entry in under a third of the time for which this
// leader's oldest Write has waited. Being ahead proves less. Equal disks take one to two flushes for an entry,
// depending on when their flushes start, so a majority of them is often ahead, but at most twice as fast.
func (c *Core) isMajorityDiskFaster() bool {
	const minSpeedRatio = 3
	for _, write := range slices.Backward(c.pendingWrites) {
		if len(write.entries) > 0 && write.entries[0].GetIndex() <= c.log.hardState.Commit {
			return minSpeedRatio*(c.leader.commitIndex.advancedAt-write.issuedAt) < c.now-c.pendingWrites[0].issuedAt
		}
	}
	return false
}
