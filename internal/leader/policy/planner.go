package policy

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/base/plural"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// Action is what a publication does to one key.
type Action string

// The actions. Delete removes the entry, or the whole key. A key that is kept has no entry that the publication
// may change.
const (
	Add       Action = "add"
	Update    Action = "update"
	Delete    Action = "delete"
	Unchanged Action = "unchanged"
	Keep      Action = "keep"
)

// IsChange reports whether a writes anything.
func (a Action) IsChange() bool { return a != Unchanged && a != Keep }

// addition is a permanent key that another writer has put.
type addition struct {
	key      string
	modIndex uint64
}

// Planner decides what an apply does to each key, and what a publication needs confirmed. The leader's
// Planner, which sees the state at the commit, is the one that counts. A command runs one
// for diff and for its questions.
type Planner struct {
	Ownership *versions.Ownership
	Prune     bool
	Baseline  versions.Baseline
	txn.Summary

	isRollback, skipsNestedChanges bool
	// ownEntryCount counts the stored entries outside nested rule sets, ownDeleteCount those of them that are
	// deleted, and ownDesiredCount the resulting ones. desiredCount adds those that an apply leaves in nested ones.
	ownEntryCount, ownDeleteCount, ownDesiredCount, desiredCount int
	// finishedEntryCount counts the entries of a finished rollout that a rollback withdraws. Every site serves those,
	// although they are not stored yet.
	finishedEntryCount int
	// survivorCount counts the keys that exist both before and after.
	survivorCount int
	// removedAdditions is in key order.
	removedAdditions []addition
}

// HashKey returns what key adds to the OmittedHash of a txn.Intent.
func HashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// isEqualToInput reports whether an apply may leave stored as it is. The ElapsedDeadline of input is set
// only for a ttl, which is always renewed. An expires_at is stored to the microsecond.
func isEqualToInput(stored, input *kv.Item) bool {
	return stored != nil && input.ElapsedDeadline == 0 && hasSameExpiresAt(stored, input) &&
		stored.LeaseID == 0 && bytes.Equal(stored.Value, input.Value)
}

func hasSameExpiresAt(a, b *kv.Item) bool {
	const precision = int64(time.Microsecond)
	return (a.ExpiresAt == 0) == (b.ExpiresAt == 0) && a.ExpiresAt/precision == b.ExpiresAt/precision
}

// PlanApply takes each key that is stored or in the input, in order, and returns its next values.
// input is nil if the input lacks the key. If it expires, it must have IsPublished.
func (p *Planner) PlanApply(key []byte, stored *versions.Values, input *kv.Item) (versions.Values, Action, error) {
	set := p.Ownership.FindRuleSet(key)
	if set != p.Ownership.Root && !p.Prune {
		if input == nil || p.skipsNestedChanges || isEqualToInput(stored.Visible, input) {
			return *stored, p.keepNestedKey(stored), nil
		}
		// Skipping the entry would drop it silently.
		return *stored, Keep, errcode.New(errcode.InvalidRequest, "the input would change key %.200q of the nested "+
			"rule set %q; apply it there, pass --prune to replace that rule set too, or end its separation with "+
			"`epilog history unmark`", key, set.Prefix)
	}
	if entry := stored.GetEntry(); input != nil && isEqualToInput(entry, input) {
		input = entry
	}
	next := replaceEntry(stored, input, p.Prune)
	return next, p.countKey(key, stored, &next), nil
}

// replaceEntry returns stored with entry, which may be nil, as its visible value.
func replaceEntry(stored *versions.Values, entry *kv.Item, isPruned bool) versions.Values {
	temporary, removed := stored.GetTemporary(), stored.Removed
	if isPruned && temporary != nil {
		temporary, removed = nil, temporary
	}
	next := versions.CombineValues(entry, temporary, true)
	next.Removed = removed
	return next
}

func (p *Planner) keepNestedKey(stored *versions.Values) Action {
	if stored.Visible != nil {
		p.KeptNested++
	}
	return Keep
}

// countKey classifies the change of a key that the publication may change. An unchanged value has one pointer.
func (p *Planner) countKey(key []byte, stored, next *versions.Values) Action {
	entry, nextEntry := stored.GetEntry(), next.GetEntry()
	isOwn := p.Ownership.FindRuleSet(key) == p.Ownership.Root
	if nextEntry != nil && (isOwn || !p.isRollback) {
		p.desiredCount++
	}
	if nextEntry != nil && isOwn {
		p.ownDesiredCount++
	}
	if stored.Visible != nil && next.Visible != nil {
		p.survivorCount++
	}
	if isOwn && entry != nil {
		p.countOwnEntry(key, entry, nextEntry)
	}
	switch {
	case stored.Visible == nil && next.Visible == nil:
		return Keep
	case stored.Visible == nil:
		p.Added++
		return Add
	case next.Visible == nil || entry != nil && nextEntry == nil:
		p.Deleted++
		return Delete
	case stored.Visible != next.Visible || stored.Hidden != next.Hidden:
		p.Updated++
		return Update
	case entry != nil:
		p.Unchanged++
		return Unchanged
	}
	p.KeptExpiring++
	return Keep
}

func (p *Planner) countOwnEntry(key []byte, entry, nextEntry *kv.Item) {
	if p.ownEntryCount++; nextEntry == nil {
		p.ownDeleteCount++
	}
	mayBeAdded := p.Baseline.Index != 0 && p.Baseline.Precedes(entry.ModIndex) && entry.ExpiresAt == 0
	if staysPermanent := nextEntry != nil && nextEntry.ExpiresAt == 0; mayBeAdded && !staysPermanent {
		p.removedAdditions = append(kv.GrowList(p.removedAdditions, 1), addition{string(key), entry.ModIndex})
	}
}

// ExcludeEditedKeys must follow the last key. A permanent key that was put after the Baseline is no addition
// if only its value was edited. scanApplied visits the permanent keys at index in order.
func (p *Planner) ExcludeEditedKeys(
	scanApplied func(index uint64, visit func(key string, modIndex uint64) bool) error,
) error {
	candidates := p.removedAdditions
	if len(candidates) == 0 {
		return nil
	}
	p.removedAdditions = nil
	err := scanApplied(p.Baseline.KeptIndex, func(key string, modIndex uint64) bool {
		for ; len(candidates) > 0 && candidates[0].key <= key; candidates = candidates[1:] {
			if candidates[0].key != key || p.Baseline.Precedes(modIndex) {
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
	switch prefix, deleteCount := p.Ownership.Root.Prefix, max(p.Deleted, p.finishedEntryCount); {
	case p.desiredCount == 0 && deleteCount == 1:
		return fmt.Sprintf("delete the only key of the rule set %q", prefix)
	case p.desiredCount == 0 && deleteCount > 1:
		return fmt.Sprintf("delete all %d keys of the rule set %q", deleteCount, prefix)
	case !p.isRollback && 2*p.ownDeleteCount > p.ownEntryCount && p.ownDesiredCount < p.ownEntryCount:
		return fmt.Sprintf("delete %d of the %d keys of the rule set %q, so the input may be truncated",
			p.ownDeleteCount, p.ownEntryCount, prefix)
	}
	return ""
}

// DeletesWholePrefix reports whether one prefix delete replaces the single deletes of a complete publication.
// It does not if there is a nested rule set: even an empty one's guard or freeze would apply to it.
func (p *Planner) DeletesWholePrefix() bool {
	return p.Deleted > 1 && p.survivorCount == 0 && !p.Ownership.HasNested()
}
