package versions

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
)

// SetTTLDigest records the puts with a ttl among requestOps, which are those that a client sent for v.
// The stored keys cannot tell a renewal: they lack their ttl, and may have expired.
func (v *Version) SetTTLDigest(requestOps []kv.Op) {
	var encoded []byte
	for i := range requestOps {
		if op := &requestOps[i]; op.Kind == kv.Put && op.TTL != 0 {
			keyHash := xxhash.Sum64(op.Key)
			encoded = wire.AppendUvarints(encoded[:0], keyHash, xxhash.Sum64(op.Value), uint64(op.TTL))
			v.ttlKeyHash += keyHash
			v.TTLDigest += xxhash.Sum64(encoded)
		}
	}
}

// FindTTLDigest returns the TTLDigest of the Root's version in effect at index, or 0 if edits
// up to index replaced one of its entries with a ttl. applied is the result of SelectApplied.
func (o *Ownership) FindTTLDigest(applied []Version, index uint64) (digest uint64, failure error) {
	position := slices.IndexFunc(applied, func(version Version) bool { return version.Index <= index })
	if position < 0 || applied[position].TTLDigest == 0 {
		return 0, nil
	}
	version, prefix := &applied[position], o.Root.Prefix
	edits := scanUndoEntries(o.state, formatEditPrefix(prefix, version.Index), kv.PrefixRange(prefix), &failure)
	for _, entry := range edits {
		if entry.index > index || !entry.wasLiveAt(version.Index) || isNamedDeadline(entry.Previous.ExpiresAt) ||
			o.FindRuleSet(entry.Key) != o.Root {
			continue
		}
		if isTemporary, err := o.WasTemporary(&entry.Previous, version.Index); !isTemporary {
			return 0, err
		}
	}
	return version.TTLDigest, failure
}

// repeatCheck decides the IsRepeat of an apply, by comparing its result with the preceding applied version.
// Only the keys that the apply or an edit has changed can differ.
type repeatCheck struct {
	state              kv.Reader
	writes             *writeset.Set
	scope              Scope
	kept               []Version
	delays             RestoredDelays
	version, preceding *Version
	// editPrefix is the result of formatEditPrefix for preceding.
	editPrefix []byte
	// renewedKeyHash is the sum of the hashes of the keys that get a new deadline.
	renewedKeyHash uint64
	// hasDifference is set once a change rules out a repeat.
	hasDifference bool
	err           error
}

// newRepeatCheck returns nil unless version is an apply that follows an applied version.
func newRepeatCheck(state kv.Reader, writes *writeset.Set, version *Version) (*repeatCheck, error) {
	if !version.IsApplied() || version.RestoredIndex != 0 || !IsPublication(writes, version.prefix) {
		return nil, nil
	}
	scope, scopeErr := LoadScope(state, version.prefix)
	kept, listErr := List(state, version.prefix)
	delays, delaysErr := LoadRestoredDelays(state, version.prefix)
	applied := scope.SelectApplied(kept)
	if err := cmp.Or(scopeErr, listErr, delaysErr); err != nil || len(applied) == 0 {
		return nil, err
	}
	return &repeatCheck{
		state: state, writes: writes, scope: scope, kept: kept, version: version, preceding: &applied[0],
		editPrefix: formatEditPrefix(version.prefix, applied[0].Index), delays: delays,
	}, nil
}

// addChange takes each change of the apply.
func (c *repeatCheck) addChange(change *writeset.Change) {
	if c.hasDifference {
		return
	}
	applied, wasApplied := c.findAppliedItem(change)
	var put *kv.Op
	for put = range c.writes.ScanPuts(kv.User, kv.KeyRange(change.Key)) {
		break
	}
	switch {
	case change.Deleted: // A rollback can undo the pruning of another owner's key.
		c.hasDifference = wasApplied || c.scope.findItemOwner(&change.Previous) != OwnerRuleSet
	case wasApplied && c.delays.IsSameDeadline(applied.ModIndex, applied.ExpiresAt, put.ExpiresAt):
		c.hasDifference = !bytes.Equal(applied.Value, put.Value)
	case put.ExpiresAt == 0 || wasApplied && applied.ExpiresAt == 0:
		c.hasDifference = true
	default:
		c.renewedKeyHash += xxhash.Sum64(change.Key)
		c.hasDifference = c.preceding.mayLackTTLDigest() && (!wasApplied || !c.isRenewal(&applied, put))
	}
}

// findAppliedItem returns the item that the key of change had in the preceding version,
// unless that was a temporary block or has reached its deadline.
func (c *repeatCheck) findAppliedItem(change *writeset.Change) (item kv.Item, found bool) {
	item, found = change.Previous, change.Existed && change.Previous.ModIndex <= c.preceding.Index
	if !found && c.kept[0].Index != c.preceding.Index {
		if record, isEdited := c.state.GetItem(kv.System, slices.Concat(c.editPrefix, change.Key)); isEdited {
			reader := wire.NewReader(record.Value)
			entry := readUndoEntry(reader, record.ModIndex)
			item, found, c.err = entry.Previous, entry.wasLiveAt(c.preceding.Index), cmp.Or(c.err, reader.Err())
		}
	}
	return item, found && !c.hasExpired(&item) && c.scope.findItemOwner(&item) != OwnerOtherWriter
}

func (c *repeatCheck) hasExpired(item *kv.Item) bool {
	return item.ExpiresAt != 0 && !c.version.Time.Before(time.Unix(0, c.delays.computeNamedDeadline(item)))
}

// mayLackTTLDigest reports whether v may be an apply of the third release, which stored no TTLDigest.
func (v *Version) mayLackTTLDigest() bool {
	return v.TTLDigest|v.RestoredIndex == 0 && !v.IsLabeled
}

// isRenewal reports whether put has the value and the ttl of an item of the preceding version.
func (c *repeatCheck) isRenewal(applied *kv.Item, put *kv.Op) bool {
	return bytes.Equal(applied.Value, put.Value) && hasSameTTL(c.preceding, applied.ExpiresAt, c.version, put.ExpiresAt)
}

// hasSameTTL reports whether two versions wrote their deadlines with one ttl.
// A ttl counts from shortly before the Time of its version, so it is known only approximately.
func hasSameTTL(older *Version, olderDeadline int64, newer *Version, newerDeadline int64) bool {
	const toleranceDivisor = 100
	olderTTL, ttl := time.Unix(0, olderDeadline).Sub(older.Time), time.Unix(0, newerDeadline).Sub(newer.Time)
	return (ttl - olderTTL).Abs() <= ttl/toleranceDivisor
}

// isRepeat returns the result, after the last addChange.
func (c *repeatCheck) isRepeat() (bool, error) {
	hasSameTTLEntries := c.renewedKeyHash == c.version.ttlKeyHash &&
		(c.version.TTLDigest == c.preceding.TTLDigest || c.preceding.mayLackTTLDigest())
	if c.err != nil || c.hasDifference || c.version.hasChanges() && !hasSameTTLEntries {
		return false, c.err
	}
	return c.scope.isUnedited(c.state, c.kept, func(item *kv.Item) bool {
		for range c.writes.Diff(c.state, kv.User, kv.KeyRange(item.Key)) {
			return true // addChange has compared it.
		}
		return c.hasExpired(item)
	})
}
