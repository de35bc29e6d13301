package rollout

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// ResolveConflicts decides a request whose net effect, writes, may change a mark. That is a conflict with each
// rollout that overlaps the mark. A rollback that freezes its prefix is the one command for an incident, so it aborts
// those that it concerns instead. That needs the same right as any abort.
func (in *Input) ResolveConflicts(writes *writeset.Set) (change Change, err error) {
	intent := in.Request.GetIntent()
	isFreezingRollback := intent != nil && intent.Target != "" &&
		writes.ContainsKey(kv.System, system.Freezes.Key(string(in.Request.Publication.Prefix)))
	for _, overlay := range in.Overlays {
		switch {
		case overlay.Kind != system.OverlayRollout || !changesOverlappingMark(writes, overlay):
		case isFreezingRollback && !policy.IsEndedByRollback(in.State, in.Request.Publication.Prefix, overlay):
		case isFreezingRollback && !in.WriteGrant.AllowsRange(overlay.GetKeys()):
			return Change{}, errcode.New(errcode.Forbidden, "the rollback would abort rollout %d by %s, and token %q "+
				"may not write every key under its prefix %q", overlay.Rollout.GetID(), overlay.Rollout.Author,
				in.Author, overlay.Prefix)
		case isFreezingRollback:
			change.Notices = append(change.Notices,
				fmt.Sprintf("This aborted rollout %d of prefix %q.", overlay.Rollout.GetID(), overlay.Prefix))
			reason := fmt.Sprintf("rollback and freeze of prefix %.200q", in.Request.Publication.Prefix)
			change.addEnd(overlay, system.OverlayAborted, system.RolloutEnd{Note: in.buildNote(reason)})
		case overlay.State == system.OverlayFinished:
			return Change{}, newConflict("the leader is still making rollout %d of prefix %q an applied version; "+
				"retry once `epilog rollout status` shows it as finished, or withdraw it with `%s`",
				overlay.Rollout.GetID(), overlay.Prefix, txn.AbortCommand)
		default:
			return Change{}, newConflict("prefix %q has rollout %d by %s in progress; end it first with "+
				"`%s --prefix %[1]q` or `epilog rollout finish --prefix %[1]q`",
				overlay.Prefix, overlay.Rollout.GetID(), overlay.Rollout.Author, txn.AbortCommand)
		}
	}
	return change, change.checkSize()
}

func (in *Input) buildNote(reason string) system.Note {
	return system.Note{Author: in.Author, Reason: reason}
}

// StartRollout decides the start of a rollout. resolution is what its publication would do as an apply, and
// writes the net effect of that, which guards and freezes have accepted.
func (in *Input) StartRollout(resolution *policy.Resolution, writes *writeset.Set) (change Change, err error) {
	request, publication := in.Request, in.Request.Publication
	if len(in.Catalog.rollouts) >= maxRolloutCount {
		return change, errcode.New(errcode.TooLarge, "%d rollouts are in progress, which is the limit", maxRolloutCount)
	}
	overlay := system.Overlay{
		ID: in.buildID(0), Kind: system.OverlayRollout, State: system.OverlayActive, Prefix: publication.Prefix,
		Rollout: &system.Rollout{
			Tag: publication.Tag, Author: in.Author, Message: request.Message, Override: request.Override,
			InputDigest: resolution.GetInputDigest(publication.Prefix), Summary: *resolution.Outcome.Summary,
			RevertAfter: cmp.Or(request.Overlay.RevertAfter, txn.DefaultRevertAfter),
		},
	}
	if _, err = in.addStage(&overlay); err != nil {
		return change, err
	}
	staged := in.describeStartedKeys(writes)
	if err = cmp.Or(in.checkRequiredStages(&overlay, staged), in.checkPlannedStages(staged)); err != nil {
		return change, err
	}
	overlay.Rollout.Hiding = in.findHiding(in.Overlays, nil, func(override *system.Overlay) iter.Seq[[]byte] {
		return scanWrittenEntries(in.State, override, writes)
	})
	for difference := range versions.DiffValues(in.State, writes, publication.Prefix, &err) {
		if userOp, isStaged := convertDifference(difference); isStaged {
			change.EntryOps = append(kv.GrowOps(change.EntryOps, 1), overlay.ID.BuildEntryOp(&userOp))
		}
	}
	summary := overlay.Rollout.Summary
	detail := fmt.Sprintf("only=%s revert_after=%v added=%d updated=%d deleted=%d", formatSelectors(overlay.Selectors),
		overlay.Rollout.RevertAfter, summary.Added, summary.Updated, summary.Deleted)
	if publication.Tag != "" {
		detail += " tag=" + publication.Tag
	}
	change.addRecord(overlay, "rollout start", detail)
	return change, cmp.Or(err, change.checkSize())
}

// convertDifference returns what the selected sites see of one key that an apply would change. An apply makes
// its entry visible, so the next visible value is that entry, or else the temporary value that remains.
func convertDifference(difference *versions.KeyChange) (userOp kv.Op, isStaged bool) {
	if next := difference.After.Visible; next != nil {
		userOp = kv.Op{Key: difference.Key, Value: next.Value}
		userOp.SetAttributes(next.GetAttributes())
		return userOp, true
	}
	// A dropped entry may be hidden. Its tombstone keeps it from showing when the temporary value ends.
	dropsHiddenEntry := difference.Before.GetEntry() != nil && difference.After.GetEntry() == nil
	return kv.Op{Kind: kv.Delete, Key: difference.Key}, difference.IsVisible || dropsHiddenEntry
}

// addStage adds those selectors of the request that overlay lacks, and returns them.
func (in *Input) addStage(overlay *system.Overlay) (added []system.Selector, err error) {
	added, err = system.ParseSelectors(in.Request.Overlay.Selectors)
	added = slices.DeleteFunc(added, func(s system.Selector) bool { return slices.Contains(overlay.Selectors, s) })
	if err != nil || len(added) == 0 {
		return nil, err
	}
	if overlay.Selectors = slices.Concat(overlay.Selectors, added); len(overlay.Selectors) > txn.MaxSelectorCount {
		return nil, errcode.New(errcode.TooLarge, "the rollout would have %d selectors, over the limit of %d",
			len(overlay.Selectors), txn.MaxSelectorCount)
	}
	stage := system.RolloutStage{SelectorCount: len(overlay.Selectors)}
	overlay.Rollout.Stages = append(slices.Clip(overlay.Rollout.Stages), stage)
	return added, in.Roster.checkSelectors(added)
}

// ChangeRollout decides a promotion, a finish or an abort.
func (in *Input) ChangeRollout() (change Change, err error) {
	request := in.Request.Overlay
	if len(in.Overlays) == 0 {
		return change, newConflict("prefix %q has no rollout %d; `epilog rollout status` shows the current one",
			request.Prefix, request.RolloutID)
	}
	overlay := in.Overlays[0]
	isActive, isAborted := overlay.State == system.OverlayActive, overlay.State == system.OverlayAborted
	end := system.RolloutEnd{Note: in.buildNote(in.Request.Message)}
	switch {
	case request.Action == txn.AbortRollout && isAborted:
	case request.Action == txn.FinishRollout && !isActive && !isAborted:
	case request.Action == txn.AbortRollout && !overlay.HasEnded():
		change.addEnd(overlay, system.OverlayAborted, end)
	case !isActive:
		err = newConflict("rollout %d of prefix %q %s", request.RolloutID, request.Prefix, describeEnd(overlay))
	case hasReachedDeadline(overlay, in.Time): // The outcome must not depend on whether the abort has committed.
		err = newConflict("rollout %d of prefix %q has reached its deadline, so the leader aborts it",
			request.RolloutID, request.Prefix)
	case request.Action == txn.FinishRollout:
		change.addEnd(overlay, system.OverlayFinished, end)
		change.records[0].Rollout.Hiding = in.findRolloutHiding(overlay)
		change.IsExtension, err = true, in.checkExtension(&change.records[0])
	default:
		return in.promoteRollout(overlay)
	}
	return change, err
}

func (in *Input) promoteRollout(current *system.Overlay) (change Change, err error) {
	overlay := copyRollout(current)
	overlay.Rollout.RevertAfter = cmp.Or(in.Request.Overlay.RevertAfter, overlay.Rollout.RevertAfter)
	added, err := in.addStage(&overlay)
	// The search reads entries, and writes under the prefix may wait for it. So a plain renewal never searches, and
	// the repeated selector with which a client confirms its stage does so only if a further site may be overridden.
	if len(added) > 0 || len(in.Request.Overlay.Selectors) > 0 && in.mayHaveNewHiding(current) {
		overlay.Rollout.Hiding = in.findRolloutHiding(current)
	}
	if len(added) == 0 || err != nil {
		// A renewal changes what no site sees. So no freeze refuses it, and it would only flood the audit.
		change.addRecord(overlay, "", "")
		return change, err
	}
	change.addRecord(overlay, "rollout promote", fmt.Sprintf("id=%d only=%s revert_after=%v",
		overlay.Rollout.GetID(), formatSelectors(added), overlay.Rollout.RevertAfter))
	change.IsExtension = true
	return change, cmp.Or(in.checkExtension(&overlay), change.checkSize())
}

// checkExtension returns the error with which a freeze or a guard refuses to show overlay to further sites.
func (in *Input) checkExtension(overlay *system.Overlay) error {
	isStaged := func(keys kv.Range) bool { return HasEntry(in.State, overlay.ID, keys) }
	staged := stagedKeys{isStaged, MatchChangedValues(in.State, overlay.ID)}
	return cmp.Or(in.checkFreezes(isStaged), in.checkRequiredStages(overlay, staged))
}

func copyRollout(overlay *system.Overlay) system.Overlay {
	copied := *overlay
	copied.Rollout = new(*overlay.Rollout)
	return copied
}

// addEnd adds the record of the finish or the abort of current.
func (c *Change) addEnd(current *system.Overlay, state system.OverlayState, end system.RolloutEnd) {
	overlay, action := copyRollout(current), "rollout finish"
	end.FollowsFinish = current.State == system.OverlayFinished
	overlay.State, overlay.Rollout.End = state, &end
	detail := fmt.Sprintf("id=%d", overlay.Rollout.GetID())
	if state == system.OverlayAborted {
		action, detail = "rollout abort", fmt.Sprintf("%s reason=%.1000q", detail, end.Reason)
	}
	c.addRecord(overlay, action, detail)
}

func describeEnd(overlay *system.Overlay) string {
	end := overlay.Rollout.End
	if overlay.State == system.OverlayAborted {
		return fmt.Sprintf("was aborted at index %d by %s (reason: %.1000q)", end.Index, end.Author, end.Reason)
	}
	text := fmt.Sprintf("was finished at index %d by %s", end.Index, end.Author)
	if overlay.State == system.OverlayApplied {
		text += fmt.Sprintf(", and is the version at index %d; `epilog rollback` undoes it", overlay.ModIndex)
	}
	return text
}

// BuildCompletionRequest returns the request with which the leader makes a finished rollout an applied version.
// Its operations only say which keys it may change. CompleteRollout decides it.
func BuildCompletionRequest(overlay *system.Overlay) *txn.Request {
	return &txn.Request{
		Message: overlay.Rollout.Message, Override: overlay.Rollout.Override,
		Publication: &txn.Publication{Prefix: overlay.Prefix, IsComplete: true, Tag: overlay.Rollout.Tag},
		Ops:         []kv.Op{kv.DeletePrefix(kv.User, overlay.Prefix), versions.BuildMarkOp(overlay.Prefix)},
	}
}

// CompleteRollout decides the result of BuildCompletionRequest for the overlay with id. Guards and freezes do not
// judge it: every site sees these values already. The error is a conflict if the rollout was aborted meanwhile.
func (in *Input) CompleteRollout(id system.OverlayID) (resolution *policy.Resolution, change Change, err error) {
	index := slices.IndexFunc(in.Overlays, func(overlay *system.Overlay) bool { return overlay.ID == id })
	if index < 0 {
		return nil, change, newConflict("the rollout of prefix %q has ended", in.Request.Publication.Prefix)
	}
	overlay := copyRollout(in.Overlays[index])
	resolution, err = in.ResolveVersion(&overlay)
	if err != nil {
		return nil, change, err
	}
	overlay.State, overlay.Rollout.Summary = system.OverlayApplied, *resolution.Outcome.Summary
	change.addRecord(overlay, "", "") // The audit has the apply.
	return resolution, change, nil
}

// ResolveVersion returns what making the rollout of overlay an applied version would do to the base.
func (in *Input) ResolveVersion(overlay *system.Overlay) (*policy.Resolution, error) {
	changes := func(yield func(kv.Op) bool) {
		for entry := range in.State.Scan(kv.System, overlay.ID.BuildEntryRange(kv.Range{})) {
			userOp := system.DecodeOverlayEntry(&entry)
			if IsDropped(&userOp) {
				userOp = kv.Op{Kind: kv.Delete, Key: userOp.Key}
			}
			if !yield(userOp) {
				return
			}
		}
	}
	return policy.ResolveRollout(in.State, bytes.Clone(overlay.Prefix), overlay.Rollout, changes, in.Time)
}
