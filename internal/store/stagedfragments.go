package store

import (
	"fmt"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/watch"
)

// fragmentID names a fragment by the index at which it was committed.
type fragmentID struct{ index, number uint64 }

// fragmentLoader returns one of consecutive fragments. Those before it hold partsSize bytes of its first value.
type fragmentLoader func(index, partsSize int) (*block.Fragment, error)

// visitSelectedOps visits the operations on keys of count fragments. It holds at most two fragments at a time.
func visitSelectedOps(count int, load fragmentLoader, keys kv.Range, visit watch.FragmentVisitor) error {
	var parts watch.ValueParts
	nextPartsSize := 0
	for index := range count {
		partsSize := nextPartsSize
		fragment, err := load(index, partsSize)
		if err != nil {
			return err
		}
		if len(fragment.Ops) > 0 {
			if len(watch.SelectOps(fragment.Ops[:1], keys)) == 0 {
				parts = nil
			}
			if selected := watch.SelectOps(fragment.Ops, keys); len(selected) > 0 && !visit(selected, parts) {
				return nil
			}
			parts, nextPartsSize = nil, 0
		}
		if len(fragment.PartialValue) > 0 {
			nextPartsSize += len(fragment.PartialValue)
			parts = append(parts, func() ([]byte, error) {
				reloaded, err := load(index, partsSize)
				if err != nil {
					return nil, err
				}
				return reloaded.PartialValue, nil
			})
		}
	}
	return nil
}

// loadFragment copies a stored fragment to the heap as the log has it, which is without the first
// partsSize bytes of its first value. It also returns the size of the copy.
func loadFragment(view *View, key []byte, partsSize int) (fragment *block.Fragment, size int, err error) {
	err = view.Guard(func() error {
		item, _ := view.GetItem(stagingSpace, key)
		stored, err := decodeFragment(item.Value, nil)
		if err != nil {
			return err
		}
		if len(stored.ops) > 0 {
			first := &stored.ops[0]
			if len(first.Value) < partsSize {
				return fmt.Errorf("staged fragment %x has a value of %d bytes, expected at least %d: %w", key,
					len(first.Value), partsSize, ErrCorrupt)
			}
			first.Value = first.Value[partsSize:]
		}
		encoded := stored.appendTo(nil)
		copied, err := decodeFragment(encoded, nil)
		fragment = &block.Fragment{Ops: copied.ops, PartialValue: copied.pending}
		size = estimateDecodedSize(cap(encoded), len(copied.ops))
		return err
	})
	return fragment, size, err
}
