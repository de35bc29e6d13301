package fleet

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

// describeFollower treats a follower that was last heard freshnessLimit before oldest as unreachable.
func describeFollower(entry *registry.Follower, oldest time.Time) apitypes.SiteStatus {
	silence := time.Since(entry.HeardAt)
	status := apitypes.SiteStatus{Name: entry.Name, Role: string(peer.Follower), Site: entry.Site}
	if !entry.IsLoaded {
		status = describeSite(enrolment{name: entry.Name, siteName: entry.Site, role: peer.Follower},
			observation{report: entry.Report, reportedAt: entry.HeardAt}, oldest.Add(-freshnessLimit))
	}
	switch {
	case !entry.IsRegistered(time.Now()):
		status.State, status.StalenessMs, status.FailingForMs = apitypes.SiteExpired, nil, 0
		status.Reason = fmt.Sprintf("it was silent for its --ephemeral of %s, so no check has covered it for %s",
			entry.Timeout, (silence - entry.Timeout).Truncate(time.Second))
	case !status.HasAnswered():
		status.State, status.Reason = apitypes.SiteUnreachable, "no report"
		if entry.HasStopped {
			status.Reason = "it was stopped while files were registered there"
		}
		status.FailingForMs, status.IsOutageDated = silence.Milliseconds(), !entry.IsLoaded
		status.ExpiresInMs = max(entry.Timeout-silence, 0).Milliseconds()
	}
	return status
}

// addFollowers completes the status of entry, and lists the followers that isListed selects. It may change them.
func (c *census) addFollowers(
	status *apitypes.SiteStatus, entry *site, oldest time.Time,
	isListed func(*registry.Follower, *apitypes.SiteStatus) bool,
) {
	var stalest *apitypes.SiteStatus
	var laggingNames []string
	for _, follower := range c.followers[entry] {
		described := describeFollower(&follower, oldest)
		if isListed(&follower, &described) {
			status.Followers = append(status.Followers, described)
		}
		if described.State == apitypes.SiteExpired {
			continue
		} else if status.FollowerCount++; described.State == apitypes.SiteCurrent {
			status.CurrentFollowerCount++
		} else {
			laggingNames = append(laggingNames, described.Name)
		}
		if described.HasAnswered() && (stalest == nil || isStaler(&described, stalest)) {
			stalest = &described
		}
	}
	status.FollowerProblem = c.explainGap(entry)
	if status.FollowerProblem == "" && len(laggingNames) > 0 {
		status.FollowerProblem = fmt.Sprintf("%d of %d followers are not current: %s", len(laggingNames),
			status.FollowerCount, joinNames(laggingNames))
	}
	if entry.role != peer.Follower || status.State == apitypes.SiteUnknown {
		return
	}
	// Such a site has no node of its own, so its stalest server stands for it.
	status.State, status.Reason = apitypes.SiteUnreachable, status.FollowerProblem
	if stalest != nil {
		status.Report, status.ReportAgeMs, status.StalenessMs = stalest.Report, stalest.ReportAgeMs, stalest.StalenessMs
		if status.State = apitypes.SiteBehind; status.Reason == "" {
			status.State = apitypes.SiteCurrent
		}
	}
}

func isStaler(a, b *apitypes.SiteStatus) bool {
	return b.StalenessMs != nil && (a.StalenessMs == nil || *a.StalenessMs > *b.StalenessMs)
}

func joinNames(names []string) string {
	const maxNameCount = 5
	if len(names) > maxNameCount {
		names = append(slices.Clone(names[:maxNameCount]), fmt.Sprintf("and %d more", len(names)-maxNameCount))
	}
	return strings.Join(names, ", ")
}
