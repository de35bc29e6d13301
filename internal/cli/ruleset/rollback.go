package ruleset

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/txn"
)

// Rollback is a Plan that restores an earlier state.
type Rollback struct {
	*Plan
	// FollowsRollback is set if the target was "previous" and the current version is
	// itself a rollback, so that a repeated command goes back one more version.
	FollowsRollback bool
}

// PlanRollback returns the plan that restores the rule set at target, except the
// keys that have expired. target is an index, a tag or "previous".
func PlanRollback(ctx context.Context, connection *client.Client, options Options, target string) (Rollback, error) {
	plan := &Plan{Options: options}
	if err := plan.loadRuleSet(ctx, connection); err != nil {
		return Rollback{}, fmt.Errorf("read prefix %q: %w", plan.Prefix, err)
	}
	rollback := Rollback{Plan: plan}
	if err := rollback.resolveTarget(target); err != nil {
		return Rollback{}, err
	}
	desired, err := rollback.readTarget(ctx, connection)
	if err == nil {
		err = plan.compareEntries(plan.scanStoredKeys(ctx, connection), desired)
	}
	if err == nil {
		err = rollback.checkNestedDeadlines()
	}
	// Without RetiredIndexes, an earlier version's own expiring keys look like another writer's.
	if err == nil && plan.ruleSet.RetiredIndexes == nil &&
		slices.ContainsFunc(plan.Changes, plan.restoresOtherWritersKey) {
		err = errcode.New(errcode.InvalidRequest, "the node's release does not record who owned the expiring keys "+
			"at index %d; use an upgraded node, or the epilog command of the node's release", plan.RestoredIndex)
	}
	// An index names a whole state, but a version names only the rule set.
	if err == nil && target != strconv.FormatUint(plan.RestoredIndex, 10) {
		err = rollback.keepOtherWritersDeletes(ctx, connection)
	}
	return rollback, err
}

// checkNestedDeadlines refuses to write an expiring key of a nested rule set. Only a
// publication of that rule set can record the key's owner.
func (r *Rollback) checkNestedDeadlines() error {
	for _, entry := range r.desired {
		if nested, isNested := r.scope.FindNestedPrefix(entry.Key); isNested && entry.ExpiresAt != 0 {
			return errcode.New(errcode.InvalidRequest, "--prune cannot restore the owner of the expiring key %.200q "+
				"in a nested rule set; run `epilog rollback --prefix %q --to %d`, then this command without --prune",
				entry.Key, nested, r.RestoredIndex)
		}
	}
	return nil
}

func (p *Plan) restoresOtherWritersKey(change Change) bool {
	return change.Desired != nil && p.otherWriterKeys[change.Desired.Key]
}

// keepOtherWritersDeletes keeps the plan from putting back a key of another writer,
// unless an undone version removed it. So a temporary block that was lifted stays lifted.
func (r *Rollback) keepOtherWritersDeletes(ctx context.Context, connection *client.Client) error {
	isLifted := map[string]bool{}
	for _, change := range r.Changes {
		if r.restoresOtherWritersKey(change) &&
			(change.Stored == nil || r.findOwner(change.Stored) == versions.OwnerRuleSet) {
			isLifted[change.Desired.Key] = true
		}
	}
	for startKey := r.Prefix; len(isLifted) > 0 && startKey != ""; {
		page, err := connection.GetRuleSet(ctx, r.Prefix, client.WithMinIndex(r.BaseIndex),
			client.WithRemovedKeys(r.RestoredIndex, startKey))
		if err != nil {
			return fmt.Errorf("read the keys removed from prefix %q since index %d: %w", r.Prefix, r.RestoredIndex, err)
		}
		for _, key := range page.RemovedKeys {
			delete(isLifted, string(key))
		}
		startKey = string(page.NextRemovedKey)
	}
	r.desired = slices.DeleteFunc(r.desired, func(entry *Entry) bool { return isLifted[entry.Key] })
	changes := r.Changes
	r.Changes = changes[:0]
	for _, change := range changes {
		switch {
		case change.Desired == nil || !isLifted[change.Desired.Key]:
			r.Changes = append(r.Changes, change)
		case change.Action == Add:
			r.Added--
		default:
			r.Updated--
			r.planDelete(change.Stored)
		}
	}
	return nil
}

// resolveTarget sets RestoredIndex.
func (r *Rollback) resolveTarget(target string) error {
	if index, err := strconv.ParseUint(target, 10, 64); err == nil && index != 0 {
		r.RestoredIndex = index
		return nil
	}
	kept := r.ruleSet.Versions
	if target == txn.PreviousVersion {
		r.RestoredIndex, r.FollowsRollback = findPreviousIndex(kept)
		if r.RestoredIndex == 0 {
			return errcode.New(errcode.NotFound,
				"prefix %q has no previous applied version; pass an index from `epilog history`", r.Prefix)
		}
		return nil
	}
	if txn.ValidateTag(target) != nil {
		return errcode.New(errcode.InvalidRequest,
			"--to is %.200q, expected previous, a tag, or an index from `epilog history`", target)
	}
	index := slices.IndexFunc(kept, func(version client.HistoryEntry) bool { return version.Tag == target })
	if index < 0 {
		return errcode.New(errcode.NotFound,
			"no kept version of prefix %q has the tag %q; `epilog history --applied` lists them", r.Prefix, target)
	}
	r.RestoredIndex = kept[index].Index
	return nil
}

// findPreviousIndex returns the index of the applied version before the one in
// effect, or 0. After a rollback the restored version is in effect, so the result
// is never the version that was rolled back. kept is newest first.
func findPreviousIndex(kept []client.HistoryEntry) (previousIndex uint64, followsRollback bool) {
	var restoredIndex uint64
	for i, version := range kept {
		switch {
		case version.PutCount+version.DeleteCount == 0 || followsRollback && version.Index > restoredIndex:
		case version.RestoredIndex != 0:
			restoredIndex, followsRollback = version.RestoredIndex, true
		case i+1 < len(kept):
			return kept[i+1].Index, followsRollback
		default:
			return version.Index - 1, followsRollback
		}
	}
	return 0, followsRollback
}

// readTarget returns the entries at RestoredIndex that have not expired, and sets otherWriterKeys.
func (r *Rollback) readTarget(ctx context.Context, connection *client.Client) ([]Entry, error) {
	var entries []Entry
	hasDeadlines := false
	r.otherWriterKeys = map[string]bool{}
	scope := r.scope.Extend(r.ruleSet.RetiredIndexes, r.ruleSet.RetiredDeadlines)
	for item, err := range connection.Scan(ctx, r.Prefix, client.WithIndex(r.RestoredIndex), client.WithVersions()) {
		if err != nil {
			return nil, fmt.Errorf("read prefix %q at index %d: %w", r.Prefix, r.RestoredIndex, err)
		}
		entries = append(entries, Entry{Key: item.Key, Value: string(item.Value), ExpiresAt: getDeadline(&item)})
		hasDeadlines = hasDeadlines || !item.ExpiresAt.IsZero()
		if scope.IsTemporary(item.ModIndex, getDeadline(&item)) {
			r.otherWriterKeys[item.Key] = true
		}
	}
	if !hasDeadlines {
		return entries, nil
	}
	// The leader deletes an expired key in a commit after its deadline, so the
	// newest commit's time excludes such keys even if the local clock is slow.
	newest, err := ListHistory(ctx, connection, r.Prefix, 1, client.WithLinearizable())
	if err != nil {
		return nil, err
	}
	now := time.Now()
	if len(newest.Entries) > 0 && newest.Entries[0].Time.After(now) {
		now = newest.Entries[0].Time
	}
	return slices.DeleteFunc(entries, func(entry Entry) bool { return entry.HasExpired(now) }), nil
}
