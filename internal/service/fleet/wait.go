package fleet

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// waitReportLifetime is how long a report proves that a site has an index.
	// Later, the site may have lost its disk. Reports are renewed at half of it, so
	// that a requester that calls repeatedly never sees progress go backward.
	waitReportLifetime = 3 * time.Second
	// waitLease is how long polls continue for a requester that has gone away.
	waitLease = 2 * time.Second
	// waitRoundDuration is how often a wait counts its sites while some are missing.
	waitRoundDuration = 100 * time.Millisecond
)

// WaitIndex returns once enough of the selected sites have reported the index of
// query, once too many renderers have failed on it, when the store's history changes, or when ctx ends.
func (f *Fleet) WaitIndex(ctx context.Context, query apitypes.WaitQuery) (apitypes.WaitResult, error) {
	start := time.Now()
	// The roster that counts is the one at the index, which may itself add sites. An
	// index that does not exist yet must not prolong the polls that others share.
	isCommitted := f.config.Store.WaitIndex(ctx, query.Index) == nil
	history := f.config.Store.Head().History
	current, selected, err := f.loadSelection(query.SiteSelector)
	if err != nil {
		return apitypes.WaitResult{}, err
	}
	lifetime := waitReportLifetime + 2*current.getSweepDuration()
	oldest, pending := start.Add(-lifetime), selected.required
	result := apitypes.WaitResult{
		Index: query.Index, SiteCount: len(pending), NeededCount: query.CountNeeded(len(pending)),
		Maintenance: selected.exemptNames,
	}
	wait := &followerWait{query: &query, history: history, oldest: oldest, failureOldest: start.Add(-2 * reportReuse)}
	hasIndex := func(s *site) bool { return s.role == peer.Follower || s.isRecent(oldest) && wait.hasIndex(s.report) }
	// A follower that registered after a host had the index needs no confirmation: it serves no read before it
	// has all that was committed at its start. So a report from before this call can list the followers.
	censusQuery := selected.newCensusQuery(current, selected.required, func(madeAt time.Time, index uint64) bool {
		return !madeAt.Before(start) || !madeAt.Before(oldest) && index >= query.Index
	})
	// pending holds the nodes that lack the index themselves, and behind also those whose followers do.
	var behind []*site
	updateResult := func() {
		pending, wait.census = f.omitSites(pending, hasIndex), f.takeCensus(censusQuery)
		behind = f.countSites(wait, selected.required, pending, &result)
		result.Complete = isCommitted && result.ReachedCount >= result.NeededCount &&
			f.config.Status().KnownHistory <= history
	}
	if isCommitted {
		f.visitSites(pending, func(s *site) {
			if hasIndex(s) && !s.isRecent(start.Add(-lifetime/2)) {
				f.startPollLocked(s)
			}
		})
		f.takeCensus(censusQuery) // It starts the fetch of the directory beside the polls.
		for isPending := true; isPending; {
			f.pollForLease(ctx, pending, query.Index, hasIndex)
			updateResult()
			isPending = !result.Complete && !result.IsRejected() && f.config.Store.Head().History == history &&
				ctx.Err() == nil && (len(pending) > 0 || syncutil.Sleep(ctx, current.getCensusInterval()))
		}
	} else {
		f.pollSites(context.WithoutCancel(ctx), pending, oldest) // It shows which other sites have the index.
		updateResult()
	}
	self := f.config.Status()
	result.Behind = f.describeSites(current, behind, oldest, &self)
	for i, entry := range behind {
		described := &result.Behind[i]
		wait.census.addFollowers(described, entry, oldest.Add(freshnessLimit), wait.markUnconfirmed)
		if described.State != apitypes.SiteCurrent {
			continue
		} else if described.State = apitypes.SiteBehind; slices.Contains(pending, entry) {
			described.Reason = explainPending(described.Report, &query, history)
		} else {
			described.Reason = described.FollowerProblem
		}
	}
	return result, nil
}

// countSites sets the counts of result, and returns those of required that have not confirmed: pending, which
// is in the same order, and those with a follower that has not.
func (f *Fleet) countSites(
	wait *followerWait, required, pending []*site, result *apitypes.WaitResult,
) (behind []*site) {
	result.FollowerCount, result.ReachedFollowerCount, result.RenderFailureCount, result.UnprobedCount = 0, 0, 0, 0
	for _, entry := range required {
		hasConfirmed, hasRenderFailure, isUnprobed := f.countFollowers(wait, entry, result)
		isPending := len(pending) > 0 && pending[0] == entry
		if isPending {
			pending = pending[1:]
		}
		f.visitSites([]*site{entry}, func(s *site) {
			isRecent := isPending && s.isRecent(wait.failureOldest.Add(reportReuse))
			hasRenderFailure = hasRenderFailure || isRecent && hasRenderFailed(s.report, wait.query)
			isUnprobed = isUnprobed || s.report != nil && hasUnprobedRenderer(s.report, wait.query)
		})
		if isPending || !hasConfirmed {
			behind = append(behind, entry)
		}
		if hasRenderFailure {
			result.RenderFailureCount++
		}
		if isUnprobed {
			result.UnprobedCount++
		}
	}
	result.ReachedCount = len(required) - len(behind)
	return behind
}

// servesHistory reports whether the site of report answers reads from history, and knows no later one.
func servesHistory(report *apitypes.Status, history uint64) bool {
	return report.Ready && report.History == history && report.KnownHistory <= history
}

// listRenderers yields the renderers of report that query waits for. One that ran
// only once will not follow, so it counts only if it has failed on the index.
func listRenderers(report *apitypes.Status, query *apitypes.WaitQuery) iter.Seq[*apitypes.Renderer] {
	return func(yield func(*apitypes.Renderer) bool) {
		if query.RenderPrefix == nil {
			return
		}
		keys := kv.PrefixRange([]byte(*query.RenderPrefix))
		for i := range report.Renderers {
			renderer := &report.Renderers[i]
			isFollowing := !renderer.Once || renderer.Index >= query.Index
			if isFollowing && keys.Overlaps(kv.PrefixRange(renderer.Prefix)) && !yield(renderer) {
				return
			}
		}
	}
}

// findPendingRenderer returns a renderer whose file lacks the index of query, or nil.
func findPendingRenderer(report *apitypes.Status, query *apitypes.WaitQuery) *apitypes.Renderer {
	for renderer := range listRenderers(report, query) {
		if renderer.Index < query.Index || renderer.Failure != "" {
			return renderer
		}
	}
	return nil
}

func hasRenderFailed(report *apitypes.Status, query *apitypes.WaitQuery) bool {
	for renderer := range listRenderers(report, query) {
		if renderer.Index >= query.Index && renderer.Failure != "" {
			return true
		}
	}
	return false
}

func hasUnprobedRenderer(report *apitypes.Status, query *apitypes.WaitQuery) bool {
	for renderer := range listRenderers(report, query) {
		if !renderer.IsProbed {
			return true
		}
	}
	return false
}

// explainPending says why a current site does not count yet. The alarms of report
// give the cause of a renderer's failure.
func explainPending(report *apitypes.Status, query *apitypes.WaitQuery, history uint64) string {
	if report.History != history {
		return fmt.Sprintf("it is in history %d, the asked node in history %d", report.History, history)
	}
	if renderer := findPendingRenderer(report, query); renderer != nil && report.AppliedIndex >= query.Index {
		return fmt.Sprintf("index %d is applied but not rendered to %s", query.Index, renderer.Output)
	}
	if report.RenderersIncomplete && report.AppliedIndex >= query.Index {
		return "its data directory is new, and it has yet to learn which renderers and followers it had"
	}
	return fmt.Sprintf("applied index is %d", report.AppliedIndex)
}

// pollForLease long-polls the sites that lack index, for one waitRoundDuration.
func (f *Fleet) pollForLease(ctx context.Context, sites []*site, index uint64, hasIndex func(*site) bool) {
	leaseEnd := time.Now().Add(waitLease)
	f.visitSites(sites, func(s *site) {
		// A site that has answered at once, as one whose renderer is behind does, is not asked in every round.
		if !hasIndex(s) && (!s.isRecent(time.Now().Add(-minPollInterval)) || s.report.AppliedIndex < index) {
			s.awaitedIndex, s.awaitedUntil = max(s.getAwaitedIndexLocked(), index), leaseEnd
			f.startPollLocked(s)
		}
	})
	ctx, cancel := context.WithTimeout(ctx, waitRoundDuration)
	defer cancel()
	f.waitForSites(ctx, sites, hasIndex)
}

func (f *Fleet) omitSites(sites []*site, isOmitted func(*site) bool) (remaining []*site) {
	f.visitSites(sites, func(s *site) {
		if !isOmitted(s) {
			remaining = append(remaining, s)
		}
	})
	return remaining
}
