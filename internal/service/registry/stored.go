package registry

import (
	"bytes"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/service/apitypes"
)

// Stored is what the file of a node keeps of a registered Follower. It has no index and no time, so it changes
// only when a process or one of its renderers comes or goes, or it moves to another site.
type Stored struct {
	Site      string         `json:"site,omitempty"`
	Name      string         `json:"name"`
	Instance  uint64         `json:"instance"`
	TimeoutMs int64          `json:"timeout_ms"`
	Renderers []RenderedFile `json:"renderers,omitempty"`
	ServerID  uint64         `json:"server_id,omitzero"`
	// EncodedFiles is Follower.EncodedFiles.
	EncodedFiles []byte `json:"encoded_files,omitempty"`
	// ServedSite is the site whose state the process serves, unless that is Site or unknown.
	ServedSite string `json:"served_site,omitempty"`
	// IsPredecessor marks a process that has been silent since a later one of its name started, but not yet for long
	// enough to be dropped. The file has no times, so without the mark the two would load as servers that share a
	// name. The dead one would then fail every wait until its timeout.
	IsPredecessor bool     `json:"is_predecessor,omitzero"`
	Twins         []uint64 `json:"twins,omitempty"`
	// Revision is saved together with each change of Renderers, which is all that it has to date.
	Revision uint64 `json:"revision,omitzero"`
}

// GetTimeout returns TimeoutMs.
func (s Stored) GetTimeout() time.Duration { return time.Duration(s.TimeoutMs) * time.Millisecond }

func (s Stored) equal(other Stored) bool {
	isSameProcess := s.Instance == other.Instance && s.IsPredecessor == other.IsPredecessor &&
		slices.Equal(s.Twins, other.Twins)
	isSameFile := func(a, b RenderedFile) bool {
		hasSameContent := bytes.Equal(a.Prefix, b.Prefix) && a.Site == b.Site
		return a.Output == b.Output && hasSameContent && a.EphemeralMs == b.EphemeralMs
	}
	hasSameFiles := slices.EqualFunc(s.Renderers, other.Renderers, isSameFile) &&
		bytes.Equal(s.EncodedFiles, other.EncodedFiles)
	return isSameProcess && s.ServedSite == other.ServedSite && hasSameFiles
}

// ListStored returns the registered followers, ordered by site and name.
func (t *Table) ListStored(now time.Time) []Stored {
	return listStored(Merge(t.ListFollowers(now), now), now)
}

func listStored(entries []Follower, now time.Time) (list []Stored) {
	namesakes := map[serverKey][]*Follower{}
	for i, entry := range entries {
		key := serverKey{entry.Site, entry.Name}
		namesakes[key] = append(namesakes[key], &entries[i])
	}
	for _, entry := range entries {
		if !entry.IsRegistered(now) {
			continue
		}
		stored := Stored{Site: entry.Site, Name: entry.Name, Instance: entry.Instance, ServerID: entry.ServerID}
		stored.TimeoutMs = entry.Timeout.Milliseconds()
		if entry.Report.Site != entry.Site {
			stored.ServedSite = entry.Report.Site
		}
		stored.IsPredecessor = slices.ContainsFunc(namesakes[serverKey{entry.Site, entry.Name}], entry.awaitsSuccession)
		stored.Twins, stored.EncodedFiles = entry.Twins, entry.EncodedFiles
		if stored.Renderers = entry.listStoredFiles(); len(stored.Renderers) > 0 {
			stored.Revision = entry.Revision
		}
		list = append(list, stored)
	}
	return list
}

// ListDepartures returns the processes that have left within their timeout, ordered by site and name.
//
// An upstream that was down at a departure still has the process in its file, and the voters have a copy of that.
// Only the entry that has left overrides those, so it must outlast a restart, or every wait would fail again.
func (t *Table) ListDepartures(now time.Time) (list []Stored) {
	for _, entry := range Merge(t.ListFollowers(now), now) {
		if entry.HasLeft && now.Sub(entry.HeardAt) < entry.Timeout {
			list = append(list, Stored{
				Site: entry.Site, Name: entry.Name, Instance: entry.Instance, TimeoutMs: entry.Timeout.Milliseconds(),
				ServerID: entry.ServerID, Twins: entry.Twins,
			})
		}
	}
	return list
}

// LoadDepartures returns the entries of a result of ListDepartures. Their timeouts count from now.
func LoadDepartures(list []Stored, now time.Time) []Follower {
	entries := LoadFollowers(list, now, now)
	for i := range entries {
		// Two departures of one name may be of one server.
		entries[i].HasLeft, entries[i].HasTwin, entries[i].Twins = true, false, list[i].Twins
	}
	return entries
}

// LoadFollowers returns the entries of list, which existed at listedAt. Their timeouts count from heardAt.
func LoadFollowers(list []Stored, listedAt, heardAt time.Time) (entries []Follower) {
	instances, serverCounts := map[serverKey][]uint64{}, map[serverKey]int{}
	for _, stored := range list {
		key := serverKey{stored.Site, stored.Name}
		if instances[key] = append(instances[key], stored.Instance); !stored.IsPredecessor {
			serverCounts[key]++
		}
	}
	for _, stored := range list {
		report := &apitypes.Status{Name: stored.Name, Site: stored.ServedSite}
		for _, file := range stored.Renderers {
			report.Renderers = append(report.Renderers, apitypes.Renderer{
				Output: file.Output, Prefix: file.Prefix, Site: file.Site,
				Ephemeral: time.Duration(file.EphemeralMs) * time.Millisecond,
			})
		}
		key := serverKey{stored.Site, stored.Name}
		entry := Follower{
			Site: stored.Site, Name: stored.Name, Instance: stored.Instance, Timeout: stored.GetTimeout(),
			StartedAt: listedAt, HeardAt: heardAt, IsLoaded: true, Report: report, ServerID: stored.ServerID,
			HasTwin: serverCounts[key] > 1 && !stored.IsPredecessor, IsPredecessor: stored.IsPredecessor,
			Twins: slices.Clone(stored.Twins), Revision: stored.Revision, EncodedFiles: stored.EncodedFiles,
		}
		// No other process of the file succeeds it, not even its supposed predecessor if that is heard again.
		for _, instance := range instances[key] {
			isNew := instance != stored.Instance && !slices.Contains(entry.Twins, instance)
			if isNew && !stored.IsPredecessor && len(entry.Twins) < maxTwinCount {
				entry.Twins = append(entry.Twins, instance)
			}
		}
		entries = append(entries, entry)
	}
	return entries
}
