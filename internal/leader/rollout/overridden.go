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
	var sites, keys []string
	for _, overlay := range in.Overlays.selectKind(system.OverlayOverride) {
		var overlayKeys []string
		for key := range scanWrittenEntries(in.State, overlay, writes) {
			if isWritten == nil || isWritten(key) {
				overlayKeys = append(overlayKeys, strings.ToValidUTF8(string(key), "\uFFFD"))
			}
			if len(overlayKeys) == maxOverriddenKeyCount {
				break
			}
		}
		if len(overlayKeys) == 0 {
			continue
		}
		if overlaySites := in.Roster.ListSites(overlay.Selectors...); len(overlaySites) > 0 {
			sites, keys = append(sites, overlaySites...), append(keys, overlayKeys...)
		}
	}
	if len(sites) == 0 {
		return nil
	}
	slices.Sort(sites)
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return &txn.Overridden{Sites: slices.Compact(sites), Keys: keys[:min(len(keys), maxOverriddenKeyCount)]}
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
