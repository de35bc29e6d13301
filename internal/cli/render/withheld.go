package render

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidwall/btree"
)

// keyGroup holds the stored values of keys that must reach the proxy together.
type keyGroup = btree.Map[string, storedValue]

// withheldGroup is a keyGroup that the proxy does not get yet.
type withheldGroup struct {
	*keyGroup
	// sequence orders the groups by their last transaction.
	sequence uint64
}

// withheldSet holds groups that share no key. No operation on a transaction takes time for an unrelated group, since a
// feed can leave thousands of them.
type withheldSet struct {
	groups map[uint64]withheldGroup
	// groupIDs has the ID of the group of each withheld key.
	groupIDs     btree.Map[string, uint64]
	lastSequence uint64
	// indexes hold every withheld key, and some that have been released since.
	indexes []*keyIndex
}

// clone takes time only for the number of groups, because the trees are copied on write.
func (w *withheldSet) clone() withheldSet {
	cloned := *w
	cloned.groupIDs, cloned.groups = *w.groupIDs.Copy(), make(map[uint64]withheldGroup, len(w.groups))
	for id, group := range w.groups {
		cloned.groups[id] = withheldGroup{group.Copy(), group.sequence}
	}
	return cloned
}

func (w *withheldSet) getValue(key string) (_ storedValue, isWithheld bool) {
	if id, found := w.groupIDs.Get(key); found {
		return w.groups[id].Get(key)
	}
	return storedValue{}, false
}

// listGroups returns the groups in the order of their last transactions.
func (w *withheldSet) listGroups() []withheldGroup {
	return slices.SortedFunc(maps.Values(w.groups), func(a, b withheldGroup) int {
		return cmp.Compare(a.sequence, b.sequence)
	})
}

// findGroupIDs returns the IDs of the groups that hold one of keys.
func (w *withheldSet) findGroupIDs(keys []string) (ids []uint64) {
	for _, key := range keys {
		if id, found := w.groupIDs.Get(key); found {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// addGroup merges unit and the groups with mergedIDs, which include all that share a key with it. The largest of those
// takes the others, so that a small transaction costs little beside a large group.
func (w *withheldSet) addGroup(unit *keyGroup, mergedIDs []uint64) {
	w.lastSequence++
	targetID, target := w.lastSequence, &keyGroup{}
	for _, id := range mergedIDs {
		if w.groups[id].Len() > target.Len() {
			targetID, target = id, w.groups[id].keyGroup
		}
	}
	addKey := func(key string, stored storedValue) bool {
		target.Set(key, stored)
		w.groupIDs.Set(key, targetID)
		return true
	}
	for _, id := range mergedIDs {
		if id != targetID {
			w.groups[id].Scan(addKey)
			delete(w.groups, id)
		}
	}
	unit.Scan(addKey)
	if w.groups == nil {
		w.groups = map[uint64]withheldGroup{}
	}
	w.groups[targetID] = withheldGroup{target, w.lastSequence}
}

// moveGroup removes the group with id, and adds to unit the keys of it that unit lacks.
func (w *withheldSet) moveGroup(id uint64, unit *keyGroup) {
	w.groups[id].Scan(func(key string, stored storedValue) bool {
		if _, isReplaced := unit.Get(key); !isReplaced {
			unit.Set(key, stored)
		}
		w.groupIDs.Delete(key)
		return true
	})
	delete(w.groups, id)
}

// removeKey takes key out of its group, if it has one.
func (w *withheldSet) removeKey(key string) {
	if id, found := w.groupIDs.Delete(key); found {
		w.groups[id].Delete(key)
	}
}
