package gossip

import (
	"cmp"
	"time"
)

const (
	// holderSampleInterval is the length of a holderSample. No holder is slow while the oldest gap is younger.
	holderSampleInterval = 400 * time.Millisecond
	// A holder is slow at once if it delivers less than minDeliveryRate of a backlog.
	minDeliveryRate = requiredLinkRate * 2 / 3
	// Any other holder is slow once the gaps have increased in maxGrowthSampleCount
	// more samples than they have decreased. A burst ends sooner.
	maxGrowthSampleCount = 5
	// slowHolderDuration is how long other holders are preferred to a slow one.
	slowHolderDuration = 30 * time.Second
)

// holderSample measures the progress of the pulls while push is suspended.
type holderSample struct {
	// gapCount blocks were missing at startedAt, and arrivedBytes of shards have arrived since.
	startedAt              time.Duration
	gapCount, arrivedBytes int
	// growthCount is compared with maxGrowthSampleCount.
	growthCount int
}

func (e *environment) isSlowHolder(n *neighbor) bool { return e.now < n.slowUntil }

// computeRatePenalty returns the assumed delay of a holder that has delivered only bytesPerSecond.
func computeRatePenalty(bytesPerSecond int) time.Duration {
	return maxRequestedBytes * time.Second / time.Duration(max(bytesPerSecond, minPullRate))
}

// replaceSlowHolder runs once in each maintenance interval. The pace follows what latestHolder
// delivers, so only another holder can show whether the limit is that peer's path or this node's link.
func (r *repairer) replaceSlowHolder() {
	sample, gapCount := r.holderSample, len(r.gaps.byID)
	elapsed := r.now - sample.startedAt
	if r.isPushSuspended && elapsed < holderSampleInterval {
		return
	}
	r.holderSample = holderSample{startedAt: r.now, gapCount: gapCount}
	id, holder := r.window.getNextID(), r.latestHolder
	next := r.gaps.byID[id]
	if !r.isPushSuspended || holder == nil || next == nil || r.now-next.openedAt < holderSampleInterval {
		return
	}
	r.holderSample.growthCount = max(sample.growthCount+cmp.Compare(gapCount, sample.gapCount), 0)
	rate := int(float64(sample.arrivedBytes) / elapsed.Seconds())
	minRate := minDeliveryRate
	if r.now < r.starvedUntil {
		minRate /= 2 // The shards that arrive during a pause count in the next sample.
	}
	isLimited := rate < minRate && (gapCount > sample.gapCount || r.gaps.responsesEndAt > r.now)
	if !isLimited && r.holderSample.growthCount < maxGrowthSampleCount {
		return
	}
	holder.slowUntil, holder.deliveryRate = r.now+slowHolderDuration, rate
	if replacement := r.selectHolder(id, next, nil); replacement != nil && replacement != holder {
		r.latestHolder = replacement
		r.holderSample = holderSample{startedAt: r.now + r.getRetryTimeout(replacement), gapCount: gapCount}
	}
}
