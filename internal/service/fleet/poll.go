package fleet

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

const (
	// maxHold is how long a site delays its report for an index. It is short
	// because status requests share the same poll.
	maxHold = 500 * time.Millisecond
	// maxFollowerHold is the part of maxHold that a site spends on its followers. It exceeds their poll interval.
	maxFollowerHold = 300 * time.Millisecond
	// pollTimeout covers a handshake and a round trip across the world, with
	// retransmissions. A poll that the site may hold gets maxHold more.
	pollTimeout = 2 * time.Second
	// minPollInterval paces the repeated polls of a site that fails at once.
	minPollInterval = 250 * time.Millisecond
	// minBacklogHandshakes is far more sessions than a node opens during a poll once it knows the
	// fleet. A poll that times out beside so many may have waited for this node's own handshakes.
	minBacklogHandshakes = 32
	// maxFailureGap is the longest time between two failed polls of one outage.
	maxFailureGap = time.Minute
)

// observation is the outcome of the polls of one site so far.
type observation struct {
	// report is the last one received, or nil. It is immutable.
	report *apitypes.Status
	// followers came with report. It is immutable.
	followers []registry.Follower
	// reportedAt is no later than the moment at which the site built report. It
	// comes from the local monotonic clock, so the age is never understated.
	reportedAt time.Time
	// err is set if the last poll failed.
	err error
	// The polls from firstFailureAt to lastFailureAt have all failed.
	firstFailureAt, lastFailureAt time.Time
}

func (o *observation) recordFailure(err error, sentAt time.Time) {
	if o.err == nil || sentAt.Sub(o.lastFailureAt) > maxFailureGap {
		o.firstFailureAt = sentAt
	}
	o.err, o.lastFailureAt = err, sentAt
}

// isRecent reports whether the site has answered since oldest, and not failed after.
func (o *observation) isRecent(oldest time.Time) bool {
	return o.report != nil && o.err == nil && !o.reportedAt.Before(oldest)
}

type site struct {
	enrolment
	// needsLookup is set by a failed call, after which a cached address is not reused.
	needsLookup      atomic.Bool
	hasSessionFailed atomic.Bool
	// isRelayed is set if the last answer came through a voter.
	isRelayed atomic.Bool

	observation
	// changed is closed and replaced at the end of each poll.
	changed   chan struct{}
	isPolling bool
	// polledAt is when the last poll ended.
	polledAt time.Time
	// batchLostAt, of a voter, is when its last gatherBackoff began.
	batchLostAt time.Time
	// Polls repeat until the site reports awaitedIndex, or awaitedUntil passes.
	awaitedIndex uint64
	awaitedUntil time.Time
}

// getAwaitedIndexLocked returns the index that requesters still wait for, or 0.
func (s *site) getAwaitedIndexLocked() uint64 {
	if time.Now().After(s.awaitedUntil) {
		s.awaitedIndex = 0
	}
	return s.awaitedIndex
}

func (f *Fleet) startPollLocked(target *site) {
	if target.isPolling || target.role == peer.Follower || !f.addTaskLocked() {
		return
	}
	target.isPolling = true
	go func() {
		defer f.tasks.Done()
		for {
			nextPollAt, shouldRepeat := f.pollOnce(target)
			if !shouldRepeat {
				return
			}
			time.Sleep(time.Until(nextPollAt))
		}
	}()
}

// pollAttempt is one call of methodStatus.
type pollAttempt struct {
	callResult
	index  uint64
	sentAt time.Time
}

func (f *Fleet) beginAttempt(target *site) pollAttempt {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return pollAttempt{index: target.getAwaitedIndexLocked(), sentAt: time.Now()}
}

// fetchReport calls target through the tree, and else directly. isBacklogged says that the call may have timed out
// behind this node's own handshakes.
func (f *Fleet) fetchReport(target *site) (attempt pollAttempt, isBacklogged bool) {
	f.mutex.Lock()
	isAnswerExpected := target.err == nil
	f.mutex.Unlock()
	if isAnswerExpected {
		attempt = f.beginAttempt(target)
		attempt.callResult = f.callThroughTree(f.lifetime, target, request{method: methodStatus, index: attempt.index})
		if attempt.isAnswer() {
			return attempt, false
		}
	}
	defer f.waitForTurn(f.lifetime, isAnswerExpected)()
	attempt = f.beginAttempt(target)
	timeout, handshakeCount := pollTimeout, f.countHandshakes()
	if attempt.index != 0 {
		timeout += maxHold
	}
	ctx, cancel := context.WithTimeout(f.lifetime, timeout)
	defer cancel()
	attempt.response, attempt.err = f.callSite(ctx, target, request{method: methodStatus, index: attempt.index})
	hasTimedOut := attempt.err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded)
	return attempt, hasTimedOut && isAnswerExpected && f.countHandshakes()-handshakeCount >= minBacklogHandshakes
}

func (f *Fleet) pollOnce(target *site) (nextPollAt time.Time, shouldRepeat bool) {
	attempt, isBacklogged := f.fetchReport(target)
	if isBacklogged {
		return nextPollAt, true
	}
	var result observation
	index, sentAt, err := attempt.index, attempt.sentAt, attempt.err
	if err == nil {
		result, err = decodeReport(attempt.response, sentAt)
	}
	if err == nil {
		result.followers, err = DecodeFollowers(result.report.EncodedFollowers, result.reportedAt)
		result.report.EncodedFollowers = nil
		markCopied(result.followers, result.reportedAt)
	}
	if err != nil || result.report.AppliedIndex < index {
		nextPollAt = sentAt.Add(minPollInterval)
	}

	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err != nil {
		target.recordFailure(err, sentAt)
	} else {
		target.observation = result
		if result.report.AppliedIndex >= target.awaitedIndex {
			target.awaitedIndex = 0
		}
	}
	target.polledAt = time.Now()
	close(target.changed)
	target.changed, target.isPolling = make(chan struct{}),
		target.getAwaitedIndexLocked() != 0 && f.lifetime.Err() == nil
	return nextPollAt, target.isPolling
}

// waitForSites returns once isDone has held for each site, or ctx ends. isDone is
// called with the mutex held.
func (f *Fleet) waitForSites(ctx context.Context, sites []*site, isDone func(*site) bool) {
	for len(sites) > 0 {
		f.mutex.Lock()
		done, changed := isDone(sites[0]), sites[0].changed
		f.mutex.Unlock()
		if done {
			sites = sites[1:]
			continue
		}
		if !syncutil.Wait(ctx, changed) {
			return
		}
	}
}

// visitSites calls visit for each site with the mutex held.
func (f *Fleet) visitSites(sites []*site, visit func(*site)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, visited := range sites {
		visit(visited)
	}
}
