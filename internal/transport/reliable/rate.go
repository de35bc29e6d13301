package reliable

import "time"

// rateProfile holds the constants of one class. Rates are in bytes per second.
type rateProfile struct {
	initialRate, minRate float64
	// targetDelay is the queueing delay above which the class slows down. The
	// class with the lower target yields.
	targetDelay time.Duration
	// burstDuration is how late a timer may fire without costing throughput.
	burstDuration time.Duration
}

var (
	foregroundProfile = rateProfile{
		initialRate: 12.5e6, minRate: 1e6, targetDelay: 30 * time.Millisecond, burstDuration: 10 * time.Millisecond,
	}
	backgroundProfile = rateProfile{
		initialRate: 1.25e6, minRate: 64e3, targetDelay: 10 * time.Millisecond, burstDuration: 4 * time.Millisecond,
	}
)

const (
	fullPacketSize = 1280
	// pacingQuantum is the least sending time per wake-up, which keeps system
	// calls batched.
	pacingQuantum = time.Millisecond

	// An interval ends after intervalDuration's worth of bytes, but at least
	// minIntervalSize, or after a pause of twice that duration.
	intervalDuration = 20 * time.Millisecond
	minIntervalSize  = 8 * fullPacketSize

	// Overshooting by growthFactor for a 300 ms round trip queues 9 ms. The
	// additive growthStep makes competing senders converge on equal shares.
	growthFactor    = 1.03
	growthStep      = 30e3
	maxGrowthFactor = 1.04
	// backoffFactor leaves the queue empty now and then, which keeps every
	// sender's base delay true.
	backoffFactor    = 0.93
	maxDrainFraction = 0.6

	// A probe queues up to (gain-1)*intervalDuration. Congestion resets the gain to
	// the minimum, and each successful probe squares it.
	minProbeGain = 1.25
	maxProbeGain = 2
	// minProbeSize makes a probe's queue measurable on a slow link.
	minProbeSize = 32 * fullPacketSize
	// probePauseRounds rounds without congestion precede the next probe.
	probePauseRounds = 6

	// shareGain allows for the receiver's sources that are waiting for a request or a repair.
	shareGain = 1.3
	// proposalLifetime is how long a proposed rate is valid, and how long a measured one overrides it.
	proposalLifetime = time.Second
)

// rateController paces one class and chooses its rate from queueing delay and
// from loss that depends on the rate.
//
// It sends in short intervals of constant rate and evaluates each when all of its
// packets are resolved. Every adjustment is relative to the evaluated interval's
// rate, so adjustments do not compound within a round trip. Large increases are
// first tried for a single interval, a probe: doubling for a whole round trip,
// as slow start does, would queue that round trip's worth of data.
type rateController struct {
	*rateProfile
	// capacity estimates this sender's share of the bottleneck. The sending rate
	// is capacity*(1-drainFraction).
	capacity, drainFraction float64
	// maxRate, unless it is nil or zero, overrides every other rate.
	maxRate *float64
	// requiredRate, unless it is nil, overrides the signals of congestion.
	requiredRate *float64

	// proposedRate replaces initialRate until proposalEnd; see Conn.ProposeBackgroundRate.
	proposedRate float64
	proposalEnd  time.Duration

	// share is the latest from the receiver's Downlink, or zero. lastSentAt is the time of the last packet.
	share      float64
	lastSentAt time.Duration

	// tokens is how many bytes could be sent at refilledAt; it may be negative.
	tokens     float64
	refilledAt time.Duration
	// burst gets samples only in the background class.
	burst burstSizer
	// current is nil between intervals.
	current *interval
	// wasLimited is whether the last interval was limited by its rate.
	wasLimited bool

	probeGain float64
	// nextProbeAt is Never while a probe awaits evaluation.
	nextProbeAt time.Duration

	delay delayEstimator
	// Queueing delays of the newest acknowledgement and the last evaluated interval.
	latestDelay, previousDelay time.Duration
	loss                       lossClassifier
}

type interval struct {
	rate float64
	// waitDuration is the sending time lost to the Uplink.
	waitDuration time.Duration
	// remainingSize counts down from plannedSize.
	plannedSize, remainingSize              int
	packetCount, unresolvedCount, lostCount int
	// delay is the least queueing delay in the second half. A minimum ignores
	// jitter and scheduling delays.
	delay                      time.Duration
	isProbe, isPaced, isClosed bool
}

// isLimited reports whether the interval shows that the path can bear its rate.
func (i *interval) isLimited() bool { return i.isPaced && i.remainingSize <= 0 }

// getDuration returns the planned sending time in seconds.
func (i *interval) getDuration() float64 { return float64(i.plannedSize) / i.rate }

// getAchievedRate discounts the time spent waiting for the Uplink.
func (i *interval) getAchievedRate() float64 {
	return float64(i.plannedSize) / (i.getDuration() + i.waitDuration.Seconds())
}

// rateSample ties a packet to its interval.
type rateSample struct {
	interval       *interval
	isInSecondHalf bool
}

func newRateController(profile *rateProfile) rateController {
	return rateController{rateProfile: profile, capacity: profile.initialRate, probeGain: maxProbeGain}
}

func (c *rateController) getRate() float64 {
	if c.current != nil {
		return c.current.rate
	}
	return c.limitRate(max(c.capacity*(1-c.drainFraction), c.minRate, c.getRequiredRate()))
}

func (c *rateController) getRequiredRate() float64 {
	if c.requiredRate == nil {
		return 0
	}
	return *c.requiredRate
}

func (c *rateController) limitRate(rate float64) float64 {
	if c.maxRate == nil || *c.maxRate == 0 {
		return rate
	}
	return min(rate, *c.maxRate)
}

func (c *rateController) getWindow(roundTrip time.Duration) int {
	return 2*ackPacketCount*fullPacketSize + c.burst.size +
		int(1.5*max(c.capacity, c.getRequiredRate())*(roundTrip+maxAckDelay+intervalDuration).Seconds())
}

// canSend reports whether the pacer admits a packet that may borrow allowance bytes.
func (c *rateController) canSend(allowance int, now time.Duration) bool {
	if now > c.refilledAt {
		rate := c.getRate()
		c.tokens = min(c.tokens+rate*(now-c.refilledAt).Seconds(),
			rate*(c.burstDuration+c.burst.getQuantum(rate)-pacingQuantum).Seconds())
		c.refilledAt = now
	}
	isAdmitted := c.tokens+float64(allowance) >= 0
	if !isAdmitted && c.current != nil {
		c.current.isPaced = true
	}
	return isAdmitted
}

func (c *rateController) getSendTime(allowance int) time.Duration {
	deficit := -c.tokens - float64(allowance)
	if deficit <= 0 {
		return 0
	}
	return c.refilledAt + time.Duration(deficit/c.getRate()*float64(time.Second)) + c.burst.getQuantum(c.getRate())
}

func (c *rateController) recordWait(duration time.Duration) {
	if c.current != nil {
		c.current.waitDuration += max(duration, 0)
	}
}

func (c *rateController) recordSend(size int, now time.Duration) rateSample {
	c.tokens -= float64(size)
	if now-c.lastSentAt > 2*intervalDuration {
		c.resumeAfterIdle(now)
	}
	c.lastSentAt = now
	if c.current == nil {
		c.openInterval(now)
	}
	i := c.current
	i.packetCount++
	i.unresolvedCount++
	i.remainingSize -= size
	if i.remainingSize <= 0 {
		i.isClosed, c.wasLimited, c.current = true, i.isLimited(), nil
	}
	return rateSample{interval: i, isInSecondHalf: 2*i.remainingSize < i.plannedSize}
}

// resumeAfterIdle discards the interval in which the sender ran out of data, and gives up
// the part of its rate that the receiver's other sources may have taken since.
func (c *rateController) resumeAfterIdle(now time.Duration) {
	if c.current != nil && c.current.isProbe {
		c.nextProbeAt = 0
	}
	c.current = nil
	startRate := c.initialRate
	if now < c.proposalEnd {
		startRate = max(startRate, c.proposedRate)
	}
	if c.share > 0 {
		c.capacity, c.probeGain = min(c.capacity, max(shareGain*c.share, startRate)), minProbeGain
	}
}

// ProposeBackgroundRate skips the search for the background rate, which takes over a second on a long path. A
// sender that has been idle starts at bytesPerSecond. It still yields to a queue and to loss, and
// repeating the proposal does not undo that.
func (c *Conn) ProposeBackgroundRate(bytesPerSecond float64, now time.Duration) {
	rate := &c.senders[classBackground].rate
	if rate.lastSentAt == 0 || now-rate.lastSentAt >= proposalLifetime {
		rate.capacity = max(rate.capacity, bytesPerSecond)
	}
	rate.proposedRate, rate.proposalEnd = bytesPerSecond, now+proposalLifetime
}

func (c *rateController) openInterval(now time.Duration) {
	i, minSize := &interval{rate: c.getRate(), delay: Never}, minIntervalSize
	if c.wasLimited && now >= c.nextProbeAt && c.previousDelay <= c.targetDelay/2 {
		i.isProbe, i.rate, c.nextProbeAt, minSize = true, c.limitRate(i.rate*c.probeGain), Never, minProbeSize
	}
	i.plannedSize = max(int(i.rate*intervalDuration.Seconds()), minSize)
	i.remainingSize, c.current = i.plannedSize, i
}

// recordDelay takes a one-way delay that includes the offset between two clocks.
// A queue slows the sender at once but only while it lasts, so a false signal
// costs little; capacity changes only on the evidence of whole intervals.
func (c *rateController) recordDelay(oneWayDelay, roundTrip, now time.Duration) {
	c.latestDelay, c.drainFraction = c.delay.addSample(oneWayDelay, now), 0
	if c.latestDelay > c.targetDelay {
		c.drainFraction = min(c.latestDelay.Seconds()/getRound(roundTrip-c.latestDelay).Seconds()/1.5, maxDrainFraction)
	}
}

// getRound returns the time from a decision until its effect has been evaluated.
func getRound(roundTrip time.Duration) time.Duration { return max(roundTrip, 0) + 2*intervalDuration }

// recordOutcome takes the round trip without a queue: one that has drained must not lengthen the pause of probing.
func (c *rateController) recordOutcome(sample rateSample, isLost bool, roundTrip, now time.Duration) {
	i := sample.interval
	if isLost {
		i.lostCount++
	} else if sample.isInSecondHalf {
		i.delay = min(i.delay, c.latestDelay)
	}
	i.unresolvedCount--
	if i.unresolvedCount > 0 || !i.isClosed {
		return
	}
	if i.delay == Never {
		i.delay = c.latestDelay
	}
	if round := getRound(roundTrip); i.isProbe {
		c.evaluateProbe(i, round, now)
	} else {
		c.evaluateInterval(i, round, now)
	}
	c.previousDelay = i.delay
}

// getDeliveryRatio returns the receive rate over the send rate of packets that
// were sent during duration while their delay grew by delayIncrease.
func getDeliveryRatio(duration float64, delayIncrease time.Duration) float64 {
	return duration / max(duration+delayIncrease.Seconds(), duration/2)
}

func (c *rateController) evaluateProbe(i *interval, round, now time.Duration) {
	ratio := getDeliveryRatio(i.getDuration()/2, i.delay) * c.loss.getSurvivalRatio(i.lostCount, i.packetCount)
	previousCapacity := c.capacity
	if i.isLimited() {
		// A probe displaces competing traffic, so its delivery rate overstates the
		// spare capacity. Squaring the ratio compensates.
		c.capacity = max(c.capacity, backoffFactor*i.getAchievedRate()*ratio*ratio)
	}
	c.nextProbeAt = now
	switch {
	case ratio >= 0.9:
		c.probeGain = min(c.probeGain*c.probeGain, maxProbeGain)
	case c.capacity > previousCapacity:
		// The delay may have been noise, so a smaller probe follows at once.
		c.probeGain = minProbeGain
	default:
		c.pauseProbing(round, now)
	}
}

func (c *rateController) pauseProbing(round, now time.Duration) {
	c.probeGain, c.nextProbeAt = minProbeGain, max(c.nextProbeAt, now+probePauseRounds*round)
}

func (c *rateController) evaluateInterval(i *interval, round, now time.Duration) {
	switch survivalRatio := c.loss.addInterval(i); {
	case min(i.delay, c.previousDelay) > c.targetDelay:
		deliveryRate := i.rate * survivalRatio * getDeliveryRatio(i.getDuration(), i.delay-c.previousDelay)
		c.capacity = min(c.capacity, (c.capacity+backoffFactor*deliveryRate)/2)
		c.pauseProbing(round, now)
	case survivalRatio < 1:
		c.capacity = min(c.capacity, backoffFactor*i.rate*max(survivalRatio, 0.5))
		c.pauseProbing(round, now)
	case (i.isLimited() || c.capacity < c.initialRate) && i.delay <= c.targetDelay/2:
		rate := min(i.getAchievedRate(), c.capacity)
		c.capacity = max(c.capacity, min(rate*growthFactor+growthStep, rate*maxGrowthFactor))
	}
	if c.capacity < c.minRate {
		// Delay that persists at the minimum rate is a longer route, not a queue.
		c.capacity, c.delay = c.minRate, delayEstimator{}
	}
}
