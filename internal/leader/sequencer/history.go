package sequencer

import (
	"cmp"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// checkHistory refuses a request that depends on the state at an index which a restore or a vouch
// has lost. The node that took the request may still be in the lost history.
func (c *Core) checkHistory(request *txn.Request) (err error) {
	if c.restores == nil { // No term of a history adds a record after its start.
		restores, err := system.ListIndexGaps(&c.state)
		if err != nil {
			return err
		}
		c.restores = append([]system.Restore{}, restores...) // There may be none.
	}
	checkIndex := func(index uint64) { err = cmp.Or(err, system.CheckIndex(c.restores, index)) }
	checkIndex(request.BaseIndex)
	if publication := request.Publication; publication != nil {
		checkIndex(publication.RestoredIndex)
		checkIndex(publication.NotPublishedSince)
		checkIndex(publication.UnchangedSince)
	}
	if intent := request.GetIntent(); intent != nil {
		checkIndex(txn.ParseTargetIndex(intent.Target))
	}
	for i := range request.Conditions {
		// Every key that the new history has reverted would pass for unchanged since a lost index.
		condition := &request.Conditions[i]
		if condition.Target == txn.ModIndex && condition.Comparison == txn.Less && condition.Number > 0 {
			checkIndex(condition.Number - 1)
		}
		if c.matchesLostIndex(condition) {
			checkIndex(condition.Number)
		}
	}
	return err
}

// matchesLostIndex reports whether condition names a lost index that its key still has after a vouch.
// The caller may have that index from another write, which the lost voters acknowledged.
func (c *Core) matchesLostIndex(condition *txn.Condition) bool {
	if condition.Space != kv.User || system.CheckIndex(c.restores, condition.Number) == nil {
		return false
	}
	item, _ := c.state.GetItem(kv.User, condition.Keys.Start)
	return condition.Target == txn.ModIndex && condition.Number == item.ModIndex ||
		condition.Target == txn.CreateIndex && condition.Number == item.CreateIndex
}

// IsIndexRecorded reports whether the values of system records, of transaction or of later ones, may
// name its index or an earlier one in a way that decides a later result. A vouch must then keep these indexes.
func IsIndexRecorded(transaction block.Transaction) bool {
	return transaction.Staged != nil || slices.ContainsFunc(transaction.Ops, func(op kv.Op) bool {
		return !versions.IsEditOp(&op) && !isCollectionOp(&op)
	})
}
