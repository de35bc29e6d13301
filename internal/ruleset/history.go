package ruleset

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/client"
)

// PlanRollback returns the plan that restores the keys under prefix at index,
// except those that have expired.
func PlanRollback(ctx context.Context, connection *client.Client, prefix string, index uint64) (*Plan, error) {
	desired, err := readVersion(ctx, connection, prefix, index)
	if err != nil {
		return nil, err
	}
	return BuildPlan(ctx, connection, prefix, desired, 0)
}

// ListHistory returns the newest commits under prefix, at most limit of them.
func ListHistory(ctx context.Context, connection *client.Client, prefix string, limit int, options ...client.Option) ([]client.HistoryEntry, error) {
	const maxPageSize = 1000
	var entries []client.HistoryEntry
	for len(entries) < limit {
		page, err := connection.GetHistory(ctx, prefix, append(options, client.WithLimit(min(limit-len(entries), maxPageSize)))...)
		if err != nil {
			return nil, fmt.Errorf("read the history of prefix %q: %w", prefix, err)
		}
		if entries = append(entries, page.Entries...); page.NextIndex == 0 {
			break
		}
		options = []client.Option{client.WithIndex(page.NextIndex)}
	}
	return entries, nil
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
	if len(newest) > 0 && newest[0].Time.After(now) {
		now = newest[0].Time
	}
	return slices.DeleteFunc(entries, func(entry Entry) bool { return entry.HasExpired(now) }), nil
}
