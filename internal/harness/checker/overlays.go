package checker

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// checkOverlays requires each index and site to name one state, which is that of overlay_model.go.
func (a *analysis) checkOverlays() {
	if a.Overlays == nil {
		return
	}
	o := &overlayAnalysis{
		analysis: a, stepsByIndex: map[uint64][]*Step{}, stepIndexes: map[*Step]uint64{},
		sightingsByIndex: map[uint64][]sighting{}, siteModels: map[string]*model{},
		expiringKeys: a.Overlays.listExpiringKeys(),
	}
	o.collectSightings()
	o.orderSteps()
	o.replaySteps()
	o.siteModels[BaseSite] = o.buildSiteModel(BaseSite)
	for site := range a.Overlays.Labels {
		o.siteModels[site] = o.buildSiteModel(site)
	}
	for _, step := range a.Overlays.Steps {
		o.checkStep(step)
	}
	for _, list := range a.Overlays.Lists {
		o.checkRolloutList(list)
	}
	for _, read := range a.Overlays.Reads {
		o.checkSiteRead(read)
	}
	o.checkModIndexes()
	for _, watch := range a.Overlays.Watches {
		o.checkSiteWatch(watch)
	}
	o.checkOverlayCoverage()
}

// checkStep requires a refusal to be the model's in some state during the request.
func (a *overlayAnalysis) checkStep(step *Step) {
	for _, attempt := range step.Attempts {
		a.checkErrorCode("overlay", "writes", attempt.Call)
	}
	last := step.GetLastAttempt()
	if last.ErrorCode != codeConditionFailed && last.ErrorCode != codeGuardFailed {
		return
	}
	if index := a.stepIndexes[step]; index != 0 {
		if last.ErrorCode == codeConditionFailed {
			a.addViolation(Refusal, "%s got %s %s and is at index %d", step.describe(), last.ErrorCode, last.describe(),
				index)
		}
		return
	}
	firstIndex, lastIndex := a.timeline.getIndexBefore(step.Attempts[0].Start), uint64(math.MaxUint64)
	for _, other := range a.Overlays.Steps {
		if index := other.GetLastAttempt().Index; index != 0 && other.Attempts[0].Start > last.End {
			lastIndex = min(lastIndex, index)
		}
	}
	states := a.states[a.findStateOffset(min(firstIndex, lastIndex)) : a.findStateOffset(lastIndex)+1]
	if !slices.ContainsFunc(states, func(state *fleetState) bool { return state.findRefusal(step) == last.ErrorCode }) {
		a.addViolation(Rollouts, "%s got %s %s, which no state from index %d to %d explains: %s", step.describe(),
			last.ErrorCode, last.describe(), firstIndex, lastIndex, last.ErrorMessage)
	}
}

// checkRolloutList requires a list to have the model's newest rollout of each rule set, with its state and its sites.
func (a *overlayAnalysis) checkRolloutList(list *RolloutList) {
	state := a.getState(list.Index)
	var actual, expected []string
	for _, item := range list.Items {
		actual = append(actual, fmt.Sprint(item.ID, " ", item.State, slices.Sorted(slices.Values(item.Sites))))
	}
	for _, current := range state.ruleSets {
		sites := slices.DeleteFunc(slices.Sorted(maps.Keys(state.labels)), func(site string) bool {
			return !state.isShownAt(site, current)
		})
		if current.isInProgress() {
			expected = append(expected, fmt.Sprint(current.id, " ", current.state, sites))
		}
	}
	for _, item := range list.Ended {
		if current := state.ruleSets[item.Prefix]; !current.isInProgress() {
			actual = append(actual, fmt.Sprint(item.ID, " ", item.State))
			expected = append(expected, fmt.Sprint(current.id, " ", current.state))
		}
	}
	slices.Sort(actual)
	slices.Sort(expected)
	if a.Counts["rollout lists"]++; !slices.Equal(actual, expected) {
		a.addViolation(Rollouts, "the rollouts %s at index %d are %q, expected %q", list.describe(), list.Index, actual,
			expected)
	}
}

// checkSiteRead runs every check of an ordinary read against the model of the read's site.
func (a *overlayAnalysis) checkSiteRead(read *Read) {
	site := a.Overlays.getSite(read.Node, read.Site)
	siteAnalysis, valuesOnly := *a.analysis, *read
	siteAnalysis.model = a.siteModels[site]
	valuesOnly.Protocol, valuesOnly.Site, valuesOnly.Items = "overlay "+read.Protocol, site, nil
	for _, item := range read.Items {
		valuesOnly.Items = append(valuesOnly.Items, Item{Key: item.Key, Value: item.Value})
	}
	siteAnalysis.checkRead(&valuesOnly)
	if read.IsFinal && read.ErrorCode != "" {
		a.addViolation(Convergence, "the final state of %s could not be read: %s: %s", read.Node, read.ErrorCode,
			read.ErrorMessage)
	}
	if read.Index != 0 {
		for _, claim := range siteAnalysis.model.listClaims(read) {
			_, source := a.getState(read.Index).resolveKey(site, claim.Key)
			a.Counts["keys read from "+string(source)]++
		}
	}
}

// checkModIndexes requires the nodes to agree on the mod_index of a value, since that is part of the state too.
func (a *overlayAnalysis) checkModIndexes() {
	type itemID struct {
		state            *fleetState
		site, key, value string
	}
	modIndexes := map[itemID]uint64{}
	for _, read := range a.Overlays.Reads {
		for _, item := range read.Items {
			if item.ModIndex == 0 {
				continue
			}
			id := itemID{a.getState(read.Index), a.Overlays.getSite(read.Node, read.Site), item.Key, item.Value}
			if other := modIndexes[id]; item.ModIndex > read.Index || other != 0 && other != item.ModIndex {
				a.addViolation(ReadAtIndex, "%s has %s with mod_index %d, and another read of that state has %d",
					read.describe(), item.Key, item.ModIndex, other)
			}
			modIndexes[id] = item.ModIndex
		}
	}
}

func (a *overlayAnalysis) checkSiteWatch(watch *OverlayWatch) {
	a.checkErrorCode("overlay "+watch.Protocol, "watches", watch.Call)
	site := a.Overlays.getSite(watch.Node, watch.Site)
	description := fmt.Sprintf("%s watch of %q at site %s from index %d %s", watch.Protocol, watch.Prefix, site,
		watch.FromIndex, watch.describe())
	if watch.IsIncomplete {
		a.addViolation(Convergence, "%s ended before the last write: %s", description, watch.ErrorMessage)
	}
	nextIndex := watch.FromIndex
	for _, event := range watch.Events {
		if err := a.checkSiteEvent(site, watch.Prefix, event, nextIndex); err != nil {
			a.addViolation(Watches, "%s: %v", description, err)
			return
		}
		nextIndex = event.Index + 1
	}
	a.Counts["overlay "+watch.Protocol+" watch events"] += len(watch.Events)
}

// checkSiteEvent takes the index below which every transaction has been delivered or declared absent.
func (a *overlayAnalysis) checkSiteEvent(site, prefix string, event OverlayEvent, nextIndex uint64) error {
	m, isProgress := a.siteModels[site], len(event.Ops) == 0
	if event.Index+1 < nextIndex || event.Index < nextIndex && !isProgress {
		return fmt.Errorf("it went back from index %d to index %d", nextIndex-1, event.Index)
	}
	if err := a.checkWatchHistory(nextIndex, event.Index); err != nil {
		return err
	}
	for _, state := range a.states[a.findStateOffset(nextIndex-1)+1 : a.findStateOffset(event.Index)+1] {
		for _, effect := range selectOps(m.effects[state.index], prefix) {
			if _, isWritten := findValue(event.Ops, effect.Key); !isWritten || state.index != event.Index {
				return fmt.Errorf("it reached index %d without the change of %s to %q at index %d", event.Index,
					effect.Key, effect.Value, state.index)
			}
		}
	}
	for _, op := range event.Ops {
		keys := []string{op.Key}
		if op.Kind == DeletePrefix {
			keys = selectKeys(m.sortedKeys, op.Key)
		}
		for _, key := range keys {
			actual, _ := findValue(event.Ops, key)
			switch expected := m.getVersion(key, event.Index); {
			case !strings.HasPrefix(key, prefix):
				return fmt.Errorf("its event at index %d has the key %s", event.Index, key)
			case actual != expected.value:
				return fmt.Errorf("its event at index %d has %s = %q, expected %q", event.Index, key, actual,
					expected.value)
			case expected.fromIndex != event.Index && (actual != "" || !a.mayDeleteAbsentKey(site, key, event.Index)):
				return fmt.Errorf("its event at index %d has %s, which stays %q", event.Index, key, actual)
			}
		}
	}
	return nil
}

// mayDeleteAbsentKey reports whether a watch of site may get a deletion of the absent key at index. A write may name
// a whole prefix. By docs/known-issues.md, it may also name a key that a rollout stages, and a version of the base may
// repeat a deletion. A step of a rollout, an override or a label must have none.
func (a *overlayAnalysis) mayDeleteAbsentKey(site, key string, index uint64) bool {
	before := a.getState(index - 1)
	_, isStaged := before.ruleSets[before.findRuleSet(key)].staged[key]
	deletesKey := func(op Op) bool {
		return isCoveredBy(op, key) && (op.Kind == DeletePrefix || op.Kind == Delete && isStaged)
	}
	return slices.ContainsFunc(a.stepsByIndex[index], func(step *Step) bool {
		isVersion := step.Kind == StepApply || step.Kind == stepComplete && site == BaseSite
		return step.Kind == StepWrite && slices.ContainsFunc(step.Ops, deletesKey) ||
			isVersion && strings.HasPrefix(key, step.Prefix)
	})
}

// checkOverlayCoverage rejects a history that passes only because a kind of step or of value never occurred.
func (a *overlayAnalysis) checkOverlayCoverage() {
	var names []string
	for _, kind := range []StepKind{
		StepWrite, StepApply, StepStart, StepPromote, StepFinish, StepAbort, StepOverride, StepLabel, stepDeadline,
		stepComplete,
	} {
		names = append(names, "overlay steps: "+string(kind))
	}
	for _, source := range []valueSource{
		sourceSiteOverride, sourceLabelOverride, sourceStagedEntry, sourceStagedRemoval,
	} {
		names = append(names, "keys read from "+string(source))
	}
	for _, name := range names {
		if a.Counts[name] == 0 {
			a.addViolation(Coverage, "the count of %q is 0, expected at least 1", name)
		}
	}
}
