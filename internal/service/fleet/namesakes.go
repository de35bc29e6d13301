package fleet

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/registry"
)

// ListNamesakes returns the entries that any node has of the followers called name. siteName is empty for those with
// an administrator's token, of which it finds the ones at this node and the ones that serve its site.
//
// It needs a majority of the voters exactly if a wait for that site does.
func (f *Fleet) ListNamesakes(ctx context.Context, siteName, name string) ([]registry.Follower, error) {
	current, err := f.loadRoster()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*pollTimeout)
	defer cancel()
	start := time.Now()
	query := &censusQuery{roster: current, polledSince: start, isUsable: func(madeAt time.Time, _ uint64) bool {
		return !madeAt.Before(start)
	}}
	servedSite := cmp.Or(siteName, current.resolveSiteName(f.config.Name))
	for {
		remote, isKnown := f.listRemoteFollowers(query, siteName, servedSite)
		if isKnown {
			entries := slices.Concat(remote, f.config.Followers.ListFollowers(time.Now()))
			return slices.DeleteFunc(entries, func(entry registry.Follower) bool {
				return entry.Site != siteName || entry.Name != name
			}), nil
		} else if !syncutil.Sleep(ctx, current.getCensusInterval()) {
			return nil, errcode.New(errcode.NotReady,
				"the followers of site %s are not known, because a majority of the voters has yet to answer",
				servedSite)
		}
	}
}

// listRemoteFollowers uses what is known now, and starts the polls and the fetch that would add to it.
func (f *Fleet) listRemoteFollowers(
	query *censusQuery, siteName, servedSite string,
) (entries []registry.Follower, isKnown bool) {
	if !query.roster.hasDirectory {
		return nil, true
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// The voters only name the hosts. So the followers of a site that start together can share one fetch.
	directoryQuery := &censusQuery{isUsable: func(madeAt time.Time, _ uint64) bool {
		return query.polledSince.Sub(madeAt) < minPollInterval
	}}
	isKnown = f.prepareDirectoryLocked(directoryQuery)
	for _, host := range f.directory.listHosts(servedSite) {
		if host == f.config.Name {
			continue
		}
		isKnown = f.prepareHostLocked(query, host) && isKnown
		for _, entry := range f.listHostedLocked(host, query.roster.sitesByName[host]) {
			if siteName != "" || entry.Report.Site == servedSite {
				entries = append(entries, entry)
			}
		}
	}
	return entries, isKnown || siteName == "" && f.directoryFailedAt.After(query.polledSince)
}
