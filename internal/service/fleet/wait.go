package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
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

const awaitsReadbackReason = "`epilog render` has yet to read the running map of HAProxy back"

// indexWait is one call of WaitIndex.
type indexWait struct {
	query    *apitypes.WaitQuery
	roster   *roster
	selected selection
	history  uint64
	start    time.Time
	// lifetime is waitReportLifetime, plus the time that polling the whole roster can take.
	lifetime time.Duration
	// A report from before oldest proves nothing, and one from before failureOldest no failure.
	oldest, failureOldest time.Time
}

// tally is the progress of an indexWait, according to the reports of nodes since a given time.
type tally struct {
	apitypes.WaitResult
	since  time.Time
	census *census
	guests map[string]guestProgress
	// pending holds the nodes that lack the index themselves, and behind also those whose followers do.
	pending, behind []*site
}

// WaitIndex returns once enough of the selected sites have reported the index of
// query, once too many renderers have failed on it, when the store's history changes, or when ctx ends.
//
// A complete result rests only on reports that were made during this call, because an earlier one lacks the followers
// and renderers that have registered since. Earlier reports do count as progress, which lets a requester repeat calls
// whose timeout is shorter than a round trip. Once they suffice, the call confirms them, if necessary for one
// round of polls beyond the deadline of ctx.
func (f *Fleet) WaitIndex(ctx context.Context, query apitypes.WaitQuery) (apitypes.WaitResult, error) {
	w := &indexWait{query: &query, start: time.Now()}
	// The roster that counts is the one at the index, which may itself add sites. An
	// index that does not exist yet must not prolong the polls that others share.
	isCommitted := f.config.Store.WaitIndex(ctx, query.Index) == nil
	w.history = f.config.Store.Head().History
	var err error
	if w.roster, w.selected, err = f.loadSelection(query.SiteSelector); err != nil {
		return apitypes.WaitResult{}, err
	}
	w.lifetime = waitReportLifetime + 2*w.roster.getSweepDuration()
	w.oldest, w.failureOldest = w.start.Add(-w.lifetime), w.start.Add(-2*reportReuse)
	if isCommitted {
		return f.describeTally(w, f.pollUntilComplete(ctx, w)), nil
	}
	f.pollSites(context.WithoutCancel(ctx), w.selected.required, w.oldest) // It shows which other sites have the index.
	counted := f.countSites(w, w.oldest)
	counted.Complete = false
	return f.describeTally(w, counted), nil
}

func (f *Fleet) pollUntilComplete(ctx context.Context, w *indexWait) *tally {
	f.visitSites(w.selected.required, func(s *site) {
		if w.hasReported(s, w.oldest) && !s.isRecent(w.start.Add(-w.lifetime/2)) {
			f.startPollLocked(s)
		}
	})
	// confirmationStart is since when the progress has been complete, or zero.
	var confirmationStart time.Time
	counted, roundContext := f.countSites(w, w.oldest), ctx
	for {
		f.pollForLease(roundContext, w, counted)
		if counted, roundContext = f.countSites(w, w.oldest), ctx; !counted.Complete {
			confirmationStart = time.Time{}
		} else {
			confirmationStart = cmp.Or(confirmationStart, time.Now())
			counted = f.countSites(w, confirmationStart.Add(-min(w.lifetime, confirmationStart.Sub(w.start))))
			hasTimeLeft := time.Since(confirmationStart) < pollTimeout+w.roster.getSweepDuration()
			if hasTimeLeft && !errors.Is(ctx.Err(), context.Canceled) {
				roundContext = f.lifetime
			}
		}
		isDecided := counted.Complete || counted.IsRejected() || f.config.Store.Head().History != w.history
		if isDecided || roundContext.Err() != nil {
			return counted
		} else if len(counted.pending) == 0 {
			syncutil.Sleep(roundContext, w.roster.getCensusInterval())
		}
	}
}

// hasReported reports whether the node of s has shown the index since the given time. The caller holds the mutex.
func (w *indexWait) hasReported(s *site, since time.Time) bool {
	return s.role == peer.Follower || s.isRecent(since) && w.isConfirmation(s.report, s.reportedAt)
}

// countSites uses what nodes have reported since the given time, and starts the polls that their followers need.
func (f *Fleet) countSites(w *indexWait, since time.Time) *tally {
	required := w.selected.required
	counted := &tally{since: since, WaitResult: apitypes.WaitResult{
		Index: w.query.Index, SiteCount: len(required), NeededCount: w.query.CountNeeded(len(required)),
		Maintenance: w.selected.exemptNames,
	}}
	// The nodes come first. In the other order, a report that arrives between the two steps would confirm its node
	// without the followers that it lists.
	isPending := make([]bool, 0, len(required))
	f.visitSites(required, func(s *site) { isPending = append(isPending, !w.hasReported(s, since)) })
	query := w.selected.newCensusQuery(w.roster, required, func(madeAt time.Time, index uint64) bool {
		return !madeAt.Before(since) && (index >= w.query.Index || !madeAt.Before(w.start))
	})
	if len(w.query.Only) > 0 {
		query.guestsSince = w.oldest
	}
	counted.census, counted.guests = f.takeCensus(query), f.countGuestRenderers(w, query, since)
	if len(w.query.Only) > 0 && len(w.query.Sites)+len(w.query.Regions) == 0 {
		counted.census.omitOtherSites(w.selected.wholeSites, w.hasIndex)
	}
	f.mutex.Lock()
	for i, s := range required {
		hasConfirmed, hasRenderFailure, isUnprobed := f.countFollowersLocked(w, s, counted)
		if isPending[i] {
			counted.pending = append(counted.pending, s)
		}
		guests := counted.guests[s.siteName]
		if isPending[i] || !hasConfirmed || guests.problem != "" {
			counted.behind = append(counted.behind, s)
		}
		isRecent := isPending[i] && s.isRecent(w.failureOldest.Add(reportReuse))
		if hasRenderFailure || guests.hasFailed || isRecent && hasRenderFailed(s.report, w.query) {
			counted.RenderFailureCount++
		}
		if isUnprobed || guests.isUnprobed || s.report != nil && hasUnprobedRenderer(s.report, w.query) {
			counted.UnprobedCount++
		}
	}
	f.mutex.Unlock()
	counted.ReachedCount = len(required) - len(counted.behind)
	counted.Complete = counted.ReachedCount >= counted.NeededCount && f.config.Status().KnownHistory <= w.history
	return counted
}

// describeTally returns the result of counted, with the reason why each site is behind.
func (f *Fleet) describeTally(w *indexWait, counted *tally) apitypes.WaitResult {
	result, self, pending := counted.WaitResult, f.config.Status(), counted.pending
	if len(w.query.Only)+len(w.query.Sites)+len(w.query.Regions) > 0 {
		f.addSiteResults(w, counted, &result)
	}
	result.Behind = f.describeSites(w.roster, counted.behind, counted.since, &self)
	for i, entry := range counted.behind {
		isPending := len(pending) > 0 && pending[0] == entry // Both lists are in the order of the roster.
		if isPending {
			pending = pending[1:]
		}
		described := &result.Behind[i]
		counted.census.addFollowers(described, entry, w.oldest.Add(freshnessLimit), w.markUnconfirmed)
		if described.State != apitypes.SiteCurrent {
			continue
		} else if described.State = apitypes.SiteBehind; isPending {
			described.Reason = w.explainPending(described.Report)
		} else {
			described.Reason = cmp.Or(described.FollowerProblem, counted.guests[entry.siteName].problem)
		}
	}
	return result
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

// awaitsReadback reports whether a renderer of report, which was made at reportedAt, has too old a readback.
func (w *indexWait) awaitsReadback(report *apitypes.Status, reportedAt time.Time) bool {
	if w.query.MaxReadbackAge == 0 {
		return false
	}
	maxAge := reportedAt.Sub(w.start) + w.query.MaxReadbackAge
	for renderer := range listRenderers(report, w.query) {
		if renderer.ReadbackAge != 0 && renderer.ReadbackAge > maxAge {
			return true
		}
	}
	return false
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
func (w *indexWait) explainPending(report *apitypes.Status) string {
	query, history := w.query, w.history
	if report.History != history {
		return fmt.Sprintf("it is in history %d, the asked node in history %d", report.History, history)
	}
	if renderer := findPendingRenderer(report, query); renderer != nil && report.AppliedIndex >= query.Index {
		return fmt.Sprintf("index %d is applied but not rendered to %s", query.Index, renderer.Output)
	}
	if report.RenderersIncomplete && report.AppliedIndex >= query.Index {
		return "its data directory is new, and it has yet to learn which renderers and followers it had"
	}
	if w.query.MaxReadbackAge != 0 && w.hasIndex(report) {
		return awaitsReadbackReason
	}
	return fmt.Sprintf("applied index is %d", report.AppliedIndex)
}

// pollForLease long-polls the sites that counted lacks, for one waitRoundDuration.
func (f *Fleet) pollForLease(ctx context.Context, w *indexWait, counted *tally) {
	now, index := time.Now(), w.query.Index
	hasReported := func(s *site) bool { return w.hasReported(s, counted.since) }
	f.visitSites(counted.pending, func(s *site) {
		// A site that has answered at once, as one whose renderer is behind does, is not asked in every round.
		hasJustAnswered := s.isRecent(counted.since) && s.isRecent(now.Add(-minPollInterval)) &&
			s.report.AppliedIndex >= index
		if !hasReported(s) && !hasJustAnswered {
			s.awaitedIndex, s.awaitedUntil = max(s.getAwaitedIndexLocked(), index), now.Add(waitLease)
			f.startPollLocked(s)
		}
	})
	ctx, cancel := context.WithTimeout(ctx, waitRoundDuration)
	defer cancel()
	f.waitForSites(ctx, counted.pending, hasReported)
}
