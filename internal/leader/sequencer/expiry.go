package sequencer

import (
	"github.com/hulvane/epilog/internal/leader/expiry"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// ExpiryAuthor is the author of the transactions that delete expired keys.
	ExpiryAuthor = "(expiry)"
	// maxExpiryStepCount is the kv.Budget of expiry in one block.
	maxExpiryStepCount = 1000
)

// FinishExpiryScan takes the result of the scan that Effects.NeedsExpiryScan asked for.
func (c *Core) FinishExpiryScan(list expiry.List) { c.expiries.FinishScan(list) }

// expireKeys adds one transaction that ends keys whose time has come. A key under a
// job's lock waits for that job. It reports whether it left keys whose time has come.
func (c *Core) expireKeys() (hasMore bool) {
	var ops []kv.Op
	budget, size, isEnded := kv.NewBudget(maxExpiryStepCount), 0, map[string]bool{}
	// A block of much more than its interval's share of the limits would overflow the queue of a narrow link.
	maxSize := int(min(c.admission.getFragmentRoom(c.now, 0), maxInlineSize))
	for size < maxSize && len(ops) < c.admission.getMaxFragmentKeyCount() && !budget.IsExhausted() {
		due, isDue := c.expiries.PopDue(c.time)
		if !isDue {
			break
		}
		item, found := c.state.GetItem(kv.User, due.Key)
		budget.ChargeKey(item.Value)
		if !found || !c.time.HasReached(item.GetDeadline()) || isEnded[string(due.Key)] {
			continue // A later put has its own entry.
		}
		if holder := c.jobs.findKeyLockHolder(due.Key); holder != nil {
			holder.deferredExpiries.AddEntry(due, c.now)
			continue
		}
		ops = append(ops, kv.Op{Kind: kv.Delete, Key: due.Key})
		size += len(due.Key)
		isEnded[string(due.Key)] = true
	}
	if len(ops) > 0 {
		transaction := block.Transaction{Modifies: true, Author: ExpiryAuthor, Ops: ops}
		c.appendTransaction(transaction, &c.admission.expiry, writeset.New(ops))
		c.expiries.AddList(expiry.CollectOps(ops, c.time))
	}
	c.expiries.RemoveEndedTurns(c.now)
	return c.expiries.HasDue(c.time)
}

// endExpiredPuts returns ops with a delete in place of each put whose expires_at has passed at now. That is what
// the put would leave if it had come a moment earlier. Dropping it would acknowledge a write that left the old value.
func endExpiredPuts(ops []kv.Op, now kv.Instant) []kv.Op {
	ops = kv.ConcatOps(ops)
	for i := range ops {
		if now.HasReached(ops[i].GetDeadline()) {
			ops[i] = kv.Op{Kind: kv.Delete, Space: ops[i].Space, Key: ops[i].Key}
		}
	}
	return ops
}
