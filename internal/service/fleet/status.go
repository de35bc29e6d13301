package fleet

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

const (
	// freshnessLimit is the staleness above which a site is behind.
	freshnessLimit = 3 * time.Second
	// reportReuse is how long requesters share a report instead of polling again.
	reportReuse = 500 * time.Millisecond
	// failedSiteTimeout is how long GetStatus waits for a site whose last poll failed,
	// so that one dead site does not slow every request.
	failedSiteTimeout = 300 * time.Millisecond
	// highLoss is the packet loss that is worth naming as a cause.
	highLoss = 0.15
)

// GetStatus polls every site whose report is not recent and describes them all.
func (f *Fleet) GetStatus(ctx context.Context) (apitypes.FleetStatus, error) {
	current, err := f.loadRoster()
	if err != nil {
		return apitypes.FleetStatus{}, err
	}
	start := time.Now()
	oldest := start.Add(-reportReuse - current.getSweepDuration())
	pollUnlessRecent := func(s *site) {
		if !s.isRecent(oldest) {
			f.startPollLocked(s)
		}
	}
	f.visitSites(current.sites, pollUnlessRecent)
	// Each poll has its own timeout, from its turn, so a slow sweep fails no site.
	f.waitForSites(ctx, current.sites, func(s *site) bool {
		if s.err == nil {
			pollUnlessRecent(s) // A poll from before start may have brought an old report.
		}
		return s.err != nil || s.isRecent(oldest) || !s.isPolling
	})
	shortContext, cancelShort := context.WithDeadline(ctx, start.Add(failedSiteTimeout))
	defer cancelShort()
	f.waitForSites(shortContext, current.sites, func(s *site) bool { return !s.isPolling || s.isRecent(oldest) })

	status := apitypes.FleetStatus{
		Index: f.config.Store.Head().Index, Leader: current.leader, Sites: f.describeSites(current.sites, oldest),
	}
	for _, described := range status.Sites {
		if described.State != apitypes.SiteUnreachable {
			status.Index = max(status.Index, described.Report.KnownCommitIndex, described.Report.AppliedIndex)
		}
	}
	return status, nil
}

// describeSites treats a site that has not answered since oldest as unreachable.
func (f *Fleet) describeSites(sites []*site, oldest time.Time) []apitypes.SiteStatus {
	observations := make([]observation, 0, len(sites))
	f.visitSites(sites, func(s *site) { observations = append(observations, s.observation) })
	var liveness map[string]bool
	if f.config.Liveness != nil && len(sites) > 0 {
		liveness = f.config.Liveness()
	}
	described := make([]apitypes.SiteStatus, len(sites))
	for i, s := range sites {
		described[i] = describeSite(s.enrolment, observations[i], oldest)
		if isAlive, isKnown := liveness[s.name]; isAlive {
			described[i].MembershipHint = "alive"
		} else if isKnown {
			described[i].MembershipHint = "dead"
		}
	}
	return described
}

func describeSite(enrolled enrolment, observed observation, oldest time.Time) apitypes.SiteStatus {
	report, age := observed.report, time.Since(observed.reportedAt)
	status := apitypes.SiteStatus{
		Name: enrolled.name, Role: string(enrolled.role), Region: enrolled.region, Address: enrolled.address,
		Report: report,
	}
	status.ReportAgeMs = apitypes.ToMilliseconds(age, report != nil)
	if report != nil && report.StalenessMs != nil {
		status.StalenessMs = new(*report.StalenessMs + *status.ReportAgeMs)
	}
	switch {
	case !observed.isRecent(oldest):
		status.State, status.Reason = apitypes.SiteUnreachable, describeFailure(observed.err)
	case report.Ready && report.StalenessMs != nil && *report.StalenessMs <= freshnessLimit.Milliseconds():
		status.State = apitypes.SiteCurrent
	default:
		status.State, status.Reason = apitypes.SiteBehind, explainLag(report)
	}
	return status
}

// explainLag lists the causes that a report shows, the most fundamental first.
func explainLag(report *apitypes.Status) string {
	var causes []string
	if report.Disk.Error != "" {
		causes = append(causes, "disk: "+report.Disk.Error)
	}
	if transfer := report.Catchup; transfer != nil {
		causes = append(causes,
			fmt.Sprintf("catching up (%s, %d of %d MB)", transfer.Phase, transfer.DoneBytes/1e6,
				transfer.TotalBytes/1e6))
	}
	if !report.Ready {
		causes = append(causes, "not ready: "+report.NotReadyReason)
	}
	if len(report.Parents) == 0 && report.Role != string(peer.Voter) {
		causes = append(causes, "no parent pushes the log")
	}
	for _, parent := range report.Parents {
		if parent.Loss >= highLoss {
			causes = append(causes, fmt.Sprintf("%.0f%% packet loss from parent %s", 100*parent.Loss, parent.Name))
		}
	}
	if report.KnownCommitIndex > report.AppliedIndex {
		causes = append(causes,
			fmt.Sprintf("%d known commits are not applied", report.KnownCommitIndex-report.AppliedIndex))
	}
	if len(causes) == 0 {
		return "no recent confirmation from a leader"
	}
	return strings.Join(causes, "; ")
}
