package versions

import (
	"bytes"
	"errors"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
)

// Draft is an applied version whose undo records are complete, and which has yet to commit.
type Draft struct {
	version Version
	// ownUndoSize is the part of Version.UndoSize that the edits before it have not added.
	ownUndoSize int
	// visibleKeyPrefix and hiddenKeyPrefix start the keys of its undo records, apart from base records.
	visibleKeyPrefix, hiddenKeyPrefix []byte
}

// GetDraft returns the only version that AppendOps has recorded for t, if that is an applied one, or else nil.
func (t *Transaction) GetDraft() *Draft {
	if len(t.drafts) != 1 || !t.drafts[0].version.IsApplied() {
		return nil
	}
	return &t.drafts[0]
}

// OwnsRecord reports whether op concerns one of the undo records that only d can write.
func (d *Draft) OwnsRecord(op *kv.Op) bool {
	if op.Space != kv.System || op.Kind == kv.DeleteRange || d.version.UndoID == "" {
		return false
	}
	return bytes.HasPrefix(op.Key, d.visibleKeyPrefix) || bytes.HasPrefix(op.Key, d.hiddenKeyPrefix)
}

// MarkEditedDuringRollout is for the version of a rollout that holds more than its input. The next apply of that input
// must be no repeat, and must not remove an emergency block unasked, although the block is older than this version.
func (v *Version) MarkEditedDuringRollout() {
	v.IsRepeat, v.InputDigest, v.InheritedIndex = false, 0, v.RolloutID
}

// errRepeatEdited means that a Draft cannot follow an edit, because a repeat has other undo records.
var errRepeatEdited = errors.New("the rule set of a repeated rollout was edited")

// BuildOps returns what AppendOps would append after the undo records of d, in a state that has had further edits.
// Those must have changed no key that d changes, and no entry unless d is a rollout. They then decide only the number
// of the version, the size of the records before it, which older versions it displaces, and whether it is edited.
func (d *Draft) BuildOps(state kv.Reader, now kv.Instant) ([]kv.Op, error) {
	version := d.version
	if version.RolloutID != 0 {
		if changeIndex, _ := FindLastChangeIndex(state, version.prefix, false); changeIndex > version.RolloutID {
			if version.IsRepeat {
				return nil, errRepeatEdited
			}
			version.MarkEditedDuringRollout()
		}
	}
	version.Time, version.UndoSize = now.GetWallTime(), 0
	if _, err := version.followNewest(state); err != nil {
		return nil, err
	}
	version.UndoSize += d.ownUndoSize
	kept, err := List(state, version.prefix)
	if err != nil {
		return nil, err
	}
	return appendVersionOps(nil, state, &version, kept, true)
}

// appendVersionOps appends the operations that store version, and drop the versions that it displaces. kept is
// the result of linkVersion. isChange is set if version is a change of the rule set; see lastChanges.
func appendVersionOps(ops []kv.Op, state kv.Reader, version *Version, kept []Version, isChange bool) ([]kv.Op, error) {
	ops = append(kv.GrowOps(ops, 3),
		records.Put(version.formatName(), *version), lastNumbers.Put(string(version.prefix), version.number))
	if isChange {
		ops = append(ops, BuildChangeOp(version.prefix))
	} else {
		ops = appendLastOldWriteOp(ops, state, version.prefix)
	}
	dropped, err := listDisplaced(state, version, kept)
	for older := range slices.Values(dropped) {
		ops = appendDropOps(ops, state, &older, version.FirstRepeatUndoName)
	}
	return ops, err
}
