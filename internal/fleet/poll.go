package fleet

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hulvane/epilog/internal/api/apitypes"
	"github.com/hulvane/epilog/internal/wire"
)

const (
	// maxHold is how long a site delays its report for an index. It is short
	// because status requests share the same poll.
	maxHold = 500 * time.Millisecond
	// pollTimeout covers the hold, a handshake and retransmissions across the world.
	pollTimeout = 3 * time.Second
	// minPollInterval paces the repeated polls of a site that fails at once.
	minPollInterval = 250 * time.Millisecond
	maxReportSize   = 16 << 10
)

// observation is the outcome of the polls of one site so far.
type observation struct {
	// report is the last one received, or nil. It is immutable.
	report *apitypes.Status
	// reportedAt is no later than the moment at which the site built report. It
	// comes from the local monotonic clock, so the age is never understated.
	reportedAt time.Time
	// err is set if the last poll failed.
	err error
}

// isRecent reports whether the site has answered since oldest, and not failed after.
func (o *observation) isRecent(oldest time.Time) bool {
	return o.report != nil && o.err == nil && !o.reportedAt.Before(oldest)
}

type site struct {
	enrolment
	resolved atomic.Pointer[resolvedAddress]

	observation
	// changed is closed and replaced at the end of each poll.
	changed   chan struct{}
	isPolling bool
	// Polls repeat until the site reports awaitedIndex, or awaitedUntil passes.
	awaitedIndex uint64
	awaitedUntil time.Time
}

// getAwaitedIndexLocked returns the index that askers still wait for, or 0.
func (s *site) getAwaitedIndexLocked() uint64 {
	if time.Now().After(s.awaitedUntil) {
		s.awaitedIndex = 0
	}
	return s.awaitedIndex
}

func (f *Fleet) startPollLocked(target *site) {
	if target.isPolling || !f.addTaskLocked() {
		return
	}
	target.isPolling = true
	go func() {
		defer f.tasks.Done()
		for f.limiter.Wait(f.lifetime) == nil {
			nextPollAt, shouldRepeat := f.pollOnce(target)
			if !shouldRepeat {
				return
			}
			time.Sleep(time.Until(nextPollAt))
		}
	}()
}

func (f *Fleet) pollOnce(target *site) (nextPollAt time.Time, shouldRepeat bool) {
	f.mutex.Lock()
	index := target.getAwaitedIndexLocked()
	f.mutex.Unlock()

	ctx, cancel := context.WithTimeout(f.lifetime, pollTimeout)
	defer cancel()
	var result observation
	sentAt := time.Now()
	response, err := f.callSite(ctx, target, request{method: methodStatus, index: index})
	if err == nil {
		result, err = decodeReport(response, sentAt)
	}
	if err != nil || result.report.AppliedIndex < index {
		nextPollAt = sentAt.Add(minPollInterval)
	}

	f.mutex.Lock()
	defer f.mutex.Unlock()
	if target.err = err; err == nil {
		if target.observation = result; result.report.AppliedIndex >= target.awaitedIndex {
			target.awaitedIndex = 0
		}
	}
	close(target.changed)
	target.changed, target.isPolling = make(chan struct{}), target.getAwaitedIndexLocked() != 0
	return nextPollAt, target.isPolling
}

func decodeReport(response *wire.Reader, sentAt time.Time) (observation, error) {
	held := time.Duration(min(response.Uvarint(), uint64(time.Since(sentAt))))
	if response.Len() > maxReportSize {
		response.Failf("report of %d bytes, over the limit of %d", response.Len(), maxReportSize)
	}
	result := observation{report: &apitypes.Status{}, reportedAt: sentAt.Add(held)}
	err := json.Unmarshal(response.Rest(), result.report)
	return result, cmp.Or(response.Err(), err)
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
		select {
		case <-changed:
		case <-ctx.Done():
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
