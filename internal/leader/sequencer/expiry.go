package sequencer

import (
	"time"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
)

const (
	// ExpiryAuthor is the author of the transactions that delete expired keys.
	ExpiryAuthor = "(expiry)"
	// expiryScanInterval is the longest time between two scans for expiring keys.
	expiryScanInterval = expiryHorizon / 2
	// minExpiryRescanSize is the memory that new expiries may take before a scan removes
	// those of overwritten keys, unless the last scan's result was larger still.
	minExpiryRescanSize = 32 << 20
	// maxExpiryStepCount is the kv.Budget of expiry in one block.
	maxExpiryStepCount = 1000
)

// expirySchedule knows when to check each key. Every put with a time to live adds an
// entry, and a scan of the store replaces the entries that were added before it. So the
// memory follows the number of expiring keys, however often they are renewed.
type expirySchedule struct {
	current *expiryQueue
	// replaced is nil between scans. It holds the entries of the blocks up to
	// replacedSequence, and is served until the scan that includes them finishes.
	replaced         *expiryQueue
	replacedSequence uint64
	isScanning       bool
	nextScanTime     time.Duration
	// scannedSize is the size of the last scan's result, and addedSize that of the later entries.
	scannedSize, addedSize int
	turns                  []expiryTurn
}

// AddExpiries schedules the deletion of keys. Duplicates are harmless.
func (c *Core) AddExpiries(expiries Expiries) {
	c.expiries.current.addEntries(expiries.entries)
	c.expiries.addedSize += expiries.size
}

// requestExpiryScanIfDue sets Effects.NeedsExpiryScan once appliedSequence includes every
// entry that the scan will replace.
func (c *Core) requestExpiryScanIfDue() {
	s := &c.expiries
	if s.replaced == nil && (c.now >= s.nextScanTime || s.addedSize > max(s.scannedSize, minExpiryRescanSize)) {
		s.replaced, s.replacedSequence, s.current = s.current, c.head.Sequence+1, newExpiryQueue()
		s.nextScanTime, s.addedSize = c.now+expiryScanInterval, 0
	}
	if s.replaced != nil && !s.isScanning && c.appliedSequence >= s.replacedSequence {
		s.isScanning, c.effects.NeedsExpiryScan = true, true
	}
}

// FinishExpiryScan takes the result of the scan that Effects.NeedsExpiryScan asked for.
func (c *Core) FinishExpiryScan(expiries Expiries) {
	s := &c.expiries
	s.current.addEntries(expiries.entries)
	s.replaced, s.isScanning, s.scannedSize = nil, false, expiries.size
}

// findDueExpiries returns a queue whose first entry is due, or nil.
func (c *Core) findDueExpiries() *expiryQueue { return c.expiries.findDueQueue(c.blockTime) }

func (s *expirySchedule) findDueQueue(unixTime int64) *expiryQueue {
	for _, queue := range [...]*expiryQueue{s.replaced, s.current} {
		if queue.isDue(unixTime) {
			return queue
		}
	}
	return nil
}

// expireKeys adds one transaction that deletes keys whose time has come. A key under a
// job's lock waits for that job. It reports whether it left keys whose time has come.
func (c *Core) expireKeys() (hasMore bool) {
	var ops []kv.Op
	budget, size, isDeleted := kv.NewBudget(maxExpiryStepCount), 0, map[string]bool{}
	// A block of much more than its interval's share of the limits would overflow the queue of a narrow link.
	maxSize := int(min(c.admission.getFragmentRoom(c.now, 0), maxInlineSize))
	for size < maxSize && len(ops) < c.admission.getMaxFragmentKeyCount() && !budget.IsExhausted() {
		queue := c.findDueExpiries()
		if queue == nil {
			break
		}
		due := queue.popEntry()
		item, found := c.state.GetItem(kv.User, due.key)
		budget.ChargeKey(item.Value)
		if !found || item.ExpiresAt == 0 || item.ExpiresAt > c.blockTime || isDeleted[string(due.key)] {
			continue
		}
		if due.unixTime = item.ExpiresAt + int64(c.clockSteps.computeDelay(item.ModIndex)); due.unixTime > c.blockTime {
			c.expiries.current.addEntries([]expiry{due})
			continue
		}
		if holder := c.jobs.findKeyLockHolder(due.key); holder != nil {
			holder.deferExpiry(due, c.now)
			continue
		}
		ops = append(ops, kv.Op{Kind: kv.Delete, Key: due.key})
		size += len(due.key)
		isDeleted[string(due.key)] = true
	}
	if len(ops) > 0 {
		transaction := block.Transaction{Modifies: true, Author: ExpiryAuthor, Ops: ops}
		c.appendTransaction(transaction, &c.admission.expiry, writeset.New(ops))
	}
	c.expiries.removeEndedTurns(c.now)
	return c.findDueExpiries() != nil
}
