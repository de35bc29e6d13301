package service

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/watch"
)

const (
	historyKeyCount = 5
	// historyPageDuration ends a page early. The log has no index by key, so the
	// history of a quiet prefix reads all of it, which can outlast a client's timeout.
	historyPageDuration = 2 * time.Second
	// A window doubles only if it took less than quickWindowDuration. One that meets
	// many large transactions is abandoned at windowTimeout.
	quickWindowDuration = 200 * time.Millisecond
	windowTimeout       = 3 * time.Second
)

// ListHistory returns the newest transactions up to lastIndex that changed keys
// under prefix: from the log, then from the kept versions. A lastIndex
// of 0 selects the index of read. Fewer than limit entries, or none, mean the end
// only if NextIndex is 0.
func (s *Service) ListHistory(
	ctx context.Context, read *Read, prefix []byte, lastIndex uint64, limit int,
) (apitypes.History, error) {
	keys := kv.PrefixRange(prefix)
	if err := cmp.Or(read.caller.checkRange(keys), s.checkHistory(read.view, lastIndex)); err != nil {
		return apitypes.History{}, err
	}
	history := apitypes.History{NextIndex: min(cmp.Or(lastIndex, read.Index), read.Index)}
	err := s.searchLog(ctx, &history, keys, limit)
	if err == nil {
		err = labelAppliedVersions(history.Entries, read, prefix)
	}
	if err == nil && history.Compacted {
		history.CompactedIndex = history.NextIndex
		history.Entries, err = appendVersions(history.Entries, read, keys, history.NextIndex)
	}
	if len(history.Entries) >= limit {
		history.Entries, history.NextIndex = history.Entries[:limit], history.Entries[limit-1].Index-1
		history.Compacted = false
	}
	if history.Compacted || history.NextIndex <= block.Origin.Index {
		history.NextIndex = 0
	}
	return history, err
}

// searchLog adds entries to history and lowers its NextIndex. The log reads
// forward only. Windows that double toward the past make the cost proportional to
// the age of the oldest entry; once one fails, halving finds where the log starts.
func (s *Service) searchLog(ctx context.Context, history *apitypes.History, keys kv.Range, limit int) error {
	pageStart, windowSize, isLogStartNear := time.Now(), uint64(1), false
	for history.NextIndex > block.Origin.Index && len(history.Entries) < limit && !history.Compacted {
		windowSize = min(windowSize, history.NextIndex-block.Origin.Index)
		window, windowStart := store.WatchOptions{
			Range: keys, FromIndex: history.NextIndex - windowSize + 1, ToIndex: history.NextIndex,
		}, time.Now()
		switch entries, err := s.readHistoryWindow(ctx, window, limit-len(history.Entries)); {
		case errors.Is(err, store.ErrCompacted):
			history.Compacted, windowSize, isLogStartNear = windowSize == 1, windowSize/2, true
		case errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil:
			windowSize = 1
		case err != nil:
			return convertStoreError(err, history.NextIndex)
		default:
			history.Entries, history.NextIndex = append(history.Entries, entries...), window.FromIndex-1
			if time.Since(pageStart) > historyPageDuration {
				return nil
			} else if !isLogStartNear && time.Since(windowStart) < quickWindowDuration {
				windowSize *= 2
			}
		}
	}
	return nil
}

// readHistoryWindow returns the last limit entries of window, newest first.
func (s *Service) readHistoryWindow(
	ctx context.Context, window store.WatchOptions, limit int,
) ([]apitypes.HistoryEntry, error) {
	if window.FromIndex < window.ToIndex {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, windowTimeout)
		defer cancel()
	}
	watcher, err := s.store.Watch(window)
	if err != nil {
		return nil, err
	}
	defer watcher.Close()
	var entries []apitypes.HistoryEntry
	for progressIndex := uint64(0); err == nil && progressIndex < window.ToIndex; {
		var events []watch.Event
		events, progressIndex, err = watcher.Next(ctx)
		for i := max(0, len(events)-limit); i < len(events); i++ {
			entry, err := summarizeEvent(ctx, &events[i])
			if err != nil {
				return nil, err
			}
			entries = append(entries, entry)
		}
		entries = entries[max(0, len(entries)-limit):]
	}
	slices.Reverse(entries)
	return entries, err
}

func summarizeEvent(ctx context.Context, event *watch.Event) (apitypes.HistoryEntry, error) {
	entry := apitypes.HistoryEntry{Commit: DescribeCommit(event)}
	err := event.VisitOps(ctx, func(op *kv.Op) bool {
		switch op.Kind {
		case kv.Put:
			entry.PutCount++
		case kv.Delete:
			entry.DeleteCount++
		case kv.DeleteRange:
			entry.DeleteRangeCount++
		}
		if len(entry.Keys) < historyKeyCount {
			entry.Keys = append(entry.Keys, string(op.Key))
		}
		return true
	})
	return entry, err
}

// appendVersions appends the kept changes within keys up to lastIndex.
func appendVersions(
	entries []apitypes.HistoryEntry, read *Read, keys kv.Range, lastIndex uint64,
) ([]apitypes.HistoryEntry, error) {
	kept, err := versions.ListChanges(read.view, keys, historyKeyCount)
	for i := range kept {
		if kept[i].Index <= lastIndex {
			entry := summarizeVersion(&kept[i].Version)
			entry.Keys = kept[i].Keys
			entries = append(entries, entry)
		}
	}
	return entries, cmp.Or(read.Err(), err)
}

func summarizeVersion(version *versions.Version) apitypes.HistoryEntry {
	return apitypes.HistoryEntry{
		Commit: apitypes.Commit{
			Index: version.Index, Time: version.Time, Author: version.Author, Message: version.Message,
			Override: version.Override,
		},
		PutCount: version.PutCount, DeleteCount: version.DeleteCount,
		Applied: version.IsApplied(), Tag: version.Tag, RestoredIndex: version.RestoredIndex,
	}
}

// labelAppliedVersions adds what the log does not record to the entries that are
// applied versions of prefix.
func labelAppliedVersions(entries []apitypes.HistoryEntry, read *Read, prefix []byte) error {
	kept, err := versions.List(read.view, prefix)
	for _, version := range kept {
		isVersion := func(entry apitypes.HistoryEntry) bool { return entry.Index == version.Index }
		if index := slices.IndexFunc(entries, isVersion); index >= 0 {
			entry := &entries[index]
			entry.Applied, entry.Tag, entry.RestoredIndex = version.IsApplied(), version.Tag, version.RestoredIndex
		}
	}
	return cmp.Or(read.Err(), err)
}
