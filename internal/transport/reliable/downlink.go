package reliable

import (
	"math"
	"sync"
	"time"
)

const (
	// downlinkSampleSpan is long enough that the backlog after a scheduling delay inflates a sample little.
	downlinkSampleSpan = 250 * time.Millisecond
	// peakRateHalfLife lets a link that became slower be measured again.
	peakRateHalfLife = 30 * time.Second
)

// Downlink estimates a fair share of the host's link for each source of background traffic.
//
// A source that has been idle remembers the rate that it once had, perhaps alone. Several that resume
// at such rates would delay the receiver's other traffic for a round trip. So acknowledgements carry the
// share, and a source resumes near that rate. It may then probe for more, as usual.
//
// The zero value is ready for concurrent use.
type Downlink struct {
	mutex sync.Mutex
	// The current sample started at startedAt. Its number is never zero once it has data.
	sampleNumber      uint64
	startedAt         time.Duration
	size, sourceCount int
	// peakRate is the highest recent sample. share is zero while there is at most one source.
	peakRate, share float64
	// previousSourceCount is that of the last complete sample.
	previousSourceCount int
}

// recordShard counts size bytes from the source that last appeared in *sampleNumber.
func (d *Downlink) recordShard(sampleNumber *uint64, size int, now time.Duration) (share float64, sourceCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if span := now - d.startedAt; span >= downlinkSampleSpan || d.sampleNumber == 0 {
		decay := math.Exp2(-float64(span) / float64(peakRateHalfLife))
		d.peakRate, d.share = max(d.peakRate*decay, float64(d.size)/max(span, downlinkSampleSpan).Seconds()), 0
		if d.sourceCount > 1 {
			d.share = d.peakRate / float64(d.sourceCount)
		}
		d.previousSourceCount = d.sourceCount
		d.sampleNumber, d.startedAt, d.size, d.sourceCount = d.sampleNumber+1, now, 0, 0
	}
	d.size += size
	if *sampleNumber != d.sampleNumber {
		*sampleNumber = d.sampleNumber
		d.sourceCount++
	}
	return d.share, d.previousSourceCount
}
