package registry

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
)

// A site has up to 40 servers, and a voter may be the upstream of hundreds of small sites. The limit for one
// site keeps its token from taking the entries of others.
const (
	MaxFollowerCount     = 4096
	maxSiteFollowerCount = 512
)

// serverKey names a server. Its processes are rarely more than one.
type serverKey struct{ site, name string }

// Table is the followers that report to one node. The zero value is empty. It is safe for concurrent use.
type Table struct {
	mutex   sync.Mutex
	servers map[serverKey][]Follower
	// digestRequests holds the verifications in progress.
	digestRequests []*DigestRequest
	starts         processStarts
}

// DigestRequest asks some processes for a Digest of their state at Index.
type DigestRequest struct {
	ID    uint64 `json:"id"`
	Index uint64 `json:"index"`
	// Checkpoint, unless 0, is the sequence of the checkpoint whose manifest stands for its items in the digest.
	Checkpoint uint64   `json:"checkpoint,omitzero"`
	Instances  []uint64 `json:"instances"`
	// HasLeases asks for a Hash that ends with a second one, of the lease IDs.
	HasLeases bool `json:"leases,omitempty"`
}

// RecordFollowers takes reports, and returns whether ListStored has changed. At a limit it records the others
// and fails, so that a follower never becomes ready without being registered.
func (t *Table) RecordFollowers(reports []Follower, now time.Time) (isChanged bool, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.servers == nil {
		t.servers = map[serverKey][]Follower{}
	}
	for _, report := range reports {
		key := serverKey{report.Site, report.Name}
		previous := t.servers[key]
		t.starts.correctDelay(&report, now)
		report.ServerCreatedAt = findFirstUse(previous, &report)
		merged := Merge(append(slices.Clone(previous), report), now)
		if len(merged) > len(previous) && !t.makeRoomLocked(key, now) {
			err = errcode.New(errcode.Overloaded, "the node tracks at most %d followers, and %d of one site",
				MaxFollowerCount, maxSiteFollowerCount)
			continue
		}
		t.servers[key] = merged
		isChanged = isChanged || !slices.EqualFunc(listStored(previous, now), listStored(merged, now), Stored.equal)
	}
	return isChanged, err
}

// findFirstUse returns since when the data directory of report has served the name whose entries are previous.
//
// The directory's own age counts only if one of previous has it, so that report continues that entry. Any other
// directory may be a copy, or one that another has replaced meanwhile. Its age would keep the crashed process that
// report replaces registered, and every wait would fail until that expires.
func findFirstUse(previous []Follower, report *Follower) time.Time {
	firstUse, isKnown := report.ServerCreatedAt, false
	for i := range previous {
		if entry := &previous[i]; entry.ServerID == report.ServerID {
			if isKnown = true; entry.ServerCreatedAt.After(firstUse) {
				firstUse = entry.ServerCreatedAt
			}
		}
	}
	if !isKnown && report.ServerID != 0 {
		return report.StartedAt
	}
	return firstUse
}

// makeRoomLocked reports whether the server of key may have another entry. It drops one that has ended if necessary.
func (t *Table) makeRoomLocked(key serverKey, now time.Time) bool {
	var totalCount, siteCount int
	for other, entries := range t.servers {
		if totalCount += len(entries); other.site == key.site {
			siteCount += len(entries)
		}
	}
	isSiteFull := siteCount >= maxSiteFollowerCount
	if !isSiteFull && totalCount < MaxFollowerCount {
		return true
	}
	for other, entries := range t.servers {
		hasEnded := !slices.ContainsFunc(entries, func(entry Follower) bool { return entry.IsRegistered(now) })
		if hasEnded && other != key && (other.site == key.site || !isSiteFull) {
			delete(t.servers, other)
			return true
		}
	}
	return false
}

// ListFollowers returns the entries, including those that have ended recently, in no particular order.
func (t *Table) ListFollowers(now time.Time) (followers []Follower) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latest := t.findLatestEntriesLocked()
	for key, entries := range t.servers {
		t.servers[key] = slices.DeleteFunc(entries, func(entry Follower) bool {
			newest := latest[processKey{entry.Name, entry.Instance}]
			hasMoved := newest.site != entry.Site && (newest.hasLeft || newest.heardAt.Sub(entry.HeardAt) > moveSilence)
			return hasMoved || now.Sub(entry.HeardAt) > entry.Timeout+endRetention
		})
		followers = append(followers, t.servers[key]...)
	}
	maps.DeleteFunc(t.servers, func(_ serverKey, entries []Follower) bool { return len(entries) == 0 })
	return followers
}

// moveSilence is how long a process must have reported only under other sites before its entry ends. After a change
// of its token, that entry would otherwise fail every wait until its timeout. It spans two polls of a standby, because
// one with an administrator's token may report under two sites for good, directly and through another follower.
const moveSilence = 5 * time.Second

// processKey names a process, whatever its site.
type processKey struct {
	name     string
	instance uint64
}

// latestEntry describes the entry of a process that was heard last.
type latestEntry struct {
	site    string
	heardAt time.Time
	hasLeft bool
}

func (t *Table) findLatestEntriesLocked() map[processKey]latestEntry {
	latest := make(map[processKey]latestEntry, len(t.servers))
	for _, entries := range t.servers {
		for i := range entries {
			entry := &entries[i]
			key := processKey{entry.Name, entry.Instance}
			if known, isKnown := latest[key]; !isKnown || entry.HeardAt.After(known.heardAt) {
				latest[key] = latestEntry{entry.Site, entry.HeardAt, entry.HasLeft}
			}
		}
	}
	return latest
}

// AddDigestRequest makes ListDigestRequests return request, until remove is called.
func (t *Table) AddDigestRequest(request DigestRequest) (remove func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.digestRequests = append(t.digestRequests, &request)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.digestRequests = slices.DeleteFunc(t.digestRequests, func(r *DigestRequest) bool { return r == &request })
	}
}

// ListDigestRequests returns the requests for the processes of reports, without the other instances.
func (t *Table) ListDigestRequests(reports []Follower) (requests []DigestRequest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, request := range t.digestRequests {
		narrowed := *request
		narrowed.Instances = nil
		for i := range reports {
			if slices.Contains(request.Instances, reports[i].Instance) {
				narrowed.Instances = append(narrowed.Instances, reports[i].Instance)
			}
		}
		if len(narrowed.Instances) > 0 {
			requests = append(requests, narrowed)
		}
	}
	return requests
}
