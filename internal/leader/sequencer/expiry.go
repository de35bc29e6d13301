package sequencer

import (
	"iter"

	"github.com/hulvane/epilog/internal/leader/expiry"
	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

const (
	// ExpiryAuthor is the author of the transactions that delete expired keys.
	ExpiryAuthor = block.ExpiryAuthor
	// maxExpiryStepCount is the kv.Budget of expiry in one block.
	maxExpiryStepCount = 1000
)

// CollectExpiries lists the keys of state that end soon after now. items must yield its expiring user items.
func CollectExpiries(state kv.Reader, items iter.Seq[kv.Item], now kv.Instant) expiry.List {
	return expiry.CollectItems(rollout.AppendExpiringEntries(items, state), now)
}

// FinishExpiryScan takes the result of the scan that Effects.NeedsExpiryScan asked for.
func (c *Core) FinishExpiryScan(list expiry.List) { c.expiries.FinishScan(list) }

// expireKeys adds one transaction that ends keys whose time has come. A key under a
// job's lock waits for that job. It reports whether it left keys whose time has come.
func (c *Core) expireKeys() (hasMore bool) {
	ended := policy.Expiry{State: &c.state, Time: c.time}
	budget, size, isEnded := kv.NewBudget(maxExpiryStepCount), 0, map[string]bool{}
	var entryOps []kv.Op
	catalog, _ := c.records.loadCatalog(&c.state) // Keys must expire even if a record is damaged.
	// A block of much more than its interval's share of the limits would overflow the queue of a narrow link.
	maxSize := int(min(c.getExpiryAllowance().GetSize(), maxInlineSize))
	for size < maxSize && len(isEnded)+len(entryOps) < c.limiter.GetMaxFragmentKeyCount() && !budget.IsExhausted() {
		due, isDue := c.expiries.PopDue(c.time)
		if !isDue {
			break
		}
		// The schedule does not say to which space a key belongs, so both are checked.
		if op, isExpired := catalog.BuildExpiryOp(&c.state, due.Key, c.time); isExpired {
			if holder := c.jobs.findKeyLockHolder(due.Key[system.OverlayEntryPrefixSize:]); holder != nil {
				holder.deferredExpiries.AddEntry(due, c.now)
				continue
			}
			entryOps, size = append(entryOps, op), size+op.Size()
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
		size += ended.EndValue(due.Key)
		isEnded[string(due.Key)] = true
	}
	if len(isEnded)+len(entryOps) > 0 {
		rules, _ := c.loadRules() // Keys must expire even if a record is damaged, which every write reports.
		ops := append(ended.BuildOps(rules, ExpiryAuthor), entryOps...)
		transaction := block.Transaction{Modifies: true, Author: ExpiryAuthor, Ops: ops}
		c.appendTransaction(transaction, &c.limiter.GetExpiry().Account, writeset.New(ops))
		c.expiries.AddList(expiry.CollectOps(ops, c.time))
	}
	c.expiries.RemoveEndedTurns(c.now)
	return c.expiries.HasDue(c.time)
}
