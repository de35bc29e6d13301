package overlay

import (
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// IsDroppedByRollout reports whether a rollout, whoever sees it, deletes the entry that the base has for key.
// view must be the state of c.
func (c *Catalog) IsDroppedByRollout(view View, key []byte) bool {
	if c.IsEmpty() {
		return false
	}
	return slices.ContainsFunc(c.live.findLayers(key), func(candidate *layer) bool {
		entry, hasEntry := view.GetRecord(kv.System, slices.Concat(candidate.entryPrefix, key))
		if !candidate.isRollout || !hasEntry || convertEntry(&entry) {
			return false
		}
		base, found := view.GetRecord(kv.User, key)
		return found && !isTemporary(&base)
	})
}

// IsUnderRollout reports whether key has the prefix of a rollout in progress, whoever sees that.
func (c *Catalog) IsUnderRollout(key []byte) bool {
	isRollout := func(candidate *layer) bool { return candidate.isRollout }
	return !c.IsEmpty() && slices.ContainsFunc(c.live.findLayers(key), isRollout)
}
