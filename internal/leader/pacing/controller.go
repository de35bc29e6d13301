package pacing

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/replication/capacity"
	"github.com/hulvane/epilog/internal/replication/lag"
)

// UpdateInterval is how often Controller.Update should be called while the log is busy.
const UpdateInterval = 20 * time.Millisecond

// Rates, in multiples of the rated load.
const (
	// BaseWriteLimit and baseStagingLimit apply while no replica reports, or one has no spare CPU.
	// Only a queue lowers them. Their ratio holds for higher limits too, and lets a single token,
	// which gets only a share of the limit, raise the capacity.
	BaseWriteLimit, baseStagingLimit = 2.25, 1.75
	// Staging gets baseStagingReserve beside any rate of writes. A long queue lowers that to minStagingReserve.
	baseStagingReserve, minStagingReserve = 0.75, 0.03
	// minStagingLimit is the cost of the floor of all tokens, in values that compress as the rated load does.
	minStagingLimit = 1.2
	// minWriteLimit keeps the debt of a write finite. The sequencer's floor is apart from it.
	minWriteLimit = 0.25
	// Up to lightRate the log is not the cause of any lag.
	lightRate = 1.25
	// maxHeadroom is the most by which the capacity exceeds the rate that the fleet has applied,
	// because spare CPU says nothing of a link or a disk. A queue removes the headroom, which
	// then returns with the time constant headroomRecoveryDuration.
	maxHeadroom, headroomRecoveryDuration = 1.0, 10 * time.Second
	// maxUnreportedCost, in seconds of the rated load, bounds the log that is sealed before the leader can
	// learn that a replica has slowed down. One that still applies the floor then stays within 3 s.
	maxUnreportedCost = 3
)

// MaxBurstDuration covers, at BaseWriteLimit, the writes that queue up during an election, after
// which no replica may be reporting. With reports, the limit is higher and the burst shorter.
const MaxBurstDuration = 500 * time.Millisecond

const (
	// A slow host spends coresPerRatedLoad on each further rated load, and its bursts of work
	// queue unless it has reservedCores to spare on average.
	coresPerRatedLoad, reservedCores = 0.15, 0.4
	// sustainedWindow is the time constant of a report's SpareCores.
	sustainedWindow = 4 * time.Second
	// rateWindow is the period over which rates are measured, and the time constant with
	// which the capacity falls.
	rateWindow = 300 * time.Millisecond

	// Queueing delay up to minQueueDelay is noise. Each limit falls linearly with the delay,
	// and would reach zero at its own constant.
	minQueueDelay        = 100 * time.Millisecond
	stagingMaxQueueDelay = 400 * time.Millisecond
	writeMaxQueueDelay   = 500 * time.Millisecond
	// The staging reserve falls to its minimum over reserveLagRange below a limit on the lag, which includes the
	// path's delay. A burst may use what the measurement of staleness leaves of the promised 3 s. A queue that
	// outlasts maxBurstQueueDuration gains nothing by its length, and must leave room for a further fault.
	maxBurstLag, maxSustainedLag, reserveLagRange = 1900 * time.Millisecond, 1500 * time.Millisecond, time.Second / 4
	maxBurstQueueDuration                         = 4 * time.Second

	// maxPathDelay covers a commit and a round trip around the globe. Lag beyond it is a queue.
	maxPathDelay = 600 * time.Millisecond
	// pathDelayRise is how fast a path's delay follows a higher lag, in seconds a second.
	// It does so only once the log has been below lightRate for lightDuration.
	pathDelayRise, lightDuration = 0.02, 3 * time.Second
)

// State is a Controller's decision, and the reason for it.
type State struct {
	// WriteLimit is the rate past which writes are refused. StagingLimit is the rate up to
	// which background work fills the log, and StagingReserve the least rate of staging.
	WriteLimit, StagingLimit, StagingReserve float64
	// FloorLimit is the highest rate at which a transaction of more than a second of the floor may use the floor.
	FloorLimit float64
	// SlowestReplica has the longest QueueDelay. It is empty while no replica reports.
	SlowestReplica string
	QueueDelay     time.Duration
	// CPUShortage rises from 0 to 1 as the least spare CPU of a replica falls from ample to the reserve.
	CPUShortage float64
}

// IsLimiting reports whether the queue of SlowestReplica is lowering the limits.
func (s State) IsLimiting() bool { return s.QueueDelay > minQueueDelay }

// GetBurstDuration returns how far writes may run ahead of WriteLimit.
func (s State) GetBurstDuration() time.Duration {
	if s.SlowestReplica == "" {
		return MaxBurstDuration
	}
	return MaxBurstDuration / 4
}

// Controller holds the estimate of one leader's term. Its block times are elapsed times. It is not
// safe for concurrent use.
type Controller struct {
	state State
	// capacity estimates the rate at which the slowest replica can apply the log.
	capacity, headroom float64
	// sustainedRate is the mean rate of the log while the replicas measured their spare CPU.
	sustainedRate float64
	totalCost     float64
	history       history
	// queueEmptyAt is when reports last showed no queue.
	queueEmptyAt time.Duration
	// paths holds the delays between the leader and each sender's subtree, by sender.
	paths map[string]path
}

type path struct {
	// delay is the part of the reported lag that does not come from load.
	delay      time.Duration
	reportedAt time.Duration
}

// NewController returns a Controller that has no feedback yet.
func NewController(now time.Duration) *Controller {
	c := &Controller{
		capacity: baseStagingLimit, headroom: maxHeadroom,
		history: history{{time: now, fleetTime: now}}, paths: map[string]path{},
	}
	c.Update(now, nil)
	return c
}

// GetState returns the result of the last Update.
func (c *Controller) GetState() State { return c.state }

// AddCost records a sealed block. cost is from ComputeCost.
func (c *Controller) AddCost(cost float64) { c.totalCost += cost }

// Update recomputes the limits from the current report of each sender.
func (c *Controller) Update(now time.Duration, reports []lag.Report) {
	previous := c.history[len(c.history)-1]
	elapsed := now - previous.time
	fleetTime := c.readReports(now, elapsed, reports)
	c.history.addPoint(historyPoint{
		time: now, totalCost: c.totalCost, fleetTime: fleetTime,
		confirmedTime: max(previous.confirmedTime, fleetTime+lag.SampleInterval-lag.MaxDetectionDelay),
	})

	state := &c.state
	state.WriteLimit, state.StagingLimit, state.CPUShortage = BaseWriteLimit, baseStagingLimit, 0
	state.StagingReserve, state.FloorLimit = baseStagingReserve, math.Inf(1)
	if state.SlowestReplica == "" {
		c.capacity, c.sustainedRate = baseStagingLimit, 0
		return
	}
	c.sustainedRate += (c.history.measureRate(fleetTime-rateWindow, fleetTime) - c.sustainedRate) *
		computeWeight(elapsed, sustainedWindow)
	busiest := slices.MinFunc(reports, func(a, b lag.Report) int { return cmp.Compare(a.SpareCores, b.SpareCores) })
	state.CPUShortage = min(max(capacity.AmpleCores-busiest.SpareCores, 0)/(capacity.AmpleCores-reservedCores), 1)
	cpuLimit := c.sustainedRate + (busiest.SpareCores-reservedCores)/coresPerRatedLoad
	earlier := c.history[c.history.findIndex(now-rateWindow)]
	appliedRate := c.history.sumCost(earlier.fleetTime, fleetTime) / max(now-earlier.time, rateWindow).Seconds()
	c.updateCapacity(now, elapsed, fleetTime, appliedRate, cpuLimit)
	pathDelay := now - fleetTime - state.QueueDelay
	feedbackDelay := pathDelay + lag.MaxDetectionDelay
	maxWriteLimit := max(maxUnreportedCost/feedbackDelay.Seconds(), BaseWriteLimit)
	c.capacity = min(c.capacity, maxWriteLimit)

	// QueueDelay is that of blocks that were sealed a round of feedback ago. The limits follow
	// the delay that the next block will have, which keeps them from oscillating. A stalled
	// replica applies less than capacity, so no improvement counts before it is reported.
	predictDelay := func(rate float64) time.Duration {
		backlog := time.Duration(c.history.sumCost(fleetTime, now) / rate * float64(time.Second))
		return max(backlog-pathDelay, state.QueueDelay)
	}
	predictedDelay := predictDelay(c.capacity)
	writeCapacity := min(BaseWriteLimit*max(c.capacity/baseStagingLimit, 1), maxWriteLimit)
	state.WriteLimit = max(minWriteLimit, writeCapacity*computeGain(predictedDelay, minQueueDelay, writeMaxQueueDelay))
	stagingCapacity := max(baseStagingLimit, min(cpuLimit, c.capacity, writeCapacity*baseStagingLimit/BaseWriteLimit))
	state.StagingLimit = max(minStagingLimit,
		stagingCapacity*computeGain(predictedDelay, minQueueDelay, stagingMaxQueueDelay))
	if state.IsLimiting() {
		// The reserve leaves little margin, so it cannot wait for the capacity to fall.
		c.limitReserve(now, pathDelay+max(predictedDelay, predictDelay(max(appliedRate, 1))))
	} else {
		c.queueEmptyAt = now
	}
	// The floor can be eight times the rated load, and make a replica stale before it has reported a queue.
	if c.history.predictDrainTime() > maxBurstLag {
		state.FloorLimit = 0
	}
}

// limitReserve lowers what large transactions get regardless of a short queue.
func (c *Controller) limitReserve(now, predictedLag time.Duration) {
	maxLag := maxBurstLag
	if now-c.queueEmptyAt > maxBurstQueueDuration {
		maxLag = maxSustainedLag
	}
	c.state.StagingReserve = max(minStagingReserve,
		baseStagingReserve*computeGain(predictedLag, maxLag-reserveLagRange, maxLag))
	// A replica that applies minStagingLimit reaches maxLag no sooner than it can report that.
	c.state.FloorLimit = minStagingLimit * (1 + float64(maxLag-predictedLag)/float64(lag.MaxDetectionDelay))
}

// computeGain returns 1 up to minDelay, and then falls linearly to 0 at maxDelay.
func computeGain(delay, minDelay, maxDelay time.Duration) float64 {
	return min(float64(maxDelay-delay)/float64(maxDelay-minDelay), 1)
}

// readReports finds the slowest replica, and returns the block time up to which the reports
// cover the fleet.
func (c *Controller) readReports(now, elapsed time.Duration, reports []lag.Report) (fleetTime time.Duration) {
	// A queue that stands for minutes must not pass for the path's own delay.
	var rise time.Duration
	if c.history.measureRate(now-lightDuration, now) < lightRate {
		rise = time.Duration(pathDelayRise * float64(elapsed))
	}
	c.state.SlowestReplica, c.state.QueueDelay = "", 0
	var longestPathDelay time.Duration
	for _, report := range reports {
		reportedLag, pathDelay := max(now-time.Duration(report.LogTime), 0), maxPathDelay
		if known, found := c.paths[report.Sender]; found {
			pathDelay = min(pathDelay, known.delay+rise)
		}
		pathDelay = min(pathDelay, reportedLag)
		c.paths[report.Sender] = path{delay: pathDelay, reportedAt: now}
		longestPathDelay = max(longestPathDelay, pathDelay)
		if queueDelay := reportedLag - pathDelay; c.state.SlowestReplica == "" || queueDelay > c.state.QueueDelay {
			c.state.SlowestReplica, c.state.QueueDelay = report.Replica, queueDelay
		}
	}
	maps.DeleteFunc(c.paths, func(_ string, known path) bool { return now-known.reportedAt > historyDuration })
	return now - c.state.QueueDelay - longestPathDelay - lag.SampleInterval
}

func (c *Controller) updateCapacity(now, elapsed, fleetTime time.Duration, appliedRate, cpuLimit float64) {
	weight := computeWeight(elapsed, rateWindow)
	switch {
	case !c.state.IsLimiting():
		c.headroom += (maxHeadroom - c.headroom) * computeWeight(elapsed, headroomRecoveryDuration)
		// A short burst fits into a replica's buffers, so only a rate that has lasted is evidence.
		const half = rateWindow / 2
		lastingRate := min(appliedRate, c.history.measureRate(fleetTime-half, fleetTime),
			c.history.measureRate(fleetTime-rateWindow, fleetTime-half))
		headroom := c.headroom * float64(minQueueDelay-c.state.QueueDelay) / float64(minQueueDelay)
		target := max(min(lastingRate+headroom, cpuLimit), lastingRate, baseStagingLimit)
		c.capacity = max(target, c.capacity+(target-c.capacity)*weight)
	case c.history.measureRate(fleetTime-rateWindow, now) > lightRate:
		// A replica that applies less than the rated load is stalled, and a slower log gains it little.
		c.capacity += (max(appliedRate, 1) - c.capacity) * weight
		c.headroom -= c.headroom * weight
	}
}

// computeWeight returns the weight of a new sample in an exponential moving average.
func computeWeight(elapsed, timeConstant time.Duration) float64 {
	return float64(elapsed) / float64(elapsed+timeConstant)
}
