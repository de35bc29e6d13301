package sequencer

import (
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
)

// A deadline can pass between the resolution of a rollback and its commit, and a staged put cannot be
// withdrawn. The transaction then also deletes that key, so no index holds it. Such an expiry operation is
// no part of the version, like any other expiry. A nonzero ExpiresAt marks it, which the log omits.

// maxLockedExpiryCount is the number of due expiry operations above which a job releases its lock, once.
const maxLockedExpiryCount = 4 * maxExpiryStepCount

func isExpiryOp(op *kv.Op) bool { return op.Kind == kv.Delete && op.ExpiresAt != 0 }

// adoptStagedExpiryOps adds the expiry operations among e.stagedOps to the decision of a repeated evaluation.
func (e *Evaluation) adoptStagedExpiryOps() {
	var ops []kv.Op
	isDeleted := map[string]bool{}
	for i := range e.stagedOps {
		if op := &e.stagedOps[i]; isExpiryOp(op) {
			ops, isDeleted[string(op.Key)] = append(ops, *op), true
		}
	}
	if len(ops) > 0 {
		e.addExpiryOps(&e.sequenced, ops)
		e.restoredExpiries.DeleteKeys(func(key []byte) bool { return isDeleted[string(key)] })
	}
}

// listExpiryOps returns the operations for the first of the dueCount restoredExpiries
// of d whose time has come, up to the limits of an expiry transaction.
func (c *Core) listExpiryOps(d *decision) (ops []kv.Op, dueCount int) {
	remaining, dueCount := d.restoredExpiries, d.restoredExpiries.CountDue(c.time)
	for size := 0; len(ops) < min(dueCount, maxExpiryStepCount) && size < maxInlineSize; {
		due, _ := remaining.PopDue(c.time)
		ops, size = append(ops, kv.Op{Kind: kv.Delete, Key: due.Key, ExpiresAt: c.time.Wall}), size+len(due.Key)
	}
	return ops, dueCount
}

// recordExpiryOps adds the last result of listExpiryOps to the net effect of d.
func (c *Core) recordExpiryOps(d *decision, ops []kv.Op) {
	for range ops {
		d.restoredExpiries.PopDue(c.time)
	}
	d.addExpiryOps(&c.state, ops)
}

// addExpiryOps adds ops to the net effect and the counts of d. state is the one before its commit.
func (d *decision) addExpiryOps(state kv.Reader, ops []kv.Op) {
	for i := range ops {
		for put := range d.writes[0].ScanPuts(kv.User, ops[i].Range()) {
			d.resolution.CountExpiredPut(state, put)
		}
	}
	d.writes = append(d.writes, writeset.New(ops))
}

// takeExpiryOps returns the expiry operations that the commit of d must carry, and records them.
func (c *Core) takeExpiryOps(d *decision) (allOps []kv.Op) {
	for ops, _ := c.listExpiryOps(d); len(ops) > 0; ops, _ = c.listExpiryOps(d) {
		c.recordExpiryOps(d, ops)
		allOps = append(allOps, ops...)
	}
	return allOps
}

// queueExpiryOps reports whether more expiry operations are due than the commit of j may carry.
// If so, the first become the next operations to stage. j must have staged its getStageableOps.
func (c *Core) queueExpiryOps(j *job) bool {
	d := &j.evaluation.decision
	// The keys of a job without a staging fit in a block. No operation may interrupt a partly staged value.
	if j.staging.reference == nil || j.staging.valueOffset > 0 {
		return false
	}
	ops, dueCount := c.listExpiryOps(d)
	if len(ops) == dueCount {
		return false
	}
	// A write that has waited can abort the staging, so repeated releases could keep j from committing.
	if dueCount > maxLockedExpiryCount && j.lock != lockUnneeded && !j.hasReleasedForExpiry {
		j.hasReleasedForExpiry = true
		c.releaseLock(j)
	}
	if j.staging.opCount > d.unlockedOpCount {
		d.draft = nil // Its operations become part of those before unlockedOpCount.
	}
	c.recordExpiryOps(d, ops)
	d.ops = kv.ConcatOps(d.ops[:j.staging.opCount], ops, d.ops[j.staging.opCount:])
	d.unlockedOpCount, d.size = j.staging.opCount+len(ops), d.size+measureOps(ops)
	return true
}
