package sequencer

import (
	"math"
	"time"

	"github.com/hulvane/epilog/internal/leader/admission"
)

// commitAllowance is the part of a write's timeout that is left for all but its staging.
const commitAllowance = time.Second

// maxStagingInFlightSize leaves most of the in-flight limit to ordinary writes, which
// also bounds how long they queue behind fragments for the disks.
const maxStagingInFlightSize = maxInFlightSize / 8

// fragmentLimit is the uncompressed size and the weighted key count that end a fragment.
type fragmentLimit struct {
	size, keyCount int
	// endsBeforeLargeValue splits a value only at the start of a fragment, instead of filling the fragment with it.
	endsBeforeLargeValue bool
}

func (c *Core) getFragmentLimit(allowance admission.Allowance) fragmentLimit {
	return fragmentLimit{
		size: int(min(allowance.GetSize(), admission.FullBlockSize)), keyCount: c.limiter.GetMaxFragmentKeyCount(),
	}
}

func (c *Core) getExpiryAllowance() admission.Allowance {
	return c.limiter.GetAllowance(c.now, c.limiter.GetExpiry())
}

func (c *Core) getStagingAllowance() admission.Allowance {
	return c.limiter.GetAllowance(c.now, c.limiter.GetStaging())
}

func (c *Core) nextExpiryTime() (at time.Duration, hasWork bool) {
	if c.inFlightSize > maxInFlightSize || !c.expiries.HasDue(c.time) {
		return 0, false
	}
	return max(c.backgroundBlockTime, c.getExpiryAllowance().OpenTime), true
}

func (c *Core) nextStagingTime() (at time.Duration, hasWork bool) {
	at = math.MaxInt64
	batchLogSize := c.estimateBatchLogSize()
	for _, j := range c.jobs.list {
		if c.jobs.canStage(j) {
			at, hasWork = min(at, c.getGuaranteedAllowance(j, batchLogSize).OpenTime), true
		}
	}
	if !hasWork || c.inFlightSize >= maxStagingInFlightSize {
		return 0, false
	}
	return max(c.backgroundBlockTime, min(at, c.getStagingAllowance().OpenTime)), true
}

// describeTransaction requires that j has operations to stage.
func (j *job) describeTransaction() admission.Transaction {
	d := j.getStagingDecision()
	return admission.Transaction{
		Load: d.load, Account: j.evaluation.writer.account, Size: d.size, StagedSize: j.staging.size,
		StartTime: j.startTime, Deadline: j.startTime + j.maxStagingDuration, DelaysWrites: j.lock == lockHeld,
	}
}

// estimateBatchLogSize returns admission.Transaction.BatchLogSize.
func (c *Core) estimateBatchLogSize() (size int) {
	for _, j := range c.jobs.list {
		if d := j.getStagingDecision(); j.hasOpsToStage() && c.limiter.IsBatch(d.load) {
			size += int(float64(d.size) * (1 - d.compressionSaving))
		}
	}
	return size
}

// getGuaranteedAllowance takes the result of estimateBatchLogSize.
func (c *Core) getGuaranteedAllowance(j *job, batchLogSize int) admission.Allowance {
	transaction := j.describeTransaction()
	transaction.BatchLogSize = batchLogSize
	return c.limiter.GetGuaranteedAllowance(c.now, transaction)
}

// addBackgroundWork adds the expiry, the fragment and the migration that are due to the open block. usedShare is
// the part of the block's interval that they have taken, which is below 1 if more work did not fit.
func (c *Core) addBackgroundWork() (usedShare float64) {
	usedShare = 1
	if at, hasWork := c.nextExpiryTime(); hasWork && c.now >= at && c.expireKeys() {
		usedShare = 0
	}
	if at, hasWork := c.nextStagingTime(); hasWork && c.now >= at {
		usedShare = min(usedShare, c.stageFragments())
	}
	if at, hasWork := c.nextMigrationTime(); hasWork && c.now >= at {
		usedShare = min(usedShare, c.addMigrationWork())
	}
	return usedShare
}

// canCompressLater reports whether the open block may be compressed outside the loop. That is over half of the loop's
// work in an import. Admission charges a block only once it is compressed, so the staging allowance must cover all
// unsealed blocks with room to spare. Otherwise the next fragment would use the same allowance again.
func (c *Core) canCompressLater() bool {
	const maxUnsealedSize, minSpareSize = 4 * admission.FullBlockSize, 2 * admission.FullBlockSize
	size := c.open.size
	for i := len(c.inFlight) - 1; i >= 0 && c.inFlight[i].draft != nil; i-- {
		size += c.inFlight[i].size
	}
	isStaging := len(c.open.body.Fragments) > 0
	return isStaging && size <= maxUnsealedSize && float64(size+minSpareSize) <= c.getStagingAllowance().GetSize()
}

// sealBackgroundBlock takes the result of addBackgroundWork.
func (c *Core) sealBackgroundBlock(usedShare float64) {
	if c.canCompressLater() {
		c.effects.Drafts = append(c.effects.Drafts, c.closeBatch())
	} else {
		c.sealBlock()
	}
	c.backgroundBlockTime = c.now + time.Duration(usedShare*float64(c.backgroundBlockTime-c.now))
}
