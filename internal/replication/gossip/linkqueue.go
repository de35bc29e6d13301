package gossip

import "time"

const (
	// A link has a queue if minQueueSampleCount round trips in a row exceed their minimum by minLinkQueueDelay,
	// and each differs from the previous by at most maxLinkQueueChange or an eighth.
	minQueueSampleCount                   = 3
	minLinkQueueDelay, maxLinkQueueChange = 15 * time.Millisecond, 25 * time.Millisecond
	// A pause of this process that lasts minNoticedPause is always noticed.
	minNoticedPause = 200 * time.Millisecond
)

// linkQueueDetector tells a queue on the link from pauses of this process or of a peer. Those
// delay only the replies that are due meanwhile, and each by another time.
type linkQueueDetector struct {
	// The latest sample is latestExcess, from latestPeer at sampledAt.
	sampledAt, latestExcess time.Duration
	latestPeer              *neighbor
	sampleCount             int
	provenUntil             time.Duration
	// pauseEndedAt is the end of the latest pause of this process.
	pauseEndedAt time.Duration
}

// addSample takes the excess of a round trip over its minimum.
func (d *linkQueueDetector) addSample(now, excess time.Duration, from *neighbor) {
	if excess < minLinkQueueDelay {
		d.sampleCount = 0
		return
	}
	// The replies that one pause has delayed arrive together when it ends. They are of one peer, unless
	// this process has paused.
	isIndependent := (from != d.latestPeer || now > d.sampledAt+maintenanceInterval) && excess > minNoticedPause &&
		now > d.pauseEndedAt+maintenanceInterval
	if now-excess < max(d.sampledAt, d.pauseEndedAt) && !isIndependent {
		return // The same event may have delayed it.
	}
	if (excess - d.latestExcess).Abs() > max(maxLinkQueueChange, excess/8) {
		d.sampleCount = 0
	}
	d.sampledAt, d.latestExcess, d.latestPeer, d.sampleCount = now, excess, from, d.sampleCount+1
	// Independent samples are more frequent, and so are matches by chance. They need one more.
	if d.sampleCount > minQueueSampleCount || d.sampleCount == minQueueSampleCount && !isIndependent {
		d.provenUntil = now + congestionHoldTime
	}
}
