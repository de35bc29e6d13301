package migration

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// versionRecords is followed by formatPrefixID, the number of the version and a slash.
const versionRecords system.Table[version] = "version/"

// namedDeadlinePrecision divides the ExpiresAt that 2d8a7d4 stored for an expires_at, and never that for a ttl.
const namedDeadlinePrecision = 1000

// version is a version record, with the fields that only format 2 had.
type version struct {
	versions.Version
	// IsLabeled is set if the leader recorded WasRepeat and TTLDigest, as those before 2d8a7d4 did not.
	IsLabeled bool `json:"labeled"`
	WasRepeat bool `json:"repeat"`
	// TTLDigest is the part of InputDigest that the entries with a ttl contribute.
	TTLDigest uint64 `json:"ttl_digest"`
	// MayShiftDeadlines is set if the command may have sent an expires_at as a ttl, which hides a repeat.
	MayShiftDeadlines bool `json:"may_shift_deadlines"`
	// RemovedDeadline is set if it or an older version removed an expiring key, and its leader then recorded lifts.
	RemovedDeadline int64 `json:"removed_deadline"`

	number, modIndex uint64
	// isConverted is set for a record that an earlier leader has converted. It lacks the fields above.
	isConverted bool
}

func formatPrefixID(prefix []byte) string {
	hash := sha256.Sum256(prefix)
	return fmt.Sprintf("%x/", hash[:16])
}

// listApplied returns the applied versions of prefix, newest first.
func listApplied(state kv.Reader, prefix []byte) (applied []version, err error) {
	keyPrefix := versionRecords.Key(formatPrefixID(prefix))
	for record := range state.Scan(kv.System, kv.PrefixRange(keyPrefix)) {
		v, decodeErr := versionRecords.Decode(record)
		v.number, err = strconv.ParseUint(strings.TrimSuffix(string(record.Key[len(keyPrefix):]), "/"), 10, 64)
		if err = cmp.Or(decodeErr, err); err != nil {
			return nil, err
		}
		v.isConverted, v.modIndex, v.Index = v.Index != 0, record.ModIndex, cmp.Or(v.Index, record.ModIndex)
		if v.IsApplied() {
			applied = append(applied, v)
		}
	}
	slices.SortFunc(applied, func(a, b version) int { return cmp.Compare(b.number, a.number) })
	return applied, nil
}

func (v *version) hasChanges() bool { return v.PutCount+v.DeleteCount > 0 }

func (v *version) isMark() bool { return v.number == 1 && !v.hasChanges() }

// isEditOfFormat1 reports whether v is certainly an edit, although format 1 stored it like an applied version.
// It stays one, because its undo records have that layout.
func (v *version) isEditOfFormat1(set *ruleSet) bool {
	return v.UndoSize == 0 && v.Index > set.ModIndex
}

func (v *version) hasRecordedInput() bool { return v.IsLabeled && !v.MayShiftDeadlines }

// mayRepeat reports whether the apply v can be a repeat of preceding without WasRepeat.
func (v *version) mayRepeat(preceding *version) bool {
	return !preceding.isMark() && !preceding.IsDeletion && (!v.hasRecordedInput() || !preceding.hasRecordedInput())
}

// versionConverter adds to the applied versions of one rule set what format 3 stores when it creates them.
type versionConverter struct {
	facts *Facts
	// state is wrapped by facts.
	state kv.Reader
	set   *ruleSet
	kept  []versions.Version
	err   error
}

// planChanges returns the puts of the records, newest first. A version is converted from the format 2 fields of itself
// and of older ones. So in that order, a leader that dies between two puts leaves what its successor needs.
func (c *versionConverter) planChanges() (changes []change, err error) {
	applied, appliedErr := listApplied(c.state, c.set.Prefix)
	if c.kept, err = versions.List(c.state, c.set.Prefix); cmp.Or(appliedErr, err) != nil {
		return nil, cmp.Or(appliedErr, err)
	}
	for i := range slices.Backward(applied) {
		if !applied[i].isConverted {
			c.linkVersion(&applied[i], applied[i+1:])
		}
	}
	for i := range applied {
		v := &applied[i]
		if v.isConverted {
			continue
		}
		// A digest takes a scan of the rule set. The next apply compares with that of the newest version,
		// or after a rollback with that of the previous one.
		v.IsInputUncertain = !v.IsDeletion && !v.isMark()
		if v.IsInputUncertain && (i == 0 || v.Index == applied[0].PreviousIndex) {
			c.setInputDigest(v)
		}
		name := fmt.Sprintf("%s%d/", formatPrefixID(c.set.Prefix), v.number)
		op := system.Table[versions.Version](versionRecords).Put(name, v.Version)
		changes = append(changes, change{op: op, modIndex: v.modIndex})
	}
	return changes, c.err
}

// linkVersion sets the previous version of v. older is the applied versions before it, newest first, which are linked.
func (c *versionConverter) linkVersion(v *version, older []version) {
	var preceding version
	if len(older) > 0 {
		preceding = older[0]
	}
	followsEdits := len(older) > 0 && preceding.number+1 != v.number
	// Any other applied version put the mark.
	v.IsDeletion = v.IsDeletion || v.UndoSize > 0 && v.Index > c.set.ModIndex
	if v.isMark() && v.InheritedIndex == 0 && v.Index < c.set.firstPublicationIndex {
		v.InheritedIndex = c.findInheritedIndex(v.Index)
	}
	switch {
	case v.RestoredIndex != 0:
		if i := slices.IndexFunc(older, func(target version) bool { return target.Index <= v.RestoredIndex }); i >= 0 {
			v.inheritPrevious(&older[i])
		}
	case v.isEditOfFormat1(c.set):
		v.inheritPrevious(&preceding)
		v.InheritedIndex = c.set.ModIndex // The permanent keys that it put count as added.
	case v.WasRepeat, !v.hasChanges() && !followsEdits:
		v.inheritPrevious(&preceding)
		v.RepeatsRollback = preceding.RestoredIndex != 0 || preceding.RepeatsRollback
	case v.IsDeletion || len(older) == 0:
		v.PreviousIndex = v.Index - 1
	case followsEdits && c.mayBeDeletion(v):
		v.PreviousCandidates = []uint64{v.Index - 1, preceding.Index}
	case v.mayRepeat(&preceding) && !c.haveDifferentEntries(v, &preceding):
		v.PreviousCandidates = preceding.ListCandidates()
	default:
		v.PreviousIndex = preceding.Index
	}
}

func (v *version) inheritPrevious(other *version) {
	v.PreviousIndex, v.PreviousCandidates = other.PreviousIndex, other.PreviousCandidates
}

// findInheritedIndex returns the applied version that a mark at index inherited from the enclosing rule set.
// If that is no longer kept it returns the first index, so that every key counts as added.
func (c *versionConverter) findInheritedIndex(index uint64) uint64 {
	outer := c.set.outer.findMarkedAt(index - 1)
	if outer == nil {
		return 0
	}
	applied, err := listApplied(c.state, outer.Prefix)
	c.err = cmp.Or(c.err, err)
	if i := slices.IndexFunc(applied, func(v version) bool { return v.Index < index }); i >= 0 {
		return cmp.Or(applied[i].InheritedIndex, applied[i].Index)
	}
	return 1
}

// findMarkedAt returns s, or else the innermost rule set around it that was marked at index, or nil.
func (s *ruleSet) findMarkedAt(index uint64) *ruleSet {
	for s != nil && s.CreateIndex > index {
		s = s.outer
	}
	return s
}

// scanEntries yields the entries that the rule set had at index.
func (c *versionConverter) scanEntries(index uint64) iter.Seq[kv.Item] {
	return func(yield func(kv.Item) bool) {
		err := versions.ScanState(c.state, c.kept, kv.PrefixRange(c.set.Prefix), index, func(item kv.Item) bool {
			isOwn := c.facts.findRuleSet(item.Key).findMarkedAt(index) == c.set
			return !isOwn || versions.IsTemporary(&item) || yield(item)
		})
		c.err = cmp.Or(c.err, err)
	}
}

// mayBeDeletion reports whether v may be a `del --prefix`, which was stored like the apply of an empty file.
func (c *versionConverter) mayBeDeletion(v *version) bool {
	if v.IsLabeled || v.PutCount > 0 || v.Tag != "" {
		return false
	}
	for range c.scanEntries(v.Index) {
		return false
	}
	return true
}

// haveDifferentEntries reports whether the states of both versions prove that v is no repeat of preceding.
//
// A kept state omits the entries that have expired since, so an expiring entry that only one of them has is no proof
// by itself. But a version counts its puts. If it put 5 entries and its state has 4 of them, expiry explains one
// absent entry, and not two.
func (c *versionConverter) haveDifferentEntries(v, preceding *version) bool {
	expiredCount, precedingExpiredCount := v.PutCount, preceding.PutCount
	entries := func(yield func([]byte, kv.Item) bool) {
		for entry := range c.scanEntries(v.Index) {
			if entry.ModIndex == v.Index {
				expiredCount--
			}
			if !yield(entry.Key, entry) {
				return
			}
		}
	}
	precedingEntries := func(yield func(kv.Item) bool) {
		for entry := range c.scanEntries(preceding.Index) {
			if entry.ModIndex == preceding.Index {
				precedingExpiredCount--
			}
			if !yield(entry) {
				return
			}
		}
	}
	addedCount, droppedCount, hasDifference := 0, 0, false
	dropped := kv.Merge(precedingEntries, entries, func(entry, older kv.Item, found bool) (kv.Item, bool) {
		if !found {
			addedCount++
			hasDifference = hasDifference || entry.ExpiresAt == 0
		} else if !bytes.Equal(entry.Value, older.Value) || (entry.ExpiresAt == 0) != (older.ExpiresAt == 0) {
			hasDifference = true
		}
		return kv.Item{}, hasDifference // The zero item ends the loop.
	})
	for entry := range dropped {
		if entry.ExpiresAt == 0 {
			return true
		}
		if entry.ExpiresAt > v.Time.UnixNano() { // A repeat too drops an entry whose expires_at has passed.
			droppedCount++
		}
	}
	// An apply puts each entry that has a ttl. A rollback does not put, or count, one that is unchanged or has expired.
	isAdditionProof := preceding.RestoredIndex == 0 && !preceding.isEditOfFormat1(c.set)
	return droppedCount > max(expiredCount, 0) || isAdditionProof && addedCount > max(precedingExpiredCount, 0)
}

// setInputDigest completes the TTLDigest of v from its other entries, which are stored as the input named them.
// The result is uncertain if a ttl was not recorded, or if a rollback may have moved an expires_at.
func (c *versionConverter) setInputDigest(v *version) {
	_, hasMovedDeadlines := c.state.GetItem(kv.System, restoredDelays.Key(string(c.set.Prefix)))
	v.InputDigest, v.IsInputUncertain = v.TTLDigest, !v.hasRecordedInput()
	for entry := range c.scanEntries(v.Index) {
		if entry.ExpiresAt%namedDeadlinePrecision != 0 {
			v.IsInputUncertain = v.IsInputUncertain || v.TTLDigest == 0
			continue
		}
		v.InputDigest += versions.HashEntry(entry.Key, entry.Value, 0, entry.ExpiresAt)
		v.IsInputUncertain = v.IsInputUncertain || entry.ExpiresAt != 0 && hasMovedDeadlines
	}
	v.InputDigest = cmp.Or(v.InputDigest, 1) // That of an empty input.
}
