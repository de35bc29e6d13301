package subflow

import "time"

const (
	// targetBytesPerSecond is over three times the rated load. It sizes the first trial.
	targetBytesPerSecond = 2.4e6
	// A connection that carries at most smallWindowSize in a round trip tries all subflows. One that carries over
	// largeWindowSize may well fill its link, where the start of several would shrink its window for seconds. Heavy
	// loss takes it below that within largeWindowDelay. Otherwise it then tries one subflow.
	smallWindowSize, largeWindowSize, largeWindowDelay = 16 << 10, 32 << 10, 2 * time.Second
	// Connections that carry under crowdedWindowSize each may be too many for the link. Others are never retired: they
	// delay the stream little, and the rest would take seconds to regain their share of the link.
	crowdedWindowSize = 8 << 10
	// minGain is the factor by which more connections must raise the goodput. A smaller one may be noise.
	minGain = 1.25
	// A sample starts settleRoundTrips after the last change of the connections, when their buffers are full. It lasts
	// sampleRoundTrips, and at least minSampleDuration.
	settleRoundTrips, sampleRoundTrips, minSampleDuration = 4, 4, 500 * time.Millisecond
	// minBlockedShare is the share of a sample that the Sender must wait for the connections to be its bottleneck.
	minBlockedShare = 0.8
	// retrialInterval separates the trials on a path where the last one has gained nothing.
	retrialInterval = 10 * time.Second
)

// goodputSample is what connectionCount connections carried while they limited the stream.
type goodputSample struct {
	connectionCount int
	bytesPerSecond  float64
}

// controller selects the number of connections of a stream. It performs no I/O and is not safe for concurrent use.
//
// A retransmission does not show whether the path drops packets at random or is full. On a full link, more connections
// only overflow its queue, and the ordered stream waits for the slowest of them. So the controller compares the goodput
// of each count of connections with that of the count before, and moves up only if the larger count was faster.
// On a full link it thus stops, and retires the connections that crowd it.
// A stream that has no backlog keeps what it has.
type controller struct {
	roundTrip time.Duration
	// targetCount includes the primary connection.
	targetCount int
	// previous is zero unless the last sample was limited by the connections.
	previous goodputSample
	// Until retrialAt, a trial needs a goodput that has fallen since the last one ended at finalBytesPerSecond.
	retrialAt           time.Time
	finalBytesPerSecond float64
	// largeWindowSince is when a large window first met loss, within the last retrialInterval.
	largeWindowSince time.Time

	// The current sample is of connectionCount connections. It has size bytes since startTime, which may be ahead.
	connectionCount, size int
	startTime             time.Time
	blockedTime           time.Duration
}

// startTrial takes the goodput of the primary connection alone, which has a backlog. Zero means unknown.
func (c *controller) startTrial(now time.Time, roundTrip time.Duration, bytesPerSecond float64) {
	if now.Before(c.retrialAt) && (bytesPerSecond == 0 || bytesPerSecond >= c.finalBytesPerSecond/2) {
		return
	}
	count := 1 + maxSubflowCount
	if windowSize := bytesPerSecond * roundTrip.Seconds(); windowSize > largeWindowSize {
		if now.Sub(c.largeWindowSince) > retrialInterval {
			c.largeWindowSince = now
		}
		if count = 2; now.Sub(c.largeWindowSince) < largeWindowDelay {
			return
		}
	} else if windowSize > smallWindowSize {
		count = max(int(targetBytesPerSecond/bytesPerSecond)+1, 2)
	}
	c.roundTrip, c.previous = roundTrip, goodputSample{}
	if bytesPerSecond > 0 {
		c.previous = goodputSample{1, bytesPerSecond}
	}
	c.setTargetCount(now, count)
	c.retrialAt = now.Add(retrialInterval)
}

func (c *controller) setTargetCount(now time.Time, count int) {
	c.targetCount = min(max(count, 1), 1+countSubflows(c.roundTrip))
	c.startSample(now.Add(settleRoundTrips * c.roundTrip))
}

func (c *controller) startSample(startTime time.Time) {
	c.startTime, c.size, c.blockedTime = startTime, 0, 0
}

// addSegment records that one of connectionCount connections has taken size bytes, which had waited since offeredAt.
func (c *controller) addSegment(offeredAt, now time.Time, size, connectionCount int) {
	if connectionCount != c.connectionCount {
		c.connectionCount = connectionCount
		c.startSample(now.Add(settleRoundTrips * c.roundTrip))
	}
	elapsed := now.Sub(c.startTime)
	if elapsed <= 0 {
		return
	}
	c.size, c.blockedTime = c.size+size, c.blockedTime+min(now.Sub(offeredAt), elapsed)
	if elapsed < max(sampleRoundTrips*c.roundTrip, minSampleDuration) {
		return
	}
	sample := goodputSample{connectionCount, float64(c.size) / elapsed.Seconds()}
	isLimited := c.blockedTime.Seconds() >= minBlockedShare*elapsed.Seconds()
	c.startSample(now)
	switch {
	case !isLimited:
		c.previous = goodputSample{}
	case connectionCount > 1: // Otherwise no subflow has arrived, and there is nothing to compare.
		c.addSample(now, sample)
	}
}

func (c *controller) addSample(now time.Time, sample goodputSample) {
	previous, count := c.previous, sample.connectionCount
	c.previous = sample
	hasRisen := sample.bytesPerSecond >= minGain*previous.bytesPerSecond
	hasFallen := minGain*sample.bytesPerSecond <= previous.bytesPerSecond
	wasGrowth := previous.connectionCount > 0 && count > previous.connectionCount
	wasReduction := count < previous.connectionCount
	isCrowded := sample.bytesPerSecond*c.roundTrip.Seconds() < float64(count*crowdedWindowSize)
	canGrow := count == c.targetCount && count <= countSubflows(c.roundTrip)
	switch isTrialDue := !now.Before(c.retrialAt); {
	case wasGrowth && hasRisen:
		count *= 2
	case wasGrowth && isCrowded, wasReduction && hasFallen:
		count, c.previous = previous.connectionCount, previous // The change is undone, and that count then holds.
	case isCrowded && (wasReduction || hasFallen):
		count /= 2
	case wasGrowth, wasReduction: // The count holds until the next trial.
	case canGrow && (isTrialDue || hasFallen):
		count *= 2
	case isCrowded && isTrialDue:
		count /= 2
	default:
		return
	}
	c.setTargetCount(now, count)
	c.retrialAt, c.finalBytesPerSecond = now.Add(retrialInterval), sample.bytesPerSecond
}
