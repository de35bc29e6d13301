package fleet

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/store"
)

const (
	// maxPastReads bounds the CPU and memory that other nodes' requests can take.
	maxPastReads = 2
	// indexTimeout is how long a request waits for its index: far beyond the
	// freshness promise, so only a site that is behind fails.
	indexTimeout = 10 * time.Second
	// repairTimeout is how long a digest waits for the node to repair its files.
	repairTimeout = 30 * time.Second
	// maxPageSize is one second of a slow bulk transfer.
	maxPageSize = 2 << 20
)

// pastReader answers the requests that read the state at a given index.
type pastReader struct {
	store *store.Store
	// slots holds one element for each request in progress.
	slots chan struct{}
}

// readState calls read with a view of keys at index.
func (p *pastReader) readState(ctx context.Context, index uint64, keys kv.Range, read func(*store.View)) error {
	waitContext, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	if p.store.WaitIndex(waitContext, index) != nil {
		return errcode.New(errcode.IndexNotReached, "applied index is %d, below index %d", p.store.Head().Index, index)
	}
	select {
	case p.slots <- struct{}{}:
		defer func() { <-p.slots }()
	case <-waitContext.Done():
		return errcode.New(errcode.Overloaded, "%d other reads of a past state are in progress", maxPastReads)
	}
	view, err := p.store.AcquireAt(ctx, index, keys)
	if errors.Is(err, store.ErrCompacted) {
		return errcode.New(errcode.Compacted, "index %d is older than the retained log", index)
	} else if err != nil {
		return err
	}
	defer view.Release()
	_ = view.CatchFault(func() { read(view) }) // Err reports it.
	return cmp.Or(ctx.Err(), view.Err())
}

// digestedTables are the system records that administrators set. The leader changes
// the others without taking an index, so two nodes at one index may differ in them.
var digestedTables = []kv.Range{
	system.Freezes.Range(), system.Guards.Range(), system.Revocations.Range(), system.Sites.Range(),
	system.Tokens.Range(), system.GuaranteedRates.Range(),
}

// appendDigest waits for the repair of any damage that it meets, which it may be the first to find.
func (p *pastReader) appendDigest(
	ctx context.Context, response []byte, index uint64, prefixes []string,
) ([]byte, error) {
	repairContext, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	for {
		extended, err := p.hashState(ctx, response, index, prefixes)
		if !errors.Is(err, store.ErrCorrupt) || !p.waitForRepair(repairContext) {
			return extended, err
		}
	}
}

func (p *pastReader) waitForRepair(ctx context.Context) bool {
	const pollInterval = 100 * time.Millisecond
	for syncutil.Sleep(ctx, pollInterval) {
		if p.store.CheckIntegrity() == nil {
			return true
		}
	}
	return false
}

// hashState hashes every user key, the overlays and digestedTables, with values and metadata. Unless prefixes is
// nil, it hashes only the keys and overlays under them, which is what a scoped follower has in common with a voter.
func (p *pastReader) hashState(ctx context.Context, response []byte, index uint64, prefixes []string) ([]byte, error) {
	const cancellationCheckInterval = 4096
	hash, keyCount := sha256.New(), uint64(0)
	userRanges, tables := system.Grant{{}}, digestedTables
	if prefixes != nil {
		userRanges, tables = (&system.Token{ReadPrefixes: prefixes}).ReadGrant(), nil
	}
	var overlayErr error
	err := p.readState(ctx, index, kv.Range{}, func(view *store.View) {
		output := bufio.NewWriterSize(hash, 64<<10)
		for _, keys := range userRanges {
			for item := range view.Scan(kv.User, keys) {
				keyCount++
				if keyCount%cancellationCheckInterval == 0 && ctx.Err() != nil {
					break
				}
				_, _ = output.Write(appendItem(output.AvailableBuffer(), &item)) // Writing to a hash never fails.
			}
		}
		for _, table := range tables {
			for item := range view.Scan(kv.System, table) {
				if index > block.Origin.Index { // The genesis records take no index either.
					_, _ = output.Write(appendItem(output.AvailableBuffer(), &item))
				}
			}
		}
		overlayErr = hashOverlays(ctx, output, view, userRanges)
		_ = output.Flush()
	})
	return hash.Sum(wire.AppendUvarints(response, keyCount)), cmp.Or(err, overlayErr)
}

func (p *pastReader) appendPage(ctx context.Context, response []byte, r request) ([]byte, error) {
	err := p.readState(ctx, r.index, r.keys, func(view *store.View) {
		var items []kv.Item
		size, hasMore := 0, false
		for item := range view.Scan(kv.User, r.keys) {
			hasMore = uint64(len(items)) >= max(r.limit, 1) || size >= maxPageSize
			if hasMore {
				break
			}
			items, size = append(items, item), size+len(item.Key)+len(item.Value)+minItemSize
		}
		response = wire.AppendList(wire.AppendBool(response, hasMore), items, appendItem)
	})
	return response, err
}

// appendValuePage never separates a hidden value from its visible one, because the next page starts after that key.
func (p *pastReader) appendValuePage(ctx context.Context, response []byte, r request) ([]byte, error) {
	var failure error
	err := p.readState(ctx, r.index, r.keys, func(view *store.View) {
		var items []txn.PastItem
		size, hasMore := 0, false
		for item := range versions.ScanPastItems(view, r.keys, &failure) {
			if hasMore = !item.IsHidden && size >= maxPageSize; hasMore {
				break
			}
			items, size = append(items, item), size+len(item.Key)+len(item.Value)+minItemSize
		}
		response = wire.AppendList(wire.AppendBool(response, hasMore), items, appendPastItem)
	})
	return response, cmp.Or(err, failure)
}

func appendPastItem(buffer []byte, item *txn.PastItem) []byte {
	return item.AppendOwner(appendItem(buffer, &item.Item))
}

func readPastItem(reader *wire.Reader) txn.PastItem {
	item := txn.PastItem{Item: readItem(reader)}
	item.ReadOwner(reader)
	return item
}

const minItemSize = 6

func appendItem(buffer []byte, item *kv.Item) []byte {
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, item.Key), item.Value)
	return wire.AppendUvarints(buffer, item.ModIndex, item.CreateIndex, item.Version, uint64(item.ExpiresAt))
}

func readItem(reader *wire.Reader) kv.Item {
	return kv.Item{
		Key: reader.Bytes(), Value: reader.Bytes(),
		ModIndex: reader.Uvarint(), CreateIndex: reader.Uvarint(), Version: reader.Uvarint(),
		ExpiresAt: int64(reader.Uvarint()),
	}
}
