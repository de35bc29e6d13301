package fleet

import (
	"maps"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// A wait counts nodes, and a rollout selects sites. This file restates the result of a wait by site.

// listExemptSites returns, in order, the selected sites that have no required node.
func (s *selection) listExemptSites() []string {
	isExempt := maps.Clone(s.wholeSites)
	for _, node := range s.required {
		delete(isExempt, node.siteName)
	}
	return slices.Sorted(maps.Keys(isExempt))
}

// addSiteResults sets the members of result that name sites.
func (f *Fleet) addSiteResults(w *indexWait, counted *tally, result *apitypes.WaitResult) {
	isBehind, storedPrefixes := map[*site]bool{}, map[string][]string{}
	for _, node := range counted.behind {
		isBehind[node] = true
	}
	result.StartTimes = map[string]time.Time{}
	addProcess := func(siteName string, report *apitypes.Status) {
		if latest, found := result.StartTimes[siteName]; !found || report.StartedAt.After(latest) {
			result.StartTimes[siteName] = report.StartedAt
		}
		storedPrefixes[siteName] = append(storedPrefixes[siteName], system.NewPrefixSet(report.Prefixes).Prefixes...)
	}
	f.visitSites(w.selected.required, func(node *site) {
		if !isBehind[node] && node.role != peer.Follower {
			addProcess(node.siteName, node.report)
		} else if !isBehind[node] {
			for _, follower := range counted.census.listRegistered(node) {
				addProcess(node.siteName, follower.Report)
			}
		}
	})
	result.ConfirmedSites, result.ExemptSites = slices.Sorted(maps.Keys(storedPrefixes)), w.selected.listExemptSites()
	result.StoredPrefixes = map[string][]string{}
	for name, prefixes := range storedPrefixes {
		if !slices.Contains(prefixes, "") {
			result.StoredPrefixes[name] = slices.Compact(slices.Sorted(slices.Values(prefixes)))
		}
	}
	if w.query.RenderPrefix == nil {
		return
	}
	view := f.config.Store.Acquire()
	defer view.Release()
	compareScopes := func() error { return addScopeResults(view, *w.query.RenderPrefix, storedPrefixes, result) }
	if view.Guard(compareScopes) != nil {
		result.IncompleteSites = result.ConfirmedSites
	}
}

// addScopeResults compares what each confirmed site stores with the active rollout of prefix, if there is one. The
// tokens of a site's followers may allow less than the roster does, and their index says nothing about the other keys.
func addScopeResults(
	state kv.Reader, prefix string, storedPrefixes map[string][]string, result *apitypes.WaitResult,
) error {
	var scopedSites []string
	for _, name := range result.ConfirmedSites {
		if !slices.Contains(storedPrefixes[name], "") {
			scopedSites = append(scopedSites, name)
		}
	}
	if len(scopedSites) == 0 {
		return nil
	}
	overlays, err := system.ListOverlays(state)
	i := slices.IndexFunc(overlays, func(overlay system.Overlay) bool {
		return overlay.Rollout != nil && overlay.State == system.OverlayActive && string(overlay.Prefix) == prefix
	})
	if i < 0 {
		return err
	}
	isChanged := rollout.MatchChangedValues(state, overlays[i].ID)
	isStaged := func(stored string) bool {
		return rollout.HasEntry(state, overlays[i].ID, kv.PrefixRange([]byte(stored)))
	}
	for _, name := range scopedSites {
		scope := system.NewPrefixSet(storedPrefixes[name])
		if !rollout.CoversChange(scope, isChanged) {
			result.IncompleteSites = append(result.IncompleteSites, name)
		}
		if !slices.ContainsFunc(scope.Prefixes, isStaged) {
			result.UnaffectedSites = append(result.UnaffectedSites, name)
		}
	}
	return nil
}
