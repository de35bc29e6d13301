package sequencer

import (
	"bytes"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

const (
	// maxSweptCollections and sweepStepCount bound one call of SweepCollections to about a millisecond of work.
	maxSweptCollections = 256
	sweepStepCount      = 4096
)

// SweepCollections deletes some records of system.Collections whose prefix has no key any more. Call it
// periodically: each call continues after the last record of the previous one.
func (c *Core) SweepCollections() {
	if c.hasSteppedDown {
		return
	}
	records, budget := system.Collections.Range(), kv.NewBudget(sweepStepCount)
	if c.lastSweptCollection != nil {
		records.Start = kv.KeyRange(c.lastSweptCollection).End
	}
	var recordKeys [][]byte
	for record := range c.state.Scan(kv.System, records) {
		if recordKeys = append(recordKeys, bytes.Clone(record.Key)); len(recordKeys) == maxSweptCollections {
			break
		}
	}
	c.lastSweptCollection = nil
	var ops []kv.Op
	for _, key := range recordKeys {
		c.lastSweptCollection = key
		hasMembers := false
		for range kv.ScanWithBudget(&c.state, kv.User, kv.PrefixRange(key[len(system.Collections):]), budget) {
			hasMembers = true
			break
		}
		if budget.IsExhausted() {
			break // Deleted keys may hide a member. A checkpoint drops them before a later round.
		} else if !hasMembers {
			ops = append(ops, kv.Op{Kind: kv.Delete, Space: kv.System, Key: key})
		}
	}
	if len(ops) > 0 {
		c.appendMaintenance(ops...)
	}
}

// isCollectionOp reports whether op only accompanies the members of a Redis set or hash.
func isCollectionOp(op *kv.Op) bool {
	return op.Space == kv.System && system.Collections.Contains(op.Key)
}

// countCollectionOps returns the operations that a token's write rate ignores, since the client did not send them.
func (s *Submission) countCollectionOps() (opCount int) {
	for range s.then.writes.ScanPuts(kv.System, system.Collections.Range()) {
		opCount++
	}
	return opCount
}
