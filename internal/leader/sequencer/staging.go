package sequencer

import (
	"slices"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

// staging is the progress of splitting the operations of one transaction into fragments.
type staging struct {
	// opCount operations are staged, and valueOffset bytes of the value of the next.
	opCount, valueOffset int
	// size is the uncompressed bytes of the fragments so far.
	size int
	// reference covers the fragments so far. It is nil before the first.
	reference *block.StagedReference
	// lastSequence is the block of the last fragment, or else the last before the job.
	lastSequence uint64
}

// takeFragment returns the next fragment of ops, which must extend those already staged.
func (s *staging) takeFragment(ops []kv.Op, limit fragmentLimit) (fragment block.Fragment, size int) {
	fragment.StagingID = s.reference.ID
	for keyCount := 0; s.opCount < len(ops) && size < limit.size && keyCount < limit.keyCount; {
		op := ops[s.opCount]
		op.Value = op.Value[s.valueOffset:]
		if space := limit.size - size; op.Kind == kv.Put && len(op.Value) > max(space, limit.size/2) {
			fragment.PartialValue, size = op.Value[:space], limit.size
			s.valueOffset += space
			break
		}
		fragment.Ops = append(fragment.Ops, op)
		size, keyCount = size+op.Size()+recordOverhead, keyCount+weighOp(&op)
		s.opCount, s.valueOffset = s.opCount+1, 0
	}
	s.size += size
	s.reference.FragmentCount++
	s.reference.Hash = fragment.ExtendHash(s.reference.Hash)
	return fragment, size
}

// getStageableOps returns the leading operations of j that may be staged now. Those that
// any conflict changes need the lock.
func (j *job) getStageableOps() []kv.Op {
	switch {
	case j.phase != phaseEvaluated || j.evaluation.size <= maxInlineSize && j.staging.reference == nil:
		return nil
	case j.lock == lockHeld && !j.hasConflict:
		return j.evaluation.ops
	default:
		return j.evaluation.ops[:j.evaluation.unlockedOpCount]
	}
}

func (j *job) hasOpsToStage() bool { return j.staging.opCount < len(j.getStageableOps()) }

// getStagedOps returns the operations that are staged in whole or in part.
func (j *job) getStagedOps() []kv.Op {
	if j.staging.reference == nil {
		return nil
	}
	return j.evaluation.ops[:j.staging.opCount+min(j.staging.valueOffset, 1)]
}

func (c *Core) abortStaging(j *job) {
	if reference := j.staging.reference; reference != nil {
		c.open.body.AbortedStagings = append(c.open.body.AbortedStagings, reference.ID)
	}
	j.staging = staging{lastSequence: j.staging.lastSequence}
}

// findStaging returns the job that sends the next fragment, or nil. Jobs take turns, so a rule set does
// not wait for an import. One that is about to commit goes first, since that outdates what others stage.
func (q *jobQueue) findStaging(isEligible func(*job) bool) (next *job) {
	for _, j := range q.list {
		isPaused := q.isPaused && j.staging.reference == nil && j.lock != lockHeld
		switch {
		case !j.hasOpsToStage() || isPaused || !isEligible(j):
		case j.lock == lockHeld && j.isWithinFloor():
			return j
		case next == nil || j.staging.lastSequence < next.staging.lastSequence:
			next = j
		}
	}
	return next
}

// findPredecessor returns the newest job whose commit would outdate the version records of added, or nil.
// Only transactions within a second of the floor wait for each other, and a small one takes its lock instead.
func (q *jobQueue) findPredecessor(added *job) *job {
	rate := added.evaluation.guaranteedRate
	isShort := func(s *Submission) bool {
		return s.size <= rate.BytesPerSecond && s.countOps() <= rate.ChangesPerSecond
	}
	submission := added.submissions[0]
	if submission.size <= maxInlineSize || !isShort(submission) ||
		!slices.ContainsFunc(added.evaluation.thenRules, func(rule *policy.Rule) bool { return rule.IsVersioned }) {
		return nil
	}
	for _, other := range slices.Backward(q.list) {
		if isShort(other.submissions[0]) && submission.then.writes.Intersects(other.submissions[0].then.writes) {
			return other
		}
	}
	return nil
}

// SetBacklogged delays large transactions while checkpoints lag, which bounds the
// memory of every node during an import. Small writes continue.
func (c *Core) SetBacklogged(isBacklogged bool) { c.jobs.isPaused = isBacklogged }

// stageFragments adds the fragments that are due to the open block, and returns their least usedShare.
// Beside a burst, the other jobs are ordinary writes: the floor pays for a fragment
// of their own, so they take neither the turn nor the reserve of the others.
func (c *Core) stageFragments() (usedShare float64) {
	a := &c.admission
	isFloorOpen, isLimitOpen := c.now >= a.getFloorTime(), c.now >= a.getBackgroundTime(a.stagingReserve)
	shortJob := c.jobs.findStaging(func(j *job) bool { return !j.isBurst() })
	hasLongJob := c.jobs.findStaging((*job).isBurst) != nil
	switch {
	case isFloorOpen && shortJob != nil && hasLongJob:
		usedShare = c.stageFragment(shortJob, nil, true)
		if isLimitOpen {
			otherJob := c.jobs.findStaging(func(j *job) bool { return j != shortJob })
			usedShare = min(usedShare, c.stageFragment(otherJob, &a.staging, false))
		}
		return usedShare
	case isLimitOpen:
		return c.stageFragment(c.jobs.findStaging(isAnyJob), &a.staging, isFloorOpen)
	default:
		return c.stageFragment(c.jobs.findStaging(c.mayUseFloor), &a.staging, true)
	}
}

// startStaging returns the reference of a staging whose first fragment the caller adds next.
func (c *Core) startStaging() *block.StagedReference {
	if len(c.open.body.Fragments) > 0 {
		c.sealBlock() // Only a block's first fragment starts a staging, so this ID is unique.
	}
	return &block.StagedReference{ID: c.head.Sequence + 1}
}

// stageFragment adds one fragment of j to the open block. usedShare is the part of the block interval that it has
// used, which is below 1 if it has ended before its room did.
func (c *Core) stageFragment(j *job, chargedAccount *account, isFloorOpen bool) (usedShare float64) {
	if j.staging.reference == nil {
		j.staging.reference = c.startStaging()
	}
	j.staging.lastSequence = c.head.Sequence + 1
	var floorRate float64
	if isFloorOpen && c.mayUseFloor(j) {
		floorRate = j.getFloorRate()
	}
	room := c.admission.getFragmentRoom(c.now, floorRate)
	limit := fragmentLimit{int(min(room, fullBlockSize)), c.admission.getMaxFragmentKeyCount()}
	fragment, size := j.staging.takeFragment(j.getStageableOps(), limit)
	c.open.body.Fragments = append(c.open.body.Fragments, fragment)
	c.open.size += size
	c.admission.addUsage(chargedAccount, size, fragment.Ops)
	if floorRate > 0 {
		c.admission.chargeFillFloor(c.now, j.evaluation.floorUsage, float64(size)/float64(j.evaluation.size))
	}
	if j.hasOpsToStage() && size < fullBlockSize {
		return 1
	}
	return min(float64(size)/room, 1)
}
