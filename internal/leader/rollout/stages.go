package rollout

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// CheckDirectVersion refuses a version that would reach every site at once, although a guard requires stages.
// writes is the net effect of request, which starts no rollout. An edit and a rollback pass, because they are
// how an incident is handled.
func CheckDirectVersion(request *txn.Request, rules policy.Rules, writes *writeset.Set) error {
	intent := request.GetIntent()
	if isRollback := intent != nil && intent.Target != ""; isRollback || request.Override {
		return nil
	}
	for _, rule := range rules {
		stages := rule.GetRequiredStages()
		if stages != "" && writes.Overlaps(kv.System, markKeys) && writes.Overlaps(kv.User, rule.Keys) {
			return errcode.New(errcode.GuardFailed, "guard on prefix %q: a new version must go through stages; "+
				"pass --stages %s", rule.Keys.Start, stages)
		}
	}
	return nil
}

// stagedKeys describes a rollout. isStaged reports whether it stages one of keys, and isChanged whether one of those
// satisfies ChangesValue.
type stagedKeys struct{ isStaged, isChanged func(keys kv.Range) bool }

// describeStartedKeys returns the stagedKeys of a rollout whose publication has the net effect writes.
func (in *Input) describeStartedKeys(writes *writeset.Set) stagedKeys {
	isChanged := func(keys kv.Range) bool {
		for op := range writes.ScanPoints(kv.User, keys) {
			if ChangesValue(in.State, op.Key, op) {
				return true
			}
		}
		return len(writes.ListDeletedRanges(kv.User, keys)) > 0
	}
	return stagedKeys{func(keys kv.Range) bool { return writes.Overlaps(kv.User, keys) }, isChanged}
}

// checkRequiredStages returns the error with which a guard refuses the new record of a rollout.
func (in *Input) checkRequiredStages(overlay *system.Overlay, staged stagedKeys) error {
	for _, rule := range in.Rules {
		if rule.GetRequiredStages() == "" || in.Request.Override || !staged.isStaged(rule.Keys) {
			continue
		}
		required, err := system.ParseStages(rule.GetRequiredStages())
		if err == nil {
			isGuardedChange := func(keys kv.Range) bool {
				return keys.Overlaps(rule.Keys) && staged.isChanged(keys.Intersect(rule.Keys))
			}
			err = cmp.Or(in.checkStages(overlay, required), in.checkScopes(required, isGuardedChange))
		}
		if err != nil {
			return errcode.New(errcode.GuardFailed, "guard on prefix %q requires the stages %s: %s",
				rule.Keys.Start, rule.GetRequiredStages(), errcode.From(err).Message)
		}
	}
	return nil
}

// checkPlannedStages returns the error with which a guard would refuse a later step of the rollout that the request
// starts, if each of its planned stages lasts exactly its duration. Without that, the canaries would get a version
// that is certain to be withdrawn. Each real step is still checked, because labels and guards may change.
func (in *Input) checkPlannedStages(staged stagedKeys) error {
	if in.Request.Overlay.PlannedStages == "" {
		return nil
	}
	planned, err := system.ParseStages(in.Request.Overlay.PlannedStages)
	if err != nil {
		return err
	}
	future, overlay := *in, &system.Overlay{State: system.OverlayActive, Rollout: &system.Rollout{}}
	for _, stage := range planned {
		overlay.Selectors = append(overlay.Selectors, stage.Selector)
		if err = future.checkRequiredStages(overlay, staged); err != nil {
			break
		}
		// Any Index but 0 makes the stage count as committed.
		overlay.Rollout.Stages = append(overlay.Rollout.Stages,
			system.RolloutStage{SelectorCount: len(overlay.Selectors), Index: 1, Elapsed: future.Time.Elapsed})
		future.Time = future.Time.Add(stage.Duration)
	}
	if overlay.State = system.OverlayFinished; err == nil {
		err = future.checkRequiredStages(overlay, staged)
	}
	if err != nil {
		return errcode.New(errcode.GuardFailed, "the stages %s could not finish, so none was started: %s",
			in.Request.Overlay.PlannedStages, errcode.From(err).Message)
	}
	return nil
}

// checkScopes refuses a required stage that could not test a change, because none of its sites stores all of it.
func (in *Input) checkScopes(required []system.Stage, isChanged func(keys kv.Range) bool) error {
	getJoinPrefixes := sync.OnceValue(func() map[string][]string { return listJoinPrefixes(in.State) })
	storesChange := func(site string) bool {
		if !in.Roster.StoresChange(site, isChanged) {
			return false
		}
		entryName, hasOnlyFollowers := in.Roster.followerEntries[site]
		if !hasOnlyFollowers {
			return true
		}
		joinPrefixes := slices.Concat(getJoinPrefixes()[site], getJoinPrefixes()[entryName])
		return CoversChange(system.NewPrefixSet(joinPrefixes), isChanged)
	}
	for _, stage := range required {
		if sites := in.Roster.ListSites(stage.Selector); len(sites) > 0 && !slices.ContainsFunc(sites, storesChange) {
			return errcode.New(errcode.GuardFailed, "no site of %s stores every changed key", stage.Selector)
		}
	}
	return nil
}

// listJoinPrefixes returns, by system.Token.Join, the prefixes that those tokens together let followers store.
func listJoinPrefixes(state kv.Reader) map[string][]string {
	prefixes := map[string][]string{}
	for item := range state.Scan(kv.System, system.Tokens.Range()) {
		if token, err := system.Tokens.Decode(item); err == nil && token.Join != "" {
			prefixes[token.Join] = append(prefixes[token.Join], system.NewPrefixSet(token.JoinPrefixes).Prefixes...)
		}
	}
	return prefixes
}

// checkStages compares sites, not selectors, so a rollout may take smaller steps than required. Until all sites of a
// required stage have seen the rollout for its duration, it may reach only those and the sites of the earlier ones.
func (in *Input) checkStages(overlay *system.Overlay, required []system.Stage) error {
	var allowed []system.Selector
	for _, stage := range required {
		allowed = append(allowed, stage.Selector)
		if err := in.Roster.checkSelectors([]system.Selector{stage.Selector}); err != nil {
			return err
		}
		duration, isCovered := in.measureExposure(overlay, stage.Selector)
		if isCovered && duration >= stage.Duration {
			continue
		}
		reached := in.Roster.ListSites(overlay.Selectors...)
		isForbidden := func(site string) bool { return !in.Roster.isSelected(site, allowed) }
		switch {
		case overlay.State == system.OverlayActive && !slices.ContainsFunc(reached, isForbidden):
			return nil
		case isCovered:
			return errcode.New(errcode.GuardFailed, "the sites of %s must have the rollout for %v, not %v",
				stage.Selector, stage.Duration, duration.Truncate(time.Millisecond))
		default:
			return errcode.New(errcode.GuardFailed, "all sites of %s must have the rollout before any others",
				stage.Selector)
		}
	}
	return nil
}

// measureExposure returns for how long the committed stages of overlay have covered every site of selector.
func (in *Input) measureExposure(overlay *system.Overlay, selector system.Selector) (_ time.Duration, isCovered bool) {
	remaining, selectorCount := in.Roster.ListSites(selector), 0
	for _, stage := range overlay.Rollout.Stages {
		added := overlay.Selectors[selectorCount:stage.SelectorCount]
		remaining = slices.DeleteFunc(remaining, func(site string) bool { return in.Roster.isSelected(site, added) })
		if selectorCount = stage.SelectorCount; len(remaining) == 0 && stage.Index != 0 {
			return time.Duration(in.Time.Elapsed - stage.Elapsed), true
		}
	}
	return 0, false
}
