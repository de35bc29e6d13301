package fleet

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

const (
	// freshnessLimit is the staleness above which a site is behind.
	freshnessLimit = 3 * time.Second
	// reportReuse is how long displays share a report instead of polling again.
	reportReuse = 500 * time.Millisecond
	// failedSiteTimeout is how long GetStatus waits for a site that has failed within
	// failureLifetime, so that one dead site does not slow every refresh of a display.
	failedSiteTimeout = 300 * time.Millisecond
	failureLifetime   = 10 * time.Second
	// highLoss is the packet loss that is worth naming as a cause.
	highLoss = 0.15
)

// getMigrationPhase returns "" unless a migration is in progress. The node's own status reports a damaged state.
func (f *Fleet) addClusterRecords(status *apitypes.FleetStatus) {
	view := f.config.Store.Acquire()
	defer view.Release()
	if progress, _, _ := system.Migrations.Get(view, ""); progress.Phase != system.MigrationFinished {
		status.Migration = string(progress.Phase)
	}
	status.GuaranteedRate = system.ReadGuaranteedRate(view)
}

// GetStatus polls the selected sites, and describes them and whether writes are available.
func (f *Fleet) GetStatus(ctx context.Context, query apitypes.StatusQuery) (apitypes.FleetStatus, error) {
	current, err := f.loadRoster()
	if err != nil {
		return apitypes.FleetStatus{}, err
	}
	selected, err := current.selectSites(query.SiteSelector)
	if err != nil {
		return apitypes.FleetStatus{}, err
	}
	oldest := time.Now()
	if query.MayReuse {
		oldest = oldest.Add(-reportReuse - current.getSweepDuration())
	}
	finishVoterPolls := f.keepPolling(ctx, current.voters)
	censusQuery := selected.newCensusQuery(current, selected.matched,
		func(madeAt time.Time, _ uint64) bool { return !madeAt.Before(oldest) })
	f.takeCensus(censusQuery) // It starts the fetch of the directory beside the polls.
	f.pollSites(ctx, mergeSites(current.voters, selected.matched), oldest)
	var followers *census
	f.completeCensus(ctx, censusQuery, func(taken *census) { followers = taken })
	finishVoterPolls()
	hasSilentSite := false
	f.visitSites(selected.matched, func(s *site) {
		hasSilentSite = hasSilentSite || s.role != peer.Follower && !s.isRecent(oldest)
	})
	if hasSilentSite {
		f.fetchContacts(ctx, current)
	}

	status := apitypes.FleetStatus{Node: f.config.Status(), LogFormat: int(f.config.Store.HeadStamp().Format)}
	f.addClusterRecords(&status)
	status.Node.Counters = apitypes.Counters{}
	status.Index = max(status.Node.AppliedIndex, status.Node.KnownCommitIndex)
	status.Sites = f.describeSites(current, selected.matched, oldest, &status.Node)
	isListed := func(_ *registry.Follower, s *apitypes.SiteStatus) bool {
		return len(query.Sites) > 0 || !s.IsHealthy()
	}
	for i, entry := range selected.matched {
		followers.addFollowers(&status.Sites[i], entry, oldest, isListed)
	}
	status.Writes, status.Leader = assessWrites(f.describeSites(current, current.voters, oldest, &status.Node),
		&status.Node)
	for _, described := range status.Sites {
		if described.HasAnswered() {
			status.Index = max(status.Index, described.Report.KnownCommitIndex, described.Report.AppliedIndex)
		}
	}
	return status, nil
}

// pollSites returns once each of sites has failed, or has answered since oldest.
func (f *Fleet) pollSites(ctx context.Context, sites []*site, oldest time.Time) {
	start := time.Now()
	pollUnlessRecent := func(s *site) {
		if !s.isRecent(oldest) {
			f.startPollLocked(s)
		}
	}
	f.visitSites(sites, pollUnlessRecent)
	// Each poll has its own timeout, from its turn, so a slow sweep fails no site.
	f.waitForSites(ctx, sites, func(s *site) bool {
		if s.err == nil {
			pollUnlessRecent(s) // A poll from before start may have brought an old report.
		}
		return s.err != nil && start.Sub(s.lastFailureAt) < failureLifetime || s.isRecent(oldest) || !s.isPolling
	})
	shortContext, cancel := context.WithDeadline(ctx, start.Add(failedSiteTimeout))
	defer cancel()
	f.waitForSites(shortContext, sites, func(s *site) bool { return !s.isPolling || s.isRecent(oldest) })
}

// keepPolling renews the reports of voters until finish is called, which returns once
// each is recent or has failed. A silent site delays a status by seconds, and whether
// writes work must not rest on what the voters said before that.
func (f *Fleet) keepPolling(ctx context.Context, voters []*site) (finish func()) {
	const checkInterval = reportReuse / 5
	pollContext, stop := context.WithCancel(ctx)
	go func() {
		for syncutil.Sleep(pollContext, checkInterval) {
			f.visitSites(voters, func(s *site) {
				if s.err == nil && !s.isRecent(time.Now().Add(-reportReuse)) {
					f.startPollLocked(s)
				}
			})
		}
	}()
	return func() {
		stop()
		oldest := time.Now().Add(-2 * reportReuse)
		f.waitForSites(ctx, voters, func(s *site) bool { return s.err != nil || s.isRecent(oldest) || !s.isPolling })
	}
}

// mergeSites returns voters, then the replicas among sites. A site of followers has no node to call.
func mergeSites(voters, sites []*site) []*site {
	replicas := slices.DeleteFunc(slices.Clone(sites), func(s *site) bool { return s.role != peer.Replica })
	return slices.Concat(voters, replicas)
}

// describeSites treats a site that has not answered since oldest as unreachable.
// self is the local node's current report.
func (f *Fleet) describeSites(
	current *roster, sites []*site, oldest time.Time, self *apitypes.Status,
) []apitypes.SiteStatus {
	described := make([]apitypes.SiteStatus, 0, len(sites))
	f.visitSites(sites, func(s *site) {
		observed := s.observation
		if s.name == self.Name {
			observed = observation{report: self, reportedAt: time.Now()}
		}
		status := describeSite(s.enrolment, observed, oldest)
		status.CheckLogFormat(int(f.config.Store.HeadStamp().Format))
		status.Learner = current.voterSet.IsLearner(s.name)
		status.MaintenanceNote, status.Maintenance = current.maintenanceNotes[s.name]
		member, isKnown := f.config.FindMember(s.name)
		switch {
		case self.CutOffMs > 0 && s.name != self.Name:
			status.State, status.Reason = apitypes.SiteUnknown, self.Name+" is cut off"
			status.StalenessMs, status.FailingForMs = nil, 0
		case member.Alive:
			status.MembershipHint = "alive"
		case isKnown:
			status.MembershipHint = "dead"
		}
		if status.State == apitypes.SiteUnreachable {
			s.dateOutageLocked(&status, member.DiedAt, f.contacts.getLastContact(s.name))
		}
		described = append(described, status)
	})
	return described
}

// dateOutageLocked extends the duration in status, which covers only the failed polls, back to the last contact.
// Without one, or if the site still sends although it answers no poll, the duration remains a lower bound.
// diedAt is when SWIM declared the site dead. It and contactedAt may be zero.
func (s *site) dateOutageLocked(status *apitypes.SiteStatus, diedAt, contactedAt time.Time) {
	if diedAt.After(s.reportedAt) {
		status.FailingForMs = max(status.FailingForMs, time.Since(diedAt).Milliseconds())
	}
	silenceMs := min(time.Since(contactedAt), time.Since(s.reportedAt)).Milliseconds()
	if !contactedAt.IsZero() && silenceMs >= status.FailingForMs {
		status.FailingForMs, status.IsOutageDated = silenceMs, true
	}
}

func describeSite(enrolled enrolment, observed observation, oldest time.Time) apitypes.SiteStatus {
	report := observed.report
	status := apitypes.SiteStatus{
		Name: enrolled.name, Role: string(enrolled.role), Site: enrolled.siteName, Region: enrolled.region,
		Address: enrolled.address, Report: report,
		ReportAgeMs: apitypes.ToMilliseconds(time.Since(observed.reportedAt), report != nil),
	}
	if !observed.isRecent(oldest) {
		status.State, status.Reason = apitypes.SiteUnreachable, describeFailure(observed.err)
		if observed.err != nil {
			status.FailingForMs = time.Since(observed.firstFailureAt).Milliseconds()
		}
		return status
	}
	status.State, status.StalenessMs = apitypes.SiteCurrent, report.StalenessMs
	if !servesHistory(report, report.History) || report.CutOffMs > 0 || !isConfirmedWithin(report, freshnessLimit) {
		status.State, status.Reason = apitypes.SiteBehind, explainLag(report)
		if report.StalenessMs != nil {
			status.FailingForMs = *report.StalenessMs
		}
	}
	return status
}

// isConfirmedWithin reports whether a leader had confirmed the state of report within limit.
func isConfirmedWithin(report *apitypes.Status, limit time.Duration) bool {
	return report.StalenessMs != nil && *report.StalenessMs <= limit.Milliseconds()
}

// explainLag lists the causes that a report shows, the most fundamental first.
func explainLag(report *apitypes.Status) string {
	if report.CutOffMs > 0 {
		return "cut off: " + report.CutOffCause
	}
	var causes []string
	if report.Disk.Error != "" {
		causes = append(causes, "disk: "+report.Disk.Error)
	}
	if report.KnownHistory > report.History {
		causes = append(causes, "a restore or a vouch has replaced its history")
	}
	if link := report.Link; link != nil && link.LosingForMs > 0 {
		causes = append(causes, fmt.Sprintf("falling further behind for %v: it receives %s/s with %.0f%% packet loss, "+
			"and the log needs %s/s", (time.Duration(link.LosingForMs)*time.Millisecond).Round(time.Second),
			humanize.Bytes(uint64(link.ReceiveBytesPerSecond)), 100*link.Loss,
			humanize.Bytes(uint64(link.LogBytesPerSecond))))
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
