package checker

import (
	"fmt"
	"slices"
)

func (a *analysis) checkWatch(watch *Watch) {
	a.checkErrorCode(watch.Protocol, "watches", watch.Call)
	// Every transaction below nextIndex has been delivered or declared absent.
	nextIndex := watch.FromIndex
	for _, event := range watch.Events {
		if err := a.checkEvent(event, nextIndex); err != nil {
			a.addViolation(Watches, "%s watch from index %d %s: %v", watch.Protocol, watch.FromIndex, watch.describe(),
				err)
			return
		}
		nextIndex = max(nextIndex, event.Index+1)
	}
	a.Counts[watch.Protocol+" watch events"] += len(watch.Events)
}

func (a *analysis) checkEvent(event Event, nextIndex uint64) error {
	isProgress := event.RequestID == ""
	if offset, _ := slices.BinarySearch(a.sortedIndexes, nextIndex); offset < len(a.sortedIndexes) {
		if expected := a.sortedIndexes[offset]; expected < event.Index || isProgress && expected == event.Index {
			return fmt.Errorf("it reached index %d without the transaction at index %d", event.Index, expected)
		}
	}
	for _, restore := range a.Restores {
		if restore.BackupIndex+1 < nextIndex && nextIndex <= restore.FirstIndex && restore.FirstIndex <= event.Index {
			return fmt.Errorf("it continued from index %d, which a restore lost, to index %d", nextIndex-1, event.Index)
		}
	}
	if isProgress {
		return nil
	}
	if event.Index < nextIndex {
		return fmt.Errorf("it delivered index %d, expected at least %d", event.Index, nextIndex)
	}
	request := a.log[event.Index]
	if request == nil || event.Digest != a.model.effectDigests[event.Index] && event.Digest != DigestOps(request.Ops) {
		return fmt.Errorf("its operations at index %d are not those of the transaction", event.Index)
	}
	return nil
}
