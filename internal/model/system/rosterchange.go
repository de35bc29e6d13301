package system

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hulvane/epilog/internal/model/errcode"
)

// Labels belong to a site, not to one of its replicas.
//
// The invariant is that ListLabels returns the same for every entry of a site that is not retired. Readers take a
// site's labels from one entry, which FindSiteEntry selects, and adding, moving or retiring a replica can make that
// another one. Without the invariant such a change would take the site out of its overrides and rollouts, and a label
// on any other entry would select nothing. ChangeRoster keeps it by writing all entries of a site together.
//
// A roster of an earlier release may violate it. The labels of the selected entry are then in effect, so those are
// what the next change of that site copies to the others.

// EntryChange adds or replaces one roster entry.
type EntryChange struct {
	// Entry is the new entry, except for Labels and SiteRegion, which ChangeRoster sets.
	Entry Site
	// Labels are to be set, and those with an empty value removed. SiteLabel applies to the entry, and moves it to
	// that site. All others apply to the site that the entry then belongs to.
	Labels map[string]string
	// HasStatedPrefixes reports that the request has given Entry.Prefixes, which may equal the stored ones.
	HasStatedPrefixes bool
}

// ChangeRoster returns entries after changes, both ordered by name. entries must include every entry that changes
// names, and all entries of the sites that those leave, stay in or join.
//
// An entry that joins a site takes that site's labels. One that founds a site brings those of its previous site, and
// its own region.
//
// The last entry that leaves a site takes the retired ones along. A name that only retired entries have then always
// means a retired site. Otherwise a renamed site would pass for one, and its readers would keep its previous labels.
func ChangeRoster(entries []Site, changes []EntryChange) ([]Site, error) {
	edit := rosterEdit{
		entries: map[string]Site{}, labelsBySite: BuildSiteLabels(entries), requested: map[string]map[string]string{},
		newRegions: map[string]string{}, movedTo: map[string]string{},
	}
	edit.previousLabels = maps.Clone(edit.labelsBySite)
	for _, entry := range entries {
		edit.entries[entry.Name] = entry
	}
	for _, change := range changes {
		if err := edit.applyChange(change); err != nil {
			return nil, err
		}
	}
	changed := slices.SortedFunc(maps.Values(edit.entries), func(a, b Site) int { return cmp.Compare(a.Name, b.Name) })
	for _, entry := range changed {
		if name := entry.GetSiteName(); !entry.Retired && entry.Region == edit.labelsBySite[name][RegionLabel] {
			delete(edit.newRegions, name)
		}
	}
	remaining := BuildSiteLabels(changed)
	for i := range changed {
		switch entry, name := &changed[i], changed[i].GetSiteName(); {
		case !entry.Retired:
			entry.setSiteLabels(edit.buildLabels(name))
		case remaining[name] == nil && edit.movedTo[name] != "" && !entry.IsFollower:
			entry.UpdateLabels(map[string]string{SiteLabel: edit.movedTo[name]})
		}
	}
	return changed, nil
}

// rosterEdit is the state of one ChangeRoster. It modifies no map of labels that it has not created.
type rosterEdit struct {
	entries map[string]Site
	// previousLabels has the labels in effect before the changes, by site. labelsBySite also has the founded sites.
	previousLabels, labelsBySite map[string]map[string]string
	// requested merges EntryChange.Labels, by site.
	requested map[string]map[string]string
	// newRegions has, by site, the new region of one of its entries. The site follows if none stays in its region.
	newRegions map[string]string
	// movedTo has, for each site that an entry leaves, the site that it joins.
	movedTo map[string]string
}

func (e *rosterEdit) applyChange(change EntryChange) error {
	entry, existing := change.Entry, e.entries[change.Entry.Name]
	entry.Labels, entry.SiteRegion = existing.Labels, existing.SiteRegion
	var previous map[string]string
	if existing.Name != "" && !existing.Retired {
		previous = e.previousLabels[existing.GetSiteName()]
		entry.setSiteLabels(previous) // A retired entry keeps the last labels of its site.
	}
	entry.UpdateLabels(change.Labels)
	if e.entries[entry.Name] = entry; entry.Retired {
		return nil
	}
	siteName := entry.GetSiteName()
	if previous != nil && existing.GetSiteName() != siteName {
		e.movedTo[existing.GetSiteName()] = siteName
	}
	isFounded := e.previousLabels[siteName] == nil
	if isFounded && (e.labelsBySite[siteName] == nil || entry.Name == siteName) {
		e.labelsBySite[siteName] = mergeLabels(previous,
			map[string]string{SiteLabel: siteName, RegionLabel: entry.Region})
	}
	if previous != nil && entry.Region != existing.Region {
		e.newRegions[siteName] = entry.Region
	}
	for key, value := range change.Labels {
		if other, isRequested := e.requested[siteName][key]; isRequested && other != value {
			return errcode.New(errcode.InvalidRequest, "site %s is given two values of label %s, %.160q and %.160q; "+
				"all replicas of a site have the same labels", siteName, key, other, value)
		} else if key != SiteLabel {
			e.requested[siteName] = mergeLabels(e.requested[siteName], map[string]string{key: value})
		}
	}
	return nil
}

// buildLabels returns the labels of the site called siteName after the changes. Some may be empty.
func (e *rosterEdit) buildLabels(siteName string) map[string]string {
	labels := mergeLabels(e.labelsBySite[siteName], e.requested[siteName])
	if region, hasMoved := e.newRegions[siteName]; hasMoved {
		labels[RegionLabel] = region
	}
	return labels
}

func mergeLabels(labels, changes map[string]string) map[string]string {
	merged := map[string]string{}
	maps.Copy(merged, labels)
	maps.Copy(merged, changes)
	return merged
}

// setSiteLabels makes ListLabels return labels, without the empty ones.
func (s *Site) setSiteLabels(labels map[string]string) {
	s.Labels, s.SiteRegion = nil, nil
	s.UpdateLabels(mergeLabels(labels, map[string]string{RegionLabel: ""}))
	if region := labels[RegionLabel]; region != s.Region {
		s.SiteRegion = &region
	}
}

// UnifySiteLabels returns the entries of a new roster, ordered by name, with the labels of each on all of its site.
func UnifySiteLabels(entries []Site) ([]Site, error) {
	changes := make([]EntryChange, len(entries))
	for i, entry := range entries {
		changes[i] = EntryChange{Entry: entry, Labels: entry.Labels}
	}
	return ChangeRoster(nil, changes)
}
