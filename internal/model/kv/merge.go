package kv

import (
	"bytes"
	"iter"
)

// Merge yields base with changes applied. Both must be in ascending key order.
// For each changed key, apply receives the item in base, if found, and returns
// the resulting item, or false if the key is absent afterwards.
func Merge[Change any](base iter.Seq[Item], changes iter.Seq2[[]byte, Change],
	apply func(change Change, item Item, found bool) (Item, bool),
) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		nextChange, stop := iter.Pull2(changes)
		defer stop()
		key, change, hasChange := nextChange()
		yieldChange := func(item Item, found bool) bool {
			item, found = apply(change, item, found)
			key, change, hasChange = nextChange()
			return !found || yield(item)
		}
		for item := range base {
			for hasChange && bytes.Compare(key, item.Key) < 0 {
				if !yieldChange(Item{}, false) {
					return
				}
			}
			isChanged := hasChange && bytes.Equal(key, item.Key)
			if isChanged && !yieldChange(item, true) || !isChanged && !yield(item) {
				return
			}
		}
		for hasChange {
			if !yieldChange(Item{}, false) {
				return
			}
		}
	}
}
