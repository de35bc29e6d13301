package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/blocklog"
	"github.com/hulvane/epilog/internal/store/overlay"
	"github.com/hulvane/epilog/internal/store/watch"
)

// WatchOptions selects the events of Watch.
type WatchOptions = watch.Options

// Watch returns a Watcher, or ErrCompacted if the log no longer has options.FromIndex.
func (s *Store) Watch(options WatchOptions) (*watch.Watcher, error) {
	return watch.Open(watchedStore{s}, options)
}

// watchedStore implements watch.Store.
type watchedStore struct{ store *Store }

func (w watchedStore) GetHub() (hub *watch.Hub, err error) {
	err = w.store.useGeneration(func(g *generation) error {
		hub = g.hub
		return nil
	})
	if err != nil {
		return nil, err
	}
	return hub, nil
}

func (w watchedStore) AcquireState(ctx context.Context, index uint64, keys kv.Range) (watch.State, error) {
	view, err := w.store.AcquireAt(ctx, index, keys)
	if err != nil {
		return nil, err
	}
	return view, nil
}

func (w watchedStore) TrackState(ctx context.Context, state watch.State) (release func()) {
	return w.store.trackEventStream(ctx, state.(*View))
}

func (w watchedStore) OpenStagedOps(
	position block.Position, transaction *block.Transaction, keys kv.Range,
) watch.StagedOps {
	return &stagedOps{
		store: w.store, position: position, index: transaction.Index, staged: *transaction.Staged, keys: keys,
		hasOtherOps: len(watch.SelectOps(transaction.Ops, keys)) > 0,
	}
}

// watchedLog implements watch.Log.
type watchedLog struct{ g *generation }

func (w watchedLog) GetHead() (block.Position, <-chan struct{}) {
	view := w.g.view.Load()
	return view.position, view.replaced
}

func (w watchedLog) FindIndex(index uint64) (uint64, error) { return w.g.log.FindIndex(index) }

func (w watchedLog) LoadBlock(sequence uint64) (*watch.Block, error) { return w.g.loadBlock(sequence) }

func (w watchedLog) LoadOverlays() (*overlay.Catalog, error) { return w.g.view.Load().LoadOverlays() }

func (w watchedLog) Closed() <-chan struct{} { return w.g.closed }

// FindPossibleChange rules out blocks up to the base by their cached summaries, and later ones by the layers.
func (w watchedLog) FindPossibleChange(keys kv.Range, sequence uint64) uint64 {
	view := w.g.view.Load()
	for ; sequence <= view.base.Position.Sequence; sequence++ {
		if summary, found := w.g.summaries.get(sequence); !found || summary.mayChange(keys) {
			return sequence
		}
	}
	defer view.Release()
	for i, layer := range slices.Backward(view.layers) {
		endsEarlier := i > 0 && view.layers[i-1].firstSequence < sequence
		if !endsEarlier && layer.MayChange(kv.User, keys) {
			return max(sequence, layer.firstSequence)
		}
	}
	return max(sequence, view.position.Sequence+1)
}

func newDecodedBlock(source *block.Block, body *block.Body) *watch.Block {
	return &watch.Block{Body: body, Position: source.Position(), Time: source.Time}
}

// estimateDecodedSize returns the heap bytes of opCount decoded operations with dataSize bytes.
func estimateDecodedSize(dataSize, opCount int) int {
	const fixedOverhead, overheadPerOp = 1024, 128
	return fixedOverhead + dataSize + overheadPerOp*opCount
}

// estimateBodySize returns the heap bytes of body.
func estimateBodySize(body *block.Body) int {
	dataSize, opCount := 0, len(body.Transactions)
	for i := range body.Transactions {
		transaction := &body.Transactions[i]
		opCount += len(transaction.Ops)
		textSize := len(transaction.Message) + len(transaction.RequestID) + len(transaction.Author)
		dataSize += kv.SumSizes(transaction.Ops) + 2*textSize
	}
	for i := range body.Fragments {
		opCount += len(body.Fragments[i].Ops)
		dataSize += kv.SumSizes(body.Fragments[i].Ops) + len(body.Fragments[i].PartialValue)
	}
	return estimateDecodedSize(dataSize, opCount)
}

// loadBlock returns an applied block. Only Apply fills g.blocks, while there are
// watchers, so those that read old blocks do not evict the recent ones.
func (g *generation) loadBlock(sequence uint64) (*watch.Block, error) {
	if cached, found := g.blocks.get(sequence); found {
		return cached, nil
	}
	if cached, found := g.oldBlocks.get(sequence); found {
		return cached, nil
	}
	g.replaySlots <- struct{}{}
	defer func() { <-g.replaySlots }()
	if held := g.heldBlocks.get(sequence); held != nil {
		return held, nil
	}
	logged, err := g.readBlock(sequence)
	if errors.Is(err, blocklog.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrCompacted, err) // The remedy is the same: list again.
	}
	if err != nil {
		return nil, err
	}
	body, err := logged.DecodeBody()
	if err != nil {
		return nil, err
	}
	decoded := newDecodedBlock(logged, body)
	decoded.IsReplayed = true
	g.heldBlocks.add(sequence, decoded)
	g.oldBlocks.add(sequence, decoded, estimateBodySize(body))
	if _, found := g.summaries.get(sequence); !found {
		summary, size := summarizeBlock(body)
		g.summaries.add(sequence, summary, size)
	}
	return decoded, nil
}
