package follower

import (
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// A scoped follower resolves its site's state itself, as a replica does. So an abort costs its link one record too.
// It gets the entries whose user keys are in its scope, and the part of an overlay's record that a reader needs.
//
// The key of an entry starts with the overlay's ID, so the entries within a scope are no fixed list of ranges.
// filter.keys therefore has the range of all entries, and the functions here narrow that.

var allEntryKeys = system.GetAllOverlayEntryKeys()

// allowsKey reports whether the item of key may be sent, whatever its value.
func (f *filter) allowsKey(space kv.Space, key []byte) bool {
	if space == kv.System && allEntryKeys.Contains(key) {
		_, userKey, isEntry := system.ParseOverlayEntryKey(key)
		return isEntry && f.scope.ContainsKey(userKey)
	}
	return f.keys[space].AllowsKey(key)
}

// filterOverlay returns the value to send for an overlay's record. Its Prefix never changes, so a later put of the
// same record gets the same answer.
func (f *filter) filterOverlay(key, value []byte) (filtered []byte, isSent bool) {
	record, err := system.Overlays.Decode(kv.Item{Key: key, Value: value})
	if err != nil || !slices.ContainsFunc(f.keys[kv.User], record.GetKeys().Overlaps) {
		return nil, false
	}
	return record.EncodeForReaders(), true
}

// clipEntryRange returns ranges that have the same sent entries as deleted, and no bound with a user key outside the
// scope. deleted lies within allEntryKeys.
func (f *filter) clipEntryRange(deleted kv.Range) (clipped []kv.Range) {
	whole := deleted // It narrows to the overlays that deleted covers entirely.
	for i, bound := range [][]byte{deleted.Start, deleted.End} {
		id, userKey, isEntry := system.ParseOverlayEntryKey(bound)
		if !isEntry || len(userKey) == 0 {
			continue
		} else if own := id.BuildEntryRange(kv.Range{}); i == 0 {
			whole.Start = own.End
		} else {
			whole.End = own.Start
		}
		for _, userKeys := range f.keys[kv.User] {
			if sent := id.BuildEntryRange(userKeys); sent.Overlaps(deleted) {
				clipped = append(clipped, sent.Intersect(deleted))
			}
		}
	}
	if whole.EndsAfter(whole.Start) {
		clipped = append(clipped, whole)
	}
	return clipped
}
