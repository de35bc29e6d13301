package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

// A follower may report to any node, its host, and a check of its site must find it there. The voters know where,
// because they hold a copy of each node's registry. The directory is what a majority of them says: which
// hosts have followers of which sites and, for hosts that do not answer, the followers themselves.

// hostRecord is a voter's knowledge of one host.
type hostRecord struct {
	Revision uint64   `json:"revision"`
	Sites    []string `json:"sites,omitempty"`
	// GuestSites are those of its guest renderers.
	GuestSites []string `json:"rendered_sites,omitempty"`
	// FollowerGuestSites are those of the guest renderers of its followers.
	FollowerGuestSites []string `json:"follower_rendered_sites,omitempty"`
	// Followers is omitted unless the request names the host.
	Followers []registry.Stored `json:"followers,omitempty"`
	// Age is how long ago the voter got them.
	Age time.Duration `json:"age_ns,omitzero"`
}

// heldCopy is the part of a copy that the directory needs.
type heldCopy struct {
	Revision  uint64            `json:"revision"`
	Followers []registry.Stored `json:"followers"`
	// Renderers has only the members that a status and a copy share.
	Renderers []apitypes.Renderer `json:"renderers"`
	// receivedAt is when the host last sent the copy, or when this process read it.
	receivedAt time.Time
}

// boundSilence returns for how long a host whose last copy has this age has heard from no follower, or has reached no
// voter. It repeats a copy that has not changed only every copyRefreshInterval.
func boundSilence(age time.Duration) time.Duration {
	return max(0, age-copyRefreshInterval-copyRetryInterval)
}

func parseCopy(content []byte) heldCopy {
	held := heldCopy{receivedAt: time.Now()}
	_ = json.Unmarshal(content, &held) // A damaged copy, or one of version 1, has no follower.
	return held
}

// directory is immutable.
type directory struct {
	// index is that of the local store when the fetch began, at fetchedAt.
	index     uint64
	fetchedAt time.Time
	// hostsBySite has the hosts of followers without a site under "", and also under the site that each serves.
	hostsBySite map[string][]string
	// guestHostsBySite has the hosts of each site's guest renderers.
	guestHostsBySite map[string][]string
	// followerGuestHostsBySite has the hosts of the followers that have guest renderers of each site.
	followerGuestHostsBySite map[string][]string
	// copies has a key for each host that the request named.
	copies map[string][]registry.Follower
}

// listHosts returns the hosts of the followers of a site. d may be nil.
func (d *directory) listHosts(siteName string) []string {
	if d == nil {
		return nil
	}
	return d.hostsBySite[siteName]
}

func (f *Fleet) buildCopyPath(owner string) string {
	return filepath.Join(f.config.CopyDirectory, url.PathEscape(owner)+".json")
}

// loadCopiesLocked fills heldCopies once. The caller holds copyMutex.
func (f *Fleet) loadCopiesLocked() error {
	if f.heldCopies != nil {
		return nil
	}
	files, err := os.ReadDir(f.config.CopyDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	loaded := map[string]heldCopy{}
	for _, file := range files {
		escaped, isCopy := strings.CutSuffix(file.Name(), ".json")
		if owner, err := url.PathUnescape(escaped); isCopy && err == nil {
			content, err := os.ReadFile(f.buildCopyPath(owner))
			if err != nil {
				return err
			}
			loaded[owner] = parseCopy(content)
		}
	}
	f.heldCopies = loaded
	return nil
}

// pruneCopies removes the followers from each copy in which all have expired. Otherwise those of a host that is
// gone for good would return for another timeout whenever a voter restarts.
func (f *Fleet) pruneCopies(now time.Time) {
	f.copyMutex.Lock()
	defer f.copyMutex.Unlock()
	if f.config.CopyDirectory == "" || f.loadCopiesLocked() != nil {
		return
	}
	for owner, held := range f.heldCopies {
		silence := boundSilence(now.Sub(held.receivedAt))
		isRegistered := func(stored registry.Stored) bool { return silence < stored.GetTimeout() }
		if len(held.Followers) == 0 || slices.ContainsFunc(held.Followers, isRegistered) {
			continue
		}
		var members map[string]json.RawMessage
		if fsutil.ReadJSON(f.buildCopyPath(owner), &members) != nil {
			continue
		}
		delete(members, "followers")
		if fsutil.WriteJSON(f.buildCopyPath(owner), members, 0o600) == nil { // The next call repeats a failure.
			held.Followers = nil
			f.heldCopies[owner] = held
		}
	}
}

// appendDirectory answers methodDirectory, whose content names the hosts for which to include the followers.
func (f *Fleet) appendDirectory(response, content []byte) ([]byte, error) {
	var named []string
	if f.config.CopyDirectory == "" || json.Unmarshal(content, &named) != nil {
		return nil, errcode.New(errcode.InvalidRequest, "%s is not a voter, or the request is invalid", f.config.Name)
	}
	now, own := time.Now(), f.config.Status()
	f.copyMutex.Lock()
	err := f.loadCopiesLocked()
	copies := maps.Clone(f.heldCopies)
	f.copyMutex.Unlock()
	if err != nil {
		return nil, err
	} else if !own.RenderersIncomplete { // No revision is needed: a host that answers is asked itself.
		copies[f.config.Name] = heldCopy{
			Followers: f.config.Followers.ListStored(now), Renderers: own.Renderers, receivedAt: now,
		}
	}
	records := map[string]hostRecord{}
	for owner, held := range copies {
		record := hostRecord{Revision: held.Revision, GuestSites: listGuestSites(held.Renderers)}
		for _, stored := range held.Followers {
			record.Sites = append(record.Sites, stored.Site, cmp.Or(stored.ServedSite, stored.Site))
			for _, file := range stored.Renderers {
				if file.Site != "" && !slices.Contains(record.FollowerGuestSites, file.Site) {
					record.FollowerGuestSites = append(record.FollowerGuestSites, file.Site)
				}
			}
		}
		slices.Sort(record.Sites)
		record.Sites = slices.Compact(record.Sites)
		if slices.Contains(named, owner) {
			record.Followers, record.Age = held.Followers, now.Sub(held.receivedAt)
		} else if len(record.Sites)+len(record.GuestSites) == 0 {
			continue
		}
		records[owner] = record
	}
	encoded, err := json.Marshal(records)
	return append(response, encoded...), err
}

// fetchDirectory returns nil unless a majority of the voters answers. It includes the followers of namedHosts.
func (f *Fleet) fetchDirectory(ctx context.Context, namedHosts []string) *directory {
	fetched := &directory{
		index: f.config.Store.Head().Index, fetchedAt: time.Now(),
		hostsBySite: map[string][]string{}, copies: map[string][]registry.Follower{},
		guestHostsBySite: map[string][]string{}, followerGuestHostsBySite: map[string][]string{},
	}
	content, _ := json.Marshal(namedHosts) // Strings always encode.
	responses, isMajority := f.callMajority(ctx, request{method: methodDirectory, content: content},
		censusRoundDuration)
	if !isMajority {
		return nil
	}
	newest := map[string]hostRecord{}
	for _, response := range responses {
		var records map[string]hostRecord
		if json.Unmarshal(response.Rest(), &records) != nil {
			return nil
		}
		for host, record := range records {
			addHost(fetched.hostsBySite, record.Sites, host)
			addHost(fetched.guestHostsBySite, record.GuestSites, host)
			addHost(fetched.followerGuestHostsBySite, record.FollowerGuestSites, host)
			known, isKnown := newest[host]
			isFresher := record.Revision == known.Revision && record.Age < known.Age
			if !isKnown || record.Revision > known.Revision || isFresher {
				newest[host] = record
			}
		}
	}
	for _, host := range namedHosts {
		now, record := time.Now(), newest[host]
		fetched.copies[host] = registry.LoadFollowers(record.Followers, now.Add(-record.Age),
			now.Add(-boundSilence(record.Age)))
		markCopied(fetched.copies[host], now)
	}
	return fetched
}

func addHost(hostsBySite map[string][]string, siteNames []string, host string) {
	for _, siteName := range siteNames {
		if !slices.Contains(hostsBySite[siteName], host) {
			hostsBySite[siteName] = append(hostsBySite[siteName], host)
		}
	}
}

// startDirectoryFetchLocked replaces f.directory in the background, so that requesters with short timeouts
// share one fetch, as they share polls. It names each host that cannot answer for itself.
func (f *Fleet) startDirectoryFetchLocked() {
	if f.isFetchingDirectory || time.Now().Before(f.nextDirectoryFetchAt) || !f.addTaskLocked() {
		return
	}
	f.isFetchingDirectory = true
	var namedHosts []string
	if f.directory != nil {
		for _, hosts := range f.directory.hostsBySite {
			namedHosts = append(namedHosts, hosts...)
		}
	}
	slices.Sort(namedHosts)
	namedHosts = slices.DeleteFunc(slices.Compact(namedHosts), func(name string) bool {
		return !needsCopy(f.roster.sitesByName[name])
	})
	go func() {
		defer f.tasks.Done()
		fetched := f.fetchDirectory(f.lifetime, namedHosts)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.isFetchingDirectory = false
		if fetched == nil {
			f.directoryFailedAt, f.nextDirectoryFetchAt = time.Now(), time.Now().Add(minPollInterval)
		} else {
			f.directory = fetched
		}
	}()
}

// needsCopy reports whether only the voters know the followers of host, which is nil if it has left the roster.
func needsCopy(host *site) bool {
	return host == nil || host.err != nil || host.report != nil && host.report.RenderersIncomplete
}

func markCopied(followers []registry.Follower, copiedAt time.Time) {
	for i := range followers {
		followers[i].CopiedAt = copiedAt
	}
}
