package policy

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// GetInputDigest returns the versions.Version.InputDigest that the publication of prefix would store.
func (r *Resolution) GetInputDigest(prefix []byte) uint64 {
	return r.labels[string(prefix)].InputDigest
}

// ResolveRollout is ResolvePublication for the finished rollout of prefix. changes yields, in key order, the put of
// each entry that the rollout sets, and the deletion of each that it drops. Every other key stays as it is.
func ResolveRollout(
	state kv.Reader, prefix []byte, rollout *system.Rollout, changes iter.Seq[kv.Op], now kv.Instant,
) (*Resolution, error) {
	mark := []kv.Op{versions.BuildMarkOp(prefix)}
	publication := &txn.Publication{Prefix: prefix, IsComplete: true, Tag: rollout.Tag}
	r, err := newResolver(state, Submission{Publication: publication, Writes: writeset.New(mark)}, now)
	if err != nil {
		return nil, err
	}
	var plan keyPlan
	var inputItem, storedItem kv.Item
	var found bool
	loadHidden := versions.HiddenValues.NewLoader(state, prefix)
	loadRemoved := versions.RemovedValues.NewLoader(state, prefix)
	for change := range changes {
		hidden, hiddenErr := loadHidden(change.Key)
		removed, removedErr := loadRemoved(change.Key)
		plan = keyPlan{key: change.Key, stored: versions.Values{Hidden: hidden, Removed: removed}}
		if storedItem, found = state.GetItem(kv.User, change.Key); found {
			plan.stored.Visible = &storedItem
		}
		var input *kv.Item
		if change.Kind == kv.Put && !now.HasReached(change.GetDeadline()) {
			inputItem, input = versions.BuildItem(&change), &inputItem
		}
		plan.live = plan.stored.RemoveExpired(now)
		plan.next, plan.action, err = r.planner.PlanApply(plan.key, &plan.live, input)
		if visible := plan.stored.Visible; visible != plan.live.Visible && !versions.IsTemporary(visible) {
			// An apply leaves an entry whose deadline has passed to expiry. Here the rollout hides that entry at
			// every site, and ends with this commit. So the entry would reappear there until its expiry.
			plan.action = Update
		}
		if err = cmp.Or(hiddenErr, removedErr, err, r.addChange(&plan)); err != nil {
			return nil, err
		}
	}
	r.Ops = r.userOps.buildOps(nil, r.recordOps, mark)
	// The planner has seen only the keys that are still staged. The other counts stay those of the start.
	summary, counted := rollout.Summary, &r.planner.Summary
	summary.Added, summary.Updated, summary.Deleted = counted.Added, counted.Updated, counted.Deleted
	r.inputDigest, r.Outcome.Summary = rollout.InputDigest, &summary
	if err := r.labelVersions(); err != nil {
		return nil, err
	}
	label := r.labels[string(prefix)]
	if label.RolloutID = rollout.GetID(); r.isEditedSince(label.RolloutID) {
		label.MarkEditedDuringRollout()
	}
	r.labels[string(prefix)] = label
	// It has read only the staged keys, and whether the rule set was edited, which a versions.Draft can follow.
	marked, isCovered := versions.FindInnermostMark(state, prefix)
	r.isIndependent = isCovered && len(marked) == len(prefix) && versions.HasChangeRecord(state, prefix)
	return r.Resolution, nil
}

// IsEndedByRollback reports whether a rollback of prefix cannot commit beside overlay. A rollout stages no key of a
// rule set that is nested in its own, so the rollback of such a rule set does not concern it.
func IsEndedByRollback(state kv.Reader, prefix []byte, overlay *system.Overlay) bool {
	if overlay.Rollout == nil || overlay.HasEnded() || !overlay.GetKeys().Overlaps(kv.PrefixRange(prefix)) {
		return false
	}
	marked, _ := versions.FindInnermostMark(state, prefix)
	return len(marked) <= len(overlay.Prefix)
}

// listEndedRollouts returns the overlays that satisfy IsEndedByRollback.
func (r *resolver) listEndedRollouts() ([]system.Overlay, error) {
	overlays, err := system.ListOverlays(r.state)
	return slices.DeleteFunc(overlays, func(overlay system.Overlay) bool {
		return !IsEndedByRollback(r.state, r.Prefix, &overlay)
	}), err
}

// addRolloutNotices is for the preview of a rollback.
func (r *resolver) addRolloutNotices() error {
	overlays, err := r.listEndedRollouts()
	for _, overlay := range overlays {
		r.Outcome.Notices = append(r.Outcome.Notices, fmt.Sprintf("Rollout %d of prefix %q is in progress. "+
			"With --freeze the rollback aborts it, and without that it is refused.",
			overlay.Rollout.GetID(), overlay.Prefix))
	}
	return err
}

// findFinishedRollout returns the rollout of the prefix that is finished but not yet a version, or nil. Every site has
// it, and the result of a rollback must not depend on whether the leader has completed it yet.
func (r *resolver) findFinishedRollout() (*system.Rollout, error) {
	overlays, err := r.listEndedRollouts()
	for _, overlay := range overlays {
		if overlay.State == system.OverlayFinished && bytes.Equal(overlay.Prefix, r.Prefix) {
			return overlay.Rollout, err
		}
	}
	return nil, err
}

// findVersionTarget is versions.FindTarget, except that finished, unless nil, counts as the newest version.
func (r *resolver) findVersionTarget(finished *system.Rollout) (index uint64, followsRollback bool, err error) {
	switch {
	case finished == nil:
	case r.intent.Target == finished.Tag:
		return 0, false, errcode.New(errcode.ConditionFailed, "tag %q names rollout %d of prefix %q, which every site "+
			"has, and which the leader is still making an applied version; retry once `epilog rollout status` shows "+
			"it as finished", finished.Tag, finished.GetID(), r.Prefix)
	case r.intent.Target != txn.PreviousVersion:
	case len(r.applied) == 0:
		return 0, false, errcode.New(errcode.NotFound, "rollout %d is the first version of prefix %q; "+
			"withdraw it with `%s`", finished.GetID(), r.Prefix, txn.AbortCommand)
	case finished.InputDigest != r.applied[0].InputDigest || r.isEditedSince(finished.GetID()): // It is no repeat.
		return r.applied[0].Index, false, nil
	}
	return versions.FindTarget(r.Prefix, r.kept, r.intent.Target)
}

// isEditedSince reports whether an entry of the rule set may have been written after index. Outside any rule set
// it misses a deletion, which nothing records.
func (r *resolver) isEditedSince(index uint64) bool {
	if changeIndex, isCovered := versions.FindLastChangeIndex(r.state, r.Prefix, false); isCovered {
		return changeIndex > index
	}
	for item := range r.state.Scan(kv.User, kv.PrefixRange(r.Prefix)) {
		if item.ModIndex > index && item.ExpiresAt == 0 && !r.isNested(item.Key) {
			return true
		}
	}
	return false
}

// CheckFreezes returns a GuardFailed error for the first frozen rule for whose keys isChanged returns true.
// It is for changes of overlays, which Check does not see.
func (rules Rules) CheckFreezes(state kv.Reader, isChanged func(keys kv.Range) bool) error {
	for _, rule := range rules {
		if rule.isFrozen() && isChanged(rule.Keys) {
			return rule.buildFreezeError(state)
		}
	}
	return nil
}

func (r *Rule) buildFreezeError(state kv.Reader) error {
	freeze, _, _ := system.Freezes.Get(state, string(r.Keys.Start)) // A freeze holds even if its reason is unreadable.
	return errcode.New(errcode.GuardFailed, "prefix %q is frozen (reason: %.1000q)", r.Keys.Start, freeze.Reason)
}

// SelectNewerGuards returns those of rules whose guard was set after index.
func (rules Rules) SelectNewerGuards(index uint64) Rules {
	return slices.DeleteFunc(slices.Clone(rules), func(rule *Rule) bool {
		return rule.guard == nil || rule.guard.modIndex <= index
	})
}

// GetRequiredStages returns the system.Guard.RequireStages of r, or "".
func (r *Rule) GetRequiredStages() string {
	if r.guard == nil {
		return ""
	}
	return r.guard.RequireStages
}
