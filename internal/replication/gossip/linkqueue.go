package gossip

import "time"

const (
	// A link has a queue if minQueueSampleCount round trips in a row exceed their minimum by minLinkQueueDelay,
	// and each differs from the previous by at most maxLinkQueueChange.
	minQueueSampleCount                   = 3
	minLinkQueueDelay, maxLinkQueueChange = 15 * time.Millisecond, 25 * time.Millisecond
)

// linkQueueDetector tells a queue on the link from pauses of this process or of a peer. Those
// delay only the replies that are due meanwhile, and each by another time.
type linkQueueDetector struct {
	// sampledAt is the time of the latest sample, or the end of a later pause of this process.
	sampledAt, latestExcess time.Duration
	sampleCount             int
	provenUntil             time.Duration
}

// addSample takes the excess of a round trip over its minimum.
func (d *linkQueueDetector) addSample(now, excess time.Duration) {
	if excess < minLinkQueueDelay {
		d.sampleCount = 0
		return
	}
	if now-excess < d.sampledAt {
		return // The same event may have delayed it.
	}
	if (excess - d.latestExcess).Abs() > maxLinkQueueChange {
		d.sampleCount = 0
	}
	d.sampledAt, d.latestExcess, d.sampleCount = now, excess, d.sampleCount+1
	if d.sampleCount >= minQueueSampleCount {
		d.provenUntil = now + congestionHoldTime
	}
}
