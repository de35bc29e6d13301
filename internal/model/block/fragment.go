package block

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// Fragment is part of a large transaction. It is invisible until a Transaction
// refers to its staging.
type Fragment struct {
	StagingID uint64
	Ops       []kv.Op
	// PartialValue is leading bytes of the value of the staging's next
	// operation. It lets one large value span many small blocks.
	PartialValue []byte
}

// StagedReference commits the fragments of one staging.
type StagedReference struct {
	ID, FragmentCount uint64
	// Hash is the result of Fragment.ExtendHash over the fragments, in order.
	Hash Hash
}

// Assemble returns the complete operations of f. pending is the partial value
// that the previous fragment's call returned, or nil for the first fragment.
// Assemble may append to pending, but never changes its existing bytes.
func (f *Fragment) Assemble(pending []byte) (ops []kv.Op, nextPending []byte) {
	if len(f.Ops) == 0 || len(pending) == 0 {
		return f.Ops, append(pending, f.PartialValue...)
	}
	ops = slices.Clone(f.Ops)
	ops[0].Value = slices.Concat(pending, ops[0].Value)
	return ops, slices.Clone(f.PartialValue)
}

// ExtendHash returns the hash of a staging after f, given its hash before. The
// first fragment extends the zero Hash.
func (f *Fragment) ExtendHash(previous Hash) Hash {
	buffer := hashBuffers.Get().(*[]byte)
	defer hashBuffers.Put(buffer)
	*buffer = appendFragment(append(slices.Grow((*buffer)[:0], f.estimateSize()), previous[:]...), f)
	return sha256.Sum256(*buffer)
}

var hashBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (f *Fragment) estimateSize() int { return estimateSize(f.Ops) + len(f.PartialValue) }

func appendFragment(buffer []byte, f *Fragment) []byte {
	return appendFragmentContent(wire.AppendUvarints(buffer, f.StagingID), f)
}

func appendFragmentContent(buffer []byte, f *Fragment) []byte {
	return wire.AppendBytes(kv.AppendOps(buffer, f.Ops), f.PartialValue)
}

func (d *Decoder) readFragment(reader *wire.Reader) Fragment {
	return d.readFragmentContent(reader, reader.Uvarint())
}

func (d *Decoder) readFragmentContent(reader *wire.Reader, stagingID uint64) Fragment {
	fragment := Fragment{StagingID: stagingID, Ops: d.readOps(reader)}
	if partialValue := reader.Bytes(); len(partialValue) > 0 {
		fragment.PartialValue = partialValue
	}
	return fragment
}
