package rollout

import (
	"bytes"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// ListUnstagedKeys returns copies of the user keys whose visible, hidden or removed values writes changes. It reports
// false unless the rollout with id stages none of them in state, and writes changes no rule, no entry of that
// rollout, and no range of keys.
//
// The completion of a rollout reads and changes only the keys that it stages. So such a write changes none of its
// operations or undo records, but only the record of its version.
func ListUnstagedKeys(state kv.Reader, id system.OverlayID, writes *writeset.Set) (keys [][]byte, areUnstaged bool) {
	if policy.IsChangedBy(writes) || writes.Overlaps(kv.System, id.BuildEntryRange(kv.Range{})) {
		return nil, false
	}
	for _, table := range [...]struct {
		space kv.Space
		keys  kv.Range
	}{
		{kv.User, kv.Range{}},
		{kv.System, versions.HiddenValues.GetRange(nil)}, {kv.System, versions.RemovedValues.GetRange(nil)},
	} {
		if len(writes.ListDeletedRanges(table.space, table.keys)) > 0 {
			return nil, false
		}
		for op := range writes.ScanPoints(table.space, table.keys) {
			key := op.Key[len(table.keys.Start):]
			if _, isStaged := state.GetItem(kv.System, id.BuildEntryKey(key)); isStaged {
				return nil, false
			}
			keys = append(keys, bytes.Clone(key))
		}
	}
	return keys, true
}
