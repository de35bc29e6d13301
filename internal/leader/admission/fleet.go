package admission

import (
	"maps"
	"math"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/replication/lag"
)

const (
	// BaseWriteLimit is the rate of the log while no replica reports, in multiples of the rated load.
	BaseWriteLimit = 2.25
	// unreportedDelay is when the log then counts as confirmed, so that initialWindow allows BaseWriteLimit.
	unreportedDelay = initialWindow * 100 / (100 * BaseWriteLimit)

	// Queueing delay up to maxQueueDelay is noise.
	maxQueueDelay = 100 * time.Millisecond
	// maxPathDelay covers a commit and a round trip over a satellite. Lag beyond it is a queue.
	maxPathDelay = 850 * time.Millisecond
	// No block counts as confirmed before minPathDelay. Otherwise the window of a fleet in one region would allow
	// any rate without ever being full. With it, maxWindow allows about the default of the fixed limit.
	minPathDelay = 150 * time.Millisecond
	// pathDelayRise is how fast a path's delay follows a higher lag while the log is light, in seconds a second.
	pathDelayRise = 0.02
	// usualQueueDuration is the time constant of usualQueueDelay. It spans several stalls of a host.
	usualQueueDuration = 8 * time.Second
	// A slow replica works off a backlog for many seconds of a light log. Without maxUsualQueueDelay, that would open
	// the window to maxWindow, and keep the replica at the edge of the promise throughout the next staging.
	maxUsualQueueDelay = 400 * time.Millisecond
	// A busy log has a mark within maxMarkDelay, which minWindow allows for. A longer delay is part of the round trip:
	// a replica of the previous release reports no marks, and a log that compresses very well has few.
	maxMarkDelay = 250 * time.Millisecond

	// A lag is fixed if it has stayed within maxFixedLagChange for minFixedLagDuration, with over minFixedQueueDelay.
	// The window keeps no queue that long. And with the window full, a replica that has a quarter to spare works off
	// several times maxFixedLagChange in that time.
	minFixedLagDuration, maxFixedLagChange = 950 * time.Millisecond, 20 * time.Millisecond
	minFixedQueueDelay                     = time.Second

	// Blocks grow as the least spare falls from shortBlockCores to longBlockCores. A healthy one-core host
	// stays above that range. Within it, a host is late for lack of CPU, and that outweighs the wait for a
	// longer block; see journal/live-path.md.
	shortBlockCores, longBlockCores = 0.5, 0.3
)

// fleetState summarizes the reports of the replicas that count. Its times are block times.
type fleetState struct {
	// slowestReplica has the longest queueDelay, which is its lag beyond its path's usual one. It is empty
	// while no replica reports.
	slowestReplica string
	queueDelay     time.Duration
	// pathDelay is the longest time from sealing a block to its confirmation, without any queue.
	pathDelay time.Duration
	// usualQueueDelay is the mean of queueDelay while the log is light. The hosts' stalls cause it, and not the log.
	usualQueueDelay time.Duration
	// missingMarkDelay is how far confirmedTime trails the least log time, beyond maxMarkDelay.
	missingMarkDelay time.Duration
	// confirmedTime is the time up to which every replica has applied the log.
	confirmedTime time.Duration
	// spareCores is the least of any replica.
	spareCores float64
	// prefetchPosition is the least of any replica.
	prefetchPosition block.PrefetchPosition
	// settledLag is the longest lag at settledAt, and hasFixedLag is set if that has not changed since. Such a lag is
	// no queue of the log, so waiting does not shorten it. A backlog of checkpoints has it, or a replica that lies.
	settledLag, settledAt time.Duration
	hasFixedLag           bool
	// paths holds the delay between the leader and each sender's subtree, by sender.
	paths map[string]path
}

type path struct{ delay, reportedAt time.Duration }

// readReports takes the current report of each sender. lightDuration is the time since the last call if the log was
// light, and otherwise 0: a queue that stands for minutes must not pass for a usual delay.
func (f *fleetState) readReports(now, lightDuration time.Duration, reports []lag.Report) {
	hadReports := f.slowestReplica != ""
	*f = fleetState{
		pathDelay: minPathDelay, confirmedTime: now - minPathDelay, spareCores: math.Inf(1),
		usualQueueDelay: f.usualQueueDelay, paths: f.paths, settledLag: f.settledLag, settledAt: f.settledAt,
	}
	maxRise := time.Duration(pathDelayRise * float64(lightDuration))
	if len(reports) == 0 {
		f.pathDelay, f.confirmedTime = unreportedDelay, now-unreportedDelay
	}
	leastLogTime := now - f.pathDelay
	for i, report := range reports {
		if i == 0 || report.Prefetch.Compare(f.prefetchPosition) < 0 {
			f.prefetchPosition = report.Prefetch
		}
		reportedLag, pathDelay := max(now-time.Duration(report.LogTime), 0), maxPathDelay
		if known, found := f.paths[report.Sender]; found {
			pathDelay = min(pathDelay, known.delay+maxRise)
		}
		pathDelay = min(pathDelay, reportedLag)
		f.paths[report.Sender] = path{delay: pathDelay, reportedAt: now}
		if queueDelay := reportedLag - pathDelay; f.slowestReplica == "" || queueDelay > f.queueDelay {
			f.slowestReplica, f.queueDelay = report.Replica, queueDelay
		}
		f.pathDelay, f.spareCores = max(f.pathDelay, pathDelay), min(f.spareCores, report.SpareCores)
		f.confirmedTime = min(f.confirmedTime, time.Duration(report.GetConfirmedTime()))
		leastLogTime = min(leastLogTime, time.Duration(report.LogTime))
	}
	f.missingMarkDelay = max(leastLogTime-f.confirmedTime-maxMarkDelay, 0)
	if longestLag := now - leastLogTime; !hadReports { // A first report is no change.
		f.settledLag, f.settledAt = longestLag, now-minFixedLagDuration
	} else if (longestLag - f.settledLag).Abs() > maxFixedLagChange {
		f.settledLag, f.settledAt = longestLag, now
	}
	f.hasFixedLag = f.queueDelay > minFixedQueueDelay && now-f.settledAt >= minFixedLagDuration
	maps.DeleteFunc(f.paths, func(_ string, known path) bool { return now-known.reportedAt > historyDuration })
	weight := computeWeight(lightDuration, usualQueueDuration)
	f.usualQueueDelay += time.Duration(float64(min(f.queueDelay, maxUsualQueueDelay)-f.usualQueueDelay) * weight)
}

// getUsualRoundTrip returns the mean time from sealing a block to its confirmation, without any queue of the log.
func (f *fleetState) getUsualRoundTrip() time.Duration {
	return f.pathDelay + f.usualQueueDelay + f.missingMarkDelay
}

// getCPUShortage rises from 0 to 1 as the least spare CPU falls from shortBlockCores to longBlockCores.
func (f *fleetState) getCPUShortage() float64 {
	return min(max(shortBlockCores-f.spareCores, 0)/(shortBlockCores-longBlockCores), 1)
}
