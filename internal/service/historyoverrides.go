package service

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sort"

	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/watch"
)

// maxIndexedOverrideKeyCount is the size up to which an overrideIndex copies the keys of an override. A larger one is
// searched in the store, for each changed key under its prefix.
const maxIndexedOverrideKeyCount = 16

// overrideIndex finds the overrides of a key. Each of 900 sites may have a small override under one prefix, so asking
// every override about each key of a large transaction would take minutes.
type overrideIndex struct {
	state kv.Reader
	// byKey has the small overrides, and sortedKeys its keys.
	byKey      map[string]rollout.Overlays
	sortedKeys []string
	large      rollout.Overlays
}

func newOverrideIndex(state kv.Reader, overrides rollout.Overlays, keys kv.Range) *overrideIndex {
	index := &overrideIndex{state: state, byKey: map[string]rollout.Overlays{}}
	for _, override := range overrides {
		if override.Override.KeyCount > maxIndexedOverrideKeyCount {
			index.large = append(index.large, override)
			continue
		}
		for entry := range state.Scan(kv.System, override.ID.BuildEntryRange(keys)) {
			key := string(entry.Key[system.OverlayEntryPrefixSize:])
			index.byKey[key] = append(index.byKey[key], override)
		}
	}
	index.sortedKeys = slices.Sorted(maps.Keys(index.byKey))
	return index
}

// hidingSearch collects the overrides that have a key of one commit.
type hidingSearch struct {
	*overrideIndex
	isHiding map[system.OverlayID]bool
	keys     []string
}

func (h *hidingSearch) addHiding(key string, overrides ...*system.Overlay) {
	for _, override := range overrides {
		h.isHiding[override.ID] = true
	}
	if len(h.keys) < maxEvidenceKeyCount && !slices.Contains(h.keys, key) {
		h.keys = append(h.keys, key)
	}
}

func (h *hidingSearch) addChangedKeys(changed kv.Range) {
	for _, key := range h.sortedKeys[sort.SearchStrings(h.sortedKeys, string(changed.Start)):] {
		if !changed.Contains([]byte(key)) {
			break
		}
		h.addHiding(key, h.byKey[key]...)
	}
	for _, override := range h.large {
		if h.isHiding[override.ID] || !override.GetKeys().Overlaps(changed) {
			continue
		}
		for entry := range h.state.Scan(kv.System, override.ID.BuildEntryRange(changed)) {
			h.addHiding(string(entry.Key[system.OverlayEntryPrefixSize:]), override)
			break
		}
	}
}

// AddHistoryOverrides sets the Overridden of entries, which are a result of ListHistory for read and prefix. A site
// that has the index of such an entry still does not serve all of it.
func (s *Service) AddHistoryOverrides(
	ctx context.Context, read *Read, prefix []byte, entries []apitypes.HistoryEntry,
) error {
	keys := kv.PrefixRange(prefix)
	if len(entries) == 0 || !read.DependsOnSite(keys) {
		return nil
	}
	overlays, roster, err := read.listOverlays()
	overrides := slices.DeleteFunc(overlays[system.OverlayOverride], func(override *system.Overlay) bool {
		return override.HasEnded() || !override.GetKeys().Overlaps(keys)
	})
	if err != nil || len(overrides) == 0 {
		return err
	}
	return read.Guard(func() error {
		index := newOverrideIndex(read.view, overrides, keys)
		for i := range entries {
			search := hidingSearch{overrideIndex: index, isHiding: map[system.OverlayID]bool{}}
			if err := s.visitChangedKeys(ctx, &entries[i], keys, search.addChangedKeys); err != nil {
				return err
			}
			hiding := system.Hiding{OverrideIDs: slices.Sorted(maps.Keys(search.isHiding)), Keys: search.keys}
			entries[i].Overridden = roster.ResolveHiding(&hiding, overrides)
		}
		return read.Err()
	})
}

// visitChangedKeys passes each key and deleted range of entry. For a commit that has left the log, those are only
// the ones that entry lists.
func (s *Service) visitChangedKeys(
	ctx context.Context, entry *apitypes.HistoryEntry, keys kv.Range, visit func(kv.Range),
) error {
	for i, key := range entry.Keys {
		if entry.KeyOps == nil || entry.KeyOps[i] != opNames[kv.DeleteRange] {
			visit(kv.KeyRange([]byte(key)))
		}
	}
	if entry.KeyOps == nil || entry.PutCount+entry.DeleteCount == len(entry.Keys) && entry.DeleteRangeCount == 0 {
		return nil
	}
	watcher, err := s.store.Watch(store.WatchOptions{Range: keys, FromIndex: entry.Index, ToIndex: entry.Index})
	if err == nil {
		defer watcher.Close()
	}
	for progressIndex := uint64(0); err == nil && progressIndex < entry.Index; {
		var events []watch.Event
		if events, progressIndex, err = watcher.Next(ctx); err == nil && len(events) > 0 {
			err = events[0].VisitOps(ctx, func(op *kv.Op, _ watch.ValueParts) bool {
				visit(op.Range())
				return ctx.Err() == nil
			})
		}
	}
	if err != nil && !errors.Is(err, store.ErrCompacted) {
		return convertStoreError(err, entry.Index)
	}
	return ctx.Err()
}
