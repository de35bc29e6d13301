package watch

import (
	"context"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// Store is what a Watcher needs of a store. It is safe for concurrent use.
type Store interface {
	// GetHub returns the hub of the current generation, or an error once the store is closed.
	GetHub() (*Hub, error)
	// AcquireState returns the state at exactly index, valid for the user keys in keys.
	AcquireState(ctx context.Context, index uint64, keys kv.Range) (State, error)
	// TrackState registers that the stream of ctx, if it has one, keeps state while it waits for its client.
	TrackState(ctx context.Context, state State) (release func())
	// OpenStagedOps returns the staged operations on keys of a transaction in the block at position.
	OpenStagedOps(position block.Position, transaction *block.Transaction, keys kv.Range) StagedOps
}

// Log is the applied blocks of one generation of a store. Installing a snapshot closes
// it and starts another. A block that is no longer retained is blocklog.ErrCompacted.
type Log interface {
	// GetHead returns the newest block, and a channel that the next one closes.
	GetHead() (head block.Position, replaced <-chan struct{})
	// FindIndex returns the sequence of the block that holds index.
	FindIndex(index uint64) (sequence uint64, err error)
	LoadBlock(sequence uint64) (*Block, error)
	// FindPossibleChange returns the first block, from sequence on, that may have an
	// operation on the user keys in keys. It reads no blocks.
	FindPossibleChange(keys kv.Range, sequence uint64) uint64
	// LoadOverlays returns the overlays as of the newest block.
	LoadOverlays() (*overlay.Catalog, error)
	// Closed is closed when the generation ends.
	Closed() <-chan struct{}
}

// Block is a decoded block. It is shared, and must not be modified.
type Block struct {
	*block.Body
	Position block.Position
	Time     int64
	// IsReplayed is set if the block was decoded from the log. Watchers that lag
	// far apart each have their own, whereas all share the recent blocks.
	IsReplayed bool
}

// State is the immutable state at one index. Its bytes may be memory-mapped.
type State interface {
	overlay.View
	// LoadStack returns the overlays that site sees.
	LoadStack(site overlay.Site) (*overlay.Stack, error)
	// Guard calls use, and fails if it faults on the state's bytes or the state is damaged.
	Guard(use func() error) error
	Release()
}

// StagedOps reads the operations of a large transaction. It is not safe for concurrent use.
type StagedOps interface {
	// VisitFragments calls visit with the operations of each fragment that has any, in
	// order, until it returns false. Their bytes stay valid and must not be modified.
	VisitFragments(ctx context.Context, visit FragmentVisitor) error
}

// FragmentVisitor receives at least one operation. parts belongs to the first, and is valid only during the call.
type FragmentVisitor func(ops []kv.Op, parts ValueParts) bool

// SelectOps returns the operations on the user keys in keys. It shares ops if it can.
func SelectOps(ops []kv.Op, keys kv.Range) (selected []kv.Op) {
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
