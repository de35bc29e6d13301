package sequencer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/leader/logtime"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

const (
	// clockPollInterval is how long wall time takes to follow a step of the voters' clocks.
	// Followers poll too, so that a new leader need not wait a round trip before its first write.
	clockPollInterval = 500 * time.Millisecond
	// maxClockPollAge is how long a poll serves to start a term. It exceeds the
	// interval between two polls that each wait for a dead voter.
	maxClockPollAge = 2 * time.Second
	// wallTimeLags has at most one record, called "": how far the wall time of the latest block may be behind.
	wallTimeLags system.Table[time.Duration] = "wall-time-lag"
	// wallTimeLagTolerance is the least change of that lag that is logged. It exceeds the round trip of a poll.
	wallTimeLagTolerance = time.Second
	// wallTimePrecision is the largest backward step that is not recorded. Any poll may cause a smaller one.
	wallTimePrecision = time.Second
)

// clockPoll is the result of Config.FetchClockBounds, as of the host time endedAt.
type clockPoll struct {
	bounds  logtime.Bounds
	endedAt time.Duration
}

// StartClock returns the clock of a term that continues state, whose last block was sealed by the host time sealedBy.
//
// No monotonic clock spans the time between a backup and its restore. Without the wall time in between, a backup of
// last year would bring back every key that had a ttl then. So that gap counts as elapsed, once, before the restored
// history has its own checkpoint request. An empty store counts it too, which starts elapsed time at wall time.
func StartClock(state State, sealedBy time.Duration, bounds logtime.Bounds) (logtime.Clock, error) {
	history := state.Position().History
	lastRequest, _, requestErr := checkpointRequests.Get(state, "")
	restore, isRestored, restoreErr := system.FindRestore(state, history)
	followsBackup := isRestored && !restore.IsVouch && lastRequest.History != history
	last := state.GetTime()
	clock := logtime.StartClock(last, sealedBy, bounds)
	var lagErr error
	if followsBackup || last == (kv.Instant{}) {
		var lag time.Duration
		lag, _, lagErr = wallTimeLags.Get(state, "")
		clock = clock.CountWallGap(kv.Instant{Wall: last.Wall + int64(lag), Elapsed: last.Elapsed})
	}
	return clock, errors.Join(requestErr, restoreErr, lagErr)
}

// RecordWallTimeLag logs that the right time may be up to maxLag after the cluster's wall time. Call it periodically.
//
// Suppose that every host reboots after an outage of two hours, and that three of five voters return, one with a slow
// clock. No majority has passed the last block, so wall time continues from it, two hours behind. A key then gets a ttl
// of an hour, and a backup is taken. Without the record, its restore would count those two hours and end the key.
func (c *Core) RecordWallTimeLag(maxLag time.Duration) {
	recorded, _, err := wallTimeLags.Get(&c.state, "")
	switch {
	case err == nil && (maxLag-recorded).Abs() <= wallTimeLagTolerance:
	case maxLag <= wallTimeLagTolerance:
		c.appendMaintenance(wallTimeLags.Delete(""))
	default:
		c.appendMaintenance(wallTimeLags.Put("", maxLag))
	}
}

// recordBackwardStep adds to versions.ClockSteps if wall time is now before that of an earlier commit. The record is in
// the first block with the earlier time, so no rollback and no later leader sees that time without it.
func (c *Core) recordBackwardStep() {
	if c.hasSteppedDown || c.latestWriteWall == 0 || c.latestWriteWall-c.time.Wall <= int64(wallTimePrecision) {
		return
	}
	steps, err := versions.LoadClockSteps(&c.state)
	if err != nil {
		c.effects.Warnings = append(c.effects.Warnings, fmt.Errorf("replace the record of wall time steps: %w", err))
	}
	c.appendMaintenance(steps.BuildAppendOp(versions.ClockStep{Index: c.getLastIndex(), Wall: c.latestWriteWall}))
	c.latestWriteWall = 0
}

// ReadTime returns the cluster's time, or false unless the Runner sequences writes. It does not wait for the loop.
// It reads the host's clock itself, because the loop may not have run since the host resumed from a suspend.
func (r *Runner) ReadTime() (now kv.Instant, isLeading bool) {
	clock := r.clock.Load()
	if clock == nil {
		return now, false
	}
	return clock.Adjust(r.lastClockPoll.Load().bounds).ReadTime(logtime.ReadHostTime()), true
}

// FetchTime is ReadTime after a new poll of the voters, whose clocks may have stepped since the last one.
func (r *Runner) FetchTime(ctx context.Context) (time.Time, error) {
	if r.IsLeading() && r.pollClocks(ctx) {
		if now, isLeading := r.ReadTime(); isLeading {
			return now.GetWallTime(), nil
		}
	}
	return time.Time{}, ErrNotLeader
}

// pollClocks reports whether a majority has answered.
func (r *Runner) pollClocks(ctx context.Context) bool {
	bounds, isKnown := r.config.FetchClockBounds(ctx)
	if isKnown {
		r.lastClockPoll.Store(&clockPoll{bounds: bounds, endedAt: logtime.ReadHostTime()})
	}
	return isKnown
}

func (r *Runner) runClockPolls(ctx context.Context) {
	for syncutil.Sleep(ctx, clockPollInterval) {
		r.pollClocks(ctx)
	}
}

// fetchStartBounds returns the bounds with which a term starts, or false if it must wait for more voters.
func (r *Runner) fetchStartBounds(ctx context.Context) (logtime.Bounds, bool) {
	isFirstBlock, last := r.view.GetTime() == kv.Instant{}, r.lastClockPoll.Load()
	isRecent := last != nil && logtime.ReadHostTime()-last.endedAt <= maxClockPollAge
	if (isFirstBlock || !isRecent) && !r.pollClocks(ctx) {
		return logtime.Bounds{}, false
	}
	bounds := r.lastClockPoll.Load().bounds
	if isFirstBlock && !bounds.CanStartCluster() {
		r.config.Logger.Warn("the first block waits until a majority of the voters' clocks agree; correct them, or "+
			"start the other voters", "difference", time.Duration(bounds.Upper-bounds.Lower))
		return bounds, false
	}
	return bounds, true
}

// advanceClock keeps the last poll's step of wall time, and returns the time. If the host time has jumped, it ends
// the term and returns the time before the jump. The Runner must have a clock.
func (r *Runner) advanceClock() kv.Instant {
	previous := r.clock.Load()
	clock := previous.Adjust(r.lastClockPoll.Load().bounds)
	if clock != *previous {
		r.clock.Store(new(clock))
	}
	now := clock.ReadTime(logtime.ReadHostTime())
	step := time.Duration(now.Elapsed - r.core.time.Elapsed)
	if logtime.HasJumped(step, time.Since(r.startTime)-r.core.now) {
		r.config.Logger.Warn("the term ends, because this leader was suspended or its clock has jumped", "step", step)
		r.core.StepDown(nil)
		r.clock.Store(nil)
		return r.core.time
	}
	return now
}
