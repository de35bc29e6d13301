package checker

// This file restates "What a site sees" of docs/reference/rollouts.md and "Rollouts" of docs/ownership.md as a
// sequential program. It was written from the manual alone, without reading the implementation. After a mismatch, fix
// the product or the manual. Change this file only to follow a sentence of the manual.

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// storedValue is an entry or a temporary value. The zero value means that there is none.
type storedValue struct {
	text string
	// earliestEnd is the time before which the value cannot expire, or 0 if it is permanent.
	earliestEnd time.Duration
}

func (v storedValue) exists() bool      { return v.text != "" }
func (v storedValue) isPermanent() bool { return v.exists() && v.earliestEnd == 0 }

func (v storedValue) mayHaveEnded(now time.Duration) bool {
	return v.earliestEnd != 0 && v.earliestEnd <= now
}

// baseKey holds both values of a key.
type baseKey struct {
	entry, temporary storedValue
	// isEntryHidden is set if the temporary value was put over an expiring entry.
	isEntryHidden bool
}

func (k baseKey) showsTemporaryValue() bool {
	return k.temporary.exists() && (k.isEntryHidden || !k.entry.exists())
}

// buildValue returns the value that op of step puts.
func buildValue(step *Step, op Op) storedValue {
	if ttl := cmp.Or(step.TTL, step.EntryTTLs[op.Key]); ttl != 0 {
		return storedValue{op.Value, step.Attempts[0].Start + ttl}
	}
	return storedValue{text: op.Value}
}

// rollout is the newest rollout of a rule set.
type rollout struct {
	id        uint64
	state     string
	selectors []string
	// staged holds the new entry of each staged key, or none if the input drops it.
	staged map[string]storedValue
	// earliestDeadline is the time before which the leader must not abort the rollout.
	earliestDeadline time.Duration
}

func (r rollout) isInProgress() bool { return r.state == RolloutActive || r.state == RolloutFinishing }

// fleetState decides the state of every site from index until the next fleetState. States share their inner maps, so
// a step copies an inner map before it changes one.
type fleetState struct {
	index uint64
	base  map[string]baseKey
	// ruleSets has an element for each marked prefix. The workload's rule sets are not nested.
	ruleSets map[string]rollout
	// overrides is indexed by selector and key, and labels by site and label key.
	overrides, labels map[string]map[string]string
}

func (s *fleetState) createSuccessor(index uint64) *fleetState {
	return &fleetState{index, maps.Clone(s.base), maps.Clone(s.ruleSets), maps.Clone(s.overrides), maps.Clone(s.labels)}
}

// createRestored returns the first state of a restore of s. By docs/reference/restore.md, it has aborted each
// active rollout.
func (s *fleetState) createRestored(index uint64) *fleetState {
	restored := s.createSuccessor(index)
	for prefix, current := range restored.ruleSets {
		if current.state == RolloutActive {
			restored.ruleSets[prefix] = rollout{id: current.id, state: RolloutAborted}
		}
	}
	return restored
}

// findRuleSet returns the marked prefix of key, or "".
func (s *fleetState) findRuleSet(key string) string {
	for prefix := range s.ruleSets {
		if strings.HasPrefix(key, prefix) {
			return prefix
		}
	}
	return ""
}

func (s *fleetState) isSelected(site string, selectors ...string) bool {
	return slices.ContainsFunc(selectors, func(selector string) bool {
		label, value, _ := strings.Cut(selector, "=")
		return s.labels[site][label] == value
	})
}

func (s *fleetState) isShownAt(site string, r rollout) bool {
	return r.state == RolloutActive && s.isSelected(site, r.selectors...) ||
		r.state == RolloutFinishing && site != BaseSite
}

// valueSource names the row of the manual's table that decides a key at a site.
type valueSource string

const (
	sourceSiteOverride   valueSource = "an override by site"
	sourceLabelOverride  valueSource = "an override by label"
	sourceTemporaryValue valueSource = "a temporary value that hides a staged key"
	sourceStagedEntry    valueSource = "a staged entry"
	sourceStagedRemoval  valueSource = "a staged removal"
	sourceUncoveredValue valueSource = "a temporary value that a staged removal uncovers"
	sourceBase           valueSource = "the base"
)

const (
	siteSelectorPrefix  = "site="
	codeConditionFailed = "condition_failed"
	codeGuardFailed     = "guard_failed"
)

// resolveKey returns the value of key at site.
func (s *fleetState) resolveKey(site, key string) (storedValue, valueSource) {
	var labelOverride storedValue
	for selector, values := range s.overrides {
		if value := (storedValue{text: values[key]}); value.exists() && s.isSelected(site, selector) {
			if strings.HasPrefix(selector, siteSelectorPrefix) {
				return value, sourceSiteOverride
			}
			labelOverride = value
		}
	}
	stored, current := s.base[key], s.ruleSets[s.findRuleSet(key)]
	stagedEntry, isStaged := current.staged[key]
	isStaged = isStaged && s.isShownAt(site, current)
	switch {
	case labelOverride.exists():
		return labelOverride, sourceLabelOverride
	case isStaged && stored.showsTemporaryValue():
		return stored.temporary, sourceTemporaryValue
	case isStaged && stagedEntry.exists():
		return stagedEntry, sourceStagedEntry
	case isStaged && stored.temporary.exists():
		return stored.temporary, sourceUncoveredValue
	case isStaged:
		return storedValue{}, sourceStagedRemoval
	case stored.showsTemporaryValue():
		return stored.temporary, sourceBase
	default:
		return stored.entry, sourceBase
	}
}

// expireValue removes only the value of key whose deadline has passed. An expired staged entry counts as dropped.
func (s *fleetState) expireValue(key string, ended storedValue) {
	stored, prefix := s.base[key], s.findRuleSet(key)
	switch current := s.ruleSets[prefix]; ended {
	case stored.temporary:
		s.base[key] = baseKey{entry: stored.entry}
	case stored.entry:
		s.base[key] = baseKey{temporary: stored.temporary}
	default:
		current.staged = maps.Clone(current.staged)
		current.staged[key] = storedValue{}
		s.ruleSets[prefix] = current
	}
}

// findRefusal returns the error code with which the cluster refuses step in s, or "".
func (s *fleetState) findRefusal(step *Step) string {
	current := s.ruleSets[step.Prefix]
	isRolloutIn := func(states ...string) bool {
		return current.id == step.RolloutID && slices.Contains(states, current.state)
	}
	isAccepted := true
	switch step.Kind {
	case StepWrite:
		hitsEntry := func(op Op) bool {
			return op.Kind == Put && s.findRuleSet(op.Key) != "" && s.base[op.Key].entry.isPermanent()
		}
		if step.TTL != 0 && !step.KeepsPermanent && slices.ContainsFunc(step.Ops, hitsEntry) {
			return codeGuardFailed
		}
	case StepApply, StepStart:
		isAccepted = !current.isInProgress()
	case StepPromote:
		isAccepted = isRolloutIn(RolloutActive)
	case stepDeadline:
		// An abort that the deadline overtook is answered with the same index, and may be replayed first.
		isAccepted = isRolloutIn(RolloutActive, RolloutAborted)
	case StepFinish:
		isAccepted = isRolloutIn(RolloutActive, RolloutFinishing, RolloutFinished)
	case StepAbort:
		isAccepted = isRolloutIn(RolloutActive, RolloutFinishing, RolloutAborted)
	case stepComplete:
		isAccepted = isRolloutIn(RolloutFinishing)
	}
	if !isAccepted {
		return codeConditionFailed
	}
	return ""
}

// applyStep commits a step that findRefusal accepts.
func (s *fleetState) applyStep(step *Step) {
	current := s.ruleSets[step.Prefix]
	switch step.Kind {
	case StepWrite:
		for _, op := range step.Ops {
			s.applyWrite(step, op)
		}
		return
	case StepOverride:
		s.applyOverride(step)
		return
	case StepLabel:
		s.labels[step.Site] = maps.Clone(s.labels[step.Site])
		maps.Copy(s.labels[step.Site], step.Labels)
		return
	case StepApply:
		s.writeEntries(s.diffInput(step))
	case StepStart:
		current = rollout{id: s.index, state: RolloutActive, staged: s.diffInput(step)}
		fallthrough
	case StepPromote:
		current.selectors = slices.Concat(current.selectors, step.Only)
		current.earliestDeadline = step.Attempts[0].Start + step.RevertAfter
	case StepFinish:
		if current.state == RolloutActive {
			current.state = RolloutFinishing
		}
	case StepAbort, stepDeadline:
		current.state, current.staged = RolloutAborted, nil
	case stepComplete:
		s.writeEntries(current.staged)
		current.state, current.staged = RolloutFinished, nil
	}
	s.ruleSets[step.Prefix] = current
}

// diffInput returns the keys that an apply of step's input changes, each with its new entry.
func (s *fleetState) diffInput(step *Step) map[string]storedValue {
	changes := map[string]storedValue{}
	for key := range s.base {
		if strings.HasPrefix(key, step.Prefix) {
			changes[key] = storedValue{}
		}
	}
	for _, op := range step.Ops {
		changes[op.Key] = buildValue(step, op)
	}
	maps.DeleteFunc(changes, func(key string, entry storedValue) bool { return s.base[key].entry == entry })
	return changes
}

// writeEntries makes entries visible, and keeps every temporary value.
func (s *fleetState) writeEntries(entries map[string]storedValue) {
	for key, entry := range entries {
		s.base[key] = baseKey{entry: entry, temporary: s.base[key].temporary}
	}
}

// isCoveredBy reports whether op writes key.
func isCoveredBy(op Op, key string) bool {
	return key == op.Key || op.Kind == DeletePrefix && strings.HasPrefix(key, op.Key)
}

func (s *fleetState) applyWrite(step *Step, op Op) {
	stored, written, isMarked := s.base[op.Key], buildValue(step, op), s.findRuleSet(op.Key) != ""
	switch {
	case op.Kind != Put:
		for key, deleted := range maps.Clone(s.base) {
			if !isCoveredBy(op, key) {
				continue
			}
			delete(s.base, key)
			// A command treats a value as gone from its deadline, and leaves its removal to expiry. So this commit or a
			// later one removes it.
			if ended := deleted.temporary; !deleted.entry.exists() && ended.mayHaveEnded(step.GetLastAttempt().End) {
				ended.earliestEnd = min(ended.earliestEnd, step.Attempts[0].Start)
				s.base[key] = baseKey{temporary: ended}
			}
		}
	case written.isPermanent() && isMarked:
		s.writeEntries(map[string]storedValue{op.Key: written})
	case written.isPermanent():
		s.base[op.Key] = baseKey{entry: written}
	case isMarked:
		s.base[op.Key] = baseKey{stored.entry, written, !stored.entry.isPermanent()}
		return // A temporary value leaves its key staged.
	case !stored.entry.exists() || !step.KeepsPermanent:
		s.base[op.Key] = baseKey{temporary: written}
	}
	for prefix, current := range s.ruleSets {
		current.staged = maps.Clone(current.staged)
		maps.DeleteFunc(current.staged, func(key string, _ storedValue) bool { return isCoveredBy(op, key) })
		s.ruleSets[prefix] = current
	}
}

func (s *fleetState) applyOverride(step *Step) {
	for _, selector := range step.Only {
		values := map[string]string{}
		maps.Copy(values, s.overrides[selector])
		for _, op := range step.Ops {
			maps.DeleteFunc(values, func(key, _ string) bool { return isCoveredBy(op, key) })
			if op.Kind == Put {
				values[op.Key] = op.Value
			}
		}
		s.overrides[selector] = values
	}
}
