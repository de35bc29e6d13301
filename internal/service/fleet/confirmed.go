package fleet

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/wire"
)

// ListConfirmedNodes returns the names of the ready nodes at addresses that are in the history of
// minPosition, have reached its index, and hold everything that was committed before since.
func (f *Fleet) ListConfirmedNodes(
	ctx context.Context, minPosition block.Position, since time.Time, addresses []netip.AddrPort,
) []string {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	names := make([]string, len(addresses))
	var group sync.WaitGroup
	for i, address := range addresses {
		group.Go(func() {
			sentAt := time.Now()
			response, err := f.callAddress(ctx, "", address, request{method: methodStatus})
			if err != nil {
				return
			}
			reader := wire.NewReader(response)
			name := reader.Text()
			if observed, err := decodeReport(reader, sentAt); err == nil && observed.isConfirmed(minPosition, since) {
				names[i] = name
			}
		})
	}
	group.Wait()
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}

func (o *observation) isConfirmed(minPosition block.Position, since time.Time) bool {
	report := o.report
	return report.Ready && report.History == minPosition.History && report.KnownHistory <= report.History &&
		report.AppliedIndex >= minPosition.Index && report.StalenessMs != nil &&
		*report.StalenessMs < o.reportedAt.Sub(since).Milliseconds()
}
