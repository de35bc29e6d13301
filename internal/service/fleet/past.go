package fleet

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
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
	return p.readView(ctx, index, func() (*store.View, error) { return p.store.AcquireAt(ctx, index, keys) }, read)
}

// readView calls read with the view at index that acquire returns.
func (p *pastReader) readView(
	ctx context.Context, index uint64, acquire func() (*store.View, error), read func(*store.View),
) error {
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
	view, err := acquire()
	if errors.Is(err, store.ErrCompacted) {
		return errcode.New(errcode.Compacted, "index %d is older than the retained log", index)
	} else if err != nil {
		return err
	}
	defer view.Release()
	_ = view.CatchFault(func() { read(view) }) // Err reports it.
	return cmp.Or(ctx.Err(), view.Err())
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
