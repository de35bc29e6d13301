package rollout

import (
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// Overlays is a list of immutable records.
type Overlays []*system.Overlay

// Catalog is the records of one state. It is immutable, apart from filters, which only Match uses.
type Catalog struct {
	// live holds the overlays that have not ended, and rollouts those of them that are no override.
	live, rollouts Overlays
	// ended is newest first.
	ended Overlays
	// prefixes covers the user keys of live, so that a write elsewhere costs one search.
	prefixes *writeset.Set
	byKey    map[string]*system.Overlay
	// filters has an element for each of live. It is nil until Match has built it.
	filters []keyFilter
}

// LoadCatalog reads every record of state. It decodes only those that differ from previous, which may be nil.
func LoadCatalog(state kv.Reader, previous *Catalog) (*Catalog, error) {
	c := &Catalog{byKey: map[string]*system.Overlay{}}
	var prefixOps []kv.Op
	for item := range state.Scan(kv.System, system.Overlays.Range()) {
		var overlay *system.Overlay
		if previous != nil {
			overlay = previous.byKey[string(item.Key)]
		}
		if overlay == nil || overlay.ModIndex != item.ModIndex { // Every put of a record takes an index.
			decoded, err := system.Overlays.Decode(item)
			if err != nil {
				return nil, err
			}
			overlay, decoded.CreateIndex, decoded.ModIndex = &decoded, item.CreateIndex, item.ModIndex
		}
		if c.byKey[string(item.Key)] = overlay; overlay.HasEnded() {
			c.ended = append(c.ended, overlay)
			continue
		}
		c.live, prefixOps = append(c.live, overlay), append(prefixOps, kv.DeletePrefix(kv.User, overlay.Prefix))
	}
	sortNewestFirst(c.ended)
	c.rollouts, c.prefixes = c.live.selectKind(system.OverlayRollout), writeset.New(prefixOps)
	c.inheritFilters(previous)
	return c, nil
}

// IsEmpty reports whether there is no record.
func (c *Catalog) IsEmpty() bool { return len(c.byKey) == 0 }

func (overlays Overlays) selectKind(kind system.OverlayKind) Overlays {
	return overlays.selectIf(func(overlay *system.Overlay) bool { return overlay.Kind == kind })
}

func (overlays Overlays) selectIf(isSelected func(*system.Overlay) bool) (selected Overlays) {
	for _, overlay := range overlays {
		if isSelected(overlay) {
			selected = append(selected, overlay)
		}
	}
	return selected
}

// Match returns the overlays on which the decision of request can depend. branches holds the net effect of
// each list of its operations. state must be that of c. Calls must not be concurrent.
func (c *Catalog) Match(state kv.Reader, request *txn.Request, branches ...*writeset.Set) Overlays {
	if change := request.Overlay; change.NamesRollout() {
		return slices.Concat(c.rollouts, c.ended).selectIf(func(overlay *system.Overlay) bool {
			return isNamedBy(overlay, change)
		})
	}
	if len(c.live) == 0 {
		return nil
	}
	var changesRoster, changesMark, isUnderOverlay bool
	for _, writes := range branches {
		changesRoster = changesRoster || writes.Overlaps(kv.System, rosterKeys)
		changesMark = changesMark || writes.Overlaps(kv.System, markKeys)
		isUnderOverlay = isUnderOverlay || writes.Intersects(c.prefixes)
	}
	if !changesRoster && !changesMark && !isUnderOverlay {
		return nil
	}
	if !changesRoster && !changesMark && request.Overlay == nil && request.Publication == nil {
		if keys, areAllListed := listWrittenKeys(branches); areAllListed {
			return c.matchKeys(state, keys)
		}
	}
	return c.live.selectIf(func(overlay *system.Overlay) bool {
		if changesRoster && overlay.Kind == system.OverlayOverride {
			return true
		}
		return slices.ContainsFunc(branches, func(writes *writeset.Set) bool {
			return writes.Overlaps(kv.User, overlay.GetKeys()) ||
				overlay.Kind == system.OverlayRollout && changesOverlappingMark(writes, overlay)
		})
	})
}

var rosterKeys, markKeys = system.Sites.Range(), versions.Marks.Range()

func isNamedBy(overlay *system.Overlay, change *txn.OverlayChange) bool {
	return overlay.Rollout != nil && overlay.Rollout.GetID() == change.RolloutID &&
		string(overlay.Prefix) == string(change.Prefix)
}

// changesOverlappingMark reports whether writes puts or deletes the mark of a prefix above, equal to or below that
// of overlay. Every publication puts its mark.
func changesOverlappingMark(writes *writeset.Set, overlay *system.Overlay) bool {
	for op := range writes.ScanPoints(kv.System, markKeys) {
		if kv.PrefixRange(op.Key[len(versions.Marks):]).Overlaps(overlay.GetKeys()) {
			return true
		}
	}
	return false
}

// Equal reports whether a decision that was made with overlays still holds with other. It ignores the renewal of
// a rollout, or a large write under its prefix would be evaluated again after each one.
func (overlays Overlays) Equal(other Overlays) bool {
	return slices.EqualFunc(overlays, other, func(a, b *system.Overlay) bool {
		isRenewal := a.Kind == system.OverlayRollout && a.State == b.State && len(a.Selectors) == len(b.Selectors)
		return a.ID == b.ID && (a.ModIndex == b.ModIndex || isRenewal)
	})
}

// ListReads returns a range deletion for each range of keys that a decision reads because of overlays.
// The entries of an override change only together with its record, which Equal covers.
func (overlays Overlays) ListReads() (ranges []kv.Op) {
	for _, overlay := range overlays.selectKind(system.OverlayRollout) {
		ranges = append(ranges, kv.DeletePrefix(kv.User, overlay.Prefix), overlay.ID.BuildEntriesDeletion(),
			kv.DeletePrefix(kv.System, versions.HiddenValues.FormatKey(overlay.Prefix)))
	}
	return ranges
}

// HasOverride reports whether one of overlays is an override.
func (overlays Overlays) HasOverride() bool {
	return slices.ContainsFunc(overlays, func(overlay *system.Overlay) bool {
		return overlay.Kind == system.OverlayOverride
	})
}

// StagesKey reports whether one of the rollouts among overlays has an entry for the user key.
func (overlays Overlays) StagesKey(state kv.Reader, key []byte) bool {
	holder, _ := overlays.selectKind(system.OverlayRollout).findEntry(state, key)
	return holder != nil
}

// HasEntry reports whether the overlay with id has an entry for one of the user keys.
func HasEntry(state kv.Reader, id system.OverlayID, keys kv.Range) bool {
	for range state.Scan(kv.System, id.BuildEntryRange(keys)) {
		return true
	}
	return false
}
