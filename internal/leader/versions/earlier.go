package versions

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// earlierDeadlineTolerance is how far the third release moved an expires_at, which it sent as a time to live.
const earlierDeadlineTolerance = 5 * time.Second

// maxTTLAdjustment is the most that AdjustTTLDeadline adds.
const maxTTLAdjustment = time.Nanosecond

// comparison is the relation of an applied version's rule set to that of the preceding one.
type comparison uint8

const (
	comparisonDifferent comparison = iota
	comparisonEqual
	// comparisonUnknown means that they can differ only in entries that expiry has deleted, which nothing records.
	comparisonUnknown
)

// MarkEarlierRepeats returns the applied versions of the Root among kept, with IsRepeat also set where a rollback to
// the previous version must pass a repeat of the third release, or one of its versions. That release stored neither
// IsRepeat nor a TTLDigest. It fails if the result of that rollback at unixTime depends on entries that have expired,
// or on whether a version of the second release was a deletion.
// reserveMemory, unless it is nil, gets the total that the comparisons need.
func (o *Ownership) MarkEarlierRepeats(
	kept []Version, unixTime int64, reserveMemory func(size int) error,
) ([]Version, error) {
	applied := o.GetScope(o.Root).SelectApplied(kept)
	steps, err := system.LoadClockSteps(o.state)
	states := &pastStates{ownership: o, kept: kept, clockSteps: steps, reserveMemory: reserveMemory, err: err}
	// firstResult is applied as it was before the first unknown comparison was taken for a repeat.
	var firstResult []Version
	var firstIndex, firstDigest uint64
	for {
		index, position, _ := findPreviousIndex(applied)
		if index == 0 {
			break
		}
		if err := o.checkKindIsKnown(kept, applied[position:]); err != nil {
			return nil, err
		}
		result := states.compareWithPreceding(applied[position:])
		if result == comparisonUnknown && firstResult == nil {
			firstResult, firstIndex, firstDigest = slices.Clone(applied), index, states.computeDigest(index, unixTime)
		} else if result != comparisonEqual && firstResult != nil &&
			firstDigest != states.computeDigest(index, unixTime) {
			return nil, cmp.Or[error](states.err, errcode.New(errcode.NotFound, "prefix %q may only have been "+
				"renewed since index %d, but the entries that would show that have expired; pass --to %[2]d, "+
				"or --to %d to undo that version too", o.Root.Prefix, firstIndex, index))
		}
		if result == comparisonDifferent || states.err != nil {
			break
		}
		applied[position].IsRepeat = true
	}
	if firstResult != nil {
		applied = firstResult
	}
	return applied, states.err
}

// checkKindIsKnown fails if the first of applied may be either a deletion or an apply of an empty file, and edits
// precede it. A rollback restores those edits only for a deletion, and the second release stored both alike.
func (o *Ownership) checkKindIsKnown(kept, applied []Version) error {
	version := &applied[0]
	if !version.isKindUnknown || version.PutCount > 0 || version.Tag != "" ||
		len(applied) == 1 || applied[1].number+1 == version.number {
		return nil
	}
	hasKeys := false
	err := scanState(o.state, kept, kv.PrefixRange(o.Root.Prefix), version.Index, func(kv.Item) bool {
		hasKeys = true
		return false
	})
	if hasKeys || err != nil {
		return err
	}
	return errcode.New(errcode.NotFound, "an earlier release emptied prefix %q at index %d, and did not record "+
		"whether by a deletion or an apply; pass --to %d for the state just before it, or --to %d for the "+
		"preceding apply without later edits", o.Root.Prefix, version.Index, version.Index-1, applied[1].Index)
}

// pastStates reads the states of the Root of an Ownership, without the keys that no kept version
// has changed. Check err after the last call.
type pastStates struct {
	ownership     *Ownership
	kept          []Version
	clockSteps    system.ClockSteps
	reserveMemory func(size int) error
	reservedSize  int
	// items is the state at index, or index is 0. laterItems is the state read before it.
	items, laterItems []kv.Item
	index             uint64
	err               error
}

func (s *pastStates) scanChangedItems(yield func(kv.Item) bool) {
	for item := range s.ownership.state.Scan(kv.User, kv.PrefixRange(s.ownership.Root.Prefix)) {
		if item.ModIndex >= s.kept[len(s.kept)-1].Index && !yield(item) {
			return
		}
	}
}

// readState returns the items at index, which must not be above that of the last call. It starts from the
// result of that call, so that each undo record is read once however many versions are compared.
// Only the last two results are valid.
func (s *pastStates) readState(index uint64) []kv.Item {
	const itemMemory = 100
	if index == s.index {
		return s.items
	}
	later, versions := iter.Seq[kv.Item](s.scanChangedItems), s.kept
	if s.index != 0 {
		later = slices.Values(s.items)
		versions = slices.DeleteFunc(slices.Clone(versions), func(v Version) bool { return v.Index > s.index })
	}
	items, size, keys := s.laterItems[:0], 0, kv.PrefixRange(s.ownership.Root.Prefix)
	err := rewindItems(s.ownership.state, later, versions, keys, index, func(item kv.Item) bool {
		items = append(items, item)
		// A comparison holds two states.
		if size += 2 * (itemMemory + len(item.Key) + len(item.Value)); s.reserveMemory != nil && size > s.reservedSize {
			s.reservedSize = size + size/4
			s.err = cmp.Or(s.err, s.reserveMemory(s.reservedSize))
		}
		return s.err == nil
	})
	s.items, s.laterItems, s.index, s.err = items, s.items, index, cmp.Or(s.err, err)
	return items
}

// wasTemporary takes a key whose owner is no longer known for a temporary block. The rollback reports that itself.
func (s *pastStates) wasTemporary(item *kv.Item, index uint64) bool {
	isTemporary, err := s.ownership.WasTemporary(item, index)
	return isTemporary || err != nil
}

// computeDigest identifies the keys and values that a rollback to index would leave at unixTime.
func (s *pastStates) computeDigest(index uint64, unixTime int64) (digest uint64) {
	for _, item := range s.readState(index) {
		if item.ExpiresAt == 0 && s.ownership.FindRuleSet(item.Key) == s.ownership.Root ||
			s.clockSteps.ComputeDeadline(item.ExpiresAt, item.ModIndex) > unixTime && !s.wasTemporary(&item, index) {
			digest += xxhash.Sum64(item.Key) * (xxhash.Sum64(item.Value) | 1)
		}
	}
	return digest
}

// findOrigin returns the first of applied, or the version that it restores if it is a rollback, or nil.
// shiftCount counts the rollbacks on the way that the third release's command made, each of which can move a deadline.
func findOrigin(applied []Version) (_ *Version, shiftCount int) {
	var restoredIndex uint64
	for i := range applied {
		if restoredIndex == 0 || applied[i].Index <= restoredIndex {
			if restoredIndex = applied[i].RestoredIndex; restoredIndex == 0 {
				return &applied[i], shiftCount
			} else if !applied[i].IsLabeled || applied[i].MayShiftDeadlines {
				shiftCount++
			}
		}
	}
	return nil, shiftCount
}

// mayHideRepeat reports whether v may be an apply of the third release's leader or command.
func (v *Version) mayHideRepeat() bool {
	return v.mayLackTTLDigest() || v.MayShiftDeadlines && v.RestoredIndex == 0
}

// compareWithPreceding compares the first of applied with the second, or else with the state just before it.
func (s *pastStates) compareWithPreceding(applied []Version) comparison {
	version := &applied[0]
	origin, shiftCount := findOrigin(applied[1:])
	// The first apply after such a version renews its entries with a ttl, and corrects each expires_at.
	mayRenewOrigin := shiftCount > 0 || origin != nil && origin.mayHideRepeat()
	if version.IsDeletion || !version.mayHideRepeat() && !mayRenewOrigin {
		return comparisonDifferent
	}
	pair := &versionPair{
		pastStates: s, version: version, preceding: &Version{Index: version.Index - 1}, origin: origin,
		maxShift: time.Duration(shiftCount) * earlierDeadlineTolerance,
	}
	if len(applied) > 1 {
		pair.preceding = &applied[1]
	}
	return pair.compareStates()
}

// versionPair compares the states of two consecutive applied versions.
type versionPair struct {
	*pastStates
	// origin gave the entries of preceding their deadlines. It is nil if it is no longer kept.
	version, preceding, origin *Version
	// maxShift is how far the rollbacks since origin can have moved those deadlines.
	maxShift time.Duration
	// readdedKeys holds, in order, the keys that version put and preceding lacks, and missingCount counts the
	// keys that only preceding has. In a repeat, expiry has deleted the other item of each.
	readdedKeys  [][]byte
	missingCount int
}

func (p *versionPair) scanChanges(version *Version) iter.Seq2[[]byte, undoEntry] {
	return scanUndoEntries(p.ownership.state, version.formatUndoPrefix(), kv.PrefixRange(version.prefix), &p.err)
}

func (p *versionPair) compareStates() comparison {
	newer := p.readState(p.version.Index)
	older := p.readState(p.preceding.Index)
	expiredCount, precedingExpiredCount := countExpiredPuts(p.version, newer), countExpiredPuts(p.preceding, older)
	// compareUnchangedKeys compares the keys before end, or all if that is nil.
	compareUnchangedKeys := func(end []byte) bool {
		for len(newer)+len(older) > 0 {
			first := newer
			if len(newer) == 0 || len(older) > 0 && bytes.Compare(older[0].Key, newer[0].Key) < 0 {
				first = older
			}
			key := first[0].Key
			if end != nil && bytes.Compare(key, end) >= 0 {
				break
			}
			item, precedingItem := takeItem(&newer, key), takeItem(&older, key)
			if p.ownership.FindRuleSet(key) == p.ownership.Root && !p.compareKey(key, item, precedingItem, nil) {
				return false
			}
		}
		return true
	}
	for key, change := range p.scanChanges(p.version) {
		if !compareUnchangedKeys(key) || !p.compareKey(key, takeItem(&newer, key), takeItem(&older, key), &change) {
			return comparisonDifferent
		}
	}
	switch {
	case !compareUnchangedKeys(nil), p.missingCount > expiredCount, len(p.readdedKeys) > precedingExpiredCount,
		!p.wereReaddedKeysChanged():
		return comparisonDifferent
	case expiredCount+precedingExpiredCount > 0:
		return comparisonUnknown
	}
	return comparisonEqual
}

// countExpiredPuts returns how many of the puts of version are absent from items, which is its state.
func countExpiredPuts(version *Version, items []kv.Item) int {
	count := version.PutCount
	for i := range items {
		if items[i].ModIndex == version.Index {
			count--
		}
	}
	return max(count, 0)
}

// takeItem removes and returns the first of items if it has key.
func takeItem(items *[]kv.Item, key []byte) (item *kv.Item) {
	if len(*items) > 0 && bytes.Equal((*items)[0].Key, key) {
		item, *items = &(*items)[0], (*items)[1:]
	}
	return item
}

// compareKey reports whether version can be a repeat as far as key shows. Each other parameter may be nil.
func (p *versionPair) compareKey(key []byte, item, precedingItem *kv.Item, change *undoEntry) bool {
	if item != nil && p.wasTemporary(item, p.version.Index) {
		item = nil
	}
	if precedingItem != nil && p.wasTemporary(precedingItem, p.preceding.Index) {
		precedingItem = nil
	}
	switch {
	case item != nil && precedingItem != nil:
		return p.isSameEntry(precedingItem, item)
	case precedingItem != nil:
		p.missingCount++
		return precedingItem.ExpiresAt != 0
	case change == nil:
		return item == nil
	case item == nil && change.Existed:
		// A repeat deletes a key that an edit added, but prunes no other owner's key.
		return change.Previous.ExpiresAt == 0 && p.ownership.FindRuleSet(key) == p.ownership.Root
	}
	p.readdedKeys = append(p.readdedKeys, key)
	return item == nil || item.ExpiresAt != 0
}

func (p *versionPair) isSameEntry(precedingItem, item *kv.Item) bool {
	if !bytes.Equal(precedingItem.Value, item.Value) || (precedingItem.ExpiresAt == 0) != (item.ExpiresAt == 0) {
		return false
	}
	// This release's rollback adds the clock steps to a deadline, and the third release's command does not.
	var restoredDelay time.Duration
	if p.origin != nil && precedingItem.ModIndex > p.origin.Index {
		restoredDelay = p.clockSteps.ComputeDelay(p.origin.Index) - p.clockSteps.ComputeDelay(precedingItem.ModIndex)
	}
	shift := time.Duration(item.ExpiresAt - precedingItem.ExpiresAt)
	isNear := min(shift.Abs(), (shift+restoredDelay).Abs()) <= earlierDeadlineTolerance
	if p.version.TTLStart != 0 && p.origin != nil && p.origin.TTLStart != 0 {
		precedingTTL, ttl := p.computeTTL(p.origin, precedingItem), p.computeTTL(p.version, item)
		// The third release's leader can have stored a deadline that looks named.
		isNamed := isNamedDeadline(item.ExpiresAt)
		areBothNamed := isNamed && isNamedDeadline(precedingItem.ExpiresAt) && p.isFromLabeledVersion(precedingItem)
		mayBeShifted := !areBothNamed && !hasWholeTTL(precedingItem, precedingTTL) && !hasWholeTTL(item, ttl)
		return IsSameDeadline(item.ExpiresAt, precedingItem.ExpiresAt) || isNear && mayBeShifted ||
			!isNamed && (ttl-precedingTTL).Abs() <= maxTTLAdjustment+p.maxShift ||
			!isNamed && p.maxShift > 0 && (ttl-precedingTTL-restoredDelay).Abs() <= p.maxShift
	}
	if isNear {
		return true
	}
	mayHaveTTL := !p.version.IsLabeled || p.version.TTLDigest != 0
	return mayHaveTTL && (p.origin == nil || hasSameTTL(p.origin, precedingItem.ExpiresAt, p.version, item.ExpiresAt))
}

// computeTTL returns the time from the TTLStart of version to the deadline of item, which a rollback may have restored.
func (s *pastStates) computeTTL(version *Version, item *kv.Item) time.Duration {
	return time.Duration(item.ExpiresAt-version.TTLStart) +
		s.clockSteps.ComputeDelay(item.ModIndex) - s.clockSteps.ComputeDelay(version.Index)
}

// hasWholeTTL reports whether item was put with a ttl of whole milliseconds, unlike the remaining time of an
// expires_at. ttl is the result of computeTTL.
func hasWholeTTL(item *kv.Item, ttl time.Duration) bool {
	return !isNamedDeadline(item.ExpiresAt) && ttl%time.Millisecond <= maxTTLAdjustment
}

func (s *pastStates) isFromLabeledVersion(item *kv.Item) bool {
	return slices.ContainsFunc(s.kept, func(v Version) bool { return v.Index == item.ModIndex && v.IsLabeled })
}

// wereReaddedKeysChanged reports whether preceding changed each of readdedKeys, as it did every entry with a ttl.
func (p *versionPair) wereReaddedKeysChanged() bool {
	keys := p.readdedKeys
	if len(keys) == 0 {
		return true
	}
	for key := range p.scanChanges(p.preceding) {
		if len(keys) > 0 && bytes.Equal(key, keys[0]) {
			keys = keys[1:]
		}
	}
	return len(keys) == 0
}
