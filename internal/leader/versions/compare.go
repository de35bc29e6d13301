package versions

import (
	"bytes"
	"cmp"
	"time"

	"github.com/hulvane/epilog/internal/model/kv"
)

// maxCommitDelay bounds the time between the conversion of a ttl to a deadline and the Time of its version.
const maxCommitDelay = int64(time.Minute)

// versionPair compares two consecutive applied versions of the Root.
type versionPair struct {
	*Ownership
	older, newer *Version
	unixTime     int64
}

// isRepeat reports whether newer has the rule set of older, whatever edits lie between them, and deleted no key
// of another owner. It reports false if the kept records cannot prove that. kept is the result of List.
func (p *versionPair) isRepeat(kept []Version) (bool, error) {
	if isDifferent, err := p.hasRecordedDifference(); isDifferent || err != nil {
		return false, err
	}
	var scanErr, undoErr error
	keys, isEqual, putCount := kv.PrefixRange(p.Root.Prefix), true, 0
	written := func(yield func(kv.Item) bool) {
		scanErr = scanState(p.state, kept, keys, p.newer.Index, func(item kv.Item) bool {
			if item.ModIndex == p.newer.Index {
				putCount++
			}
			return item.ModIndex <= p.older.Index || yield(item)
		})
	}
	// compareEntry removes the keys of older from written. After a difference it yields one, to end the scan.
	compareEntry := func(entry undoEntry, item kv.Item, found bool) (kv.Item, bool) {
		if !found && entry.Existed && entry.index == p.newer.Index && p.newer.DeleteCount > 0 {
			isTemporary, err := p.WasTemporary(&entry.Previous, p.older.Index)
			isEqual = isEqual && err == nil && !isTemporary && p.FindRuleSet(entry.Key) == p.Root
		}
		if entry.wasLiveAt(p.older.Index) {
			isEqual, found = isEqual && p.isSameEntry(entry.Key, &entry.Previous, &item), false
		}
		return item, found || !isEqual
	}
	for _, keyPrefix := range [][]byte{p.newer.formatUndoPrefix(), formatEditPrefix(p.Root.Prefix, p.older.Index)} {
		written = kv.Merge(written, scanUndoEntries(p.state, keyPrefix, keys, &undoErr), compareEntry)
	}
	for added := range written {
		if isEqual = isEqual && p.isSameEntry(added.Key, &kv.Item{}, &added); !isEqual {
			break
		}
	}
	// Only the digest describes a put that has expired since.
	return isEqual && (putCount == p.newer.PutCount || p.hasSameTTLDigest()), cmp.Or(scanErr, undoErr, p.err)
}

func (p *versionPair) hasSameTTLDigest() bool {
	return p.newer.TTLDigest != 0 && p.newer.TTLDigest == p.older.TTLDigest
}

// hasRecordedDifference reports whether the versions differ in a way that needs no scan of the user keys.
func (p *versionPair) hasRecordedDifference() (isDifferent bool, failure error) {
	isAdjacent := p.older.number+1 == p.newer.number
	switch {
	// The digest of a rollback may include expired entries, which it did not restore.
	case p.newer.TTLDigest != 0 && p.older.TTLDigest != 0 && p.older.RestoredIndex == 0 && !p.hasSameTTLDigest():
		return true, nil
	case !isAdjacent:
		return false, nil
	case p.newer.DeleteCount > 0 || p.hasSameTTLDigest():
		return !p.newer.IsRepeat, nil
	}
	for _, entry := range scanUndoEntries(p.state, p.newer.formatUndoPrefix(), kv.Range{}, &failure) {
		if entry.Previous.ExpiresAt == 0 {
			return true, nil
		}
	}
	return false, failure
}

// isSameEntry compares the items of key in older and in newer. An absent item is the zero Item.
func (p *versionPair) isSameEntry(key []byte, before, after *kv.Item) bool {
	if after.ModIndex != p.newer.Index && p.FindRuleSet(key) != p.Root {
		return true
	}
	wasTemporary, beforeErr := p.WasTemporary(before, p.older.Index)
	isTemporary, afterErr := p.WasTemporary(after, p.newer.Index)
	wasEntry, isEntry := before.ModIndex != 0 && !wasTemporary, after.ModIndex != 0 && !isTemporary
	switch {
	case beforeErr != nil || afterErr != nil:
		return false
	case !wasEntry:
		return !isEntry
	case !isEntry:
		// The entry expired before newer, or its renewal has expired too.
		return before.ExpiresAt != 0 &&
			(before.ExpiresAt <= p.newer.Time.UnixNano() || p.hasSameTTLDigest() && before.ExpiresAt <= p.unixTime)
	}
	return bytes.Equal(before.Value, after.Value) &&
		(IsSameDeadline(before.ExpiresAt, after.ExpiresAt) || p.hasSameTTL(before, after))
}

// hasSameTTL compares the lifetimes of two items, each measured from the Time of its version.
func (p *versionPair) hasSameTTL(before, after *kv.Item) bool {
	// A version without a Summary, such as one of the third release, has no TTLDigest even if it had a ttl.
	mayHaveTTL := p.newer.TTLDigest != 0 || p.newer.Summary == nil
	if !mayHaveTTL || before.ExpiresAt == 0 || after.ExpiresAt == 0 {
		return false
	}
	olderTTL, newerTTL := before.ExpiresAt-p.older.Time.UnixNano(), after.ExpiresAt-p.newer.Time.UnixNano()
	return max(olderTTL-newerTTL, newerTTL-olderTTL) <= min(newerTTL/10, maxCommitDelay)
}
