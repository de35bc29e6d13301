package service

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/budget"
)

const subjectOverlays = "the details of rollouts and overrides"

var rolloutStates = map[system.OverlayState]apitypes.RolloutState{
	system.OverlayActive: apitypes.RolloutActive, system.OverlayFinished: apitypes.RolloutFinishing,
	system.OverlayApplied: apitypes.RolloutFinished, system.OverlayAborted: apitypes.RolloutAborted,
}

// listOverlays returns the roster, and by kind the records that overlap a prefix which the caller may read.
// They are in the order of their prefixes, and then newest first.
func (r *Read) listOverlays() (map[system.OverlayKind]rollout.Overlays, *rollout.Roster, error) {
	if err := r.checkUnscoped(subjectOverlays); err != nil {
		return nil, nil, err
	}
	err := r.Guard(func() error { return r.reserveRecords(system.Overlays.Range(), hidesNone) })
	if err != nil {
		return nil, nil, err
	}
	overlays, listErr := system.ListOverlays(r.view)
	slices.SortFunc(overlays, func(a, b system.Overlay) int {
		return cmp.Or(bytes.Compare(a.Prefix, b.Prefix), cmp.Compare(b.ModIndex, a.ModIndex))
	})
	byKind := map[system.OverlayKind]rollout.Overlays{}
	for i, overlay := range overlays {
		if slices.ContainsFunc(r.caller.getGrants().read, overlay.GetKeys().Overlaps) {
			byKind[overlay.Kind] = append(byKind[overlay.Kind], &overlays[i])
		}
	}
	roster, rosterErr := rollout.LoadRoster(r.view)
	return byKind, roster, cmp.Or(r.Err(), listErr, rosterErr)
}

// ListRollouts returns the rollouts in progress that overlap prefix, and the last ended one of each such prefix.
// A positive endedWithin adds the earlier ones that have ended within it, and those that were aborted: a site that
// is cut off serves an aborted version for any time, whatever rollouts follow.
func (r *Read) ListRollouts(prefix []byte, endedWithin time.Duration) (apitypes.RolloutList, error) {
	list := apitypes.RolloutList{Index: r.Index}
	overlays, roster, err := r.listOverlays()
	if err != nil {
		return list, err
	}
	overrides := overlays[system.OverlayOverride]
	for _, overlay := range overlays[system.OverlayRollout] {
		count := len(list.Ended)
		hasNewerEnded := overlay.HasEnded() && count > 0 && list.Ended[count-1].Prefix == string(overlay.Prefix)
		isRequested := hasNewerEnded && endedWithin > 0 &&
			(overlay.State == system.OverlayAborted || measureEndAge(overlay, r.view.GetTime()) < endedWithin)
		if hasNewerEnded && !isRequested || !overlay.GetKeys().Overlaps(kv.PrefixRange(prefix)) {
			continue
		}
		status := describeRollout(overlay, roster, r.view.GetTime())
		status.Stages = describeStages(r.view, overlay, roster)
		if overlay.State != system.OverlayAborted {
			status.Overridden = roster.ResolveHiding(overlay.Rollout.Hiding, overrides)
		}
		if status.Overridden != nil {
			isUnreadable := func(key string) bool { return r.caller.checkKey([]byte(key)) != nil }
			status.Overridden.Keys = slices.DeleteFunc(status.Overridden.Keys, isUnreadable)
		}
		if overlay.HasEnded() {
			list.Ended = append(list.Ended, status)
		} else {
			list.Items = append(list.Items, status)
		}
	}
	return list, r.Err()
}

// measureEndAge returns the time from the finish or the abort of the rollout of overlay until now.
func measureEndAge(overlay *system.Overlay, now kv.Instant) time.Duration {
	return time.Duration(max(now.Elapsed-overlay.Rollout.End.Elapsed, 0))
}

func describeRollout(overlay *system.Overlay, roster *rollout.Roster, now kv.Instant) apitypes.Rollout {
	record := overlay.Rollout
	status := apitypes.Rollout{
		ID: record.GetID(), Prefix: string(overlay.Prefix), State: rolloutStates[overlay.State], Tag: record.Tag,
		Author: record.Author, Message: record.Message, Summary: record.Summary, SiteCount: len(roster.ListAllSites()),
	}
	switch overlay.State {
	case system.OverlayActive:
		status.Sites, status.RevertAt = roster.ListSites(overlay.Selectors...), record.RevertAt
		status.RevertInMs = time.Duration(overlay.ElapsedDeadline - now.Elapsed).Milliseconds()
	case system.OverlayFinished:
		status.Sites = roster.ListAllSites()
	case system.OverlayApplied:
		status.Sites, status.VersionIndex = roster.ListAllSites(), overlay.ModIndex
	case system.OverlayAborted:
		status.OtherSites = roster.ListOtherExposedSites(overlay)
	}
	if end := record.End; end != nil {
		status.End = &apitypes.RolloutEnd{
			Index: end.Index, Time: end.Time, Author: end.Author, Reason: end.Reason, IsTimeout: end.IsTimeout,
			AgeMs: measureEndAge(overlay, now).Milliseconds(),
		}
	}
	return status
}

func formatSelectors(selectors []system.Selector) []string {
	texts := make([]string, len(selectors))
	for i, selector := range selectors {
		texts[i] = string(selector)
	}
	return texts
}

// ListOverrides returns the overrides that have a key under prefix which the caller may read, each with its first
// limit such keys. The total of MeterMemory includes the result.
func (r *Read) ListOverrides(prefix []byte, limit int) (overrides []apitypes.Override, err error) {
	overlays, roster, err := r.listOverlays()
	if err != nil {
		return nil, err
	}
	size := 0
	for _, overlay := range overlays[system.OverlayOverride] {
		if overlay.HasEnded() || !overlay.GetKeys().Overlaps(kv.PrefixRange(prefix)) {
			continue
		}
		override := apitypes.Override{
			Only: formatSelectors(overlay.Selectors), Sites: roster.ListSites(overlay.Selectors...),
			Prefix: strings.ToValidUTF8(string(overlay.Prefix), "\uFFFD"), Index: overlay.ModIndex,
			Time: overlay.Override.Time, Author: overlay.Override.Author, Message: overlay.Override.Reason,
			KeyCount: overlay.Override.KeyCount,
		}
		err := r.Guard(func() error {
			for entry := range r.view.Scan(kv.System, overlay.ID.BuildEntryRange(kv.PrefixRange(prefix))) {
				put := system.DecodeOverlayEntry(&entry)
				if r.caller.checkKey(put.Key) != nil {
					continue
				}
				if override.HasMore = len(override.Items) == limit; override.HasMore {
					break
				}
				size += budget.OpMemory + 3*put.Size() // The copy, and its JSON.
				if err := r.meter.reserveRetained(size); err != nil {
					return err
				}
				item := apitypes.Item{Key: string(put.Key), Value: bytes.Clone(put.Value), ModIndex: entry.ModIndex}
				override.Items = append(override.Items, item)
			}
			return r.Err()
		})
		if err != nil {
			return nil, err
		}
		if len(override.Items) > 0 {
			overrides = append(overrides, override)
		}
	}
	return overrides, nil
}

// WaitForRolloutVersion returns the index of the applied version that the rollout of change has become. It is 0 if
// this node has not applied such a version when ctx ends, or never will. finishIndex is the result of its finish.
func (s *Service) WaitForRolloutVersion(ctx context.Context, change *txn.OverlayChange, finishIndex uint64) uint64 {
	ctx, cancel := s.limitWait(ctx, txn.MaxRevertAfter)
	defer cancel()
	var recordKey []byte
	for {
		changed := s.store.Changed()
		if view := s.store.Acquire(); view.Position().Index < finishIndex {
			view.Release()
		} else {
			if recordKey == nil {
				recordKey = findRolloutRecord(view, change)
			}
			item, found := view.GetItem(kv.System, recordKey)
			overlay, err := system.Overlays.Decode(item)
			view.Release()
			if overlay.State == system.OverlayApplied {
				return item.ModIndex
			} else if !found || err != nil || overlay.HasEnded() {
				return 0
			}
		}
		if !syncutil.Wait(ctx, changed) {
			return 0
		}
	}
}

// findRolloutRecord returns the system key of the rollout that change names, or nil.
func findRolloutRecord(state kv.Reader, change *txn.OverlayChange) []byte {
	overlays, _ := system.ListOverlays(state) // A damaged state has an alarm of its own.
	for _, overlay := range overlays {
		// The record was created by the start. A scoped follower lacks its other members.
		if overlay.CreateIndex == change.RolloutID && bytes.Equal(overlay.Prefix, change.Prefix) {
			return system.Overlays.Key(overlay.ID.String())
		}
	}
	return nil
}

// addOverlayEvents merges into entries, which is newest first, the changes of overlays under the prefix of query
// from firstIndex to lastIndex. They come from the audit, so they outlast the log.
func addOverlayEvents(
	entries []apitypes.HistoryEntry, read *Read, query *HistoryQuery, firstIndex, lastIndex uint64,
) ([]apitypes.HistoryEntry, error) {
	audited, err := audit.ListOverlayChanges(read.view, string(query.Prefix), firstIndex, lastIndex, query.Limit)
	for _, commit := range audited {
		i, found := slices.BinarySearchFunc(entries, commit.Index, func(entry apitypes.HistoryEntry, index uint64) int {
			return cmp.Compare(index, entry.Index)
		})
		if !found {
			entries = slices.Insert(entries, i, apitypes.HistoryEntry{Commit: apitypes.Commit{
				Index: commit.Index, Time: commit.Time, Author: commit.Author, Message: commit.Message,
				Override: commit.Override,
			}})
		}
		for _, change := range commit.Changes {
			entries[i].Overlays = append(entries[i].Overlays,
				apitypes.OverlayEvent{Action: change.Action, Prefix: change.Subject, Detail: change.Detail})
		}
	}
	return entries, cmp.Or(read.Err(), err)
}
