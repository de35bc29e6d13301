package pacing

import (
	"maps"
	"time"

	"github.com/hulvane/epilog/internal/replication/lag"
)

// UpdateInterval is how often Controller.Update should be called while the log is busy.
const UpdateInterval = 20 * time.Millisecond

// Rates, in multiples of the rated load.
const (
	// FloorRate is the least write limit, whatever a replica reports.
	FloorRate = 2.0
	// initialCapacity is assumed of a fleet that has shown no more and no less. A replica
	// that sustains little more than FloorRate absorbs it until its first report acts.
	initialCapacity = 3.5
	// Below lightRate the log is not the cause of any lag.
	lightRate = 1.5
)

// MaxBurstDuration covers, at FloorRate, the writes that queue up during an election, after
// which no replica may be reporting. With reports, the limit is higher and the burst shorter.
const MaxBurstDuration = 500 * time.Millisecond

const (
	// maxMargin is the most by which the estimate exceeds the rate that the fleet has applied.
	// The estimate grows by the margin in each round of feedback, of about half a second. A
	// queue shows that the capacity is reached and removes the margin, which then recovers
	// with the time constant marginRecoveryDuration. A queue that is only starting reduces it.
	maxMargin              = 0.5
	marginRecoveryDuration = 20 * time.Second
	// maxGrowthRate bounds the relative growth of the estimate, per second.
	maxGrowthRate = 1.5
	// stagingShare is the most that the staging limit can be of the write limit.
	stagingShare = 0.8
	// rateWindow is the period over which rates are measured, and the time constant with
	// which the estimate follows a replica that has a queue.
	rateWindow = 300 * time.Millisecond
	// memoryDuration is the time constant with which the estimate returns to initialCapacity.
	// A checkpoint or a cold cache can change a host's speed in that time.
	memoryDuration = time.Minute

	// Queueing delay up to minQueueDelay is noise. Each limit falls linearly with the delay,
	// and would reach zero at its own constant.
	minQueueDelay        = 100 * time.Millisecond
	stagingMaxQueueDelay = 500 * time.Millisecond
	writeMaxQueueDelay   = time.Second

	// maxPathDelay covers a commit and a round trip around the globe. Lag beyond it is a queue.
	maxPathDelay = 600 * time.Millisecond
	// pathDelayRise is how fast a path's delay follows a higher lag, in seconds a second.
	// It does so only once the log has been below lightRate for lightDuration.
	pathDelayRise, lightDuration = 0.02, 3 * time.Second
)

// State is a Controller's decision, and the reason for it.
type State struct {
	// WriteLimit is the rate past which writes are refused. StagingLimit is the rate up to
	// which background work fills the log. Capacity is the estimate behind both.
	WriteLimit, StagingLimit, Capacity float64
	// SlowestReplica has the longest QueueDelay. It is empty while no replica reports.
	SlowestReplica string
	QueueDelay     time.Duration
}

// IsLimiting reports whether the queue of SlowestReplica is lowering the limits.
func (s State) IsLimiting() bool { return s.QueueDelay > minQueueDelay }

// GetBurstDuration returns how far writes may run ahead of WriteLimit.
func (s State) GetBurstDuration() time.Duration {
	if s.SlowestReplica == "" {
		return MaxBurstDuration
	}
	return MaxBurstDuration / 2
}

// Controller holds the estimate of one leader's term. Its times are block times. It is not
// safe for concurrent use.
type Controller struct {
	state     State
	margin    float64
	totalCost float64
	history   history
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
		state: State{Capacity: initialCapacity}, history: history{{time: now, fleetTime: now}},
		margin: maxMargin, paths: map[string]path{},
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
	elapsed := now - c.history[len(c.history)-1].time
	fleetTime := c.readReports(now, elapsed, reports)
	c.history.addPoint(historyPoint{time: now, totalCost: c.totalCost, fleetTime: fleetTime})

	state := &c.state
	state.WriteLimit, state.StagingLimit = FloorRate, FloorRate*stagingShare
	state.Capacity += (initialCapacity - state.Capacity) * computeWeight(elapsed, memoryDuration)
	if state.SlowestReplica == "" {
		return
	}
	c.updateCapacity(now, elapsed, fleetTime)
	// QueueDelay is that of blocks that were sealed a round of feedback ago. The limits follow
	// the delay that the next block will have, which keeps them from oscillating.
	backlog := time.Duration(c.history.sumCost(fleetTime, now) / state.Capacity * float64(time.Second))
	predictedDelay := backlog - (now - fleetTime - state.QueueDelay)
	if fleetTime < c.history[0].time { // The queue holds blocks of an earlier leader.
		predictedDelay = max(predictedDelay, state.QueueDelay)
	}
	computeGain := func(maxDelay time.Duration) float64 {
		return min(float64(maxDelay-predictedDelay)/float64(maxDelay-minQueueDelay), 1)
	}
	state.WriteLimit = max(state.WriteLimit, state.Capacity/stagingShare*computeGain(writeMaxQueueDelay))
	state.StagingLimit = max(state.StagingLimit, state.Capacity*computeGain(stagingMaxQueueDelay))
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
	maps.DeleteFunc(c.paths, func(_ string, known path) bool { return now-known.reportedAt > memoryDuration })
	return now - c.state.QueueDelay - longestPathDelay - lag.SampleInterval
}

func (c *Controller) updateCapacity(now, elapsed, fleetTime time.Duration) {
	earlier := c.history[c.history.findIndex(now-rateWindow)]
	appliedRate := c.history.sumCost(earlier.fleetTime, fleetTime) / max(now-earlier.time, rateWindow).Seconds()

	capacity := &c.state.Capacity
	switch {
	case !c.state.IsLimiting():
		c.margin += (maxMargin - c.margin) * computeWeight(elapsed, marginRecoveryDuration)
		// A short burst fits into a replica's buffers, so only a rate that has lasted is evidence.
		const half = rateWindow / 2
		lastingRate := min(appliedRate, c.history.measureRate(fleetTime-half, fleetTime),
			c.history.measureRate(fleetTime-rateWindow, fleetTime-half))
		margin := c.margin * float64(minQueueDelay-c.state.QueueDelay) / float64(minQueueDelay)
		*capacity = min(max(*capacity, (1+margin)*lastingRate), *capacity*(1+maxGrowthRate*elapsed.Seconds()))
	case c.history.measureRate(fleetTime-rateWindow, now) > lightRate:
		*capacity += (max(appliedRate, FloorRate) - *capacity) * computeWeight(elapsed, rateWindow)
		c.margin -= c.margin * computeWeight(elapsed, rateWindow)
	}
}

// computeWeight returns the weight of a new sample in an exponential moving average.
func computeWeight(elapsed, timeConstant time.Duration) float64 {
	return float64(elapsed) / float64(elapsed+timeConstant)
}
