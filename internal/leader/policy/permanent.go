package policy

import (
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// DropExpiringOverwrites returns ops without the puts that would give an expiry to
// a key that is permanent in state.
func DropExpiringOverwrites(state kv.Reader, ops []kv.Op) []kv.Op {
	return slices.DeleteFunc(slices.Clone(ops), func(op kv.Op) bool {
		if op.ExpiresAt == 0 {
			return false
		}
		item, found := state.GetItem(op.Space, op.Key)
		return found && item.ExpiresAt == 0
	})
}
