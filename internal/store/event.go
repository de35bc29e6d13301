package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/blocklog"
	"github.com/hulvane/epilog/internal/kv"
)

// Event is what one transaction did to the watched keys. Its bytes stay valid,
// but are shared between watchers and must not be modified.
type Event struct {
	Index                      uint64
	Time                       int64
	RequestID, Author, Message string
	Override                   bool
	// Ops holds the operations on kv.User that overlap the watched range. A
	// DeleteRange keeps its own bounds.
	Ops []kv.Op
	// Changes is set for a Detailed watch. It omits keys that are absent both
	// before and after the transaction.
	Changes []Change
}

// Change is the net effect of a transaction on one key.
type Change struct {
	// Item has only Key and ModIndex if Deleted is set.
	Item kv.Item
	// Previous is nil if the key was absent.
	Previous *kv.Item
	Deleted  bool
}

func (c *Change) estimateSize() int {
	const overhead = 256
	size := overhead + len(c.Item.Key) + len(c.Item.Value)
	if c.Previous != nil {
		size += len(c.Previous.Value)
	}
	return size
}

type decodedBlock struct {
	*block.Body
	position block.Position
	time     int64
}

func newDecodedBlock(source *block.Block, body *block.Body) *decodedBlock {
	return &decodedBlock{Body: body, position: source.Position(), time: source.Time}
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
		dataSize += kv.SumSizes(transaction.Ops) + 2*(len(transaction.Message)+len(transaction.RequestID)+len(transaction.Author))
	}
	for i := range body.Fragments {
		opCount += len(body.Fragments[i].Ops)
		dataSize += kv.SumSizes(body.Fragments[i].Ops)
	}
	return estimateDecodedSize(dataSize, opCount)
}

// loadBlock returns an applied block. Only Apply fills g.blocks, so watchers
// that read old blocks do not evict the recent ones.
func (g *generation) loadBlock(sequence uint64) (*decodedBlock, error) {
	if cached, found := g.blocks.get(sequence); found {
		return cached, nil
	}
	if cached, found := g.oldBlocks.get(sequence); found {
		return cached, nil
	}
	blocks, err := g.readBlocks(sequence, 1)
	if errors.Is(err, blocklog.ErrCorrupt) {
		err = fmt.Errorf("%w: %w", ErrCompacted, err) // The remedy is the same: list again.
	}
	if err != nil {
		return nil, err
	}
	body, err := blocks[0].DecodeBody()
	if err != nil {
		return nil, err
	}
	decoded := newDecodedBlock(blocks[0], body)
	g.oldBlocks.add(sequence, decoded, estimateBodySize(body))
	return decoded, nil
}

// selectOps returns the operations on the user keys in keys. It shares ops if it can.
func selectOps(ops []kv.Op, keys kv.Range) (selected []kv.Op) {
	for i := range ops {
		switch {
		case ops[i].Space != kv.User || !ops[i].Overlaps(keys):
		case len(selected) == i:
			selected = ops[: i+1 : i+1]
		default:
			selected = append(selected, ops[i])
		}
	}
	return selected
}

// fragmentID names a fragment by the index at which it was committed.
type fragmentID struct{ index, number uint64 }

// loadStagedOps returns the staged operations on keys of a transaction in the
// block at sequence. Its fragments are in the state just before it, which is the
// cheaper source unless it takes a replay, and in the log unless they were trimmed.
func (s *Store) loadStagedOps(ctx context.Context, g *generation, sequence uint64, transaction *block.Transaction, keys kv.Range, lease *eventLease) ([]kv.Op, error) {
	if g.view.Load().findPossibleChange(keys, sequence) > sequence {
		return nil, nil
	}
	lease.fragmentCount = transaction.Staged.FragmentCount
	index := transaction.Index - 1
	if !g.view.Load().canRewind(index) {
		if ops, err := g.searchStagedOps(sequence, transaction.Staged, keys, lease); !errors.Is(err, ErrCompacted) {
			return ops, err
		}
	}
	// The cache is shared, so the view must hold the operations on every key.
	view, err := s.AcquireAt(ctx, index, kv.Range{})
	if err != nil {
		return nil, err
	}
	defer view.Release()
	var selected [][]kv.Op
	for number := uint64(1); number <= transaction.Staged.FragmentCount; number++ {
		ops, err := g.fragments.getOrLoad(fragmentID{transaction.Index, number}, func() ([]kv.Op, int, error) {
			item, _ := view.GetItem(stagingSpace, getFragmentKey(transaction.Staged.ID, number))
			fragment, err := decodeFragment(bytes.Clone(item.Value))
			return fragment.ops, estimateDecodedSize(len(item.Value), len(fragment.ops)), errors.Join(view.Err(), err)
		})
		if ops = selectOps(ops, keys); err == nil {
			err = lease.addOps(ops)
		}
		if err != nil {
			return nil, err
		}
		selected = append(selected, ops)
	}
	return slices.Concat(selected...), nil
}

// searchStagedOps reads the fragments of staged from the log, backward from
// lastSequence, and assembles those that hold a part of an operation on keys.
func (g *generation) searchStagedOps(lastSequence uint64, staged *block.StagedReference, keys kv.Range, lease *eventLease) ([]kv.Op, error) {
	var relevant []block.Fragment
	needsPartialValue := false
	for sequence, count := lastSequence, uint64(0); count < staged.FragmentCount; sequence-- {
		source, err := g.loadBlock(sequence)
		if err != nil {
			return nil, err
		}
		for _, fragment := range slices.Backward(source.Fragments) {
			if fragment.StagingID != staged.ID {
				continue
			}
			if count++; needsPartialValue || len(selectOps(fragment.Ops, keys)) > 0 {
				if err := errors.Join(lease.addSize(len(fragment.PartialValue)), lease.addOps(selectOps(fragment.Ops, keys))); err != nil {
					return nil, err
				}
				relevant = append(relevant, fragment)
			}
			if len(fragment.Ops) > 0 {
				needsPartialValue = len(selectOps(fragment.Ops[:1], keys)) > 0
			}
		}
	}
	var selected [][]kv.Op
	var ops []kv.Op
	var pending []byte
	for _, fragment := range slices.Backward(relevant) {
		ops, pending = fragment.Assemble(pending)
		selected = append(selected, selectOps(ops, keys))
	}
	return slices.Concat(selected...), nil
}

// describeChanges compares the states around event, in the order of its operations.
func (s *Store) describeChanges(ctx context.Context, event *Event, keys kv.Range, lease *eventLease) (changes []Change, err error) {
	before, err := s.AcquireAt(ctx, event.Index-1, keys)
	if err != nil {
		return nil, err
	}
	defer before.Release()
	after, err := s.AcquireAt(ctx, event.Index, keys)
	if err != nil {
		return nil, err
	}
	defer after.Release()

	isDescribed := map[string]bool{}
	describeKey := func(key []byte) error {
		if isDescribed[string(key)] {
			return nil
		}
		isDescribed[string(key)] = true
		change := Change{Item: kv.Item{Key: key, ModIndex: event.Index}, Previous: copyItem(before, key), Deleted: true}
		if current := copyItem(after, key); current != nil {
			change.Item, change.Deleted = *current, false
		} else if change.Previous == nil {
			return nil
		}
		changes = append(changes, change)
		return lease.addSize(change.estimateSize())
	}
	for _, op := range event.Ops {
		if op.Kind != kv.DeleteRange {
			if err := describeKey(op.Key); err != nil {
				return nil, err
			}
			continue
		}
		for item := range before.Scan(kv.User, keys.Intersect(op.Range())) {
			if err := describeKey(bytes.Clone(item.Key)); err != nil {
				return nil, err
			}
		}
	}
	return changes, errors.Join(before.Err(), after.Err())
}

// copyItem returns the user item of key with its value on the heap, or nil.
func copyItem(view *View, key []byte) *kv.Item {
	item, found := view.GetItem(kv.User, key)
	if !found {
		return nil
	}
	item.Value = bytes.Clone(item.Value)
	return &item
}
