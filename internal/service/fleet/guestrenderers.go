package fleet

import (
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

// A renderer whose token has a site renders that site's state, but may report to any node, its host, such as a voter.
// It is then a guest there. A wait that selects the site but not the host must still find it, or a canary would pass
// while its proxy has rejected the change. The directory names the hosts of guests as it does those of followers.

// guestProgress is what the guest renderers of one site allow a wait to conclude.
type guestProgress struct {
	// problem is "" if all have confirmed the index.
	problem               string
	hasFailed, isUnprobed bool
}

// listGuestSites returns the sites of the guests among renderers, in order.
func listGuestSites(renderers []apitypes.Renderer) (siteNames []string) {
	for _, renderer := range renderers {
		if renderer.Site != "" {
			siteNames = append(siteNames, renderer.Site)
		}
	}
	slices.Sort(siteNames)
	return slices.Compact(siteNames)
}

// countGuestRenderers returns the progress of each selected site, and starts the polls and the fetch that it needs.
func (f *Fleet) countGuestRenderers(w *indexWait, query *censusQuery, since time.Time) map[string]guestProgress {
	if w.query.RenderPrefix == nil || !w.roster.hasDirectory || len(w.selected.required) == len(w.roster.sites) {
		return nil // A required host waits for all its renderers itself.
	}
	progress := map[string]guestProgress{}
	f.mutex.Lock()
	isKnown, hasFetchFailed := f.prepareDirectoryLocked(query), f.directoryFailedAt.After(w.oldest)
	if f.directory != nil {
		for name, hostNames := range f.directory.guestHostsBySite {
			for _, hostName := range hostNames {
				// The registrations of a host end when it leaves the roster.
				host, siteName := w.roster.sitesByName[hostName], w.roster.resolveSiteName(name)
				if host != nil && w.selected.wholeSites[siteName] {
					progress[siteName] = f.addGuestsLocked(progress[siteName], w, name, host, since)
				}
			}
		}
		for name, hostNames := range f.directory.followerGuestHostsBySite {
			if siteName := w.roster.resolveSiteName(name); w.selected.wholeSites[siteName] {
				progress[siteName] = f.addFollowerGuestsLocked(progress[siteName], w, query, name, hostNames)
			}
		}
	}
	f.mutex.Unlock()
	if isKnown {
		return progress
	}
	// A fleet without such tokens must be able to wait without a majority of the voters.
	unknownSites := w.selected.wholeSites
	if hasFetchFailed {
		unknownSites = f.findSitesWithTokens(w.roster)
	}
	for siteName := range unknownSites {
		progress[siteName] = guestProgress{problem: "its renderers at other nodes are not known, " +
			"because a majority of the voters has yet to answer"}
	}
	return progress
}

// addGuestsLocked adds to progress the guests at host whose token names siteName.
func (f *Fleet) addGuestsLocked(
	progress guestProgress, w *indexWait, siteName string, host *site, since time.Time,
) guestProgress {
	problem := fmt.Sprintf("a render of this site reports to %s, which has yet to answer", host.name)
	if host.isRecent(since) && servesHistory(host.report, w.history) && !host.report.RenderersIncomplete {
		isFailureRecent := host.isRecent(w.failureOldest.Add(reportReuse))
		problem = progress.countGuests(w, selectGuests(host.report, siteName), host.name, host.reportedAt,
			isFailureRecent)
	}
	needsRenewal := !host.isRecent(time.Now().Add(-waitReportLifetime / 2))
	if (problem != "" || needsRenewal) && time.Since(host.polledAt) >= waitRoundDuration {
		f.repeatPollLocked(host)
	}
	if problem != "" {
		progress.problem = problem
	}
	return progress
}

// addFollowerGuestsLocked adds to progress the guests whose token names siteName at the followers of hostNames.
func (f *Fleet) addFollowerGuestsLocked(
	progress guestProgress, w *indexWait, query *censusQuery, siteName string, hostNames []string,
) guestProgress {
	var entries []registry.Follower
	for _, hostName := range hostNames {
		if !f.prepareHostLocked(query, hostName) {
			progress.problem = fmt.Sprintf("a render of this site reports to a follower of %s, which has yet to answer",
				hostName)
		}
		entries = append(entries, f.listHostedLocked(hostName, w.roster.sitesByName[hostName])...)
	}
	now := time.Now()
	for _, entry := range registry.Merge(entries, now) {
		guests := selectGuests(entry.Report, siteName)
		if !entry.IsRegistered(now) || !hasAwaitedRenderer(guests, w.query) {
			continue
		}
		problem := fmt.Sprintf("a render of this site reports to follower %s, which has yet to answer", entry.Name)
		if !entry.IsLoaded && !entry.HeardAt.Before(w.oldest) && servesHistory(entry.Report, w.history) {
			problem = progress.countGuests(w, guests, entry.Name, entry.HeardAt, entry.HeardAt.After(w.failureOldest))
		}
		if problem != "" {
			progress.problem = problem
		}
	}
	for _, hostName := range hostNames {
		host := w.roster.sitesByName[hostName]
		if host != nil && progress.problem != "" && time.Since(host.polledAt) >= waitRoundDuration {
			f.repeatPollLocked(host)
		}
	}
	return progress
}

func hasAwaitedRenderer(report *apitypes.Status, query *apitypes.WaitQuery) bool {
	for range listRenderers(report, query) {
		return true
	}
	return false
}

// selectGuests returns a report with only the renderers of report whose token names siteName.
func selectGuests(report *apitypes.Status, siteName string) *apitypes.Status {
	return &apitypes.Status{Renderers: slices.DeleteFunc(slices.Clone(report.Renderers),
		func(renderer apitypes.Renderer) bool { return renderer.Site != siteName })}
}

// countGuests adds the guests of a recent report of nodeName, and returns why they have not confirmed, or "".
func (p *guestProgress) countGuests(
	w *indexWait, guests *apitypes.Status, nodeName string, reportedAt time.Time, isFailureRecent bool,
) string {
	p.isUnprobed = p.isUnprobed || hasUnprobedRenderer(guests, w.query)
	p.hasFailed = p.hasFailed || isFailureRecent && hasRenderFailed(guests, w.query)
	switch pending := findPendingRenderer(guests, w.query); {
	case pending == nil && w.awaitsReadback(guests, reportedAt):
		return fmt.Sprintf("at %s, %s", nodeName, awaitsReadbackReason)
	case pending == nil:
		return ""
	case pending.Failure != "":
		return fmt.Sprintf("at %s, %s", nodeName, pending.DescribeFailure())
	default:
		return fmt.Sprintf("index %d is not rendered to %s, which reports to %s",
			w.query.Index, pending.Output, nodeName)
	}
}

// resolveSiteName returns the site of the roster entry called name, or else name.
func (r *roster) resolveSiteName(name string) string {
	if entry := r.sitesByName[name]; entry != nil {
		return entry.siteName
	}
	return name
}

// findSitesWithTokens returns the sites that a token names.
func (f *Fleet) findSitesWithTokens(current *roster) map[string]bool {
	view := f.config.Store.Acquire()
	defer view.Release()
	siteNames := map[string]bool{}
	for item := range view.Scan(kv.System, system.Tokens.Range()) {
		if token, err := system.Tokens.Decode(item); err == nil && token.Site != "" {
			siteNames[current.resolveSiteName(token.Site)] = true
		}
	}
	return siteNames
}
