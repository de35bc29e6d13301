package audit

import (
	"slices"
	"sort"
	"strings"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// DescribeOverlayChanges returns the entry for what request does to rollouts and overrides, or nil without changes.
// It is separate from the result of DescribeCommit, so that ListOverlayChanges need not read every apply.
func DescribeOverlayChanges(request *txn.Request, author string, changes []system.AuditChange) *Draft {
	if len(changes) == 0 {
		return nil
	}
	draft := &Draft{
		entry: system.AuditEntry{Author: author, Message: request.Message, Override: request.Override},
		class: classOverlay,
	}
	if request.Override {
		draft.class = classOverlayOverride
	}
	for _, change := range changes {
		draft.addChange(change)
	}
	return draft
}

// FindOverlayChange returns the entry of DescribeOverlayChanges for the commit at index, or the zero value if none is
// kept.
func FindOverlayChange(state kv.Reader, index uint64) system.AuditEntry {
	if entry := classOverlay.findEntry(state, index); entry.Index != 0 {
		return entry
	}
	return classOverlayOverride.findEntry(state, index)
}

// ListOverlayChanges returns the newest limit entries of DescribeOverlayChanges from firstIndex to lastIndex, newest
// first. Each has only its changes that concern a key under prefix.
func ListOverlayChanges(
	state kv.Reader, prefix string, firstIndex, lastIndex uint64, limit int,
) (listed []system.AuditEntry, err error) {
	isElsewhere := func(change system.AuditChange) bool {
		return !slices.ContainsFunc(change.Prefixes, func(changed string) bool {
			return strings.HasPrefix(changed, prefix) || strings.HasPrefix(prefix, changed)
		})
	}
	for _, searched := range [...]class{classOverlay, classOverlayOverride} {
		kept, _, err := extents.Get(state, string(searched))
		getEntry := func(offset int) (entry system.AuditEntry) {
			if err == nil {
				entry, _, err = entries.Get(state, searched.formatName(kept.First+uint64(offset)))
			}
			return entry
		}
		end := sort.Search(int(kept.End-kept.First), func(i int) bool { return getEntry(i).Index > lastIndex })
		for offset, count := end-1, 0; offset >= 0 && count < limit; offset-- {
			entry := getEntry(offset)
			if entry.Index < firstIndex || err != nil {
				break
			}
			if entry.Changes = slices.DeleteFunc(entry.Changes, isElsewhere); len(entry.Changes) > 0 {
				listed, count = append(listed, entry), count+1
			}
		}
		if err != nil {
			return nil, err
		}
	}
	sortNewestFirst(listed)
	return listed[:min(len(listed), limit)], nil
}
