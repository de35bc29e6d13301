package service

import (
	"bytes"
	"cmp"
	"context"

	"github.com/hulvane/epilog/internal/leader/migration"
	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/budget"
)

// Publish is Write for a request that may be a complete publication. The result then has an Outcome unless a
// condition failed. It resizes reservation if the leader needs the keys at a past index.
func (s *Service) Publish(
	ctx context.Context, caller *Caller, request *txn.Request, reservation *budget.Reservation,
) (txn.Result, error) {
	result, err := s.Write(ctx, caller, request)
	if request.HasOverlayAction(txn.ChangeOverride) {
		result.Outcome = cmp.Or(result.Outcome, &txn.Outcome{}) // The answer to a retry still says if it committed.
	}
	if request.Publication == nil || !request.Publication.IsComplete {
		return result, err
	}
	// The first attempt omits the keys that are still stored. It fails if one of them changes meanwhile, and any
	// attempt fails if a nested rule set is unmarked meanwhile.
	for _, omitsStoredKeys := range []bool{true, false, false} {
		if !isPastStateNeeded(err) {
			break
		}
		var past *txn.PastState
		if past, err = s.fetchPastState(ctx, caller, request.Publication, omitsStoredKeys, reservation); err == nil {
			// The leader may still hold the refused request.
			publication, intent := *request.Publication, *request.GetIntent()
			request, intent.PastState = new(*request), past
			request.Publication, publication.Intent = &publication, &intent
			result, err = s.Write(ctx, caller, request)
		}
	}
	if err == nil && !result.ConditionFailed && (result.Outcome == nil || result.Outcome.Summary == nil) {
		result.Outcome = s.rebuildOutcome(ctx, caller, request.Publication.Prefix, result)
	}
	return result, err
}

func isPastStateNeeded(err error) bool {
	return err != nil && *errcode.From(err) == *txn.ErrPastStateNeeded
}

// rebuildOutcome returns what the kept versions say about the result of an earlier attempt.
// That result stands even if this node cannot read them.
func (s *Service) rebuildOutcome(ctx context.Context, caller *Caller, prefix []byte, result txn.Result) *txn.Outcome {
	outcome := cmp.Or(result.Outcome, &txn.Outcome{})
	read, err := s.OpenRead(ctx, caller, &ReadOptions{MinIndex: result.Index, Site: Base})
	if err != nil {
		return outcome
	}
	defer read.Release()
	_ = read.Guard(func() error {
		kept, err := versions.List(read.view, prefix)
		for _, version := range kept {
			if result.Modified && version.Index == result.Index {
				outcome.Summary, outcome.RestoredIndex = version.Summary, version.RestoredIndex
			}
		}
		return err
	})
	return outcome
}

func (s *Service) fetchPastState(
	ctx context.Context, caller *Caller, rollback *txn.Publication, omitsStoredKeys bool,
	reservation *budget.Reservation,
) (*txn.PastState, error) {
	current, err := s.OpenRead(ctx, caller, &ReadOptions{Linearizable: true, Site: Base})
	if err != nil {
		return nil, err
	}
	defer current.Release()
	current.MeterMemory(func(size int) error { return reservation.Resize(ctx, max(size, reservation.Size())) })
	return s.readPastState(ctx, &current, rollback, omitsStoredKeys)
}

// readPastState returns the keys at the index that is the Target of rollback, from the log.
func (s *Service) readPastState(
	ctx context.Context, current *Read, rollback *txn.Publication, omitsStoredKeys bool,
) (*txn.PastState, error) {
	past, size, reservedSize := &txn.PastState{}, 0, 0
	index := txn.ParseTargetIndex(rollback.Intent.Target)
	return past, current.Guard(func() error {
		ownership := versions.LoadOwnership(current.view, rollback.Prefix)
		facts, err := migration.LoadFacts(current.view, rollback.Prefix)
		if err != nil {
			return err
		}
		if !rollback.Prune {
			for _, prefix := range ownership.ListNestedPrefixes() {
				past.Items = append(past.Items, txn.NewOmissionAnnotation(bytes.Clone(prefix)))
			}
		}
		err = s.scanPastItems(ctx, current, kv.PrefixRange(rollback.Prefix), index, func(item txn.PastItem) error {
			if !rollback.Prune && ownership.FindRuleSet(item.Key) != ownership.Root {
				return nil
			}
			if omitsStoredKeys && item.ExpiresAt == 0 {
				stored, found := current.view.GetItem(kv.User, item.Key)
				if found && stored.ModIndex <= index && stored.IsPermanent() {
					past.OmittedCount++
					return nil
				}
			}
			if size += budget.OpMemory + len(item.Key) + len(item.Value); size > reservedSize {
				reservedSize = max(size, min(2*size, budget.MaxSize))
				if err := current.meter.reserveRetained(reservedSize); err != nil {
					return err
				}
			}
			if !item.IsAnnotation() {
				facts.ConvertPastItem(&item.Item, index)
			}
			item.Key, item.Value = bytes.Clone(item.Key), bytes.Clone(item.Value)
			past.Items = append(past.Items, item)
			return nil
		})
		return cmp.Or(current.Err(), err)
	})
}

// scanPastItems passes the values of keys at index to visit, from this node's log or else from a voter's.
func (s *Service) scanPastItems(
	ctx context.Context, current *Read, keys kv.Range, index uint64, visit func(txn.PastItem) error,
) error {
	if err := current.checkVersions(keys); err != nil {
		return err
	}
	read, err := s.OpenRead(ctx, current.caller, &ReadOptions{Index: index, Keys: keys, Site: Base})
	if err == nil {
		defer read.Release()
		read.useMeter(current.meter)
		return read.Guard(func() (failure error) {
			for item := range versions.ScanPastItems(read.view, keys, &failure) {
				if failure = cmp.Or(failure, read.Err(), visit(item)); failure != nil {
					break
				}
			}
			return cmp.Or(read.Err(), failure)
		})
	} else if errcode.Of(err) != errcode.Compacted {
		return err
	}
	for {
		items, hasMore, err := s.fleet.ScanVoterValues(ctx, index, keys)
		for i := 0; err == nil && i < len(items); i++ {
			err = visit(items[i])
		}
		if err != nil || !hasMore {
			return err
		}
		keys.Start = kv.KeyRange(items[len(items)-1].Key).End
	}
}

// PreviewRollback passes each change that rollback would make in the state of read to visit, as
// policy.PreviewRollback does.
func (s *Service) PreviewRollback(
	ctx context.Context, read *Read, rollback *txn.Publication, visit func(stored, next *kv.Item) bool,
) (preview txn.RollbackPreview, err error) {
	index := txn.ParseTargetIndex(rollback.Intent.Target)
	err = cmp.Or(read.checkVersions(kv.PrefixRange(rollback.Prefix)), txn.ValidateTarget(rollback.Intent.Target),
		s.checkHistory(read.view, index))
	if err == nil && index > read.Index {
		err = errcode.New(errcode.InvalidRequest, "to is index %d, but the newest index is %d", index, read.Index)
	}
	if err != nil {
		return preview, err
	}
	defer read.paceScans().finishSlice()
	read.reserveLargestValue(kv.PrefixRange(rollback.Prefix)) // A refusal must precede the first call of visit.
	runPreview := func() error {
		state, err := migration.WrapRuleSets(read.view, rollback.Prefix)
		if err == nil {
			preview, err = policy.PreviewRollback(state, read.Index, rollback, read.view.GetTime(),
				read.meter.reserveRetained, visit)
		}
		return cmp.Or(read.Err(), err)
	}
	if err = read.Guard(runPreview); isPastStateNeeded(err) {
		if rollback.Intent.PastState, err = s.readPastState(ctx, read, rollback, true); err == nil {
			err = read.Guard(runPreview)
		}
	}
	return preview, err
}
