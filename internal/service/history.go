package service

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/hulvane/epilog/internal/api/apitypes"
	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/versions"
)

const historyKeyCount = 5

// ListHistory returns the newest limit transactions up to lastIndex that changed
// keys under prefix: from the log, then from the kept versions of prefix. A
// lastIndex of 0 selects the index of read.
func (s *Service) ListHistory(ctx context.Context, read *Read, prefix []byte, lastIndex uint64, limit int) (history apitypes.History, err error) {
	keys := kv.PrefixRange(prefix)
	if err := cmp.Or(read.caller.checkRange(keys), s.checkHistory(read.view, lastIndex)); err != nil {
		return history, err
	}
	// The log reads forward only. Windows that double toward the past make the
	// cost proportional to the age of the oldest entry returned; once one fails,
	// halving finds where the log starts.
	lastIndex = min(cmp.Or(lastIndex, read.Index), read.Index)
	windowSize, isLogStartNear := uint64(limit), false
	for lastIndex > block.Origin.Index && len(history.Entries) < limit && windowSize > 0 {
		windowSize = min(windowSize, lastIndex-block.Origin.Index)
		entries, err := s.readHistoryWindow(ctx, store.WatchOptions{Range: keys, FromIndex: lastIndex - windowSize + 1, ToIndex: lastIndex}, limit-len(history.Entries))
		if errors.Is(err, store.ErrCompacted) {
			windowSize, isLogStartNear = windowSize/2, true
			continue
		} else if err != nil {
			return history, convertStoreError(err, lastIndex)
		}
		history.Entries, lastIndex = append(history.Entries, entries...), lastIndex-windowSize
		if !isLogStartNear {
			windowSize *= 2
		}
	}
	if windowSize == 0 {
		history.Entries, err = appendVersions(history.Entries, read, prefix, lastIndex)
	}
	if len(history.Entries) >= limit {
		history.Entries, history.NextIndex = history.Entries[:limit], history.Entries[limit-1].Index-1
	} else {
		history.Compacted = windowSize == 0
	}
	return history, err
}

// readHistoryWindow returns the last limit entries of window, newest first.
func (s *Service) readHistoryWindow(ctx context.Context, window store.WatchOptions, limit int) ([]apitypes.HistoryEntry, error) {
	watcher, err := s.store.Watch(window)
	var entries []apitypes.HistoryEntry
	for progressIndex := uint64(0); err == nil && progressIndex < window.ToIndex; {
		var events []store.Event
		events, progressIndex, err = watcher.Next(ctx)
		for i := max(0, len(events)-limit); i < len(events); i++ {
			entries = append(entries, summarizeEvent(&events[i]))
		}
		entries = entries[max(0, len(entries)-limit):]
	}
	slices.Reverse(entries)
	return entries, err
}

func summarizeEvent(event *store.Event) apitypes.HistoryEntry {
	entry := apitypes.HistoryEntry{Commit: DescribeCommit(event)}
	for i := range event.Ops {
		switch event.Ops[i].Kind {
		case kv.Put:
			entry.PutCount++
		case kv.Delete:
			entry.DeleteCount++
		case kv.DeleteRange:
			entry.DeleteRangeCount++
		}
		if i < historyKeyCount {
			entry.Keys = append(entry.Keys, string(event.Ops[i].Key))
		}
	}
	return entry
}

func appendVersions(entries []apitypes.HistoryEntry, read *Read, prefix []byte, lastIndex uint64) ([]apitypes.HistoryEntry, error) {
	kept, err := versions.List(read.view, prefix)
	for _, version := range kept {
		if version.Index <= lastIndex {
			entries = append(entries, apitypes.HistoryEntry{
				Commit:   apitypes.Commit{Index: version.Index, Time: version.Time, Author: version.Author, Message: version.Message, Override: version.Override},
				PutCount: version.PutCount, DeleteCount: version.DeleteCount,
			})
		}
	}
	return entries, cmp.Or(read.Err(), err)
}
