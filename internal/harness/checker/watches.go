package checker

import (
	"fmt"
	"slices"
	"strings"
)

func (a *analysis) checkWatch(watch *Watch) {
	a.checkErrorCode(watch.Protocol, "watches", watch.Call)
	a.checkWatchScope(watch)
	// Every transaction below nextIndex has been delivered or declared absent.
	nextIndex := watch.FromIndex
	for _, event := range watch.Events {
		if err := a.checkEvent(event, watch.Prefix, nextIndex); err != nil {
			a.addViolation(Watches, "%s watch from index %d %s: %v", watch.Protocol, watch.FromIndex, watch.describe(),
				err)
			return
		}
		nextIndex = max(nextIndex, event.Index+1)
	}
	a.Counts[watch.Protocol+" watch events"] += len(watch.Events)
}

// selectOps returns those of ops that are under prefix.
func selectOps(ops []Op, prefix string) []Op {
	if prefix == "" {
		return ops
	}
	return slices.DeleteFunc(slices.Clone(ops), func(op Op) bool { return !strings.HasPrefix(op.Key, prefix) })
}

func (a *analysis) checkEvent(event Event, prefix string, nextIndex uint64) error {
	isProgress := event.RequestID == ""
	offset, _ := slices.BinarySearch(a.sortedIndexes, nextIndex)
	for _, expected := range a.sortedIndexes[offset:] {
		if expected > event.Index || expected == event.Index && !isProgress {
			break
		}
		if len(selectOps(a.model.effects[expected], prefix)) > 0 {
			return fmt.Errorf("it reached index %d without the transaction at index %d", event.Index, expected)
		}
	}
	if err := a.checkWatchHistory(nextIndex, event.Index); err != nil || isProgress {
		return err
	}
	if event.Index < nextIndex {
		return fmt.Errorf("it delivered index %d, expected at least %d", event.Index, nextIndex)
	}
	var ops []Op
	if request := a.log[event.Index]; request != nil {
		ops = selectOps(request.Ops, prefix)
	}
	if len(ops) == 0 ||
		event.Digest != DigestOps(ops) && event.Digest != DigestOps(selectOps(a.model.effects[event.Index], prefix)) {
		return fmt.Errorf("its operations at index %d are not those of the transaction", event.Index)
	}
	return nil
}

// checkWatchHistory refuses a watch that moves from a lost index into the history of a restore.
func (a *analysis) checkWatchHistory(nextIndex, eventIndex uint64) error {
	for _, restore := range a.Restores {
		if restore.BackupIndex+1 < nextIndex && nextIndex <= restore.FirstIndex && restore.FirstIndex <= eventIndex {
			return fmt.Errorf("it continued from index %d, which a restore lost, to index %d", nextIndex-1, eventIndex)
		}
	}
	return nil
}
