package ruleset

import (
	"context"
	"fmt"

	"github.com/hulvane/epilog/client"
)

// ListHistory returns the newest commits under prefix, at most limit of them. The
// result has a CompactedIndex if the search went beyond the log.
func ListHistory(
	ctx context.Context, connection *client.Client, prefix string, limit int, options ...client.Option,
) (client.History, error) {
	const maxPageSize = 1000
	var history client.History
	for len(history.Entries) < limit {
		options = append(options, client.WithLimit(min(limit-len(history.Entries), maxPageSize)))
		page, err := connection.GetHistory(ctx, prefix, options...)
		if err != nil {
			return client.History{}, fmt.Errorf("read the history of prefix %q: %w", prefix, err)
		}
		history.Entries = append(history.Entries, page.Entries...)
		history.CompactedIndex = max(history.CompactedIndex, page.CompactedIndex)
		if page.NextIndex == 0 {
			break
		}
		options = append(options, client.WithIndex(page.NextIndex)) // A later option replaces an earlier one.
	}
	return history, nil
}
