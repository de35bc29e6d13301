package render

import (
	"context"
	"errors"
)

// maxExactAttemptCount bounds the attempts that find one value of a key at a time. Withholding a value exposes the
// previous one, so a key that is rewritten with many faulty values would take an attempt for each.
const maxExactAttemptCount = 3

// selectState calls serve with the newest state of m that has no fault, and returns that state with the result of
// serve. If there is no such state, isSelected is false, and only the index of the result is valid. queue leads to
// the state from that of the last call.
//
// Only the Formatter and the proxy can tell what a fault is. So serve first gets the whole journal, fails with a
// faultError without any effect, and is then called with the same transactions selected again.
func (r *Renderer) selectState(
	ctx context.Context, m *mirror, serve func(state *mirror, queue *deltaQueue) error,
) (_ *mirror, isSelected bool, _ error) {
	state, journal := m.takeState()
	stored, base, isFirst := state.values, m.selection, m.selection == nil
	if isFirst {
		base = &selection{isStrict: r.File.IsStrict, values: *stored.Copy(), faults: map[Item]fault{}}
		journal, r.earlierState = nil, nil
	} else if m.hasOutdatedFaults {
		clear(base.faults)
		journal = append(base.takeGroups(), journal...)
	}
	m.hasOutdatedFaults = false
	modIndexes := state.modIndexes
	for attempt := 1; ; attempt++ {
		next := base.clone()
		next.matching = r.getMatching()
		next.indexKeys(nil)
		var queue *deltaQueue
		if r.LiveMap != nil {
			queue = &deltaQueue{isNetworkMap: r.LiveMap.IsNetworkMap, needsReplacement: isFirst}
		}
		next.applyJournal(journal, &stored, queue)
		err := r.omitServedFaults(ctx, next, &stored, modIndexes, queue)
		isSelected := err == nil
		if isSelected {
			state.values, state.version = *next.values.Copy(), next.version
			state.withheld, state.syntaxKeys = next.describeWithheld(r.Prefix), next.syntaxKeys
			err = serve(state, queue)
		}
		found, hasFaults := errors.AsType[*faultError](err)
		if knownCount := len(base.faults); hasFaults {
			addFaults(base.faults, found.faults, journal, attempt >= maxExactAttemptCount)
			isSelected = false
			if isFirst && attempt == 1 {
				var isRecovered bool
				if journal, isRecovered = r.recoverSelection(ctx, base, state); isRecovered {
					modIndexes = nil
				}
				continue
			} else if len(base.faults) > knownCount {
				continue
			}
		}
		if isSelected || modIndexes == nil {
			m.dropModIndexes()
			r.earlierState = nil
		}
		next.removeCorrectedFaults(&stored)
		m.selection = next
		m.isWithholding.Store(next.isWithholding())
		return state, isSelected, err
	}
}

// addFaults adds found to known. With includesEarlierValues, it takes every value of those keys in journal for a fault.
func addFaults(known map[Item]fault, found []fault, journal []transaction, includesEarlierValues bool) {
	byKey := map[string]fault{}
	for _, entry := range found {
		known[entry.item], byKey[entry.item.Key] = entry, entry
	}
	if !includesEarlierValues {
		return
	}
	for _, txn := range journal {
		for _, change := range txn.changes {
			if entry, isFound := byKey[change.key]; isFound && change.Exists {
				entry.item.Value = change.Value
				known[entry.item] = entry
			}
		}
	}
}
