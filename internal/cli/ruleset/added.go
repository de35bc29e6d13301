package ruleset

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
)

// ErrCommitted marks an error of Commit that follows a successful commit.
var ErrCommitted = errors.New("is committed, but")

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

// findLateAddition returns a permanent key that was added after p was built, and that the
// desired rule set removes, or "". options select the state to search.
func (p *Plan) findLateAddition(
	ctx context.Context, connection *client.Client, options ...client.Option,
) (string, error) {
	if !p.protectsAdditions() {
		return "", nil
	}
	isPlanned := map[string]bool{}
	for _, change := range p.Changes {
		if isRemoval(change.Stored, change.Desired) {
			isPlanned[change.Stored.Key] = true
		}
	}
	for item, err := range connection.Scan(ctx, p.Prefix, options...) {
		if err != nil {
			return "", fmt.Errorf("read prefix %q: %w", p.Prefix, err)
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
			return item.Key, nil
		}
	}
	return "", nil
}

// commitUnlessAdded calls commit, which has no condition on the keys, unless it would remove a late
// addition. The leader cannot check that, so it afterwards looks for one that arrived in between.
func (p *Plan) commitUnlessAdded(
	ctx context.Context, connection *client.Client, commit func() (uint64, error),
) (uint64, error) {
	if key, err := p.findLateAddition(ctx, connection, client.WithLinearizable()); err != nil {
		return 0, err
	} else if key != "" {
		return 0, errcode.New(errcode.ConditionFailed, "prefix %q has changed since index %d, so nothing was "+
			"applied: the input would remove the new permanent key %.200q", p.Prefix, p.BaseIndex, key)
	}
	index, err := commit()
	if err != nil {
		return 0, err
	}
	key, err := p.findLateAddition(ctx, connection, client.WithIndex(index-1), client.WithVersions())
	if key != "" {
		err = fmt.Errorf("it removed the permanent key %.200q, which was added during the command; "+
			"`epilog list --index %d` shows the previous keys", key, index-1)
	}
	if err != nil {
		return index, fmt.Errorf("index %d %w: %w", index, ErrCommitted, err)
	}
	return index, nil
}
