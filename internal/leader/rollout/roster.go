package rollout

import (
	"maps"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// Roster is the sites of one state, with the labels by which selectors pick them. It is immutable.
type Roster struct {
	// names is in order.
	names  []string
	labels map[string]map[string]string
	// changeIndexes holds, by site, the last index that changed one of its roster entries.
	changeIndexes map[string]uint64
	// createIndexes holds, by site, the first index that created one of them.
	createIndexes map[string]uint64
	// scopes holds, by site, the keys that it stores, unless those are all.
	scopes map[string]system.PrefixSet
	// followerEntries holds, by site of only followers, the name of its roster entry.
	followerEntries map[string]string
}

// LoadRoster reads the roster of state.
func LoadRoster(state kv.Reader) (*Roster, error) {
	labels, err := system.ListSiteLabels(state)
	roster := &Roster{names: slices.Sorted(maps.Keys(labels)), labels: labels, changeIndexes: map[string]uint64{}}
	roster.scopes, roster.followerEntries = map[string]system.PrefixSet{}, map[string]string{}
	roster.createIndexes = map[string]uint64{}
	for item := range state.Scan(kv.System, system.Sites.Range()) {
		entry, _ := system.Sites.Decode(item) // ListSiteLabels has returned the error.
		name := entry.GetSiteName()
		roster.changeIndexes[name] = max(roster.changeIndexes[name], item.ModIndex)
		if first, found := roster.createIndexes[name]; !found || item.CreateIndex < first {
			roster.createIndexes[name] = item.CreateIndex
		}
		if entry.IsFollower && !entry.Retired {
			roster.followerEntries[name] = entry.Name
		}
		if len(entry.Prefixes) > 0 && !entry.Retired {
			roster.scopes[name] = system.NewPrefixSet(entry.Prefixes)
		}
	}
	return roster, err
}

// GetChangeIndex returns the last index that changed a roster entry of site.
func (r *Roster) GetChangeIndex(site string) uint64 { return r.changeIndexes[site] }

// StoresChange reports whether site stores every key of a change. isChanged reports whether that has one of keys.
func (r *Roster) StoresChange(site string, isChanged func(keys kv.Range) bool) bool {
	scope, isScoped := r.scopes[site]
	return !isScoped || CoversChange(scope, isChanged)
}

// CoversChange reports whether scope has every key of a change. isChanged is as for StoresChange.
func CoversChange(scope system.PrefixSet, isChanged func(keys kv.Range) bool) bool {
	var gapStart []byte
	for _, prefix := range scope.Prefixes {
		stored := kv.PrefixRange([]byte(prefix))
		if string(gapStart) < prefix && isChanged(kv.Range{Start: gapStart, End: stored.Start}) {
			return false
		}
		if gapStart = stored.End; len(gapStart) == 0 {
			return true
		}
	}
	return !isChanged(kv.Range{Start: gapStart})
}

// ListOtherExposedSites returns, in order, the sites that may have had an aborted rollout although its selectors do
// not pick them now. A site that is cut off keeps the labels that it had, so removing its label withdraws nothing
// there. Earlier labels are not stored, so each site counts whose roster entry has changed since the start,
// unless it was enrolled after the abort.
func (r *Roster) ListOtherExposedSites(aborted *system.Overlay) (names []string) {
	for _, name := range r.names {
		mayHaveHadIt := aborted.Rollout.End.FollowsFinish || r.changeIndexes[name] > aborted.Rollout.GetID()
		wasEnrolled := r.createIndexes[name] <= aborted.Rollout.End.Index
		if mayHaveHadIt && wasEnrolled && !r.isSelected(name, aborted.Selectors) {
			names = append(names, name)
		}
	}
	return names
}

// ListAllSites returns every site, in order. The caller must not modify the list.
func (r *Roster) ListAllSites() []string { return r.names }

// ListSites returns, in order, the sites that one of selectors picks.
func (r *Roster) ListSites(selectors ...system.Selector) (names []string) {
	for _, name := range r.names {
		if r.isSelected(name, selectors) {
			names = append(names, name)
		}
	}
	return names
}

// ListSitesAt is ListSites for the roster at an earlier index. Earlier labels are not stored, so uncertainNames has the
// sites that a label may have picked: if selectors has one, each other site whose roster entry has changed since.
func (r *Roster) ListSitesAt(index uint64, selectors []system.Selector) (names, uncertainNames []string) {
	byName := slices.DeleteFunc(slices.Clone(selectors), func(s system.Selector) bool {
		return !s.NamesSite() && !strings.HasPrefix(string(s), system.PercentKey+"=")
	})
	hasLabel := len(byName) < len(selectors)
	for _, name := range r.names {
		switch {
		case r.createIndexes[name] > index:
		case hasLabel && r.changeIndexes[name] > index && !r.isSelected(name, byName):
			uncertainNames = append(uncertainNames, name)
		case r.isSelected(name, selectors):
			names = append(names, name)
		}
	}
	return names, uncertainNames
}

// isSelected is false for a site that is not on the roster.
func (r *Roster) isSelected(name string, selectors []system.Selector) bool {
	labels := r.labels[name]
	return labels != nil && slices.ContainsFunc(selectors, func(s system.Selector) bool { return s.Matches(labels) })
}

// checkSelectors refuses a selector that picks no site. It is probably misspelled, and a stage
// without sites would pass any check of their health.
func (r *Roster) checkSelectors(selectors []system.Selector) error {
	for _, selector := range selectors {
		if !slices.ContainsFunc(r.names, func(name string) bool { return selector.Matches(r.labels[name]) }) {
			return errcode.New(errcode.InvalidRequest, "selector %s matches none of the %d sites; "+
				"`epilog site list` shows their labels", selector, len(r.names))
		}
	}
	return nil
}
