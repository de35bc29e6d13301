package sequencer

import (
	"math"
	"time"

	"github.com/hulvane/epilog/internal/leader/pacing"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// A fragment has at least minFragmentSize, and takes what the limits allow in one block
	// interval, or in minFragmentInterval if that is longer.
	minFragmentSize, minFragmentInterval = 16 << 10, 10 * time.Millisecond
	// maxFragmentDuration bounds the part of the limit on keys that one fragment or expiry takes.
	// It is far below the burst, so neither causes the refusal of a write.
	maxFragmentDuration = pacing.MaxBurstDuration / 10

	// defaultBackgroundBurst lets a rule set commit within a short timeout under a low fixed limit.
	defaultBackgroundBurst = time.Second
	// minStagingShare of the fixed limits is reserved for staging under any other load.
	minStagingShare = 1.0 / 3
	// expiryShare of each limit is reserved for expiry. A delete costs no more than the put that
	// it follows, so expiry outpaces any admitted rate of puts.
	expiryShare = 2.0 / 3
	// versionFloorFactor covers a previous value and two copies of its key for each change of the floor.
	versionFloorFactor = 2
	// A link with a quarter to spare carries maxUnpacedSize of compressed log in 1.5 s.
	maxUnpacedSize = 1 << 20
	// commitAllowance is the part of a write's timeout that is left for all but its staging.
	commitAllowance = time.Second
)

// backgroundBuckets paces staging and expiry. They wait instead of being refused, so every debt is bounded.
type backgroundBuckets struct {
	// The fill buckets hold the whole log, at the rates up to which background work adds to it. As for
	// a write, there must be room in fillFixed, and in either fillFleet or both floors.
	fillFixed, fillFleet, fillFloorKeys, fillFloorBytes bucket
	// backgroundBurst is how far fillFixed may run ahead. The burst of all writes together is that much longer.
	backgroundBurst time.Duration
	// The reserves hold staging and expiry at their least rates.
	stagingReserve, expiryReserve bucket
}

// addBoundedDebt first forgives the debt beyond maxDebt.
func addBoundedDebt(debtor *bucket, now, maxDebt time.Duration, seconds float64) {
	*debtor = min(*debtor, now+maxDebt)
	addDebt(debtor, now, seconds)
}

// floorUsage is the seconds of each floor that a decision takes.
type floorUsage struct {
	keySeconds, byteSeconds float64
	// excessVersionSize is the bytes of its version records that its changes do not account for, as after
	// the deletion of a range or of a large value. They are not free, and the floor does not stage them.
	excessVersionSize int
}

// computeFloorUsage takes the number and the size of a decision's changes, and the size of its version records.
func computeFloorUsage(rate system.GuaranteedRate, changeCount, changeSize, versionSize int) floorUsage {
	keySeconds, byteSeconds := convertToSeconds(rate, changeCount, changeSize)
	used := floorUsage{keySeconds: keySeconds * tokenShare, byteSeconds: byteSeconds * tokenShare}
	freeSize := versionFloorFactor * float64(rate.BytesPerSecond) * used.getSeconds() / tokenShare
	used.excessVersionSize = max(versionSize-int(freeSize), 0)
	return used
}

func convertToSeconds(rate system.GuaranteedRate, keyCount, size int) (keySeconds, byteSeconds float64) {
	return float64(keyCount) / float64(rate.ChangesPerSecond), float64(size) / float64(rate.BytesPerSecond)
}

func (u floorUsage) getSeconds() float64 { return max(u.keySeconds, u.byteSeconds) }

// chargeFillFloor charges the given share of used.
func (b *backgroundBuckets) chargeFillFloor(now time.Duration, used floorUsage, share float64) {
	addBoundedDebt(&b.fillFloorKeys, now, pacing.MaxBurstDuration, used.keySeconds*share)
	addBoundedDebt(&b.fillFloorBytes, now, pacing.MaxBurstDuration, used.byteSeconds*share)
}

// getFillRates returns the rates of fillFixed and fillFleet, in uncompressed bytes a second.
func (a *admission) getFillRates() (fixedRate, fleetRate float64) {
	return a.bytesPerSecond * max(a.compressionRatio, 1), a.convertToBytes(a.fleet.GetState().StagingLimit)
}

// convertToBytes returns the uncompressed bytes a second that cost multiple times the rated load.
func (a *admission) convertToBytes(multiple float64) float64 {
	if !a.hasSites {
		return math.MaxInt64
	}
	return multiple / pacing.ComputeCost(a.guaranteedRate, 1/max(a.compressionRatio, 1), 1, 0)
}

// getBackgroundInterval returns the least time from a block to one with background work. That work
// travels in the blocks that ordinary writes need anyway, unless it would overfill them.
func (a *admission) getBackgroundInterval() time.Duration {
	return min(a.getBlockInterval(), time.Duration(fullBlockSize/min(a.getFillRates())*float64(time.Second)))
}

// fragmentLimit is the uncompressed size and the weighted key count that end a fragment.
type fragmentLimit struct{ size, keyCount int }

// getFragmentRoom returns the uncompressed bytes that may be staged in the block interval that starts now.
// floorRate is the bytes a second at which the floor stages the job, or 0.
func (a *admission) getFragmentRoom(now time.Duration, floorRate float64) float64 {
	end := now + max(a.getBlockInterval(), minFragmentInterval)
	getRoom := func(debtor bucket, rate float64) float64 { return rate * (end - max(debtor, now)).Seconds() }
	fixedRate, fleetRate := a.getFillRates()
	floorRoom := getRoom(max(a.fillFloorKeys, a.fillFloorBytes), floorRate)
	reserveRate := min(a.bytesPerSecond*max(a.compressionRatio, 1)*minStagingShare,
		a.convertToBytes(a.fleet.GetState().StagingReserve))
	fixedRoom := getRoom(a.fillFixed, fixedRate) + fixedRate*a.backgroundBurst.Seconds()
	return max(min(fixedRoom, max(getRoom(a.fillFleet, fleetRate), floorRoom)),
		getRoom(a.stagingReserve, reserveRate), minFragmentSize)
}

func (a *admission) getMaxFragmentKeyCount() int {
	return max(int(a.keysPerSecond*maxFragmentDuration.Seconds()), 1)
}

// getFillTime returns when fill and fillFixed next allow background work. That is a block
// interval before their debt is paid off, so that waiting for a block costs the work nothing.
func (a *admission) getFillTime(fill bucket) time.Duration {
	return max(fill, a.fillFixed-a.backgroundBurst) - max(a.getBackgroundInterval(), minFragmentInterval/2)
}

// getFloorTime returns when the floor next allows a fragment.
func (a *admission) getFloorTime() time.Duration {
	return a.getFillTime(max(a.fillFloorKeys, a.fillFloorBytes))
}

// getBackgroundTime returns when the fleet's limit or reserve next allows the work that has reserve.
func (a *admission) getBackgroundTime(reserve bucket) time.Duration {
	return min(a.getFillTime(a.fillFleet), reserve-a.getBackgroundInterval())
}

func (c *Core) nextExpiryTime() (at time.Duration, hasWork bool) {
	return max(c.backgroundBlockTime, c.admission.getBackgroundTime(c.admission.expiryReserve)),
		c.inFlightSize <= maxInFlightSize && c.expiries.HasDue(c.time)
}

// nextStagingTime leaves most of the in-flight limit to ordinary writes, which
// also bounds how long they queue behind fragments for the disks.
func (c *Core) nextStagingTime() (at time.Duration, hasWork bool) {
	at = c.admission.getBackgroundTime(c.admission.stagingReserve)
	if c.jobs.findStaging(c.mayUseFloor) != nil {
		at = min(at, c.admission.getFloorTime())
	}
	return max(c.backgroundBlockTime, at), c.inFlightSize < maxInFlightSize/8 && c.jobs.findStaging(isAnyJob) != nil
}

// mayUseFloor reports whether j is staged at the unused floor, whatever it compresses to. A burst waits
// instead of making a site stale, but one within a second of the floor still meets its default timeout.
func (c *Core) mayUseFloor(j *job) bool {
	return j.evaluation.floorUsage.excessVersionSize == 0 &&
		(!j.isBurst() || j.isWithinFloor() && j.isBehindSchedule(c.now) ||
			j.getFloorRate() <= c.admission.convertToBytes(c.admission.fleet.GetState().FloorLimit))
}

// isBehindSchedule reports whether j has staged a smaller part of its size than it has used of maxStagingDuration.
func (j *job) isBehindSchedule(now time.Duration) bool {
	return float64(j.staging.size)/float64(j.evaluation.size) < float64(now-j.startTime)/float64(j.maxStagingDuration)
}

// isBurst reports whether j exceeds a second of the floor, or makes much log and holds no lock that delays others.
func (j *job) isBurst() bool {
	return !j.isWithinFloor() || j.evaluation.logSize > maxUnpacedSize && j.lock != lockHeld
}

// estimateLogSize returns what ops, which have size, compress to. Up to maxUnpacedSize, it returns size.
func estimateLogSize(ops []kv.Op, size int) int {
	const sampleCount, maxSampleSize = 64, 1 << 10
	if size <= maxUnpacedSize {
		return size
	}
	var samples []byte
	for i := 0; i < len(ops); i += 1 + len(ops)/sampleCount {
		samples = append(append(samples, ops[i].Key...), ops[i].Value[:min(len(ops[i].Value), maxSampleSize)]...)
	}
	return int(float64(size) * float64(len(wire.Compress(samples))) / float64(max(len(samples), 1)))
}

func (j *job) isWithinFloor() bool {
	return j.evaluation.floorUsage.getSeconds() <= 1 && j.evaluation.floorUsage.excessVersionSize == 0
}

// getFloorRate returns the uncompressed bytes a second at which the floor stages j.
func (j *job) getFloorRate() float64 {
	if seconds := j.evaluation.floorUsage.getSeconds(); seconds > 0 {
		return float64(j.evaluation.size) / seconds
	}
	return math.MaxInt64
}

func isAnyJob(*job) bool { return true }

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

// sealBackgroundBlock takes the result of addBackgroundWork.
func (c *Core) sealBackgroundBlock(usedShare float64) {
	c.sealBlock()
	c.backgroundBlockTime = c.now + time.Duration(usedShare*float64(c.backgroundBlockTime-c.now))
}

// weighOp returns the cost of op in keys.
func weighOp(op *kv.Op) int {
	if op.Kind == kv.DeleteRange {
		return rangeDeleteKeyCount
	}
	return 1
}
