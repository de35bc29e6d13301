package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/admission"
	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// fragmentCursor is where a fragment starts: after opCount operations, and valueOffset bytes of the value of the next.
type fragmentCursor struct{ opCount, valueOffset int }

// cutFragment returns the fragment of ops at the cursor, without a StagingID, and moves the cursor past it.
func (c *fragmentCursor) cutFragment(
	ops []kv.Op, limit fragmentLimit,
) (fragment block.Fragment, total admission.AttachmentSize) {
	start := *c
	for c.opCount < len(ops) && total.Size < limit.size && total.KeyCount < limit.keyCount {
		op := &ops[c.opCount]
		value := op.Value[c.valueOffset:]
		if space := limit.size - total.Size; op.Kind == kv.Put && len(value) > max(space, limit.size/2) {
			if total.Size == 0 || !limit.endsBeforeLargeValue {
				fragment.PartialValue, total.Size = value[:space], limit.size
				c.valueOffset += space
			}
			break
		}
		total.Size += op.Size() - c.valueOffset + recordOverhead
		total.KeyCount += admission.WeighOp(op)
		c.opCount, c.valueOffset = c.opCount+1, 0
	}
	if c.opCount > start.opCount {
		fragment.Ops = ops[start.opCount:c.opCount:c.opCount]
	}
	if c.opCount > start.opCount && start.valueOffset > 0 {
		fragment.Ops = slices.Clone(fragment.Ops)
		fragment.Ops[0].Value = fragment.Ops[0].Value[start.valueOffset:]
	}
	return fragment, total
}

// staging is the progress of splitting the operations of one transaction into fragments.
type staging struct {
	// fragmentCursor follows what is staged.
	fragmentCursor
	// size is the uncompressed bytes of the fragments so far.
	size int
	// reference covers the fragments so far. It is nil before the first, which was added at startTime.
	reference *block.StagedReference
	startTime time.Duration
	// lastSequence is the block of the last fragment, or else the last before the job.
	lastSequence uint64
}

// takeFragment returns the next fragment of ops, which must extend those already staged.
func (s *staging) takeFragment(ops []kv.Op, limit fragmentLimit) (fragment block.Fragment, size int) {
	fragment, total := s.cutFragment(ops, limit)
	fragment.StagingID = s.reference.ID
	s.size += total.Size
	s.reference.FragmentCount++
	s.reference.Hash = fragment.ExtendHash(s.reference.Hash)
	return fragment, total.Size
}

// getStageableOps returns the leading operations of j that may be staged now. Those that
// any conflict changes need the lock.
func (j *job) getStageableOps() []kv.Op {
	switch d := j.getStagingDecision(); {
	case d == nil || d.size <= maxInlineSize && j.staging.reference == nil:
		return nil
	case j.lock == lockHeld && !j.hasConflict && !j.amendment.isDue:
		return d.ops
	default:
		return d.ops[:d.unlockedOpCount]
	}
}

func (j *job) hasOpsToStage() bool { return j.staging.opCount < len(j.getStageableOps()) }

// getLoggableOps returns the stageable operations that precede the prefetch of j, if it has one.
func (j *job) getLoggableOps() []kv.Op {
	ops := j.getStageableOps()
	if j.prefetch != nil {
		return ops[:min(len(ops), j.prefetch.start.opCount)]
	}
	return ops
}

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
	j.prefetch.close()
}

// canStage reports whether j has a fragment to send.
func (q *jobQueue) canStage(j *job) bool {
	isPaused := q.isPaused && j.staging.reference == nil && j.lock != lockHeld
	return j.staging.opCount < len(j.getLoggableOps()) && !isPaused && q.space.checkSubmission(j.submissions[0]) == nil
}

// findStaging returns the job that sends the next fragment, or nil. Tokens take turns, and so do the jobs
// of each, so a rule set does not wait for an import. A batch that is about to commit goes first, since
// that outdates what others stage.
func (c *Core) findStaging(isEligible func(*job) bool) (next *job) {
	compareTurns := func(a, b *job) int {
		tokenSequences := c.jobs.lastSequenceByToken
		return cmp.Or(cmp.Compare(tokenSequences[a.evaluation.writer.Name], tokenSequences[b.evaluation.writer.Name]),
			cmp.Compare(a.staging.lastSequence, b.staging.lastSequence))
	}
	for _, j := range c.jobs.list {
		switch {
		case !c.jobs.canStage(j) || !isEligible(j):
		case j.lock == lockHeld && c.limiter.IsBatch(j.getStagingDecision().load):
			return j
		case next == nil || compareTurns(j, next) < 0:
			next = j
		}
	}
	return next
}

// findPredecessor returns the newest job whose commit would outdate the version records of added, or nil.
// Only transactions within a second of rate wait for each other, and a small one takes its lock instead.
func (q *jobQueue) findPredecessor(added *job, rate system.GuaranteedRate) *job {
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
//
// Within the guaranteed rate, batches are ordinary writes. Beside a longer transaction, one of them gets a
// fragment of its own, so it takes neither the turn nor the allowance of that transaction.
func (c *Core) stageFragments() (usedShare float64) {
	batchLogSize := c.estimateBatchLogSize()
	isGuaranteed := func(j *job) bool { return c.now >= c.getGuaranteedAllowance(j, batchLogSize).OpenTime }
	isLong := func(j *job) bool { return !c.limiter.IsBatch(j.getStagingDecision().load) }
	staging, allowance := &c.limiter.GetStaging().Account, c.getStagingAllowance()
	isOpen := c.now >= allowance.OpenTime
	batchJob := c.findStaging(func(j *job) bool { return !isLong(j) && isGuaranteed(j) })
	switch {
	case batchJob != nil && c.findStaging(isLong) != nil:
		usedShare = c.stageFragment(batchJob, nil, admission.Allowance{}, true)
		if isOpen {
			otherJob := c.findStaging(func(j *job) bool { return j != batchJob })
			usedShare = min(usedShare, c.stageFragment(otherJob, staging, allowance, false))
		}
		return usedShare
	case isOpen:
		next := c.findStaging(func(*job) bool { return true })
		return c.stageFragment(next, staging, allowance, isGuaranteed(next))
	default:
		return c.stageFragment(c.findStaging(isGuaranteed), staging, allowance, true)
	}
}

// startStaging returns the reference of a staging whose first fragment the caller adds next.
func (c *Core) startStaging() *block.StagedReference {
	if len(c.open.body.Fragments) > 0 {
		c.sealBlock() // Only a block's first fragment starts a staging, so this ID is unique.
	}
	return &block.StagedReference{ID: c.head.Sequence + 1}
}

// stageFragment adds one fragment of j to the open block, within allowance or, if isGuaranteed, within the
// guaranteed rate. usedShare is the part of the block interval that it has used, which is below 1 if it has ended
// before its allowance did.
func (c *Core) stageFragment(
	j *job, chargedAccount *admission.Account, allowance admission.Allowance, isGuaranteed bool,
) (usedShare float64) {
	if j.staging.reference == nil {
		j.staging.reference, j.staging.startTime = c.startStaging(), c.now
	}
	j.staging.lastSequence = c.head.Sequence + 1
	c.jobs.lastSequenceByToken[j.evaluation.writer.Name] = j.staging.lastSequence
	if isGuaranteed {
		allowance = allowance.Unite(c.getGuaranteedAllowance(j, c.estimateBatchLogSize()))
	}
	fragment, size := j.staging.takeFragment(j.getLoggableOps(), c.getFragmentLimit(allowance))
	c.open.body.Fragments = append(c.open.body.Fragments, fragment)
	c.open.size += size
	c.limiter.AddUsage(chargedAccount, size, fragment.Ops)
	if isGuaranteed {
		c.limiter.ChargeGuaranteedFragment(c.now, j.describeTransaction(), size)
	}
	if j.hasOpsToStage() && size < admission.FullBlockSize {
		return 1
	}
	return min(float64(size)/allowance.GetSize(), 1)
}
