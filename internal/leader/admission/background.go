package admission

import (
	"math"
	"time"
)

const (
	// A fragment has at least minFragmentSize, and takes what the limits allow in one block
	// interval, or in minFragmentInterval if that is longer.
	minFragmentSize, minFragmentInterval = 16 << 10, 10 * time.Millisecond
	// maxFragmentDuration bounds the part of the limit on keys that one fragment or expiry takes.
	// It is far below the burst, so neither causes the refusal of a write.
	maxFragmentDuration = fixedBurst / 10

	// These shares of the fixed limits are reserved for staging and expiry under any other load. A delete costs
	// no more than the put that it follows, so expiry outpaces any admitted rate of puts.
	stagingShare, expiryShare = 1.0 / 3, 2.0 / 3
	// backgroundWeight lets staging take 95% of the window. The rest is room for a token that holds
	// under half as much.
	backgroundWeight = 19

	// guaranteedLogRate is the guaranteed rate in multiples of the rated load. Background work fills the log up to
	// it whatever the sites report. A replica that cannot carry it is then found out, instead of slowing the others.
	guaranteedLogRate = 1.1
	// maxFragmentGap keeps a replica that lies about its lag from stopping a staging.
	maxFragmentGap = time.Second

	// maxUnpacedSeconds is the compressed log of the batches that may ignore the window together, in seconds of the
	// guaranteed rate. At the default it is 1 MiB, which the narrowest link carries in 1.5 s.
	maxUnpacedSeconds = 0.42
	// A flood leaves batchReserveShare of the guaranteed rate to the other tokens, and a fifth of its burst, which that
	// share pays off in maxBatchReserveDebt.
	batchReserveShare, maxBatchReserveDebt = 1 - tokenShare, 2 * guaranteedBurst
)

// Background is the state of staging or of expiry, which wait instead of being refused.
type Background struct {
	Account
	fixedShare float64
	// fixedReserve holds the work at fixedShare of the fixed limits.
	fixedReserve   bucket
	lastChargeTime time.Duration
	// Each byte of the last fragment that was not small had compressedShare bytes of log, and keysPerByte keys.
	compressedShare, keysPerByte float64
}

// recordDensity takes the work's part of a block.
func (b *Background) recordDensity(used Usage, compressedSize float64) {
	if size := float64(used.size); size >= minFragmentSize/2 {
		b.compressedShare, b.keysPerByte = min(compressedSize/size, 1), float64(used.keyCount)/size
	}
}

// convertToBytes returns the uncompressed bytes of work that cost seconds.
func (l *Limiter) convertToBytes(work *Background, seconds float64) float64 {
	const size = 1 << 20
	sentSize := work.compressedShare * size
	if work == &l.attachments {
		sentSize = 0
	}
	cost := computeCost(l.limits.GuaranteedRate, sentSize, size, int(work.keysPerByte*size))
	return size * seconds / cost.Seconds()
}

// fillBuckets hold the whole log, at the rates up to which background work adds to it.
type fillBuckets struct {
	fixed bucket
	// link counts an attachment when it is announced, instead of when it is logged.
	link bucket
	// guaranteedLog counts the cost of the log. The other two count requests, as the guaranteed rate of writes does.
	guaranteedLog, guaranteedKeys, guaranteedBytes bucket
	// batchReserve counts only the batches for which canUseBatchReserve holds.
	batchReserve bucket
}

// GetStaging returns the state of large transactions and of the migration.
func (l *Limiter) GetStaging() *Background { return &l.staging }

// GetExpiry returns the state of expiry.
func (l *Limiter) GetExpiry() *Background { return &l.expiry }

// HasBackgroundUsage reports whether the open block holds staging or expiry.
func (l *Limiter) HasBackgroundUsage() bool { return l.staging.size+l.expiry.size > 0 }

// getPace returns the rate at which staging or expiry may fill the window, in multiples of the rated load.
func (l *Limiter) getPace() float64 {
	bytesPerSecond := max(l.bytesPerSecond, fleetLogBytesPerSecond)
	linkRate := bytesPerSecond / RatedLogBytesPerSecond / getByteScale(l.limits.GuaranteedRate)
	return min(linkRate, l.window.getPace(&l.fleet))
}

// getFragmentInterval returns the time of which one fragment may use the allowance.
func (l *Limiter) getFragmentInterval() time.Duration {
	return max(l.GetBlockInterval(), minFragmentInterval)
}

func (l *Limiter) chargeBackground(now time.Duration, work *Background, fixedSeconds float64, cost time.Duration) {
	interval := l.getFragmentInterval()
	addBoundedDebt(&work.fixedReserve, now, interval, fixedSeconds/work.fixedShare)
	addBoundedDebt(&work.pace, now, interval, cost.Seconds()/l.getPace())
	work.lastChargeTime = now
	l.backgroundRate.cost += cost
}

// chargeFill charges the given share of load to the guaranteed rate that is left for staging.
func (l *Limiter) chargeFill(now time.Duration, load Load, share float64) {
	keySeconds, byteSeconds := load.getSeconds(l.limits.GuaranteedRate)
	addBoundedDebt(&l.fill.guaranteedKeys, now, fixedBurst, keySeconds*tokenShare*share)
	addBoundedDebt(&l.fill.guaranteedBytes, now, fixedBurst, byteSeconds*tokenShare*share)
}

// GetBackgroundInterval returns the least time from a block to one with background work. That work
// travels in the blocks that ordinary writes need anyway, unless it would overfill them.
func (l *Limiter) GetBackgroundInterval() time.Duration {
	bytesPerSecond := l.bytesPerSecond / l.staging.compressedShare
	if l.limits.SiteCount > 0 {
		bytesPerSecond = min(bytesPerSecond, l.convertToBytes(&l.staging, l.getPace()))
	}
	return min(l.GetBlockInterval(), convertSeconds(FullBlockSize/bytesPerSecond))
}

// GetMaxFragmentKeyCount bounds the keys of a fragment, or of a round of expiry.
func (l *Limiter) GetMaxFragmentKeyCount() int {
	return max(int(l.keysPerSecond*maxFragmentDuration.Seconds()), 1)
}

// Allowance is what one rule, or several, allow of background work.
type Allowance struct {
	// OpenTime is when the work may continue. If it is in the future, the caller asks again then.
	OpenTime time.Duration
	// size is the uncompressed bytes for the block interval that starts now.
	size float64
}

// GetSize returns the uncompressed bytes to add to the open block, if OpenTime has come.
func (a Allowance) GetSize() float64 { return max(a.size, minFragmentSize) }

// Unite returns the allowance of work that needs either a or other.
func (a Allowance) Unite(other Allowance) Allowance {
	return Allowance{min(a.OpenTime, other.OpenTime), max(a.size, other.size)}
}

// intersect returns the allowance of work that needs both a and other.
func (a Allowance) intersect(other Allowance) Allowance {
	return Allowance{max(a.OpenTime, other.OpenTime), min(a.size, other.size)}
}

// getBucketAllowance opens a block interval before the debt is paid off, so that waiting for a block costs
// the work nothing. bytesPerSecond is the rate of the bucket, before compression.
func (l *Limiter) getBucketAllowance(now time.Duration, debtor bucket, bytesPerSecond float64) Allowance {
	end := now + l.getFragmentInterval()
	return Allowance{
		OpenTime: debtor - max(l.GetBackgroundInterval(), minFragmentInterval/2),
		size:     bytesPerSecond * (end - max(debtor, now)).Seconds(),
	}
}

func (l *Limiter) getFixedAllowance(now time.Duration, work *Background) Allowance {
	bytesPerSecond := l.bytesPerSecond / work.compressedShare
	fill := l.getBucketAllowance(now, l.fill.fixed, bytesPerSecond)
	fill.OpenTime, fill.size = fill.OpenTime-l.BackgroundBurst, fill.size+bytesPerSecond*l.BackgroundBurst.Seconds()
	return fill.Unite(l.getBucketAllowance(now, work.fixedReserve, bytesPerSecond*work.fixedShare))
}

// getWindowAllowance is closed until the next update if the window has no room for a fragment.
func (l *Limiter) getWindowAllowance(now time.Duration, work *Background) Allowance {
	size := l.convertToBytes(work, l.window.getRoom(&work.Account, backgroundWeight).Seconds())
	if size < minFragmentSize {
		return Allowance{OpenTime: now + UpdateInterval}
	}
	return Allowance{OpenTime: now, size: size}
}

// GetAllowance returns what work may add, apart from GetGuaranteedAllowance.
func (l *Limiter) GetAllowance(now time.Duration, work *Background) Allowance {
	fixed := l.getFixedAllowance(now, work)
	if l.limits.SiteCount == 0 {
		return fixed
	}
	atRate := func(debtor bucket, rate float64) Allowance {
		return l.getBucketAllowance(now, debtor, l.convertToBytes(work, rate))
	}
	fleet := l.getWindowAllowance(now, work).intersect(atRate(work.pace, l.getPace())).
		Unite(atRate(l.fill.guaranteedLog, guaranteedLogRate))
	if work == &l.expiry {
		fleet = fleet.Unite(atRate(l.guaranteedExpiry, guaranteedLogRate))
	} else if l.isWaitingFutile(now) {
		fleet = fleet.Unite(atRate(l.guaranteedStaging, guaranteedLogRate))
	}
	return fixed.intersect(fleet.Unite(Allowance{OpenTime: work.lastChargeTime + maxFragmentGap}))
}

// isWaitingFutile reports whether a steady load, which must be accepted, keeps the slowest replica stale by itself.
// That load also leaves nothing of guaranteedLogRate, so a staging that waited would last as long as the load does.
// A replica that is stale for another reason, such as a stall, applies more than that load, and staging waits for it.
func (l *Limiter) isWaitingFutile(now time.Duration) bool {
	return l.capacity.isExceededByWrites() && l.writeRate.mean > guaranteedLogRate && now >= l.total.floodingUntil
}

// Transaction describes a transaction that is being staged.
type Transaction struct {
	Load
	// Account is that of its token.
	Account *Account
	// StagedSize of its Size bytes are staged, before compression.
	Size, StagedSize int
	// BatchLogSize estimates the compressed size of all batches that are being staged.
	BatchLogSize int
	// It must be staged between StartTime and Deadline to meet its default timeout.
	StartTime, Deadline time.Duration
	// DelaysWrites is set while it holds a lock.
	DelaysWrites bool
}

// IsBatch reports whether load is within a second of the guaranteed rate, so that it may be a part of a steady load.
func (l *Limiter) IsBatch(load Load) bool {
	rate := l.limits.GuaranteedRate
	return load.getTotalSeconds(rate) <= 1 && load.getExcessVersionSize(rate) == 0
}

// GetGuaranteedAllowance returns what t may stage within the guaranteed rate, which counts requests before
// compression. Values that do not compress then make four times the log that the narrowest link carries, and twice
// that with their previous values. So t also needs room in the window, unless canIgnoreWindow.
func (l *Limiter) GetGuaranteedAllowance(now time.Duration, t Transaction) Allowance {
	if l.limits.SiteCount == 0 || t.getExcessVersionSize(l.limits.GuaranteedRate) > 0 {
		return Allowance{OpenTime: math.MaxInt64}
	}
	bytesPerSecond := float64(t.Size) / max(t.getTotalSeconds(l.limits.GuaranteedRate), 1e-9)
	allowance := l.getBucketAllowance(now, max(l.fill.guaranteedKeys, l.fill.guaranteedBytes), bytesPerSecond)
	if l.canUseBatchReserve(now, t) {
		allowance = allowance.Unite(l.getBucketAllowance(now, l.fill.batchReserve-maxBatchReserveDebt, bytesPerSecond))
	}
	allowance = allowance.intersect(l.getFixedAllowance(now, &l.staging))
	if l.IsBatch(t.Load) && l.canIgnoreWindow(now, t) {
		return allowance
	}
	return allowance.intersect(l.getWindowAllowance(now, &l.staging))
}

// canIgnoreWindow reports whether the batch t is staged without waiting for a replica.
//
// A batch within the guaranteed rate must commit, but it has its whole timeout for that. So it waits whenever that
// keeps a replica fresh, and for no longer than its timeout allows. For example, 2.2 MB of random values in a rule set
// take 6 s beside a site with the link for JSON, which would otherwise be 6 s behind. A writer that waits for each
// reply thus goes at the speed of that link. One that keeps sending gets the guaranteed rate, since its batches fall
// behind their schedules.
func (l *Limiter) canIgnoreWindow(now time.Duration, t Transaction) bool {
	fitsEveryLink := float64(t.BatchLogSize) <= maxUnpacedSeconds*float64(l.limits.GuaranteedRate.BytesPerSecond)
	isBehindSchedule := float64(t.StagedSize)/float64(t.Size) < float64(now-t.StartTime)/float64(t.Deadline-t.StartTime)
	return fitsEveryLink || isBehindSchedule || t.DelaysWrites || l.fleet.hasFixedLag
}

// canUseBatchReserve reports whether t is a batch beside the flood of another token.
//
// Staging gets what small writes leave of the guaranteed rate, and a flood leaves nothing. So t gets what its changes
// would get as small writes, and is charged to the guaranteed rate of all writes as they would be. The flood then
// yields, and the sum stays within that rate.
func (l *Limiter) canUseBatchReserve(now time.Duration, t Transaction) bool {
	return now < l.total.floodingUntil && now >= t.Account.floodingUntil && l.IsBatch(t.Load)
}

// ChargeGuaranteedFragment records a fragment of t that GetGuaranteedAllowance has allowed.
func (l *Limiter) ChargeGuaranteedFragment(now time.Duration, t Transaction, size int) {
	share := float64(size) / float64(t.Size)
	l.chargeFill(now, t.Load, share)
	if l.canUseBatchReserve(now, t) {
		keySeconds, byteSeconds := t.getSeconds(l.limits.GuaranteedRate)
		addDebt(&l.total.guaranteedKeys, now, keySeconds*tokenShare*share)
		addDebt(&l.total.guaranteedBytes, now, byteSeconds*tokenShare*share)
		addBoundedDebt(&l.fill.batchReserve, now, maxBatchReserveDebt,
			max(keySeconds, byteSeconds)*tokenShare*share/batchReserveShare)
	}
}
