package fleet

import (
	"time"

	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

// hasIndex reports whether the node of report serves the index of the wait, and has rendered it if that is asked.
func (w *indexWait) hasIndex(report *apitypes.Status) bool {
	// The followers that an incomplete registry lacks come from the directory, but its renderers do not.
	mayLackRenderers := report.RenderersIncomplete && w.query.RenderPrefix != nil
	return servesHistory(report, w.history) && report.AppliedIndex >= w.query.Index && !mayLackRenderers &&
		findPendingRenderer(report, w.query) == nil
}

func (w *indexWait) isConfirmation(report *apitypes.Status, reportedAt time.Time) bool {
	return w.hasIndex(report) && !w.awaitsReadback(report, reportedAt)
}

func (w *indexWait) hasConfirmed(entry *registry.Follower) bool {
	return !entry.IsLoaded && !entry.HeardAt.Before(w.oldest) && w.isConfirmation(entry.Report, entry.HeardAt)
}

// countFollowersLocked adds the followers of entry to counted, and says what they allow to conclude about entry. It
// polls their hosts again unless all have confirmed recently. Any host may hold the successor of one that has not.
func (f *Fleet) countFollowersLocked(
	w *indexWait, entry *site, counted *tally,
) (haveConfirmed, hasRenderFailure, isUnprobed bool) {
	haveConfirmed = counted.census.explainGap(entry) == ""
	followers, needsRenewal := counted.census.listRegistered(entry), false
	for _, follower := range followers {
		hasConfirmed := w.hasConfirmed(&follower)
		if counted.FollowerCount++; hasConfirmed {
			counted.ReachedFollowerCount++
		}
		haveConfirmed = haveConfirmed && hasConfirmed
		isRecent := !follower.IsLoaded && follower.HeardAt.After(w.failureOldest)
		hasRenderFailure = hasRenderFailure || isRecent && hasRenderFailed(follower.Report, w.query)
		isUnprobed = isUnprobed || hasUnprobedRenderer(follower.Report, w.query)
		needsRenewal = needsRenewal || follower.HeardAt.Before(w.oldest.Add(waitReportLifetime/2))
	}
	if haveConfirmed && !needsRenewal {
		return true, hasRenderFailure, isUnprobed
	}
	for i := range followers {
		for _, host := range counted.census.hosts[followers[i].Instance] {
			if time.Since(host.polledAt) >= waitRoundDuration {
				f.repeatPollLocked(host)
			}
		}
	}
	return haveConfirmed, hasRenderFailure, isUnprobed
}

// markUnconfirmed selects the followers that the wait lacks, and gives a current one the reason.
func (w *indexWait) markUnconfirmed(entry *registry.Follower, status *apitypes.SiteStatus) bool {
	switch {
	case status.State == apitypes.SiteExpired:
		return false
	case w.hasConfirmed(entry):
		status.State = apitypes.SiteCurrent
		return false
	case status.State == apitypes.SiteCurrent:
		status.State, status.Reason = apitypes.SiteBehind, w.explainPending(entry.Report)
	}
	return true
}
