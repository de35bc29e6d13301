package render

import (
	"context"
	"errors"
	"time"

	"github.com/tidwall/btree"
)

const (
	// maxExactAttemptCount bounds the attempts that find one value of a key at a time. Withholding a value exposes the
	// previous one, so a key that is rewritten with many faulty values would take an attempt for each.
	maxExactAttemptCount = 3
	// replayTimeout bounds the watch that divides the changes since the last run into their transactions.
	replayTimeout = 10 * time.Second
)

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
		journal, r.earlierAnswers = nil, nil
	} else if m.hasOutdatedFaults {
		clear(base.faults)
		journal = append(base.takeGroups(), journal...)
	}
	m.hasOutdatedFaults = false
	for attempt := 1; ; attempt++ {
		next := base.clone()
		next.matching = r.getMatching()
		var queue *deltaQueue
		if r.LiveMap != nil {
			queue = &deltaQueue{isNetworkMap: r.LiveMap.IsNetworkMap, needsReplacement: isFirst}
		}
		next.applyJournal(journal, &stored, queue)
		err := r.omitServedFaults(ctx, next, &stored, queue)
		isSelected := err == nil
		if isSelected {
			state.values, state.version = *next.values.Copy(), next.version
			state.withheld = next.describeWithheld(r.Prefix)
			err = serve(state, queue)
		}
		found, hasFaults := errors.AsType[*faultError](err)
		if knownCount := len(base.faults); hasFaults {
			addFaults(base.faults, found.faults, journal, attempt >= maxExactAttemptCount)
			isSelected = false
			if isFirst && attempt == 1 {
				journal = r.recoverSelection(ctx, base, state)
			}
			if len(base.faults) > knownCount {
				continue
			}
		}
		next.removeCorrectedFaults(&stored)
		m.selection = next
		m.isWithholding.Store(len(next.groups) > 0)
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

// recoverSelection replaces base, which holds the scanned state, with the one that the file was last rendered from, and
// returns the transactions between them. Without a record of that state, it changes nothing.
func (r *Renderer) recoverSelection(ctx context.Context, base *selection, scanned *mirror) (journal []transaction) {
	previous, err := r.File.readEntries(r.Prefix)
	if err != nil {
		r.Logger.Warn("the previous entries of the file are unknown", "path", r.File.Path, "error", err)
	}
	if previous == nil {
		return nil
	}
	stored := base.values
	base.values = *previous.values.Copy()
	for _, group := range previous.withheld.groups {
		changes := listChanges(group)
		previous.applyChanges(changes)
		journal = append(journal, transaction{changes: changes})
	}
	if previous.clusterID == scanned.clusterID && previous.siteName == scanned.siteName {
		r.replayTransactions(ctx, previous, scanned.index)
	}
	// What the log no longer has counts as one transaction.
	return append(append(journal, previous.journal...), transaction{changes: diffValues(&previous.values, &stored)})
}

// replayTransactions applies to m the transactions up to index, or as many of them as the node can send.
func (r *Renderer) replayTransactions(ctx context.Context, m *mirror, index uint64) {
	if m.index >= index {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, replayTimeout)
	defer cancel()
	for event, err := range r.Client.Watch(ctx, m.prefix, m.index+1) {
		if err != nil || event.Index > index || m.applyEvent(&event) != nil || m.index == index {
			return
		}
	}
}

func diffValues(before, after *btree.Map[string, string]) (changes []storedChange) {
	before.Scan(func(key, _ string) bool {
		if _, exists := after.Get(key); !exists {
			changes = append(changes, storedChange{key: key})
		}
		return true
	})
	after.Scan(func(key, value string) bool {
		if previous, existed := before.Get(key); !existed || previous != value {
			changes = append(changes, storedChange{key, storedValue{value, true}})
		}
		return true
	})
	return changes
}
