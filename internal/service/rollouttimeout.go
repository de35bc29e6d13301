package service

import (
	"bytes"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// EstimateRolloutTimeout returns the default timeout of change, which names a rollout. That is a small write, unless
// a guard that is newer than the rollout must judge the whole version. Only the leader knows the size of that.
func (s *Service) EstimateRolloutTimeout(change *txn.OverlayChange) time.Duration {
	if change.MayExtendRollout() && s.hasGuardSince(change.Prefix, change.RolloutID) {
		return txn.EstimateTimeout(kv.MaxTransactionSize, kv.MaxTransactionOps)
	}
	return txn.EstimateTimeout(0, 0)
}

// hasGuardSince reports whether, in the local state of any age, a guard that overlaps prefix was set after index.
func (s *Service) hasGuardSince(prefix []byte, index uint64) (found bool) {
	read := Read{view: s.store.Acquire()}
	defer read.Release()
	_ = read.Guard(func() error { // A write does not need an intact local state.
		for record := range read.view.ScanRecords(kv.System, system.Guards.Range()) {
			guarded := record.Key[len(system.Guards):]
			isOverlapping := bytes.HasPrefix(guarded, prefix) || bytes.HasPrefix(prefix, guarded)
			if found = isOverlapping && record.ModIndex > index; found {
				break
			}
		}
		return nil
	})
	return found
}
