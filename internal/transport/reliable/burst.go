package reliable

import "time"

const (
	// maxBurstSize fits in one batch, and takes 2.5 ms at 200 Mbit/s.
	maxBurstSize = 48 * fullPacketSize
	// maxBurstDelay is how long a burst may occupy the bottleneck.
	maxBurstDelay = 3 * time.Millisecond
	// Each sample lowers the size by at most 1/burstDecayDivisor, so it outlasts
	// the dozens of consecutive samples that scheduling delays inflate.
	burstDecayDivisor = 64
)

// burstSizer chooses how many bytes a background sender sends per wake-up. A
// wake-up costs both hosts more CPU than a packet does, so bursts are as large as
// the bottleneck clears within maxBurstDelay.
type burstSizer struct{ size int }

// addSample takes the queueing delay of a packet that followed offset bytes of its
// burst. The bottleneck's rate is at least offset/delay; noise only lowers that bound.
// The sender's own rate is another lower bound, which scheduling delays do not hide.
func (b *burstSizer) addSample(offset int, delay time.Duration, rate float64) {
	provenSize := int(float64(offset) * float64(maxBurstDelay) / float64(max(delay, maxBurstDelay/2)))
	b.size = min(max(provenSize, int(rate*maxBurstDelay.Seconds()), b.size-b.size/burstDecayDivisor), maxBurstSize)
}

// getQuantum returns the time between bursts at rate.
func (b *burstSizer) getQuantum(rate float64) time.Duration {
	// The pacer admits the first packet of a burst without tokens.
	return min(max(time.Duration(float64(b.size-fullPacketSize)/rate*float64(time.Second)), pacingQuantum),
		intervalDuration)
}
