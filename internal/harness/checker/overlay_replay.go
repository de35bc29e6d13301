package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"
)

// overlayAnalysis holds what the checks of an OverlayHistory share.
type overlayAnalysis struct {
	*analysis
	// stepsByIndex can have several steps at one index, because one that changes nothing gets the current index.
	stepsByIndex     map[uint64][]*Step
	stepIndexes      map[*Step]uint64
	sightingsByIndex map[uint64][]sighting
	expiringKeys     []string
	// states ascend by index, from 0.
	states []*fleetState
	// siteModels holds the same states by site, in the form that the checks of reads use.
	siteModels map[string]*model
}

// sighting is what one read or event says about the keys of a site at one index.
type sighting struct {
	site string
	time time.Duration
	// ops sets the keys that the sighting covers. For a read they are deletions of all keys asked for, and then puts.
	ops []Op
}

// findValue returns false if ops leaves key as it is.
func findValue(ops []Op, key string) (value string, isWritten bool) {
	for _, op := range slices.Backward(ops) {
		if isCoveredBy(op, key) {
			return op.Value, true
		}
	}
	return "", false
}

// getSite returns the site whose state a request to node must get.
func (h *OverlayHistory) getSite(node, requestedSite string) string {
	return cmp.Or(requestedSite, h.NodeSites[node])
}

func (a *overlayAnalysis) collectSightings() {
	addSighting := func(index uint64, seen sighting) {
		a.sightingsByIndex[index] = append(a.sightingsByIndex[index], seen)
	}
	for _, watch := range a.Overlays.Watches {
		for _, event := range watch.Events {
			addSighting(event.Index, sighting{a.Overlays.getSite(watch.Node, watch.Site), event.Time, event.Ops})
		}
	}
	for _, read := range a.Overlays.Reads {
		if read.Index == 0 {
			continue
		}
		var ops []Op
		if len(read.Keys) == 0 {
			ops = append(ops, Op{Kind: DeletePrefix, Key: read.Prefix})
		}
		for _, key := range read.Keys {
			ops = append(ops, Op{Kind: Delete, Key: key})
		}
		for _, item := range read.Items {
			ops = append(ops, Op{Put, item.Key, item.Value})
		}
		addSighting(read.Index, sighting{a.Overlays.getSite(read.Node, read.Site), read.End, ops})
	}
}

// orderSteps gives each step that has committed its index, and adds the leader's own.
func (a *overlayAnalysis) orderSteps() {
	addStep := func(step *Step, index uint64) {
		a.stepsByIndex[index], a.stepIndexes[step] = append(a.stepsByIndex[index], step), index
	}
	firstIndexes := map[string]uint64{}
	for index, sightings := range a.sightingsByIndex {
		for _, seen := range sightings {
			for _, op := range seen.ops {
				id := ParseRequestID(op.Value)
				firstIndexes[id] = min(cmp.Or(firstIndexes[id], index), index)
			}
		}
	}
	for _, step := range a.Overlays.Steps {
		// A refusal does not settle an earlier attempt, so a value that readers saw shows that one has committed.
		isUnsettled := slices.ContainsFunc(step.Attempts, func(sent Attempt) bool { return sent.Outcome == Unknown })
		if index := step.GetLastAttempt().Index; index != 0 {
			addStep(step, index)
		} else if index = firstIndexes[step.ID]; index != 0 && isUnsettled {
			addStep(step, index)
		}
	}
	for _, list := range a.Overlays.Lists {
		for _, ended := range list.Ended {
			step := &Step{Kind: stepComplete, Prefix: ended.Prefix, RolloutID: ended.ID}
			step.Attempts = []Attempt{{Call: list.Call}}
			index := ended.VersionIndex
			if ended.End.IsTimeout {
				step.Kind, index = stepDeadline, ended.End.Index
			}
			isKnown := slices.ContainsFunc(a.stepsByIndex[index], func(other *Step) bool {
				return other.Kind == step.Kind && other.Prefix == step.Prefix
			})
			if index != 0 && !isKnown {
				addStep(step, index)
			}
		}
	}
	// A step that changed nothing did so in the state after the commit whose index it got. Only a finish, an abort
	// and a step of deletions can be such a step.
	getRank := func(step *Step) int {
		hasPut := slices.ContainsFunc(step.Ops, func(op Op) bool { return op.Kind == Put })
		if step.Kind == StepFinish || step.Kind == StepAbort || len(step.Ops) > 0 && !hasPut {
			return 1
		}
		return 0
	}
	for _, steps := range a.stepsByIndex {
		slices.SortStableFunc(steps, func(x, y *Step) int { return getRank(x) - getRank(y) })
	}
}

// replaySteps computes a.states.
func (a *overlayAnalysis) replaySteps() {
	a.states = []*fleetState{{
		base: map[string]baseKey{}, ruleSets: map[string]rollout{}, overrides: map[string]map[string]string{},
		labels: a.Overlays.Labels,
	}}
	indexes := slices.AppendSeq(slices.Collect(maps.Keys(a.stepsByIndex)), maps.Keys(a.sightingsByIndex))
	backupIndexes := map[uint64]uint64{}
	for _, restore := range a.Restores {
		indexes, backupIndexes[restore.FirstIndex] = append(indexes, restore.FirstIndex), restore.BackupIndex
	}
	slices.Sort(indexes)
	for _, index := range slices.Compact(indexes) {
		// Most indexes change nothing, and so get no state of their own.
		getWritableState := func() *fleetState {
			if last := a.getState(index); last.index != index {
				a.states = append(a.states, last.createSuccessor(index))
			}
			return a.getState(index)
		}
		if backupIndex, isRestore := backupIndexes[index]; isRestore {
			a.states = append(a.states, a.getState(backupIndex).createRestored(index))
		}
		for _, step := range a.stepsByIndex[index] {
			a.replayStep(getWritableState(), step)
		}
		for _, key := range a.expiringKeys {
			// The value that an expiry uncovers may have ended too.
			for ended, source := a.findEndedValue(key, index); ended.exists(); {
				getWritableState().expireValue(key, ended)
				a.Counts["expiries seen in "+string(source)]++
				ended, source = a.findEndedValue(key, index)
			}
		}
	}
}

func (a *overlayAnalysis) replayStep(state *fleetState, step *Step) {
	call := step.GetLastAttempt().Call
	if code := state.findRefusal(step); code != "" {
		a.addViolation(Rollouts, "%s %s committed at index %d, expected %s", step.describe(), call.describe(),
			state.index, code)
		return
	}
	if deadline := state.ruleSets[step.Prefix].earliestDeadline; step.Kind == stepDeadline && call.End < deadline {
		a.addViolation(Rollouts, "rollout %d had timed out %s, expected no earlier than %.3f s", step.RolloutID,
			call.describe(), deadline.Seconds())
	}
	state.applyStep(step)
	a.Counts["overlay steps: "+string(step.Kind)]++
}

// findEndedValue returns a value of key that has ended at index, or none.
//
// No response names the index of an expiry. So a value ends at the first index at which a client finds it gone
// where the model shows it, provided that its ttl may have passed. Every other client must then agree with that index.
func (a *overlayAnalysis) findEndedValue(key string, index uint64) (storedValue, valueSource) {
	state := a.getState(index)
	for _, seen := range a.sightingsByIndex[index] {
		if actual, isCovered := findValue(seen.ops, key); isCovered {
			expected, source := state.resolveKey(seen.site, key)
			if actual != expected.text && expected.mayHaveEnded(seen.time) {
				return expected, source
			}
		}
	}
	if state.index != index {
		return storedValue{}, ""
	}
	// A value may have ended while no site showed it. A watch then has no event where the model uncovers it.
	for _, watch := range a.Overlays.Watches {
		offset := sort.Search(len(watch.Events), func(i int) bool { return watch.Events[i].Index >= index })
		if index < watch.FromIndex || offset == len(watch.Events) || !strings.HasPrefix(key, watch.Prefix) {
			continue
		}
		event, site := watch.Events[offset], a.Overlays.getSite(watch.Node, watch.Site)
		expected, source := state.resolveKey(site, key)
		previous, _ := a.getState(index-1).resolveKey(site, key)
		_, isWritten := findValue(event.Ops, key)
		isUnreported := expected.text != previous.text && (!isWritten || event.Index != index)
		if isUnreported && expected.mayHaveEnded(event.Time) && !a.isPutAt(expected, index) {
			return expected, source
		}
	}
	return storedValue{}, ""
}

// isPutAt reports whether the step at index is the one that put value, which cannot have ended by then.
func (a *overlayAnalysis) isPutAt(value storedValue, index uint64) bool {
	return slices.ContainsFunc(a.stepsByIndex[index], func(step *Step) bool {
		return step.ID == ParseRequestID(value.text)
	})
}

// listExpiringKeys returns the keys that any step gives an expiring value.
func (h *OverlayHistory) listExpiringKeys() []string {
	keys := map[string]bool{}
	for _, step := range h.Steps {
		for _, op := range step.Ops {
			if buildValue(step, op).earliestEnd != 0 {
				keys[op.Key] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(keys))
}

// findStateOffset returns the offset in a.states of the state at index.
func (a *overlayAnalysis) findStateOffset(index uint64) int {
	return sort.Search(len(a.states), func(i int) bool { return a.states[i].index > index }) - 1
}

func (a *overlayAnalysis) getState(index uint64) *fleetState {
	return a.states[a.findStateOffset(index)]
}

// buildSiteModel returns the versions of each key at site, and the net effect of each index there.
func (a *overlayAnalysis) buildSiteModel(site string) *model {
	m := &model{versions: map[string][]version{}, effects: map[uint64][]Op{}}
	for _, step := range a.Overlays.Steps {
		for _, op := range step.Ops {
			m.versions[op.Key] = []version{{}}
		}
	}
	m.sortedKeys = slices.Sorted(maps.Keys(m.versions))
	for _, state := range a.states {
		for _, key := range m.sortedKeys {
			value, _ := state.resolveKey(site, key)
			if versions := m.versions[key]; value.text != versions[len(versions)-1].value {
				m.versions[key] = append(versions, version{fromIndex: state.index, value: value.text})
				m.effects[state.index] = append(m.effects[state.index], Op{Key: key, Value: value.text})
			}
		}
	}
	return m
}

func (s *Step) describe() string {
	return fmt.Sprintf("%s %q of prefix %q", s.Kind, s.ID, s.Prefix)
}
