package rollout

import (
	"iter"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// maxOverriddenKeyCount is the number of keys that a txn.Overridden names.
const maxOverriddenKeyCount = 5

// FindOverridden returns the sites at which an override wins over a key of writes, or nil if there is none.
// isWritten, unless nil, narrows the keys of writes.
func (in *Input) FindOverridden(writes *writeset.Set, isWritten func(key []byte) bool) *txn.Overridden {
	hiding := in.findHiding(in.Overlays, isWritten, func(override *system.Overlay) iter.Seq[[]byte] {
		return scanWrittenEntries(in.State, override, writes)
	})
	return in.Roster.ResolveHiding(hiding, in.Overlays)
}

// FindOverriddenOverrides is FindOverridden for a txn.ChangeOverride. Only the override of a site that the request
// selects by a label, and not also by its name, can win over one of its puts.
func (in *Input) FindOverriddenOverrides(writes *writeset.Set) *txn.Overridden {
	selectors, _ := system.ParseSelectors(in.Request.Overlay.Selectors) // ChangeOverrides returns the error.
	winners := in.Overlays.selectIf(func(override *system.Overlay) bool {
		if override.Priority != system.SitePriority || slices.Contains(selectors, override.Selectors[0]) {
			return false
		}
		isSelected := func(site string) bool { return in.Roster.isSelected(site, selectors) }
		return slices.ContainsFunc(in.Roster.ListSites(override.Selectors...), isSelected)
	})
	isPut := func(key []byte) bool {
		puts, _ := writes.ListLastPuts(kv.User, key)
		return len(puts) > 0
	}
	hiding := in.findHiding(winners, isPut, func(override *system.Overlay) iter.Seq[[]byte] {
		return scanWrittenEntries(in.State, override, writes)
	})
	return in.Roster.ResolveHiding(hiding, winners)
}

// FindOverriddenStart is FindOverridden for a repeated start of the rollout with id, unless that has ended.
func (in *Input) FindOverriddenStart(id uint64) *txn.Overridden {
	for _, overlay := range in.Catalog.rollouts {
		if overlay.Rollout.GetID() == id {
			return in.Roster.ResolveHiding(overlay.Rollout.Hiding, in.Overlays)
		}
	}
	return nil
}

// FindOverriddenRollout returns the sites at which one of overrides wins over a key that rollout stages in state.
func (r *Roster) FindOverriddenRollout(state kv.Reader, rollout *system.Overlay, overrides Overlays) *txn.Overridden {
	live := overrides.selectIf(func(override *system.Overlay) bool { return !override.HasEnded() })
	input := Input{State: state, Roster: r, Catalog: &Catalog{live: live}}
	return r.ResolveHiding(input.findRolloutHiding(rollout), live)
}

// findRolloutHiding returns the overrides that win over a key which rollout stages, or nil if there is none.
func (in *Input) findRolloutHiding(rollout *system.Overlay) *system.Hiding {
	return in.findHiding(in.listOverlappingOverrides(rollout), nil, func(override *system.Overlay) iter.Seq[[]byte] {
		return ScanCommonKeys(in.State, override, rollout)
	})
}

// mayHaveNewHiding reports whether an override under the prefix of rollout, or a site, has changed since its last
// stage, at which findRolloutHiding was evaluated.
func (in *Input) mayHaveNewHiding(rollout *system.Overlay) bool {
	stageIndex := rollout.Rollout.Stages[len(rollout.Rollout.Stages)-1].Index
	isNewOverride := func(override *system.Overlay) bool { return override.ModIndex > stageIndex }
	isChangedSite := func(name string) bool { return in.Roster.changeIndexes[name] > stageIndex }
	return slices.ContainsFunc(in.listOverlappingOverrides(rollout), isNewOverride) ||
		slices.ContainsFunc(in.Roster.names, isChangedSite)
}

func (in *Input) listOverlappingOverrides(rollout *system.Overlay) Overlays {
	return in.Catalog.live.selectIf(func(overlay *system.Overlay) bool {
		return overlay.Kind == system.OverlayOverride && overlay.GetKeys().Overlaps(rollout.GetKeys())
	})
}

// findHiding returns those overrides among overlays that select a site, and for which scanKeys yields a key that
// isWritten accepts. A nil isWritten accepts all. The result is nil if there is no such override.
func (in *Input) findHiding(
	overlays Overlays, isWritten func(key []byte) bool, scanKeys func(override *system.Overlay) iter.Seq[[]byte],
) *system.Hiding {
	var ids []system.OverlayID
	var keys []string
	for _, override := range overlays.selectKind(system.OverlayOverride) {
		var overrideKeys []string
		for key := range scanKeys(override) {
			if isWritten == nil || isWritten(key) {
				overrideKeys = append(overrideKeys, strings.ToValidUTF8(string(key), "\uFFFD"))
			}
			if len(overrideKeys) == maxOverriddenKeyCount {
				break
			}
		}
		if len(overrideKeys) > 0 && len(in.Roster.ListSites(override.Selectors...)) > 0 {
			ids, keys = append(ids, override.ID), append(keys, overrideKeys...)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	slices.Sort(ids)
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return &system.Hiding{OverrideIDs: ids, Keys: keys[:min(len(keys), maxOverriddenKeyCount)]}
}

// ResolveHiding returns the sites of those overrides of hiding that are among overlays and have not ended.
// The result is nil if there is no such site, or if hiding is nil.
func (r *Roster) ResolveHiding(hiding *system.Hiding, overlays Overlays) *txn.Overridden {
	if hiding == nil {
		return nil
	}
	var sites []string
	for _, overlay := range overlays {
		if _, isHiding := slices.BinarySearch(hiding.OverrideIDs, overlay.ID); isHiding && !overlay.HasEnded() {
			sites = append(sites, r.ListSites(overlay.Selectors...)...)
		}
	}
	if len(sites) == 0 {
		return nil
	}
	slices.Sort(sites)
	return &txn.Overridden{Sites: slices.Compact(sites), Keys: slices.Clone(hiding.Keys)}
}

// ScanCommonKeys yields the user keys for which both overlays have an entry. A key is valid only until the next.
// It scans the smaller overlay, so a small override costs little beside a large rollout, and the reverse.
func ScanCommonKeys(state kv.Reader, a, b *system.Overlay) iter.Seq[[]byte] {
	if EstimateEntryCount(a) > EstimateEntryCount(b) {
		a, b = b, a
	}
	return func(yield func([]byte) bool) {
		for entry := range state.Scan(kv.System, a.ID.BuildEntryRange(b.GetKeys())) {
			key := entry.Key[system.OverlayEntryPrefixSize:]
			if _, found := state.GetItem(kv.System, b.ID.BuildEntryKey(key)); found && !yield(key) {
				return
			}
		}
	}
}

// EstimateEntryCount is exact for an override. For a rollout it counts the changes at its start.
func EstimateEntryCount(overlay *system.Overlay) int {
	if overlay.Kind == system.OverlayOverride {
		return overlay.Override.KeyCount
	}
	summary := overlay.Rollout.Summary
	return summary.Added + summary.Updated + summary.Deleted
}

// scanWrittenEntries yields, once each, the user keys that writes can change and for which overlay has an entry.
// A key is valid only until the next.
func scanWrittenEntries(state kv.Reader, overlay *system.Overlay, writes *writeset.Set) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		deletedRanges := writes.ListDeletedRanges(kv.User, overlay.GetKeys())
		for _, deleted := range deletedRanges {
			for entry := range state.Scan(kv.System, overlay.ID.BuildEntryRange(deleted)) {
				if !yield(entry.Key[system.OverlayEntryPrefixSize:]) {
					return
				}
			}
		}
		for op := range writes.ScanPoints(kv.User, overlay.GetKeys()) {
			if len(deletedRanges) > 0 && len(writes.ListDeletedRanges(kv.User, op.Range())) > 0 {
				continue
			}
			if _, found := state.GetItem(kv.System, overlay.ID.BuildEntryKey(op.Key)); found && !yield(op.Key) {
				return
			}
		}
	}
}
