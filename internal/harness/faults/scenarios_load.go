package faults

import (
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
)

const (
	// maxWriteDelay is the longest that writes may stop while a majority of voters is up.
	maxWriteDelay = 3 * time.Second
	// voterPauseDuration exceeds the workload's timeout, so its backlog holds abandoned writes too.
	voterPauseDuration = 1500 * time.Millisecond
	bulkSize           = 80_000_000
	bulkTimeout        = 2 * time.Minute
	// ruleSetRandomPercent makes values compress about as well as rule sets do.
	ruleSetRandomPercent = 10
)

// sendFeedAsSinglePuts gives the leader, with the default --feed-rate, 3,000 requests per second.
func (r *run) sendFeedAsSinglePuts() {
	r.FeedRate, r.feedBatchSize = 3*r.FeedRate, 1
}

// createBacklogs requires writes to continue through the events that give a leader its
// largest backlogs. The availability and expiry checks cover the feed's own prefix.
func createBacklogs(r *run) {
	r.expectSteadyWrites(func() { crash.interruptMinority(r, time.Second, r.waitForLeader()) })
	r.expectSteadyWrites(func() { pause.interruptMinority(r, voterPauseDuration, r.listVotersFromLeader()[:2]...) })

	voters := r.listVotersFromLeader()
	r.killNodes(voters[0])
	r.pauseNodes(voters[1:3]...)
	r.runLoad(voterPauseDuration)
	r.resumeNodes(voters[1:3]...)
	r.expectSteadyWrites(func() {
		r.startNodes(voters[0])
		r.waitForRecovery(r.listNodes()...)
	})

	r.expectSteadyWrites(func() { r.putBulk(bulkSize, ruleSetRandomPercent) })
}

// interruptWithoutWatchers restarts nodes while the watches keep closing and resuming, because a store
// reuses its decoding buffers only without watchers. In each outage, transactions of many small operations
// exceed a replica's memory budget. A charge that outlives one would starve the workload's rule sets.
func interruptWithoutWatchers(r *run) {
	const transactionCount, size, valueSize = 6, 400_000, 10
	defer r.startToggling(1300*time.Millisecond, 400*time.Millisecond, r.workload.SetWatchesPaused)()
	entry := r.replicas[0].getEndpoint()
	for _, o := range []outage{crash, pause, partition} {
		r.setImpaired(true)
		var group sync.WaitGroup
		defer group.Wait()
		calls := make([]checker.Call, transactionCount)
		for i := range calls {
			group.Go(func() { calls[i] = r.workload.PutBulk(entry, size, valueSize, 100, bulkTimeout) })
		}
		r.runLoad(time.Second / 2)
		nodes := append([]*node{r.waitForLeader()}, r.replicas[1:3]...)
		o.begin(r, nodes...)
		r.runLoad(2 * time.Second)
		o.end(r, nodes...)
		r.setImpaired(true)
		r.waitForRecovery(nodes...)
		group.Wait()
		for _, call := range calls {
			r.logEvent("a transaction took %s, with error code %q", call.End-call.Start, call.ErrorCode)
			if !slices.Contains([]string{"", "overloaded", "no_quorum", "outcome_unknown"}, call.ErrorCode) {
				r.reportFailure("a transaction gave %s: %s", call.ErrorCode, call.ErrorMessage)
			}
		}
		r.setImpaired(false)
		r.runLoad(observationDuration)
	}
}

func (r *run) putBulk(size, randomPercent int) {
	const valueSize = 1000
	call := r.workload.PutBulk(r.replicas[0].getEndpoint(), size, valueSize, randomPercent, bulkTimeout)
	if call.ErrorCode != "" {
		r.reportFailure("a transaction of %d bytes gave %s: %s", size, call.ErrorCode, call.ErrorMessage)
	}
	r.logEvent("a transaction of %d bytes took %s", size, call.End-call.Start)
}

// expectSteadyWrites requires an acknowledgement within every maxWriteDelay, during action and
// for observationDuration after it, both for the feed and for the other requests.
func (r *run) expectSteadyWrites(action func()) {
	start := r.workload.GetTime()
	action()
	r.runLoad(observationDuration)
	end := r.workload.GetTime()
	r.workload.InspectHistory(func(history *checker.History) {
		for name, times := range map[string][]time.Duration{
			"the workload's requests": listCommitTimes(history), "the feed's writes": listFeedCommitTimes(history),
		} {
			times = slices.DeleteFunc(times, func(commitTime time.Duration) bool { return commitTime < start })
			gap := findLongestGap(append(times, start, end))
			r.logEvent("%s stopped for at most %s", name, gap)
			if gap > maxWriteDelay {
				r.reportFailure("%s stopped for %s, expected at most %s", name, gap, maxWriteDelay)
			}
		}
	})
}

func listCommitTimes(history *checker.History) (times []time.Duration) {
	for _, request := range history.Requests {
		if attempt := request.FindAttempt(checker.Committed); attempt != nil {
			times = append(times, attempt.End)
		}
	}
	return times
}

func listFeedCommitTimes(history *checker.History) (times []time.Duration) {
	for _, write := range history.ExpiringWrites {
		if write.ErrorCode == "" {
			times = append(times, write.End)
		}
	}
	return times
}

// findLongestGap sorts times in place.
func findLongestGap(times []time.Duration) (gap time.Duration) {
	slices.Sort(times)
	for i := 1; i < len(times); i++ {
		gap = max(gap, times[i]-times[i-1])
	}
	return gap
}
