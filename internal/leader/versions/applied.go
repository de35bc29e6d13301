package versions

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/model/wire"
)

// maxTagCount bounds the tags of one version, to which each repeat may add one.
const maxTagCount = 20

// SelectApplied returns the applied versions among kept.
func SelectApplied(kept []Version) []Version {
	return slices.DeleteFunc(slices.Clone(kept), func(version Version) bool { return !version.IsApplied() })
}

// ListApplied returns the kept applied versions of prefix, newest first.
func ListApplied(state kv.Reader, prefix []byte) ([]Version, error) {
	kept, err := List(state, prefix)
	return SelectApplied(kept), err
}

// HashEntry returns what one entry of an input adds to Version.InputDigest, which is the sum over all
// entries, so that their order does not matter. At most one of ttl and expiresAt is set.
func HashEntry(key, value []byte, ttl, expiresAt int64) uint64 {
	var buffer [4 * 10]byte
	encoded := wire.AppendUvarints(buffer[:0], xxhash.Sum64(key), xxhash.Sum64(value), uint64(ttl))
	if expiresAt != 0 {
		encoded = wire.AppendUvarints(encoded, uint64(expiresAt))
	}
	return xxhash.Sum64(encoded)
}

// HasTag reports whether tag names v.
func (v *Version) HasTag(tag string) bool { return v.Tag == tag || slices.Contains(v.EarlierTags, tag) }

// linkApplied stores what later commands need to know about the predecessors of the applied version v, so
// that none of them has to compare states. kept is the result of List.
func (v *Version) linkApplied(kept []Version) {
	switch applied := SelectApplied(kept); {
	case v.RestoredIndex != 0:
		v.linkRollback(kept, applied)
	case v.IsDeletion || len(applied) == 0:
		v.IsPreviousPreceding = true
	case v.IsRepeat:
		v.linkRepeat(&applied[0])
	default:
		v.PreviousIndex = applied[0].Index
	}
}

// linkRollback puts the rule set where it was at the target, so the next rollback goes further back.
func (v *Version) linkRollback(kept, applied []Version) {
	i := slices.IndexFunc(applied, func(older Version) bool { return older.Index <= v.RestoredIndex })
	if i < 0 {
		return
	}
	changeIndex := v.PriorChangeIndex
	for j := 0; j < len(kept) && kept[j].Index > v.RestoredIndex; j++ {
		changeIndex = cmp.Or(kept[j].PriorChangeIndex, kept[j].Index-1) // A record of format 2 lacks it.
	}
	restored := &applied[i]
	isUnedited := restored.Index == v.RestoredIndex || changeIndex <= restored.Index
	if i > 0 && applied[i-1].RepeatedIndex == restored.Index {
		restored = &applied[i-1] // The latest repeat stands for its version.
	}
	// A target with edits is a state of its own, so applying the same input again must not pass for a repeat.
	if v.PreviousIndex, v.PreviousCandidates = restored.PreviousIndex, restored.PreviousCandidates; isUnedited {
		v.InputDigest, v.IsInputUncertain = restored.InputDigest, restored.IsInputUncertain
	}
}

func (v *Version) linkRepeat(newest *Version) {
	v.PreviousIndex, v.PreviousCandidates = newest.PreviousIndex, newest.PreviousCandidates
	v.RepeatedIndex, v.RepeatsRollback = cmp.Or(newest.RepeatedIndex, newest.Index), newest.isRollback()
	if newest.RepeatedIndex != 0 {
		v.FirstRepeatUndoName = cmp.Or(newest.FirstRepeatUndoName, newest.formatUndoName())
	}
	v.Tag = cmp.Or(v.Tag, newest.Tag)
	tags := slices.DeleteFunc(append([]string{newest.Tag}, newest.EarlierTags...), func(tag string) bool {
		return tag == "" || tag == v.Tag
	})
	v.EarlierTags = tags[:min(len(tags), maxTagCount-1)]
}

// linkPossibleRepeat follows linkApplied for an apply that at most renews or adds expiring entries. If the input of its
// predecessor is uncertain, it may be a repeat, and a rollback to that predecessor would restore the same rule set.
func (v *Version) linkPossibleRepeat(applied []Version) {
	if len(applied) > 0 && applied[0].IsInputUncertain && v.RestoredIndex == 0 && v.PreviousIndex == applied[0].Index {
		v.PreviousIndex, v.PreviousCandidates = 0, applied[0].ListCandidates()
	}
}

// ListCandidates returns the PreviousCandidates of a version that may be a repeat of v.
func (v *Version) ListCandidates() []uint64 {
	if v.PreviousIndex != 0 {
		return []uint64{v.Index, v.PreviousIndex}
	}
	return append([]uint64{v.Index}, v.PreviousCandidates...)
}

func (v *Version) isRollback() bool { return v.RestoredIndex != 0 || v.RepeatsRollback }

// FindTarget returns the index that the name of a version means. kept is the result of List.
// followsRollback is set if name is txn.PreviousVersion, and the newest version is a rollback.
func FindTarget(prefix []byte, kept []Version, name string) (index uint64, followsRollback bool, err error) {
	applied := SelectApplied(kept)
	if name != txn.PreviousVersion {
		if i := slices.IndexFunc(applied, func(version Version) bool { return version.HasTag(name) }); i >= 0 {
			return applied[i].Index, false, nil
		}
		return 0, false, errcode.New(errcode.NotFound,
			"no kept version of prefix %q has the tag %q; `epilog history --applied` lists them", prefix, name)
	}
	switch {
	case len(applied) > 0 && len(applied[0].PreviousCandidates) > 0:
		err = errcode.New(errcode.NotFound, "the version of prefix %q at index %d does not record its previous one, "+
			"which is one of the indexes %v; pass it to --to", prefix, applied[0].Index, applied[0].PreviousCandidates)
	case len(applied) == 0 || applied[0].PreviousIndex == 0:
		err = errcode.New(errcode.NotFound,
			"prefix %q has no previous applied version; pass an index from `epilog history`", prefix)
	case !retainsIndex(kept, applied[0].PreviousIndex):
		err = errcode.New(errcode.NotFound, "the previous version of prefix %q, at index %d, is no longer kept",
			prefix, applied[0].PreviousIndex)
	default:
		return applied[0].PreviousIndex, applied[0].isRollback(), nil
	}
	return 0, false, err
}

// Baseline is the applied version after which a permanent key counts as added. It is zero outside any rule set.
type Baseline struct {
	Index uint64
	// KeptIndex is a kept version from which to read the keys of Index: that version itself, or a later mark.
	KeptIndex uint64
	// AdoptedIndex, unless 0, is the version of a rollout that started at Index. The keys that it put belong to the
	// Baseline, unlike those that other writers put during the rollout.
	AdoptedIndex uint64
}

// Precedes reports whether a key that was put at modIndex is newer than b.
func (b *Baseline) Precedes(modIndex uint64) bool {
	return modIndex > b.Index && modIndex != b.AdoptedIndex
}

// FindBaseline returns the Baseline of the keys under prefix, which need not be marked.
func FindBaseline(state kv.Reader, prefix []byte) (Baseline, error) {
	marked, isCovered := FindInnermostMark(state, prefix)
	if !isCovered {
		return Baseline{}, nil
	}
	applied, err := ListApplied(state, marked)
	if len(applied) == 0 {
		return Baseline{}, err
	}
	newest := &applied[0]
	baseline := Baseline{Index: cmp.Or(newest.InheritedIndex, newest.Index), KeptIndex: newest.Index}
	if newest.RolloutID != 0 {
		baseline.AdoptedIndex = newest.Index
	}
	return baseline, err
}

// FindNestedChange returns the newest applied version among kept that follows index and changed a key of
// the rule set under nestedPrefix, or nil. isOwnKey selects those keys. isLast is set if nothing has changed
// any key under nestedPrefix since.
func FindNestedChange(
	state kv.Reader, kept []Version, nestedPrefix []byte, isOwnKey func([]byte) bool, index uint64,
) (version *Version, isLast bool, err error) {
	for i := 0; i < len(kept) && kept[i].Index > index; i++ {
		if version = &kept[i]; !version.IsApplied() || !version.hasChanges() {
			continue
		}
		for key := range visibleUndo.scanEntries(state, version.formatUndoName(), kv.PrefixRange(nestedPrefix), &err) {
			if isOwnKey(key) {
				return version, getModIndex(state, lastNumbers.Key(string(nestedPrefix))) == version.Index, nil
			}
		}
	}
	return nil, false, err
}

// FindLastDeletion returns the version after index that has emptied the rule set of prefix, or nil: a deletion of
// the prefix that no applied version follows, or if isEmpty, the last one that deletes keys.
func FindLastDeletion(state kv.Reader, prefix []byte, index uint64, isEmpty bool) (*Version, error) {
	kept, err := List(state, prefix)
	for i := 0; i < len(kept) && kept[i].Index > index; i++ {
		if version := &kept[i]; version.IsDeletion || isEmpty && version.DeleteCount > 0 {
			return version, err
		} else if version.IsApplied() {
			break
		}
	}
	return nil, err
}
