package ownership

import (
	"maps"
	"slices"
	"testing"
)

// tamperings each falsify one observation of an execution, or return false if it has none of that kind. index is that
// of its commit, or 0. They must not modify what r or executed share with the original record.
var tamperings = map[string]func(r *record, executed *execution, index uint64) bool{
	"a refusal without a reason": func(_ *record, executed *execution, index uint64) bool {
		executed.exitCode = exitRefused
		return index == 0 && executed.Kind == kindDelete
	},
	"a missing refusal": func(_ *record, executed *execution, _ uint64) bool {
		wasRefused := executed.exitCode == exitRefused
		executed.exitCode = 0
		return wasRefused && executed.Kind == kindPut
	},
	"a wrong count": func(_ *record, executed *execution, index uint64) bool {
		executed.Added++
		return index != 0 && executed.Kind == kindApply
	},
	"a wrong rollback target": func(_ *record, executed *execution, index uint64) bool {
		executed.RestoredIndex--
		return index != 0 && executed.Target == targetPrevious
	},
	"a lost version": func(_ *record, executed *execution, _ uint64) bool {
		if len(executed.histories) == 0 || len(executed.histories[0].Versions) == 0 {
			return false
		}
		executed.histories = slices.Clone(executed.histories)
		executed.histories[0].Versions = executed.histories[0].Versions[1:]
		return true
	},
	"a lost hidden value": func(r *record, executed *execution, index uint64) bool {
		return replaceStoredKey(r, executed, index, func(stored *storedKey) bool {
			isHidden := stored.Entry.Text != "" && stored.Temporary.Text != "" && !stored.Temporary.isShortLived()
			stored.Temporary = storedValue{}
			return isHidden
		})
	},
	"a moved deadline": func(r *record, executed *execution, index uint64) bool {
		return executed.Kind == kindRollback && replaceStoredKey(r, executed, index, func(stored *storedKey) bool {
			stored.Temporary.ExpiresAt++
			return stored.Temporary.Text != ""
		})
	},
}

// replaceStoredKey edits the first key at index that change accepts.
func replaceStoredKey(r *record, executed *execution, index uint64, change func(*storedKey) bool) bool {
	root := getRoot(executed.getSubject())
	keys := maps.Clone(r.commits[index].keys[root])
	for _, key := range listKeys("", keys) {
		if stored := keys[key]; change(&stored) {
			keys[key] = stored
			r.commits[index].keys = keysByRoot{root: keys}
			return true
		}
	}
	return false
}

// requireTamperingIsDetected checks that the comparison, which accepts original, rejects each falsified copy of it. It
// falsifies scripted commands, because no concurrent command can justify another response to them.
func requireTamperingIsDetected(t *testing.T, original *record) {
	for name, tamper := range tamperings {
		isTampered := slices.ContainsFunc(original.executions, func(executed *execution) bool {
			root := getRoot(executed.getSubject())
			if !isScriptRoot(root) {
				return false
			}
			copied, tampered := *executed, &record{slices.Clone(original.executions), slices.Clone(original.commits)}
			tampered.executions[slices.Index(original.executions, executed)] = &copied
			index := max(0, slices.IndexFunc(original.commits, func(c commit) bool { return c.execution == executed }))
			if index != 0 {
				tampered.commits[index].execution = &copied
			}
			if !tamper(tampered, &copied, uint64(index)) {
				return false
			}
			if newRootChecker(tampered, root, map[rule]int{}).checkRoot() == nil {
				t.Errorf("the comparison accepts %s in %s", name, executed.command)
			}
			return true
		})
		if !isTampered {
			t.Errorf("no scripted command can be falsified to have %s", name)
		}
	}
}
