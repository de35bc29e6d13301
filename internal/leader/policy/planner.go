package policy

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/txn"
)

// Action is what a publication does to one key.
type Action string

// The actions. A key that the publication may not change is kept.
const (
	Add       Action = "add"
	Update    Action = "update"
	Delete    Action = "delete"
	Unchanged Action = "unchanged"
	Keep      Action = "keep"
)

// KeyState is a key as it is stored or desired, apart from its value.
type KeyState struct {
	// ModIndex is that of a stored key.
	ModIndex  uint64
	ExpiresAt int64
	// IsTemporary is as in versions.Scope.
	IsTemporary bool
	// restoresNestedRuleSet is set for a desired key of a nested rule set that a rollback may write.
	restoresNestedRuleSet bool
}

// addition is a permanent key that another writer has put.
type addition struct {
	key      string
	modIndex uint64
}

// Planner decides what a complete publication does to each key, and what needs confirmation. The leader's
// Planner, which sees the state at the commit, is the one that counts. A command runs one
// for diff and for its questions.
type Planner struct {
	Prefix string
	Prune  bool
	Scope  *versions.Scope
	// RestoredDelays may be nil.
	RestoredDelays versions.RestoredDelays
	// AppliedIndex is the result of versions.FindInheritedIndex, or else that of the newest applied version, or 0.
	AppliedIndex uint64
	// KeptIndex is the other result of versions.FindInheritedIndex.
	KeptIndex uint64
	txn.Summary

	isRollback, skipsNestedChanges bool
	// ownKeyCount counts the stored keys that belong to the rule set without Prune, and
	// ownDeleteCount those of them that are deleted. desiredCount counts its resulting keys.
	ownKeyCount, ownDeleteCount, desiredCount int
	// removedAdditions is in key order.
	removedAdditions []addition
}

// HashKey returns what key adds to the OmittedHash of a txn.Intent.
func HashKey(key string) uint64 { return xxhash.Sum64String(key) }

// PlanKey takes each key that is stored or desired, in order. Either state may be nil.
func (p *Planner) PlanKey(key string, stored, desired *KeyState, hasSameValue bool) (Action, error) {
	nestedPrefix, isNested := p.Scope.FindNestedPrefix(key)
	isOwn := stored != nil && !isNested && !stored.IsTemporary
	// Only a put changes the owner of an expiring key, and an apply does not choose it in a nested rule set.
	isUnchanged := stored != nil && desired != nil && hasSameValue &&
		p.RestoredDelays.IsSameDeadline(stored.ModIndex, stored.ExpiresAt, desired.ExpiresAt) &&
		(stored.IsTemporary == desired.IsTemporary || isNested && !p.isRollback)
	switch {
	case stored == nil && desired == nil:
		return Keep, nil
	case isOwn:
		p.ownKeyCount++
	case p.Prune:
	case isNested && desired != nil && desired.restoresNestedRuleSet:
		p.Added++
		return Add, nil
	case isNested && desired != nil && !isUnchanged && !p.skipsNestedChanges:
		// Skipping the entry would drop it silently.
		return Keep, errcode.New(errcode.InvalidRequest, "the input would change key %.200q of the nested rule set "+
			"%q; apply it there, pass --prune to replace that rule set too, or end its separation with "+
			"`epilog history unmark`", strings.Clone(key), nestedPrefix)
	case isNested:
		if stored != nil {
			p.KeptNested++
		}
		return Keep, nil
	case stored != nil && (desired == nil || p.isRollback && desired.ExpiresAt != 0):
		p.KeptExpiring++
		return Keep, nil
	}
	if isOwn && !p.isRollback && p.AppliedIndex != 0 && stored.ModIndex > p.AppliedIndex && stored.ExpiresAt == 0 &&
		(desired == nil || desired.ExpiresAt != 0) {
		p.removedAdditions = append(p.removedAdditions, addition{strings.Clone(key), stored.ModIndex})
	}
	if desired != nil && !desired.IsTemporary && (!isNested || !p.isRollback) {
		p.desiredCount++
	}
	switch {
	case desired == nil:
		if p.Deleted++; isOwn {
			p.ownDeleteCount++
		}
		return Delete, nil
	case stored == nil:
		p.Added++
		return Add, nil
	case isUnchanged:
		p.Unchanged++
		return Unchanged, nil
	}
	p.Updated++
	return Update, nil
}

// ExcludeEditedKeys must follow the last PlanKey. A permanent key that was put after AppliedIndex is no addition
// if only its value was edited. scanApplied visits the permanent keys at index in order.
func (p *Planner) ExcludeEditedKeys(
	scanApplied func(index uint64, visit func(key string, modIndex uint64) bool) error,
) error {
	candidates := p.removedAdditions
	if len(candidates) == 0 {
		return nil
	}
	p.removedAdditions = nil
	err := scanApplied(cmp.Or(p.KeptIndex, p.AppliedIndex), func(key string, modIndex uint64) bool {
		for ; len(candidates) > 0 && candidates[0].key <= key; candidates = candidates[1:] {
			if candidates[0].key != key || modIndex > p.AppliedIndex {
				p.removedAdditions = append(p.removedAdditions, candidates[0])
			}
		}
		return len(candidates) > 0
	})
	p.removedAdditions = append(p.removedAdditions, candidates...)
	return err
}

// DescribeRemovedAdditions returns the consequence for the permanent keys that other writers have
// added since the newest applied version and put after index, or "".
func (p *Planner) DescribeRemovedAdditions(index uint64) string {
	const maxNameCount = 20
	removed := slices.DeleteFunc(slices.Clone(p.removedAdditions), func(a addition) bool { return a.modIndex <= index })
	if len(removed) == 0 {
		return ""
	}
	var names []string
	for _, added := range removed[:min(len(removed), maxNameCount)] {
		names = append(names, fmt.Sprintf("%.200q", added.key))
	}
	if len(removed) > maxNameCount {
		names = append(names, fmt.Sprintf("and %d more", len(removed)-maxNameCount))
	}
	return fmt.Sprintf("delete or expire %s added since the last apply: %s",
		plural.FormatCount(len(removed), "permanent key"), strings.Join(names, ", "))
}

// DescribeLoss returns the consequence that needs txn.Confirmation.Loss, or "". A rollback has no
// input that could be truncated, and must not wait in an incident.
func (p *Planner) DescribeLoss() string {
	switch {
	case p.desiredCount == 0 && p.Deleted == 1:
		return fmt.Sprintf("delete the only key of the rule set %q", p.Prefix)
	case p.desiredCount == 0 && p.Deleted > 1:
		return fmt.Sprintf("delete all %d keys of the rule set %q", p.Deleted, p.Prefix)
	case !p.isRollback && 2*p.ownDeleteCount > p.ownKeyCount && p.desiredCount < p.ownKeyCount:
		return fmt.Sprintf("delete %d of the %d keys of the rule set %q, so the input may be truncated",
			p.ownDeleteCount, p.ownKeyCount, p.Prefix)
	}
	return ""
}

// DeletesWholePrefix reports whether one prefix delete replaces the single deletes of a complete publication.
// It does not if there is a nested rule set: even an empty one's guard or freeze would apply to it.
func (p *Planner) DeletesWholePrefix() bool {
	return p.Deleted > 1 && p.Updated+p.Unchanged+p.KeptExpiring == 0 && len(p.Scope.NestedPrefixes) == 0
}
