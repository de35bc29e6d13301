package sequencer

import (
	"cmp"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// checkHistory refuses a request that depends on the state at an index which a restore or a vouch
// has lost. The node that took the request may still be in the lost history.
func (c *Core) checkHistory(request *txn.Request) (err error) {
	if c.head.History == block.Origin.History {
		return nil
	}
	if c.restores == nil { // The first state of a history already has all of its records.
		if c.restores, err = system.Restores.List(&c.state); err != nil {
			c.restores = nil
			return err
		}
	}
	checkIndex := func(index uint64) { err = cmp.Or(err, system.CheckIndex(c.restores, index)) }
	checkIndex(request.BaseIndex)
	if publication := request.Publication; publication != nil {
		checkIndex(publication.RestoredIndex)
		checkIndex(publication.NotPublishedSince)
		checkIndex(publication.UnchangedSince)
	}
	for i := range request.Conditions {
		// Every key that the new history has reverted would pass for unchanged since a lost index.
		condition := &request.Conditions[i]
		if condition.Target == txn.ModIndex && condition.Comparison == txn.Less && condition.Number > 0 {
			checkIndex(condition.Number - 1)
		}
	}
	return err
}
