package policy

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/leader/policy/schema"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// The leader keeps the rules on its write loop, and any team can add records. So after the first Load it decodes only
// the guards that a transaction puts, and never a freeze. If a change of one record made it decode all, enough records
// would stall every leader, and no write could remove them.

// recordTable is one of the tables that rules are made of. A record's key is the start of keys, and then its prefix.
type recordTable struct {
	keys kv.Range
	// setRecord gives rule the record, which is nil if there is none.
	setRecord func(loader *ruleLoader, rule *Rule, record *kv.Item) (isChanged bool, err error)
}

var recordTables = []recordTable{
	{system.Guards.Range(), (*ruleLoader).setGuard},
	{system.Freezes.Range(), func(_ *ruleLoader, rule *Rule, record *kv.Item) (bool, error) {
		return replaceValue(&rule.freezeSize, measureRecord(record)), nil
	}},
	{versions.Marks.Range(), func(_ *ruleLoader, rule *Rule, record *kv.Item) (bool, error) {
		return replaceValue(&rule.IsVersioned, record != nil), nil
	}},
	{versions.Unmarks.Range(), func(_ *ruleLoader, rule *Rule, record *kv.Item) (bool, error) {
		return replaceValue(&rule.wasUnmarked, record != nil), nil
	}},
}

func replaceValue[T comparable](target *T, value T) (isChanged bool) {
	isChanged, *target = *target != value, value
	return isChanged
}

func measureRecord(record *kv.Item) int {
	if record == nil {
		return 0
	}
	return len(record.Key) + len(record.Value)
}

// IsChangedBy reports whether writes can change the result of Load.
func IsChangedBy(writes *writeset.Set) bool {
	return slices.ContainsFunc(recordTables, func(t recordTable) bool { return writes.Overlaps(kv.System, t.keys) })
}

// Load reads every rule from state, in key order.
func Load(state kv.Reader) (Rules, error) {
	return loadRules(state, func([]byte) bool { return true })
}

// LoadMatching returns what Match returns for the result of Load, and decodes no other guard.
func LoadMatching(state kv.Reader, writes *writeset.Set) (Rules, error) {
	rules, err := loadRules(state, func(prefix []byte) bool { return isAffected(writes, kv.PrefixRange(prefix)) })
	return rules.Match(writes), err
}

func loadRules(state kv.Reader, isSelected func(prefix []byte) bool) (Rules, error) {
	var loader ruleLoader
	for _, table := range recordTables {
		err := loader.mergeRecords(table, func(yield func([]byte, *kv.Item) bool) {
			var record kv.Item
			for record = range state.Scan(kv.System, table.keys) {
				if prefix := record.Key[len(table.keys.Start):]; isSelected(prefix) && !yield(prefix, &record) {
					return
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return loader.rules, nil
}

// FollowWrites returns the result of Load for state, given that for the state before writes. It changes neither rules
// nor any Rule, since evaluations share them. The guards keep their compiled schemas and their counted keys.
func (rules Rules) FollowWrites(state kv.Reader, writes *writeset.Set) (Rules, error) {
	loader := ruleLoader{rules: rules}
	for _, table := range recordTables {
		if len(writes.ListDeletedRanges(kv.System, table.keys)) > 0 { // No client can send one.
			return Load(state)
		}
		err := loader.mergeRecords(table, func(yield func([]byte, *kv.Item) bool) {
			for op := range writes.ScanPoints(kv.System, table.keys) {
				var record *kv.Item
				if stored, found := state.GetItem(kv.System, op.Key); found {
					record = &stored
				}
				if !yield(op.Key[len(table.keys.Start):], record) {
					return
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return loader.rules, nil
}

// ruleLoader derives one sorted list of rules from another.
type ruleLoader struct {
	rules Rules
	// schemas holds those of the guards by their text. It is nil until a guard with a schema is set.
	schemas map[string]*schema.Schema
}

// findPrefix returns the index of the rule of prefix in sorted rules, or where it would be.
func (rules Rules) findPrefix(prefix []byte) (index int, found bool) {
	return slices.BinarySearchFunc(rules, prefix, func(rule *Rule, prefix []byte) int {
		return bytes.Compare(rule.Keys.Start, prefix)
	})
}

// mergeRecords applies records, which are in the order of their prefixes. It copies the list only if a rule changes.
func (l *ruleLoader) mergeRecords(table recordTable, records iter.Seq2[[]byte, *kv.Item]) error {
	var merged Rules
	rest := l.rules
	for prefix, record := range records {
		index, found := rest.findPrefix(prefix)
		var rule *Rule
		nextIndex := index
		if found {
			rule, nextIndex = new(*rest[index]), index+1
		} else {
			rule = &Rule{Keys: kv.PrefixRange(bytes.Clone(prefix))}
		}
		if isChanged, err := table.setRecord(l, rule, record); err != nil {
			return err
		} else if !isChanged {
			continue
		}
		if merged == nil {
			merged = make(Rules, 0, len(rest)+1)
		}
		merged, rest = append(merged, rest[:index]...), rest[nextIndex:]
		if rule.guard != nil || rule.isFrozen() || rule.IsVersioned || rule.wasUnmarked {
			merged = append(merged, rule)
		}
	}
	if merged != nil {
		merged = append(merged, rest...)
		l.rules = merged
	}
	return nil
}

func (l *ruleLoader) setGuard(rule *Rule, record *kv.Item) (isChanged bool, err error) {
	previous := rule.guard
	if rule.guard, rule.guardSize = nil, measureRecord(record); record == nil {
		return previous != nil, nil
	}
	decoded, err := system.Guards.Decode(*record)
	if err != nil {
		return false, err
	}
	rule.guard = newCompiledGuard(decoded, record.ModIndex)
	if previous != nil {
		rule.guard.countedKeys = previous.countedKeys
	}
	if decoded.Schema != "" {
		l.shareSchema(rule.guard)
	}
	return true, nil
}

// shareSchema lets the guards with one text of a schema compile it once.
func (l *ruleLoader) shareSchema(guard *compiledGuard) {
	if l.schemas == nil {
		l.schemas = map[string]*schema.Schema{}
		for _, rule := range l.rules {
			if rule.guard != nil && rule.guard.schema != nil {
				l.schemas[rule.guard.Schema] = rule.guard.schema
			}
		}
	}
	guard.schema = cmp.Or(l.schemas[guard.Schema], guard.schema)
	l.schemas[guard.Schema] = guard.schema
}
