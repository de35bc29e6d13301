package fleet

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

// censusRoundDuration is how often a requester looks whether the polls and the fetch that it awaits have ended.
const censusRoundDuration = 20 * time.Millisecond

// getCensusInterval grows with the roster, as the cost of a census does.
func (r *roster) getCensusInterval() time.Duration {
	return min(censusRoundDuration+r.getSweepDuration(), waitRoundDuration)
}

// census is the followers of some roster entries, merged from every node that has heard of them.
type census struct {
	// followers holds them by the roster entry that answers for them. It omits those that have left.
	followers map[*site][]registry.Follower
	// hosts holds the nodes that have an entry of each process, by its Instance.
	hosts map[uint64][]*site
	// isUnknown has each roster entry that may have further followers.
	isUnknown map[*site]bool
	// isPending is set unless each of those is a node that has failed a poll.
	isPending bool
}

// censusQuery says which followers a census has, and how recent its sources must be.
type censusQuery struct {
	roster *roster
	// entries may answer for followers. The first of each site answers for those with a join token.
	entries []*site
	// siteNames, unless nil, limits the sites whose followers with a join token count.
	siteNames map[string]bool
	// guestsSince, unless zero, adds the guests of siteNames: the followers that serve one of them, but are registered
	// elsewhere, as one with an administrator's token is once its first upstream is gone. No record announces a
	// guest, and a fleet without followers must be able to wait without the voters. So the last directory suffices
	// if a fetch has failed since that time.
	guestsSince time.Time
	// polledSince, unless zero, makes the census poll entries too, and not rely on a failure from before that time.
	polledSince time.Time
	// isUsable reports whether a host's report or the directory is recent enough, given when it was made and the
	// index that its maker had then.
	isUsable func(madeAt time.Time, index uint64) bool
}

func (q *censusQuery) hasFailed(host *site) bool {
	return host.err != nil && !host.polledAt.Before(q.polledSince)
}

// newCensusQuery returns a query for the followers of entries, which are among those of s.
func (s *selection) newCensusQuery(
	current *roster, entries []*site, isUsable func(time.Time, uint64) bool,
) *censusQuery {
	// A site's followers are required as long as one of its replicas is, so those come first.
	var required, exempt []*site
	for _, entry := range entries {
		if _, isInMaintenance := current.maintenanceNotes[entry.name]; isInMaintenance &&
			slices.Contains(s.exemptNames, entry.name) {
			exempt = append(exempt, entry)
		} else {
			required = append(required, entry)
		}
	}
	entries = slices.Concat(required, exempt)
	return &censusQuery{roster: current, entries: entries, siteNames: s.wholeSites, isUsable: isUsable}
}

// takeCensus uses what is known now, and starts the polls and the fetch that would add to it.
func (f *Fleet) takeCensus(query *censusQuery) *census {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	result := &census{
		followers: map[*site][]registry.Follower{}, hosts: map[uint64][]*site{}, isUnknown: map[*site]bool{},
	}
	representatives, isSource := map[string]*site{}, map[string]bool{}
	isEntry := make(map[*site]bool, len(query.entries))
	for _, entry := range query.entries {
		isSource[entry.name], isEntry[entry] = true, true
		if !query.polledSince.IsZero() && entry.role != peer.Follower && !f.prepareReportLocked(query, entry) {
			result.isUnknown[entry], result.isPending = true, result.isPending || !query.hasFailed(entry)
		}
		if query.polledSince.IsZero() && !f.prepareOwnFollowersLocked(query, entry) {
			result.isUnknown[entry], result.isPending = true, true
		}
		if query.siteNames[entry.siteName] && representatives[entry.siteName] == nil {
			representatives[entry.siteName] = entry
		}
	}
	hasGuests := !query.guestsSince.IsZero() && query.roster.hasDirectory
	for siteName, entry := range representatives {
		mayHaveJoined := query.roster.mayHaveJoined(siteName)
		if !mayHaveJoined && !hasGuests {
			continue
		}
		isKnown := f.prepareDirectoryLocked(query) || !mayHaveJoined && f.directoryFailedAt.After(query.guestsSince)
		for _, host := range f.directory.listHosts(siteName) {
			isSource[host], isKnown = true, f.prepareHostLocked(query, host) && isKnown
		}
		if !isKnown {
			result.isUnknown[entry], result.isPending = true, true
		}
	}

	// A follower without a site belongs to the host that has heard from it last. So does one whose site was renamed,
	// or lost in a restore. It may still serve old data, and only a retirement ends the checks of a site's servers.
	var entries []registry.Follower
	owners, heardAt := map[uint64]*site{}, map[uint64]time.Time{}
	guestOwners := map[uint64]*site{}
	hosted := make(map[string][]registry.Follower, len(isSource))
	for name := range isSource {
		hosted[name] = f.listHostedLocked(name, query.roster.sitesByName[name])
	}
	hasMoved := findMovedProcesses(hosted)
	for name, followers := range hosted {
		host := query.roster.sitesByName[name]
		for _, entry := range followers {
			if hasMoved(&entry) {
				continue
			}
			isOwn := !query.roster.hasSite[entry.Site] && isEntry[host]
			if served := representatives[entry.Report.Site]; hasGuests && served != nil {
				guestOwners[entry.Instance] = served
			} else if !isOwn && representatives[entry.Site] == nil {
				continue
			}
			if host != nil {
				result.hosts[entry.Instance] = append(result.hosts[entry.Instance], host)
			}
			if isOwn && entry.HeardAt.After(heardAt[entry.Instance]) {
				owners[entry.Instance], heardAt[entry.Instance] = host, entry.HeardAt
			}
			entries = append(entries, entry)
		}
	}
	for _, entry := range registry.Merge(entries, time.Now()) {
		owner := representatives[entry.Site]
		if !query.roster.hasSite[entry.Site] {
			owner = owners[entry.Instance]
		}
		if owner = cmp.Or(owner, guestOwners[entry.Instance]); !entry.HasLeft {
			result.followers[owner] = append(result.followers[owner], entry)
		}
	}
	return result
}

// findMovedProcesses returns a test for an entry from a file whose process has since changed its token, and now serves
// another site. A host ends such an entry itself once it hears that process again, but one that is down does not.
func findMovedProcesses(hosted map[string][]registry.Follower) func(*registry.Follower) bool {
	latest := map[uint64]*registry.Follower{}
	for _, followers := range hosted {
		for i := range followers {
			entry := &followers[i]
			known := latest[entry.Instance]
			if !entry.IsLoaded && (known == nil || entry.HeardAt.After(known.HeardAt)) {
				latest[entry.Instance] = entry
			}
		}
	}
	return func(entry *registry.Follower) bool {
		current := latest[entry.Instance]
		if !entry.IsLoaded || current == nil || current.Name != entry.Name || current.Site == entry.Site {
			return false
		}
		servesOtherSite := current.Report.Ready && current.Report.Site != "" &&
			current.Report.Site != cmp.Or(entry.Report.Site, entry.Site)
		return current.HasLeft || servesOtherSite && time.Since(current.HeardAt) < waitReportLifetime
	}
}

// prepareDirectoryLocked reports whether f.directory is recent enough for query, and renews it before it is not.
func (f *Fleet) prepareDirectoryLocked(query *censusQuery) bool {
	isUsable := f.directory != nil && query.isUsable(f.directory.fetchedAt, f.directory.index)
	if !isUsable || time.Since(f.directory.fetchedAt) > waitReportLifetime/2 {
		f.startDirectoryFetchLocked()
	}
	return isUsable
}

// prepareOwnFollowersLocked reports whether listHostedLocked has all followers of host that use an administrator's
// token, and otherwise asks. No record in the log announces those, and the report of host normally lists them. But
// with a new data directory it lacks the ones that have not polled since, until it has its copy from the voters.
func (f *Fleet) prepareOwnFollowersLocked(query *censusQuery, host *site) bool {
	if !query.roster.hasDirectory || host.report == nil || !host.report.RenderersIncomplete {
		return true
	}
	return f.prepareDirectoryLocked(query) &&
		(!slices.Contains(f.directory.listHosts(""), host.name) || f.prepareHostLocked(query, host.name))
}

// prepareHostLocked reports whether listHostedLocked has all followers of the host called name, and otherwise asks.
func (f *Fleet) prepareHostLocked(query *censusQuery, name string) bool {
	host := query.roster.sitesByName[name]
	if host != nil && !f.prepareReportLocked(query, host) {
		if isIncomplete := needsCopy(host) && host.err == nil; !isIncomplete && !query.hasFailed(host) {
			return false
		}
	}
	if _, hasCopy := f.directory.copies[name]; needsCopy(host) && !hasCopy {
		f.startDirectoryFetchLocked()
		return false
	}
	return true
}

// prepareReportLocked reports whether the last report of host lists all its followers, and otherwise polls it.
func (f *Fleet) prepareReportLocked(query *censusQuery, host *site) bool {
	isUsable := !needsCopy(host) && host.report != nil && query.isUsable(host.reportedAt, host.report.AppliedIndex)
	if !isUsable {
		f.repeatPollLocked(host)
	}
	return isUsable
}

// repeatPollLocked polls host, unless it has just failed.
func (f *Fleet) repeatPollLocked(host *site) {
	if !needsCopy(host) || time.Since(host.polledAt) >= minPollInterval {
		f.startPollLocked(host)
	}
}

// listHostedLocked returns the entries of the host called name, which is nil if it has left the roster.
func (f *Fleet) listHostedLocked(name string, host *site) []registry.Follower {
	if f.directory != nil && needsCopy(host) {
		if copied, hasCopy := f.directory.copies[name]; hasCopy && host != nil && host.err == nil {
			return slices.Concat(copied, host.followers) // Its new data directory has only the newest followers.
		} else if hasCopy {
			return copied
		}
	}
	if host == nil {
		return nil
	}
	return host.followers
}

// completeCensus repeats takeCensus until only failures leave something unknown, or ctx ends. It passes each result to
// observe, with the mutex held.
func (f *Fleet) completeCensus(ctx context.Context, query *censusQuery, observe func(*census)) {
	ctx, cancel := context.WithTimeout(ctx, 3*pollTimeout)
	defer cancel()
	for start := time.Now(); ; {
		result := f.takeCensus(query)
		f.mutex.Lock()
		observe(result)
		hasFailed := f.directoryFailedAt.After(start.Add(-failureLifetime)) && time.Since(start) >= failedSiteTimeout &&
			(f.directory == nil || f.directory.fetchedAt.Before(f.directoryFailedAt))
		f.mutex.Unlock()
		if !result.isPending || hasFailed || !syncutil.Sleep(ctx, query.roster.getCensusInterval()) {
			return
		}
	}
}

// omitOtherSites removes the followers that serve none of siteNames. One with an administrator's token belongs to each
// of its upstreams, but serves the site of only one, and must not confirm an override or a rollout of another. Its
// report counts only if isCurrent, because an older state may have an earlier name of a selected site.
func (c *census) omitOtherSites(siteNames map[string]bool, isCurrent func(*apitypes.Status) bool) {
	for entry, followers := range c.followers {
		c.followers[entry] = slices.DeleteFunc(followers, func(f registry.Follower) bool {
			return f.Report.Site != "" && !siteNames[f.Report.Site] && isCurrent(f.Report)
		})
	}
}

// listRegistered returns the followers of entry that checks must cover.
func (c *census) listRegistered(entry *site) []registry.Follower {
	now := time.Now()
	return slices.DeleteFunc(slices.Clone(c.followers[entry]), func(f registry.Follower) bool {
		return !f.IsRegistered(now)
	})
}

// explainGap says why no check of the followers of entry can pass, or returns "".
func (c *census) explainGap(entry *site) string {
	switch {
	case c.isUnknown[entry]:
		return "its followers are not known, because a majority of the voters or their upstream has yet to answer"
	case entry.role == peer.Follower && len(c.listRegistered(entry)) == 0:
		return "no follower is registered"
	}
	return ""
}
