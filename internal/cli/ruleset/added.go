package ruleset

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
)

// isRemoval reports whether entry, which is nil for a key that is not desired,
// deletes the permanent key of stored or makes it expire.
func isRemoval(stored *client.Item, entry *Entry) bool {
	return stored != nil && stored.ExpiresAt.IsZero() && (entry == nil || entry.TTL != 0 || entry.ExpiresAt != 0)
}

// isOwnedAfter reports whether stored belongs to the rule set and was put after index.
func (p *Plan) isOwnedAfter(stored *client.Item, index uint64) bool {
	return stored.ModIndex > index && p.findOwner(stored) == versions.OwnerRuleSet
}

// findRemovedAdditions sets RemovedAdditions.
func (p *Plan) findRemovedAdditions(ctx context.Context, connection *client.Client) error {
	if len(p.ruleSet.Versions) == 0 {
		return nil
	}
	appliedIndex, isAdded := p.ruleSet.Versions[0].Index, map[string]bool{}
	for _, change := range p.Changes {
		if isRemoval(change.Stored, change.Desired) && p.isOwnedAfter(change.Stored, appliedIndex) {
			isAdded[change.Stored.Key] = true
		}
	}
	if len(isAdded) == 0 {
		return nil
	}
	for item, err := range connection.Scan(ctx, p.Prefix, client.WithIndex(appliedIndex), client.WithVersions()) {
		if err != nil {
			return fmt.Errorf("read prefix %q at index %d: %w", p.Prefix, appliedIndex, err)
		}
		if item.ExpiresAt.IsZero() {
			delete(isAdded, item.Key) // Only its value was edited.
		}
	}
	p.RemovedAdditions = slices.Sorted(maps.Keys(isAdded))
	return nil
}

// protectsAdditions reports whether Commit must not remove a permanent key that p has not seen.
func (p *Plan) protectsAdditions() bool {
	return !p.DeletesAdditions && p.RestoredIndex == 0 && len(p.ruleSet.Versions) > 0
}

// checkLateAdditions returns an error if the desired rule set would remove a
// permanent key that was added after p was built.
func (p *Plan) checkLateAdditions(ctx context.Context, connection *client.Client) error {
	if !p.protectsAdditions() {
		return nil
	}
	isPlanned := map[string]bool{}
	for _, change := range p.Changes {
		if isRemoval(change.Stored, change.Desired) {
			isPlanned[change.Stored.Key] = true
		}
	}
	for item, err := range connection.Scan(ctx, p.Prefix, client.WithLinearizable()) {
		if err != nil {
			return fmt.Errorf("read prefix %q: %w", p.Prefix, err)
		}
		if !p.isOwnedAfter(&item, p.BaseIndex) || isPlanned[item.Key] {
			continue
		}
		var entry *Entry
		compareKey := func(entry *Entry, key string) int { return strings.Compare(entry.Key, key) }
		if index, found := slices.BinarySearchFunc(p.desired, item.Key, compareKey); found {
			entry = p.desired[index]
		}
		if isRemoval(&item, entry) {
			return errcode.New(errcode.ConditionFailed, "prefix %q has changed since index %d, so nothing was "+
				"applied: the input would remove the new permanent key %.200q",
				p.Prefix, p.BaseIndex, item.Key)
		}
	}
	return nil
}
