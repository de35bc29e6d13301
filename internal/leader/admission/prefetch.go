package admission

import (
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

const (
	// prefetchRoundTrips is the time from an announcement to its confirmation, in multiples of the path delay: the
	// announcement and the report make one, the request and its response another, and the repair of losses a third.
	prefetchRoundTrips = 3
	// Announcements fill the links up to prefetchGain times the fixed limit of the log, since they need no parity.
	prefetchGain = 1.3
	// ampleCPURate is what maxWindow allows around the globe, in multiples of the rated load.
	ampleCPURate = 12
	// minAnnouncementRate leaves a healthy one-core host a quarter of its core. A slower host sets its own pace.
	minAnnouncementRate = 5
	// Followers and the voters' disks get an attachment with the block that includes it. So once a site that was behind
	// has confirmed many, they are included at no more than maxInclusionGain times the rate of announcements.
	maxInclusionGain = 2
	// A slow host spends coresPerRatedLoad on each further rated load of the default rate, and its
	// bursts of work queue unless it has reservedCores to spare on average.
	coresPerRatedLoad, reservedCores = 0.15, 0.4
)

// AttachmentSize is the size of one or more attachments.
type AttachmentSize struct {
	// Size is before compression.
	CompressedSize, Size, KeyCount int
}

// GetPrefetchPosition returns what all replicas that count hold.
func (l *Limiter) GetPrefetchPosition() block.PrefetchPosition { return l.fleet.prefetchPosition }

// getAnnouncementRate returns the background work for which the busiest replica has time, in multiples of the rated
// load, and at least minAnnouncementRate.
func (l *Limiter) getAnnouncementRate() float64 {
	spareRate := (l.fleet.spareCores - reservedCores) / coresPerRatedLoad
	return max(l.backgroundRate.mean+spareRate/getByteScale(l.limits.GuaranteedRate), minAnnouncementRate)
}

// CanPrefetch reports whether any replica can confirm an attachment.
func (l *Limiter) CanPrefetch() bool { return l.fleet.slowestReplica != "" }

// HasAmpleCPU reports whether maxWindow, and not a replica's CPU, limits the speed of the log.
func (l *Limiter) HasAmpleCPU() bool { return l.getAnnouncementRate() >= ampleCPURate }

// RecordAttachmentsInFlight must be called after each Update while an announced attachment is unconfirmed.
func (l *Limiter) RecordAttachmentsInFlight() {
	l.window.isPrefetching, l.window.prefetchingUntil = true, l.updatedAt+l.fleet.pathDelay
}

// EstimateLogDuration returns the time that fragments take in the log beside a prefetch, by the window or the
// guaranteed rate. Without HasAmpleCPU the window promises nothing, which leaves what writes leave of that rate.
func (l *Limiter) EstimateLogDuration(size AttachmentSize) time.Duration {
	seconds := Load{ChangeCount: size.KeyCount, ChangeSize: size.Size}.getTotalSeconds(l.limits.GuaranteedRate)
	if !l.HasAmpleCPU() {
		return convertSeconds(seconds / (1 - min(l.writeRate.mean, 1)*tokenShare/guaranteedLogRate))
	}
	cost := computeCost(l.limits.GuaranteedRate, float64(size.CompressedSize), size.Size, size.KeyCount)
	rate := min(l.getPace(), float64(maxPrefetchWindow)/float64(l.fleet.pathDelay))
	return convertSeconds(min(cost.Seconds()/rate, seconds))
}

// EstimateAnnouncementDuration returns the time in which attachments of size are announced.
func (l *Limiter) EstimateAnnouncementDuration(size AttachmentSize) time.Duration {
	cost := computeCPUCost(l.limits.GuaranteedRate, float64(size.CompressedSize), size.Size, size.KeyCount)
	return convertSeconds(cost.Seconds() / l.getAnnouncementRate())
}

// GetPrefetchDelay returns the usual time from the first announcement of a prefetch to its confirmation.
func (l *Limiter) GetPrefetchDelay() time.Duration {
	return prefetchRoundTrips * l.fleet.pathDelay
}

// GetAnnouncementTime returns when the next attachment may be announced. It depends on no replica's lag: one that
// is late requests nothing, and the others continue.
func (l *Limiter) GetAnnouncementTime() time.Duration {
	return max(l.announcementPace, l.fill.link) - l.GetBlockInterval()
}

// ChargeAnnouncement paces the announcements by the links and by the least spare CPU.
func (l *Limiter) ChargeAnnouncement(now time.Duration, size AttachmentSize) {
	// The rest of the cost is counted when a block includes the attachment.
	l.backgroundRate.cost += computeCPUCost(l.limits.GuaranteedRate, float64(size.CompressedSize), 0, 0)
	addDebt(&l.announcementPace, now, l.EstimateAnnouncementDuration(size).Seconds())
	l.chargeLink(now, size.CompressedSize)
}

// GetInclusionAllowance returns what the open block may include of the confirmed attachments.
func (l *Limiter) GetInclusionAllowance(now time.Duration) Allowance {
	const size = 1 << 20
	duration := l.EstimateAnnouncementDuration(AttachmentSize{
		int(size * l.attachments.compressedShare), size, int(size * l.attachments.keysPerByte),
	})
	paced := l.getBucketAllowance(now, l.inclusionPace-paceBurst, maxInclusionGain*size/duration.Seconds())
	return l.GetAllowance(now, &l.attachments).intersect(paced)
}

// chargeLink records bytes that every site receives now, in the log or ahead of it.
func (l *Limiter) chargeLink(now time.Duration, size int) {
	addBoundedDebt(&l.fill.link, now, fixedBurst, float64(size)/l.bytesPerSecond/prefetchGain)
}

// AddAttachmentUsage records an attachment that the open block includes.
func (l *Limiter) AddAttachmentUsage(size AttachmentSize) { l.openAttachments.Add(size) }

// Add adds other to s.
func (s *AttachmentSize) Add(other AttachmentSize) {
	s.CompressedSize += other.CompressedSize
	s.Size += other.Size
	s.KeyCount += other.KeyCount
}

// chargeAttachments charges the window only for the CPU, since the sites hold the bytes already. The fixed
// limits count the bytes too, which the voters' disks and the followers still get with the block.
func (l *Limiter) chargeAttachments(now, blockTime time.Duration, used Usage) (cost time.Duration) {
	cost = computeCPUCost(l.limits.GuaranteedRate, 0, used.size, used.keyCount)
	l.window.addCharge(charge{blockTime, used.account, cost})
	fixedSeconds := l.getFixedSeconds(float64(used.attachedSize), used.keyCount)
	l.chargeBackground(now, &l.attachments, fixedSeconds, cost)
	duration := l.EstimateAnnouncementDuration(AttachmentSize{used.attachedSize, used.size, used.keyCount})
	addDebt(&l.inclusionPace, now, duration.Seconds()/maxInclusionGain)
	addBoundedDebt(&l.guaranteedStaging, now, l.getFragmentInterval(), cost.Seconds()/guaranteedLogRate)
	l.attachments.recordDensity(used, float64(used.attachedSize))
	return cost
}
