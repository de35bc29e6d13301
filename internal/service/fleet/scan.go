package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/model/wire"
)

// voterScanTimeout lets a voter replay its whole retained log.
const voterScanTimeout = 25 * time.Second

// ScanVoter returns the first items of keys at index from the leader, which
// retains more past states than a replica. If hasMore is set, items is not empty.
func (f *Fleet) ScanVoter(
	ctx context.Context, index uint64, keys kv.Range, limit int,
) (items []kv.Item, hasMore bool, err error) {
	return fetchVoterPage(ctx, f, request{method: methodScan, index: index, keys: keys, limit: uint64(limit)}, readItem)
}

// ScanVoterValues is ScanVoter for versions.ScanPastItems.
func (f *Fleet) ScanVoterValues(
	ctx context.Context, index uint64, keys kv.Range,
) (items []txn.PastItem, hasMore bool, err error) {
	return fetchVoterPage(ctx, f, request{method: methodScanValues, index: index, keys: keys}, readPastItem)
}

func fetchVoterPage[T any](
	ctx context.Context, f *Fleet, scan request, readElement func(*wire.Reader) T,
) (items []T, hasMore bool, err error) {
	current, err := f.loadRoster()
	if err != nil {
		return nil, false, err
	}
	leaderIndex := slices.IndexFunc(current.sites, func(s *site) bool {
		return s.role == peer.Voter && s.name == current.voterSet.Leader
	})
	voter := current.sites[max(leaderIndex, 0)]
	ctx, cancel := context.WithTimeout(ctx, voterScanTimeout)
	defer cancel()
	response, err := f.callSite(ctx, voter, scan)
	if err == nil {
		items, hasMore, err = decodePage(response, readElement)
	}
	if err != nil && errcode.Of(err) != errcode.Compacted {
		err = errcode.New(errcode.NoQuorum, "read index %d from voter %s: %s", scan.index, voter.name,
			describeFailure(err))
	}
	return items, hasMore, err
}

func decodePage[T any](response *wire.Reader, readElement func(*wire.Reader) T) (items []T, hasMore bool, err error) {
	hasMore, items = response.Bool(), wire.ReadList(response, minItemSize, readElement)
	if hasMore && len(items) == 0 {
		response.Failf("an empty page announces more items")
	}
	return items, hasMore, response.Finish()
}
