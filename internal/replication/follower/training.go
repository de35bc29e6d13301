package follower

import (
	"context"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/codec"
)

// The cluster's compression table quotes keys and values of every prefix, so a scoped follower never gets it. It
// trains one on its own items instead, as a leader would, and logs it by adding it to the next block that it
// receives. It may do so because nothing signs that body, and no other node needs the same checkpoints.
// A large snapshot already has a table, which the store has trained on its first items only.

// trainedTable is a table for the items of scope.
type trainedTable struct {
	table *codec.Table
	scope *system.Scope
}

// tableTrainer holds the last attempt of TrainTable.
type tableTrainer struct {
	snapshotCount uint64
	baseSize      int64
}

// TrainTable trains a table for a scoped state after each snapshot, and whenever its stored size has
// doubled. That takes about a second. No two calls may overlap.
func (f *StoreReceiver) TrainTable(context.Context) error {
	snapshotCount, view := f.snapshotCount.Load(), f.Store.Acquire()
	defer view.Release()
	if view.GetScope() == nil {
		return nil
	}
	size := view.GetUserBaseSize()
	f.trainer.baseSize = min(f.trainer.baseSize, size) // The last table may have shrunk it.
	isDue := snapshotCount != f.trainer.snapshotCount || size >= 2*f.trainer.baseSize
	if isDue && size >= store.MinTrainedSize {
		f.trainer = tableTrainer{snapshotCount: snapshotCount, baseSize: size}
		if table := view.TrainTable(); table != nil {
			f.trained.Store(&trainedTable{table: table, scope: view.GetScope()})
		}
	}
	return nil
}

// addTrainedTable returns received, or a copy that also logs a new table and marks the checkpoint that uses it.
// A table of an earlier scope is dropped, since it may quote keys that the follower must no longer hold.
func (f *StoreReceiver) addTrainedTable(received *block.Block, scope *system.Scope) (*block.Block, error) {
	trained := f.trained.Swap(nil)
	if trained == nil || !trained.scope.Equal(scope) {
		return received, nil
	}
	body, err := received.DecodeBody()
	if err != nil {
		return nil, err
	}
	logged := block.Transaction{Ops: []kv.Op{store.BuildTableOp(trained.table)}}
	body.Transactions, body.Checkpoint = append(body.Transactions, logged), true
	encoded, err := block.EncodeFiltered(received, body)
	if err != nil {
		return nil, err
	}
	return block.CompressFiltered(encoded)
}
