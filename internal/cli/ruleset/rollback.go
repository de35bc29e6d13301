package ruleset

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/hulvane/epilog/client"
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
	plan, err := newPlan(ctx, connection, options)
	if err != nil {
		return Rollback{}, err
	}
	rollback := Rollback{Plan: plan}
	if err := rollback.resolveTarget(target); err != nil {
		return Rollback{}, err
	}
	desired, err := readVersion(ctx, connection, plan.Prefix, plan.RestoredIndex)
	if err != nil {
		return Rollback{}, err
	}
	return rollback, plan.compareEntries(ctx, connection, desired)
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

// readVersion returns the entries under prefix at index that have not expired.
func readVersion(ctx context.Context, connection *client.Client, prefix string, index uint64) ([]Entry, error) {
	var entries []Entry
	hasDeadlines := false
	for item, err := range connection.Scan(ctx, prefix, client.WithIndex(index), client.WithVersions()) {
		if err != nil {
			return nil, fmt.Errorf("read prefix %q at index %d: %w", prefix, index, err)
		}
		entry := Entry{Key: item.Key, Value: string(item.Value)}
		if !item.ExpiresAt.IsZero() {
			entry.ExpiresAt, hasDeadlines = item.ExpiresAt.UnixNano(), true
		}
		entries = append(entries, entry)
	}
	if !hasDeadlines {
		return entries, nil
	}
	// The leader deletes an expired key in a commit after its deadline, so the
	// newest commit's time excludes such keys even if the local clock is slow.
	newest, err := ListHistory(ctx, connection, prefix, 1, client.WithLinearizable())
	if err != nil {
		return nil, err
	}
	now := time.Now()
	if len(newest.Entries) > 0 && newest.Entries[0].Time.After(now) {
		now = newest.Entries[0].Time
	}
	return slices.DeleteFunc(entries, func(entry Entry) bool { return entry.HasExpired(now) }), nil
}
