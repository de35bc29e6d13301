package service

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/overlay"
	"github.com/hulvane/epilog/internal/store/watch"
)

// This file decides which sites serve a rollout. That a selector picks a site does not show it: an override or a
// temporary value may win over a staged key, or the site may not store that key. A health check there then tests
// something else, and the finish would ship a value that no site has served.
//
// So the values are compared. overlay.State.Resolve, which decides every read, gives a site's value at the index of
// the read, and a watch gives those since an earlier index. Only the keys that have an override or a temporary value
// are resolved, because a rollout may stage a million. TestEvidenceAgreesWithReads compares that with reads of all.

const (
	// maxEvidenceKeyCount is the number of keys that an apitypes.RolloutEvidence names.
	maxEvidenceKeyCount = 5
	// maxLookupCount is the number of staged keys up to which looking each up in the base beats a scan of the prefix.
	maxLookupCount = 10_000
)

// AddRolloutEvidence sets the Evidence of the active rollouts of list, which is from read, and brings their Overridden
// up to date. sinceIndex, unless 0, also excludes the sites at which a later commit has hidden a staged key.
func (s *Service) AddRolloutEvidence(
	ctx context.Context, read *Read, list *apitypes.RolloutList, sinceIndex uint64,
) error {
	if len(list.Items) == 0 {
		return nil
	}
	defer read.paceScans().finishSlice()
	overlays, roster, err := read.listOverlays()
	if err = cmp.Or(err, s.checkHistory(read.view, sinceIndex)); err != nil {
		return err
	}
	for _, record := range overlays[system.OverlayRollout] {
		isListed := func(status apitypes.Rollout) bool { return status.ID == record.Rollout.GetID() }
		i := slices.IndexFunc(list.Items, isListed)
		if i < 0 || record.State != system.OverlayActive {
			continue
		}
		search := evidenceSearch{
			Read: read, store: s.store, record: record, roster: roster, overrides: overlays[system.OverlayOverride],
			sinceIndex: min(cmp.Or(sinceIndex, read.Index), read.Index),
		}
		if err := read.Guard(func() error { return search.completeStatus(ctx, &list.Items[i]) }); err != nil {
			return err
		}
	}
	return read.Err()
}

// evidenceSearch is for the active rollout of record.
type evidenceSearch struct {
	*Read
	store      *store.Store
	record     *system.Overlay
	roster     *rollout.Roster
	overrides  rollout.Overlays
	sinceIndex uint64
}

// siteGroup is sites that have had equal states under the rollout's prefix since sinceIndex.
type siteGroup struct {
	sites []string
	// overrides select them, and overlap that prefix. hasChanged is set if one of those, or a site's labels, may have
	// changed since sinceIndex.
	overrides  rollout.Overlays
	hasChanged bool
}

func (e *evidenceSearch) completeStatus(ctx context.Context, status *apitypes.Rollout) error {
	evidence := &apitypes.RolloutEvidence{}
	status.Evidence, status.Overridden = evidence, e.roster.FindOverriddenRollout(e.view, e.record, e.overrides)
	if status.Overridden != nil {
		status.Overridden.Keys = slices.DeleteFunc(status.Overridden.Keys, e.isUnreadable)
	}
	isChanged := rollout.MatchChangedValues(e.view, e.record.ID)
	var storingSites []string
	for _, site := range status.Sites {
		if e.roster.StoresChange(site, isChanged) {
			storingSites = append(storingSites, site)
		} else {
			evidence.OutOfScopeSites = append(evidence.OutOfScopeSites, site)
		}
	}
	temporaryKeys := e.listTemporaryKeys()
	pastKey, err := e.findHidingChange(ctx, overlay.Site{})
	if pastKey != nil && len(temporaryKeys) == 0 {
		temporaryKeys = [][]byte{pastKey}
	}
	for _, key := range temporaryKeys[:min(len(temporaryKeys), maxEvidenceKeyCount)] {
		if !e.isUnreadable(string(key)) {
			evidence.TemporaryKeys = append(evidence.TemporaryKeys, strings.ToValidUTF8(string(key), "\uFFFD"))
		}
	}
	if err != nil || pastKey != nil {
		return err
	}
	for _, group := range e.groupSites(storingSites) {
		if isServed, err := e.isServedBy(ctx, group, temporaryKeys); err != nil {
			return err
		} else if isServed {
			evidence.Sites = append(evidence.Sites, group.sites...)
		}
	}
	slices.Sort(evidence.Sites)
	return nil
}

func (e *evidenceSearch) isUnreadable(key string) bool { return e.caller.checkKey([]byte(key)) != nil }

func (e *evidenceSearch) groupSites(sites []string) map[string]*siteGroup {
	own := map[string]*siteGroup{}
	for _, site := range sites {
		own[site] = &siteGroup{hasChanged: e.roster.GetChangeIndex(site) > e.sinceIndex}
	}
	for _, override := range e.overrides {
		hasChanged := override.ModIndex > e.sinceIndex
		if override.HasEnded() && !hasChanged || !override.GetKeys().Overlaps(e.record.GetKeys()) {
			continue
		}
		for _, site := range e.roster.ListSites(override.Selectors...) {
			if group := own[site]; group != nil {
				group.overrides, group.hasChanged = append(group.overrides, override), group.hasChanged || hasChanged
			}
		}
	}
	groups := map[string]*siteGroup{}
	for site, group := range own {
		var key []byte
		if e.roster.GetChangeIndex(site) > e.sinceIndex { // Its earlier labels are not stored.
			key = []byte(site)
		}
		for _, override := range group.overrides {
			key = fmt.Append(key, "/", override.ID)
		}
		merged := cmp.Or(groups[string(key)], group)
		groups[string(key)], merged.sites = merged, append(merged.sites, site)
	}
	return groups
}

func (e *evidenceSearch) isServedBy(ctx context.Context, group *siteGroup, temporaryKeys [][]byte) (bool, error) {
	site := overlay.Site{Name: group.sites[0]}
	stack, err := e.view.LoadStack(site)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return false, err
	}
	isHidden := func(key []byte) bool {
		resolved := overlay.State{View: e.view, Stack: stack}.Resolve(key)
		if !resolved.Found {
			return e.hidesStagedValue(key, nil)
		}
		return e.hidesStagedValue(key, new(resolved.Record.BuildItem(resolved.Record.Value.Decode())))
	}
	if slices.ContainsFunc(temporaryKeys, isHidden) {
		return false, nil
	}
	for _, override := range group.overrides {
		if override.HasEnded() {
			continue
		}
		for key := range rollout.ScanCommonKeys(e.view, override, e.record) {
			if isHidden(key) {
				return false, nil
			}
		}
	}
	if !group.hasChanged {
		return true, nil
	}
	hiddenKey, err := e.findHidingChange(ctx, site)
	return hiddenKey == nil, err
}

// hidesStagedValue reports whether a site that serves the item served for key, or nothing if that is nil, differs
// from the rollout in a changed value. Where the rollout drops a key, a temporary value is what the finished version
// has too.
func (e *evidenceSearch) hidesStagedValue(key []byte, served *kv.Item) bool {
	entry, isStaged := e.view.GetItem(kv.System, e.record.ID.BuildEntryKey(key))
	if !isStaged {
		return false
	}
	staged := system.DecodeOverlayEntry(&entry)
	if rollout.IsDropped(&staged) {
		return served != nil && !versions.IsTemporary(served)
	}
	return (served == nil || !bytes.Equal(served.Value, staged.Value)) && rollout.ChangesValue(e.view, key, &staged)
}

// listTemporaryKeys returns the staged keys that a temporary value of the base hides.
func (e *evidenceSearch) listTemporaryKeys() (keys [][]byte) {
	addIfHiding := func(key []byte) {
		item, found := e.view.GetItem(kv.User, key)
		if found && versions.IsTemporary(&item) && e.hidesStagedValue(key, &item) {
			keys = append(keys, bytes.Clone(key))
		}
	}
	if rollout.EstimateEntryCount(e.record) <= maxLookupCount {
		for entry := range e.view.ScanRecords(kv.System, e.record.ID.BuildEntryRange(kv.Range{})) {
			addIfHiding(entry.Key[system.OverlayEntryPrefixSize:])
		}
		return keys
	}
	for record := range e.view.ScanRecords(kv.User, e.record.GetKeys()) {
		if versions.IsTemporary(new(record.BuildItem(nil))) {
			addIfHiding(record.Key)
		}
	}
	return keys
}

// findHidingChange returns a staged key that a commit after sinceIndex has hidden at site, or nil. Of the changes of
// the base, only the put of a temporary value does that.
func (e *evidenceSearch) findHidingChange(ctx context.Context, site overlay.Site) (hiddenKey []byte, err error) {
	if e.sinceIndex == e.Index {
		return nil, nil
	}
	watcher, err := e.store.Watch(
		store.WatchOptions{Range: e.record.GetKeys(), FromIndex: e.sinceIndex + 1, ToIndex: e.Index, Site: site})
	if err != nil {
		return nil, convertStoreError(err, e.sinceIndex)
	}
	defer watcher.Close()
	var valueErr error
	visit := func(op *kv.Op, parts watch.ValueParts) bool {
		e.pacer.Step(len(op.Value))
		var served *kv.Item
		if op.Kind == kv.Put {
			served = new(versions.BuildItem(op))
		}
		if site.IsBase() && (served == nil || !versions.IsTemporary(served)) || op.Kind == kv.DeleteRange {
			return true
		}
		if served != nil && len(parts) > 0 {
			served.Value = nil
			valueErr = parts.VisitValue(op.Value, func(part []byte) bool {
				served.Value = append(served.Value, part...)
				return true
			})
		}
		if e.hidesStagedValue(op.Key, served) {
			hiddenKey = bytes.Clone(op.Key)
		}
		return hiddenKey == nil && valueErr == nil
	}
	for progressIndex := uint64(0); err == nil && hiddenKey == nil && progressIndex < e.Index; {
		var events []watch.Event
		events, progressIndex, err = watcher.Next(ctx)
		for i := 0; err == nil && i < len(events); i++ {
			err = cmp.Or(events[i].VisitOps(ctx, visit), valueErr)
		}
	}
	if err != nil {
		return nil, convertStoreError(err, e.sinceIndex)
	}
	return hiddenKey, nil
}
