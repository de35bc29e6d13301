package service

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/watch"
)

const (
	// maxIndexedOverrideKeyCount is the size up to which an overrideIndex copies the keys of an override. A larger one
	// is searched in the store, once for each batch of changed keys.
	maxIndexedOverrideKeyCount = 16
	// maxChangedBatchSize bounds the bytes of such a batch, in which each range counts changedRangeOverhead more.
	maxChangedBatchSize, changedRangeOverhead = 4 << 20, 48
	// entriesPerSeek is the number of entries whose iteration costs about as much as a new Scan.
	entriesPerSeek = 32
	// overrideSearchTimeout keeps a page of many large commits from failing for the sake of its annotations.
	overrideSearchTimeout = 10 * time.Second
)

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
	// batch has the changes for which searchLargeOverrides has yet to run.
	batch     []kv.Range
	batchSize int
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
	if len(h.large) == 0 {
		return
	}
	h.batch = append(h.batch, kv.Range{Start: bytes.Clone(changed.Start), End: bytes.Clone(changed.End)})
	if h.batchSize += len(changed.Start) + len(changed.End) + changedRangeOverhead; h.batchSize >= maxChangedBatchSize {
		h.searchLargeOverrides()
	}
}

// searchLargeOverrides empties the batch.
func (h *hidingSearch) searchLargeOverrides() {
	changed := mergeRanges(h.batch)
	for _, override := range h.large {
		if h.isHiding[override.ID] {
			continue
		}
		if key, isFound := findFirstEntry(h.state, override, changed); isFound {
			h.addHiding(key, override)
		}
	}
	h.batch, h.batchSize = h.batch[:0], 0
}

func endsAfter(keys kv.Range, key []byte) bool {
	return len(keys.End) == 0 || bytes.Compare(keys.End, key) > 0
}

// mergeRanges returns the keys of ranges as sorted, disjoint ranges. It overwrites its argument.
func mergeRanges(ranges []kv.Range) []kv.Range {
	slices.SortFunc(ranges, func(a, b kv.Range) int { return bytes.Compare(a.Start, b.Start) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last < 0 || !endsAfter(merged[last], next.Start) {
			merged = append(merged, next)
		} else if len(merged[last].End) > 0 && endsAfter(next, merged[last].End) {
			merged[last].End = next.End
		}
	}
	return merged
}

// findFirstEntry returns the first key of override in changed, a result of mergeRanges. Each side skips to the next
// key of the other, so the cost follows the smaller side, and is one Scan if the two do not interleave.
func findFirstEntry(state kv.Reader, override *system.Overlay, changed []kv.Range) (_ string, isFound bool) {
	for needsSeek := true; needsSeek && len(changed) > 0; {
		span, entryCount := kv.Range{Start: changed[0].Start, End: changed[len(changed)-1].End}, 0
		if needsSeek = false; !override.GetKeys().Overlaps(span) {
			break
		}
		for entry := range state.Scan(kv.System, override.ID.BuildEntryRange(span)) {
			key := entry.Key[system.OverlayEntryPrefixSize:]
			// The key is in span, so the last range ends after it.
			changed = changed[sort.Search(len(changed), func(i int) bool { return endsAfter(changed[i], key) }):]
			if changed[0].Contains(key) {
				return string(key), true
			} else if entryCount++; entryCount == entriesPerSeek {
				needsSeek = true
				break
			}
		}
	}
	return "", false
}

// AddHistoryOverrides sets the Overridden of entries, which are a result of ListHistory for read and prefix. A site
// that has the index of such an entry still does not serve all of it. It leaves the entries that it has not reached
// within overrideSearchTimeout unchanged.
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
	searchCtx, cancel := context.WithTimeout(ctx, overrideSearchTimeout)
	defer cancel()
	return read.Guard(func() error {
		index := newOverrideIndex(read.view, overrides, keys)
		for i := 0; i < len(entries) && searchCtx.Err() == nil; i++ {
			search := hidingSearch{overrideIndex: index, isHiding: map[system.OverlayID]bool{}}
			err := s.visitChangedKeys(searchCtx, &entries[i], keys, search.addChangedKeys)
			if isOwnTimeout := searchCtx.Err() != nil && ctx.Err() == nil; err != nil && !isOwnTimeout {
				return err
			}
			search.searchLargeOverrides()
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
