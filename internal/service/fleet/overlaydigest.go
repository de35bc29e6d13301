package fleet

import (
	"bufio"
	"context"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// hashOverlays writes the overlays that some site sees, with their entries for userRanges. Together with the base
// and the roster, they determine the state of every site. Ended overlays are left out, because the leader removes them
// without an index. So a store that has no other overlay has the digest that a node of format 2 computes.
func hashOverlays(ctx context.Context, output *bufio.Writer, state kv.Reader, userRanges system.Grant) error {
	records, err := system.ListOverlays(state)
	for i := range records {
		record := &records[i]
		if record.HasEnded() || !slices.ContainsFunc(userRanges, record.GetKeys().Overlaps) {
			continue
		}
		_, _ = output.Write(record.EncodeForReaders()) // Writing to a hash never fails.
		for _, userKeys := range userRanges {
			for entry := range state.Scan(kv.System, record.ID.BuildEntryRange(userKeys)) {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				_, _ = output.Write(appendItem(output.AvailableBuffer(), &entry))
			}
		}
	}
	return err
}
