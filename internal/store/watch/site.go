package watch

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"runtime/debug"
	"slices"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store/overlay"
)

// This file gives a watcher the changes of one site's state.
//
// The operations of a transaction do not say what it does there. An abort is one record and may change a million
// keys, and a put changes nothing at a site that overrides its key. So where an overlay is involved, the event is
// resolved: its changes come from a comparison of the site's states around it. Every other event is read from the
// log alone, as without overlays. A Watcher keeps no state for this, so a resumed watch returns the same events.

// maxSortedOpCount keeps the keys that a resolved event retains to about a megabyte.
const maxSortedOpCount = 16_384

// siteScope is the part of a resolved Event that names the keys to compare, besides those of its operations.
type siteScope struct {
	site overlay.Site
	// entryKeys holds the watched keys whose entries the transaction puts or deletes one by one.
	entryKeys [][]byte
	// mayChangeAnyEntry is set if it deletes a range of entries, or has staged operations, which may be on entries.
	mayChangeAnyEntry bool
}

// listOverlaidKeys returns ranges outside which the watched keys have had the state of the base since w.position.
func (w *Watcher) listOverlaidKeys(log Log) ([]kv.Range, error) {
	if w.options.Site.IsBase() {
		return nil, nil
	}
	catalog, err := log.LoadOverlays()
	if err != nil {
		return nil, err
	}
	return catalog.ListKeysOverlaidSince(max(w.position.Index, w.options.FromIndex-1), w.options.Range), nil
}

// resolveForSite makes e a resolved event of transaction if the operations do not describe what site sees.
// It reports whether e changes a watched key there. overlaid is the result of listOverlaidKeys.
func (e *Event) resolveForSite(
	ctx context.Context, site overlay.Site, transaction *block.Transaction, overlaid []kv.Range,
	verdicts *verdictCache,
) (hasChange bool, err error) {
	scope := &siteScope{site: site, mayChangeAnyEntry: transaction.Staged != nil}
	mayChangeStacks := false
	for i := range transaction.Ops {
		switch effect, userKey := overlay.ClassifyOp(&transaction.Ops[i]); {
		case effect == overlay.ChangesEntry && e.keys.Contains(userKey):
			scope.entryKeys = append(scope.entryKeys, userKey)
		case effect == overlay.ChangesEntries:
			scope.mayChangeAnyEntry = true
		case effect == overlay.ChangesStacks:
			mayChangeStacks = true
		}
	}
	slices.SortFunc(scope.entryKeys, bytes.Compare)
	hasOps := len(e.ops) > 0 || e.staged != nil
	isOverlaid := func(op kv.Op) bool { return slices.ContainsFunc(overlaid, op.Overlaps) }
	if !scope.mayChangeAnyEntry && !mayChangeStacks && len(scope.entryKeys) == 0 &&
		!slices.ContainsFunc(e.ops, isOverlaid) {
		return hasOps, nil
	}

	// The decision has its own copy of e, and outlasts ctx, because other watchers may wait for it.
	resolved := *e
	resolved.site = scope
	id := verdictID{e.Index, site, rangeID{string(e.keys.Start), string(e.keys.End)}}
	decided, err := verdicts.loadVerdict(id, func() (verdict, error) {
		return resolved.decideVerdict(context.WithoutCancel(ctx))
	})
	if !decided.isResolved {
		return hasOps, err
	}
	e.site = scope
	return decided.hasChange, err
}

// decideVerdict leaves an event to the log if it has no operation under an overlay of the site, and the overlays
// change no key. Keys outside every overlay then reach the watcher exactly as they would without any.
func (e *Event) decideVerdict(ctx context.Context) (decided verdict, err error) {
	stopAtFirst := func(*Change) bool {
		decided = verdict{isResolved: true, hasChange: true}
		return false
	}
	err = e.HoldStates(ctx, func() (err error) {
		states := e.heldStates
		isOverlaid := func(keys kv.Range) bool {
			return states.stacks[0].Overlaps(keys) || states.stacks[1].Overlaps(keys)
		}
		if !isOverlaid(e.keys) {
			return nil
		}
		err = e.visitLoggedOps(ctx, func(op *kv.Op, _ ValueParts) bool {
			decided.isResolved = isOverlaid(op.Range())
			return !decided.isResolved
		})
		if err == nil && decided.isResolved {
			return e.visitSiteChanges(ctx, stopAtFirst)
		}
		return cmp.Or(err, states.visitSiteKeys(ctx, e.listEntryKeys(states), stopAtFirst))
	})
	return decided, err
}

// GetSite returns the site whose overlays the changes of e depend on. It is zero if they are those of the base.
func (e *Event) GetSite() overlay.Site {
	if e.site == nil {
		return overlay.Site{}
	}
	return e.site.site
}

// listEntryKeys returns ascending sequences of the keys that e can change without an operation on them.
func (e *Event) listEntryKeys(states *comparison) []iter.Seq[[]byte] {
	before, after := states.getSiteStates()
	return append(overlay.ListEntryKeys(before, after, e.keys, e.site.mayChangeAnyEntry),
		slices.Values(e.site.entryKeys))
}

// listCandidateKeys returns ascending sequences that have every key which e changes.
//
// Sorting the operations takes a copy of their keys, which each watcher would hold while it waits for its client.
// So beyond maxSortedOpCount, the changed keys are found by scans of the two states.
func (e *Event) listCandidateKeys(ctx context.Context, states *comparison) ([]iter.Seq[[]byte], error) {
	span, opCount, err := e.measureOps(ctx)
	if err != nil || opCount > maxSortedOpCount {
		before, after := states.getSiteStates()
		return []iter.Seq[[]byte]{overlay.ScanDifferences(before, after, e.keys, span)}, err
	}
	keys, ranges, err := e.listSortedTargets(ctx)
	return append(e.listEntryKeys(states), mergeKeys(keys, ranges, states.before)), err
}

// visitSiteChanges is VisitSortedChanges for a resolved event.
func (e *Event) visitSiteChanges(ctx context.Context, visit func(*Change) bool) error {
	return e.compareStates(ctx, func(states *comparison) error {
		candidates, err := e.listCandidateKeys(ctx, states)
		if err != nil {
			return err
		}
		return states.visitSiteKeys(ctx, candidates, visit)
	})
}

// visitSiteOps is VisitOps for a resolved event: a put or a delete of each changed key.
func (e *Event) visitSiteOps(ctx context.Context, visit func(*kv.Op, ValueParts) bool) error {
	return e.HoldStates(ctx, func() error {
		// visit may wait for a slow client, and the states are held meanwhile.
		defer e.store.TrackState(ctx, e.heldStates.before)()
		return e.visitSiteChanges(ctx, func(change *Change) bool {
			op := &kv.Op{Kind: kv.Delete, Key: bytes.Clone(change.Item.Key)}
			if !change.Deleted {
				op.Kind, op.Value = kv.Put, change.value.AppendTo(make([]byte, 0, change.value.Size))
				op.SetAttributes(change.Item.GetAttributes())
			}
			return visit(op, nil)
		})
	})
}

func (c *comparison) getSiteStates() (before, after overlay.State) {
	return overlay.State{View: c.before, Stack: c.stacks[0]}, overlay.State{View: c.after, Stack: c.stacks[1]}
}

// visitSiteKeys visits the change of each key of sequences that has one, until visit returns false.
func (c *comparison) visitSiteKeys(ctx context.Context, sequences []iter.Seq[[]byte], visit func(*Change) bool) error {
	before, after := c.getSiteStates()
	for key := range mergeSequences(sequences) {
		previous, current := before.Resolve(key), after.Resolve(key)
		if err := cmp.Or(c.before.Err(), c.after.Err(), ctx.Err()); err != nil {
			return err // A lookup that meets damage finds nothing, which must not pass for a deletion.
		} else if !current.Differs(&previous) {
			continue
		}
		// The record that an abort uncovers is older than the one that the watcher has, and so is the entry that a
		// stage shows. But clients resume after the revision of their last event, and tell a creation by equal
		// revisions. So the change is described as a put that this transaction has made.
		record, index := &current.Record, c.after.Position().Index
		if isPlainPut := current.Source == nil && previous.Source == nil; !isPlainPut {
			record.ModIndex, record.CreateIndex = index, cmp.Or(previous.Record.CreateIndex, index)
			record.Version = previous.Record.Version + 1
		}
		previous.Record.Key, record.Key = key, key
		if !current.Found {
			record.CreateIndex, record.Version = 0, 0
		}
		if c.setChange(key, &previous.Record, record, previous.Found, current.Found); !visit(&c.change) {
			break
		}
	}
	return nil
}

// mergeSequences yields, once each and in ascending order, the keys of the ascending sequences.
func mergeSequences(sequences []iter.Seq[[]byte]) iter.Seq[[]byte] {
	type cursor struct {
		key  []byte
		pull func() ([]byte, bool)
	}
	return func(yield func([]byte) bool) {
		var cursors []*cursor
		for _, sequence := range sequences {
			pull, stop := iter.Pull(func(yield func([]byte) bool) {
				// The setting is per goroutine. pull passes the panic on to the caller's Guard.
				debug.SetPanicOnFault(true)
				sequence(yield)
			})
			defer stop()
			if key, found := pull(); found {
				cursors = append(cursors, &cursor{key, pull})
			}
		}
		for len(cursors) > 0 {
			lowest := slices.MinFunc(cursors, func(a, b *cursor) int { return bytes.Compare(a.key, b.key) }).key
			if !yield(lowest) {
				return
			}
			cursors = slices.DeleteFunc(cursors, func(next *cursor) bool {
				found := true
				for found && bytes.Equal(next.key, lowest) {
					next.key, found = next.pull()
				}
				return !found
			})
		}
	}
}
