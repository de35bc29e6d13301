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
	// minPrefetchCPURate is what maxWindow allows around the globe. A byte costs a site as much CPU in an attachment
	// as in the log. So with less CPU than that, a prefetch is no faster, and only escapes the window's control.
	minPrefetchCPURate = 12
	// A slow host spends coresPerRatedLoad on each further rated load of the default rate, and its
	// bursts of work queue unless it has reservedCores to spare on average.
	coresPerRatedLoad, reservedCores = 0.15, 0.4
)

// AttachmentSize is the size of one or more attachments.
type AttachmentSize struct {
	// Size is before compression.
	CompressedSize, Size, KeyCount int
}

// GetAttachments returns the state of the attachments that blocks include.
func (l *Limiter) GetAttachments() *Background { return &l.attachments }

// GetPrefetchPosition returns what all replicas that count hold.
func (l *Limiter) GetPrefetchPosition() block.PrefetchPosition { return l.fleet.prefetchPosition }

// getCPURate returns the background work for which the busiest replica has time, in multiples of the rated load.
// It paces announcements, because the window does not see the work of receiving an attachment.
func (l *Limiter) getCPURate() float64 {
	spareRate := (l.fleet.spareCores - reservedCores) / coresPerRatedLoad
	return max(l.backgroundRate.mean+spareRate/getByteScale(l.limits.GuaranteedRate), 1)
}

// CanPrefetch reports whether the window, and not a replica's CPU, limits the speed of staging.
func (l *Limiter) CanPrefetch() bool {
	return l.fleet.slowestReplica != "" && l.getCPURate() >= minPrefetchCPURate
}

// RecordAttachmentsInFlight must be called after each Update while an announced attachment is unconfirmed.
func (l *Limiter) RecordAttachmentsInFlight() {
	l.window.isPrefetching, l.window.prefetchingUntil = true, l.updatedAt+l.fleet.pathDelay
}

// EstimateLogDuration returns the time that fragments take in the log beside a prefetch, by the
// window or the guaranteed rate.
func (l *Limiter) EstimateLogDuration(size AttachmentSize) time.Duration {
	cost := computeCost(l.limits.GuaranteedRate, float64(size.CompressedSize), size.Size, size.KeyCount)
	rate := min(l.getPace(), float64(maxPrefetchWindow)/float64(l.fleet.pathDelay))
	load := Load{ChangeCount: size.KeyCount, ChangeSize: size.Size}
	seconds := min(cost.Seconds()/rate, load.getTotalSeconds(l.limits.GuaranteedRate))
	return convertSeconds(seconds)
}

// GetPrefetchDelay returns the usual time from the first announcement of a prefetch to its confirmation.
func (l *Limiter) GetPrefetchDelay() time.Duration {
	return prefetchRoundTrips * l.fleet.pathDelay
}

// GetAnnouncementTime returns when the next attachment may be announced. None is while a replica's log has a queue.
func (l *Limiter) GetAnnouncementTime(now time.Duration) time.Duration {
	if l.fleet.queueDelay > maxQueueDelay {
		return now + UpdateInterval
	}
	return max(l.announcementPace, l.fill.link) - l.GetBlockInterval()
}

// ChargeAnnouncement paces the announcements by the links and by the least spare CPU.
func (l *Limiter) ChargeAnnouncement(now time.Duration, size AttachmentSize) {
	rate := l.limits.GuaranteedRate
	transferCost := computeCPUCost(rate, float64(size.CompressedSize), 0, 0)
	cost := transferCost + computeCPUCost(rate, 0, size.Size, size.KeyCount)
	l.backgroundRate.cost += transferCost // The rest is counted when a block includes the attachment.
	addDebt(&l.announcementPace, now, cost.Seconds()/l.getCPURate())
	l.chargeLink(now, size.CompressedSize)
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
	l.attachments.recordDensity(used, float64(used.attachedSize))
	return cost
}
