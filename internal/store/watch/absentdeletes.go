package watch

import (
	"bytes"
	"context"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// The leader omits the deletion of an absent key from the log, with two exceptions. It cannot withdraw a staged
// deletion whose key goes before the commit. And it keeps that of a key which only a rollout has, for the history. So
// a watcher looks those deletions up in the state before their transaction. Every other event needs only the log.
//
// Omitting a deletion is never needed for the watcher's copy to be right. So if the state is no longer kept, the
// deletion is delivered: failing the watch would shorten the time for which it can resume.

func mayDeleteAbsentKeys(transaction *block.Transaction) bool {
	changesEntry := func(op kv.Op) bool {
		effect, _ := overlay.ClassifyOp(&op)
		return effect == overlay.ChangesEntry || effect == overlay.ChangesEntries
	}
	return transaction.Staged != nil || slices.ContainsFunc(transaction.Ops, changesEntry)
}

// VisitEffectiveOps is VisitOps without the deletions of keys that were absent before the transaction, unless it has
// put them. So it may visit nothing.
func (e *Event) VisitEffectiveOps(ctx context.Context, visit func(*kv.Op, ValueParts) bool) error {
	if e.site != nil || !e.mayDeleteAbsentKeys {
		return e.VisitOps(ctx, visit)
	}
	filter := &deleteFilter{event: e}
	return e.visitFilteredOps(ctx, func(ops []kv.Op) []kv.Op { return filter.selectOps(ctx, ops) }, visit)
}

// deleteFilter holds no state between two fragments, since the visitor may wait for a slow client.
type deleteFilter struct {
	event *Event
	// hasFailed is set once a state could not be read.
	hasFailed bool
	// maxPutKey is the greatest key that the earlier operations have put. A sorted transaction needs no more.
	maxPutKey []byte
	// transientKeys holds the keys that the transaction puts and removes again. It is nil until it is needed.
	transientKeys map[string]bool
}

func (f *deleteFilter) selectOps(ctx context.Context, ops []kv.Op) []kv.Op {
	isAbsent := make([]bool, len(ops))
	if slices.ContainsFunc(ops, func(op kv.Op) bool { return op.Kind == kv.Delete }) {
		f.findAbsentKeys(ctx, f.event.Index-1, ops, kv.Delete, isAbsent)
	}
	var kept []kv.Op
	for i := range ops {
		op := &ops[i]
		if op.Kind == kv.Put && bytes.Compare(op.Key, f.maxPutKey) > 0 {
			f.maxPutKey = op.Key
		}
		switch isOmitted := isAbsent[i] && !f.isTransient(ctx, op.Key) && !f.hasFailed; {
		case isOmitted:
		case len(kept) == i:
			kept = ops[: i+1 : i+1]
		default:
			kept = append(kept, *op)
		}
	}
	return kept
}

// findAbsentKeys sets isAbsent for each of ops that has kind, and whose key the state at index lacks.
func (f *deleteFilter) findAbsentKeys(ctx context.Context, index uint64, ops []kv.Op, kind kv.OpKind, isAbsent []bool) {
	if f.hasFailed {
		return
	}
	// A replay outlasts a client that gives up, because its next attempt would have to start again.
	state, err := f.event.store.AcquireState(context.WithoutCancel(ctx), index, f.event.keys)
	if f.hasFailed = err != nil; f.hasFailed {
		return
	}
	defer state.Release()
	f.hasFailed = CheckHistory(state.Position(), f.event.history) != nil || state.Guard(func() error {
		for i := range ops {
			if ops[i].Kind == kind {
				_, isFound := state.GetRecord(kv.User, ops[i].Key)
				isAbsent[i] = !isFound
			}
		}
		return state.Err()
	}) != nil
}

// isTransient reports whether the deletion of key may be what cancels an earlier put.
func (f *deleteFilter) isTransient(ctx context.Context, key []byte) bool {
	if bytes.Compare(key, f.maxPutKey) > 0 {
		return false
	}
	if f.transientKeys == nil {
		f.transientKeys = map[string]bool{}
		recordKeys := func(ops []kv.Op) []kv.Op {
			isAbsent := make([]bool, len(ops))
			f.findAbsentKeys(ctx, f.event.Index, ops, kv.Put, isAbsent)
			for i := range ops {
				if isAbsent[i] {
					f.transientKeys[string(ops[i].Key)] = true
				}
			}
			return nil
		}
		f.hasFailed = f.event.visitFilteredOps(ctx, recordKeys, nil) != nil || f.hasFailed
	}
	return f.transientKeys[string(key)]
}
