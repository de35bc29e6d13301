package policy

import (
	"bytes"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
)

// MaxMarkDepth bounds the marked prefixes of one key. Each keeps its own copy of a replaced value.
const MaxMarkDepth = 8

// BuildVersionOps returns the operations that record t for each prefix of rules that is or was marked. rules must be
// the result of Match for it. commit has the fields that all its versions share. deletesPrefix is as in BuildHidingOps.
// checkChange, unless nil, gets each change once for each rule set around its key. isOwnKey marks the innermost one.
func (rules Rules) BuildVersionOps(
	t *versions.Transaction, commit versions.Version, deletesPrefix func(kv.Range) bool,
	checkChange func(change *versions.KeyChange, isOwnKey bool) error,
) (ops []kv.Op, err error) {
	for _, rule := range rules {
		prefix := rule.Keys.Start
		switch {
		case rule.IsVersioned:
			var version versions.Version
			if rule.publication != nil {
				version = rule.publication.labels[string(prefix)]
			}
			version.Author, version.Message, version.Override = commit.Author, commit.Message, commit.Override
			version.Time, version.UndoID = t.Time.GetWallTime(), commit.UndoID
			version.IsDeletion = deletesPrefix(rule.Keys)
			isOwnKey := rules.matchOwnKeys(prefix)
			if checkChange != nil {
				t.CheckChange = func(change *versions.KeyChange) error {
					return checkChange(change, isOwnKey(change.Key))
				}
			}
			ops, err = t.AppendOps(ops, prefix, version, isOwnKey)
		case rule.wasUnmarked: // Its expiring entries remain, and no count of keys can show that one was deleted.
			isOutsideRuleSets := rules.matchOwnKeys(nil)
			for change := range versions.DiffValues(t.State, t.Writes, prefix, &err) {
				if change.ChangesEntry(t.Time) && isOutsideRuleSets(change.Key) {
					ops = append(ops, versions.BuildChangeOp(prefix))
					break
				}
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return ops, nil
}

// matchOwnKeys returns a function that reports whether a written key lies outside the rule sets nested in prefix.
func (rules Rules) matchOwnKeys(prefix []byte) func(key []byte) bool {
	var lastNested []byte // The keys come in order, so most are in the same rule set as the last.
	return func(key []byte) bool {
		if lastNested != nil && bytes.HasPrefix(key, lastNested) {
			return false
		}
		for _, rule := range rules {
			if rule.IsVersioned && len(rule.Keys.Start) > len(prefix) && rule.Keys.Contains(key) {
				lastNested = rule.Keys.Start
				return false
			}
		}
		return true
	}
}
