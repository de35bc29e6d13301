package service

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/timeslice"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/watch"
)

const (
	defaultHistoryKeyLimit = 5
	// maxHistoryKeyCount bounds the keys of one page.
	maxHistoryKeyCount = 5000
	// countTimeout bounds the counting of deleted keys, which rebuilds past states.
	countTimeout = time.Second
	// historyPageDuration ends a page early. The log has no index by key, so the
	// history of a quiet prefix reads all of it, which can outlast a client's timeout.
	historyPageDuration = 2 * time.Second
	// A window doubles only if it took less than quickWindowDuration. One that meets
	// many large transactions is abandoned at windowTimeout.
	quickWindowDuration = 200 * time.Millisecond
	windowTimeout       = 3 * time.Second
)

var opNames = [...]string{kv.Put: "put", kv.Delete: "delete", kv.DeleteRange: "delete_range"}

// HistoryQuery selects a page of history.
type HistoryQuery struct {
	Prefix []byte
	// LastIndex is the newest index to list. 0 selects the index of the read.
	LastIndex uint64
	// Limit bounds the entries, and KeyLimit the keys of each. A KeyLimit of 0 selects a few.
	Limit, KeyLimit int
	// CountsDeleted asks for the KeyCount of each deleted range.
	CountsDeleted bool
}

func (q *HistoryQuery) getKeyLimit() int {
	return min(cmp.Or(q.KeyLimit, defaultHistoryKeyLimit), maxHistoryKeyCount/q.Limit)
}

// EstimateSize returns the most bytes that the keys and messages of the page can have.
func (q *HistoryQuery) EstimateSize() int {
	return q.Limit * (q.getKeyLimit()*kv.MaxKeySize + txn.MaxMessageSize)
}

// ListHistory returns the newest transactions that changed keys under the prefix of
// query: from the log, then from the kept versions. Fewer entries than its limit, or
// none, mean the end only if NextIndex is 0.
func (s *Service) ListHistory(ctx context.Context, read *Read, query HistoryQuery) (apitypes.History, error) {
	prefix, lastIndex, limit := query.Prefix, query.LastIndex, query.Limit
	keys, keyLimit := kv.PrefixRange(prefix), query.getKeyLimit()
	originIndex, err := system.FindFirstIndex(read.view)
	if err = cmp.Or(read.checkVersions(keys), s.checkHistory(read.view, lastIndex), err); err != nil {
		return apitypes.History{}, err
	}
	lastIndex = min(cmp.Or(lastIndex, read.Index), read.Index)
	history := apitypes.History{NextIndex: lastIndex}
	err = s.searchLog(ctx, &history, keys, originIndex, limit, keyLimit)
	if err == nil {
		err = labelAppliedVersions(history.Entries, read, prefix)
	}
	firstIndex := history.NextIndex + 1
	if err == nil && history.Compacted {
		history.CompactedIndex, firstIndex = history.NextIndex, 0
		history.Entries, err = appendVersions(history.Entries, read, prefix, history.NextIndex, keyLimit)
	}
	if err == nil {
		history.Entries, err = addOverlayEvents(history.Entries, read, &query, firstIndex, lastIndex)
	}
	if len(history.Entries) >= limit {
		history.Entries, history.NextIndex = history.Entries[:limit], history.Entries[limit-1].Index-1
		history.Compacted = false
	}
	if history.Compacted || history.NextIndex <= originIndex {
		history.NextIndex = 0
	}
	if err == nil && query.CountsDeleted {
		s.countDeletedKeys(ctx, read.caller, history.Entries)
	}
	return history, err
}

// countDeletedKeys sets the KeyCount of the ranges whose previous state the node
// retains, as far as countTimeout allows.
func (s *Service) countDeletedKeys(ctx context.Context, caller *Caller, entries []apitypes.HistoryEntry) {
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	for _, entry := range entries {
		for i := 0; i < len(entry.DeletedRanges) && ctx.Err() == nil; i++ {
			deleted := &entry.DeletedRanges[i]
			keys := kv.Range{Start: []byte(deleted.Start), End: []byte(deleted.End)}
			if keyCount, err := s.CountKeys(ctx, caller, keys, entry.Index-1); err == nil {
				deleted.KeyCount = new(int(keyCount))
			}
		}
	}
}

// searchLog adds entries to history and lowers its NextIndex. The log reads
// forward only. Windows that double toward the past make the cost proportional to
// the age of the oldest entry; once one fails, halving finds where the log starts.
// It ends at originIndex, the cluster's first.
func (s *Service) searchLog(
	ctx context.Context, history *apitypes.History, keys kv.Range, originIndex uint64, limit, keyLimit int,
) error {
	pageStart, windowSize, isLogStartNear := time.Now(), uint64(1), false
	for history.NextIndex > originIndex && len(history.Entries) < limit && !history.Compacted {
		windowSize = min(windowSize, history.NextIndex-originIndex)
		window, windowStart := store.WatchOptions{
			Range: keys, FromIndex: history.NextIndex - windowSize + 1, ToIndex: history.NextIndex,
		}, time.Now()
		switch entries, err := s.readHistoryWindow(ctx, window, limit-len(history.Entries), keyLimit); {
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
	ctx context.Context, window store.WatchOptions, limit, keyLimit int,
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
	task := timeslice.Task{Context: ctx}
	defer task.Finish()
	var entries []apitypes.HistoryEntry
	for progressIndex := uint64(0); err == nil && progressIndex < window.ToIndex; {
		task.Yield()
		var events []watch.Event
		events, progressIndex, err = watcher.Next(ctx)
		for i := max(0, len(events)-limit); i < len(events); i++ {
			entry, err := summarizeEvent(ctx, &events[i], keyLimit)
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

func summarizeEvent(ctx context.Context, event *watch.Event, keyLimit int) (apitypes.HistoryEntry, error) {
	entry := apitypes.HistoryEntry{Commit: DescribeCommit(event)}
	err := event.VisitOps(ctx, func(op *kv.Op, _ watch.ValueParts) bool {
		switch op.Kind {
		case kv.Put:
			entry.PutCount++
		case kv.Delete:
			entry.DeleteCount++
		case kv.DeleteRange:
			entry.DeleteRangeCount++
			if deleted := op.Range(); entry.DeleteRangeCount <= keyLimit {
				entry.DeletedRanges = append(entry.DeletedRanges, apitypes.DeletedRange{
					Start: string(deleted.Start), End: string(deleted.End),
					IsPrefix: bytes.Equal(deleted.End, kv.PrefixRange(deleted.Start).End),
				})
			}
		}
		if len(entry.Keys) < keyLimit {
			entry.Keys, entry.KeyOps = append(entry.Keys, string(op.Key)), append(entry.KeyOps, opNames[op.Kind])
		}
		return true
	})
	return entry, err
}

// appendVersions appends the kept changes under prefix up to lastIndex.
func appendVersions(
	entries []apitypes.HistoryEntry, read *Read, prefix []byte, lastIndex uint64, keyLimit int,
) ([]apitypes.HistoryEntry, error) {
	defer read.paceScans().finishSlice()
	kept, err := versions.ListChanges(read.view, prefix, keyLimit)
	for i := range kept {
		if kept[i].Index <= lastIndex {
			entry := summarizeVersion(&kept[i].Version)
			if entry.Keys = kept[i].Keys; !kept[i].IsOfPrefix {
				entry.Applied, entry.Tag, entry.RestoredIndex = false, "", 0
			}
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
