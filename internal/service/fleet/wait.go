package fleet

import (
	"context"
	"fmt"
	"time"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// waitReportLifetime is how long a report proves that a site has an index.
	// Later, the site may have lost its disk. Reports are renewed at half of it, so
	// that a requester that calls repeatedly never sees progress go backward.
	waitReportLifetime = 3 * time.Second
	// waitLease is how long polls continue for a requester that has gone away.
	waitLease = 2 * time.Second
)

// WaitIndex returns once every site has reported index, or when ctx ends.
func (f *Fleet) WaitIndex(ctx context.Context, index uint64) (apitypes.WaitResult, error) {
	start := time.Now()
	// The roster that counts is the one at index, which may itself add sites. An
	// index that does not exist yet must not prolong the polls that others share.
	isCommitted := f.config.Store.WaitIndex(ctx, index) == nil
	current, err := f.loadRoster()
	if err != nil {
		return apitypes.WaitResult{}, err
	}
	lifetime := waitReportLifetime + 2*current.getSweepDuration()
	oldest, pending := start.Add(-lifetime), current.sites
	hasIndex := func(s *site) bool { return s.isRecent(oldest) && s.report.AppliedIndex >= index }
	if isCommitted {
		f.visitSites(pending, func(s *site) {
			if hasIndex(s) && !s.isRecent(start.Add(-lifetime/2)) {
				f.startPollLocked(s)
			}
		})
		for isFirst := true; len(pending) > 0 && (isFirst || ctx.Err() == nil); isFirst = false {
			f.pollForLease(ctx, pending, index, hasIndex)
			pending = f.omitSites(pending, hasIndex)
		}
	} else {
		_, err = f.GetStatus(context.WithoutCancel(ctx)) // Its polls show which other sites have index.
		pending = f.omitSites(pending, hasIndex)
	}
	result := apitypes.WaitResult{
		Index: index, Complete: isCommitted && len(pending) == 0, Behind: f.describeSites(pending, oldest),
		SiteCount: len(current.sites), ReachedCount: len(current.sites) - len(pending),
	}
	for i := range result.Behind {
		if behind := &result.Behind[i]; behind.State == apitypes.SiteCurrent {
			behind.State, behind.Reason = apitypes.SiteBehind,
				fmt.Sprintf("applied index is %d", behind.Report.AppliedIndex)
		}
	}
	return result, err
}

// pollForLease long-polls the sites that lack index, for half of one waitLease.
func (f *Fleet) pollForLease(ctx context.Context, sites []*site, index uint64, hasIndex func(*site) bool) {
	leaseEnd := time.Now().Add(waitLease)
	f.visitSites(sites, func(s *site) {
		if !hasIndex(s) {
			s.awaitedIndex, s.awaitedUntil = max(s.getAwaitedIndexLocked(), index), leaseEnd
			f.startPollLocked(s)
		}
	})
	ctx, cancel := context.WithTimeout(ctx, waitLease/2)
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
