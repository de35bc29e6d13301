package versions

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// lastNumbers holds, by prefix, the number of its newest version.
	lastNumbers system.Table[uint64] = "version-number/"
	// records is followed by formatName.
	records system.Table[Version] = "version/"
)

// Version describes one transaction on a marked prefix.
type Version struct {
	// Index is stored only if it differs from the ModIndex of the record.
	Index    uint64    `json:"index,omitempty"`
	Time     time.Time `json:"time"`
	Author   string    `json:"author,omitempty"`
	Message  string    `json:"message,omitempty"`
	Override bool      `json:"override,omitempty"`
	// PutCount and DeleteCount count user keys, and HiddenCount the keys of which only the hidden value changed.
	PutCount    int `json:"put_count,omitempty"`
	DeleteCount int `json:"delete_count,omitempty"`
	HiddenCount int `json:"hidden_count,omitempty"`
	// BaseIndex is 0 for an applied version. For an edit it is the index of the
	// preceding applied version.
	BaseIndex uint64 `json:"base_index,omitempty"`
	// RepeatedIndex is the version that a repeat stands for, which is no repeat. An edit has that of its base.
	RepeatedIndex uint64 `json:"repeated_index,omitempty"`
	// PriorChangeIndex is the last change of the rule set before this transaction; see lastChanges.
	PriorChangeIndex uint64 `json:"prior_change_index,omitempty"`
	// UndoSize is the bytes that it takes to return to the preceding applied version.
	UndoSize int `json:"undo_size,omitempty"`
	// UndoID, if set, replaces the version's number in the keys of its undo records. So
	// a large transaction can stage them before it knows that number.
	UndoID string `json:"undo_id,omitempty"`

	// The remaining fields are those of an applied version.

	Tag string `json:"tag,omitempty"`
	// EarlierTags holds the other tags that a repeat has taken over, newest first.
	EarlierTags []string `json:"earlier_tags,omitempty"`
	// InputDigest identifies the input; see HashEntry. It is 0 if there was none.
	InputDigest uint64 `json:"input_digest,omitempty"`
	// IsInputUncertain is set if a record of format 2 did not determine InputDigest.
	IsInputUncertain bool `json:"input_uncertain,omitempty"`
	// PreviousIndex is what a rollback to the previous version restores, or 0. A transaction does not know its
	// own index, so it stores IsPreviousPreceding for the index before that, and decodeVersion resolves it.
	PreviousIndex       uint64 `json:"previous_index,omitempty"`
	IsPreviousPreceding bool   `json:"previous_is_preceding,omitempty"`
	// PreviousCandidates replaces PreviousIndex if a record of format 2 did not determine it.
	PreviousCandidates []uint64 `json:"previous_candidates,omitempty"`
	// RestoredIndex is the target of a rollback. RepeatsRollback is set for a repeat of one.
	RestoredIndex   uint64 `json:"restored_index,omitempty"`
	RepeatsRollback bool   `json:"repeats_rollback,omitempty"`
	// IsDeletion is set if it deletes the whole prefix, and does not put its mark.
	IsDeletion bool `json:"deletion,omitempty"`
	// FirstRepeatUndoName is set from the second repeat on. The first one has replaced each entry with a ttl of
	// the repeated version, so its undo records outlive it, and pass from each repeat to the next.
	FirstRepeatUndoName string `json:"first_repeat_undo,omitempty"`
	// InheritedIndex is set for a first version that only marks the prefix. It is the Baseline.Index before that.
	// It is also set to RolloutID if the rule set was edited during that rollout.
	InheritedIndex uint64 `json:"inherited_index,omitempty"`
	// RolloutID is set if the version went to the sites as a rollout. It is the index of that rollout's start.
	RolloutID uint64 `json:"rollout_id,omitempty"`
	// Summary is that of a complete publication.
	Summary *txn.Summary `json:"summary,omitempty"`

	// IsPublication and IsRepeat are inputs of AppendOps.
	IsPublication, IsRepeat bool `json:"-"`

	prefix []byte
	number uint64
}

// IsApplied reports whether v is an applied version, and not an edit.
func (v *Version) IsApplied() bool { return v.BaseIndex == 0 }

func (v *Version) hasChanges() bool { return v.PutCount+v.DeleteCount+v.HiddenCount > 0 }

func (v *Version) formatName() string {
	return fmt.Sprintf("%s%d/", formatPrefixID(v.prefix), v.number)
}

func formatPrefixID(prefix []byte) string {
	hash := sha256.Sum256(prefix)
	return fmt.Sprintf("%x/", hash[:16])
}

// CounterRange returns the system key that every new version of prefix changes.
func CounterRange(prefix []byte) kv.Range { return kv.KeyRange(lastNumbers.Key(string(prefix))) }

// IsEditOp reports whether op can be part of an ordinary write and its version records. Each applied version,
// whose index later records name, has another op too: it puts a mark or deletes a range.
func IsEditOp(op *kv.Op) bool {
	if op.Space == kv.User {
		return op.Kind != kv.DeleteRange
	}
	return records.Contains(op.Key) || lastNumbers.Contains(op.Key) || lastChanges.Contains(op.Key) ||
		isUndoKey(op.Key) || bytes.HasPrefix(op.Key, []byte(HiddenValues)) ||
		bytes.HasPrefix(op.Key, []byte(RemovedValues)) || lastOldWrites.Contains(op.Key)
}

func decodeVersion(record kv.Item, prefix []byte, number uint64) (Version, error) {
	version, err := records.Decode(record)
	version.Index, version.prefix, version.number = cmp.Or(version.Index, record.ModIndex), prefix, number
	if version.IsPreviousPreceding {
		version.PreviousIndex = version.Index - 1
	}
	return version, err
}

// getVersion returns the version of prefix with number, if it is retained.
func getVersion(state kv.Reader, prefix []byte, number uint64) (Version, bool, error) {
	record, found := state.GetItem(kv.System, records.Key((&Version{prefix: prefix, number: number}).formatName()))
	if !found {
		return Version{}, false, nil
	}
	version, err := decodeVersion(record, prefix, number)
	return version, err == nil, err
}

// Transaction is what AppendOps records.
type Transaction struct {
	// State is the state before Writes.
	State  kv.Reader
	Writes *writeset.Set
	Time   kv.Instant
	// ReserveMemory, unless nil, gets the size of each undo entry. Its error ends AppendOps.
	ReserveMemory func(size int) error
	// CheckChange, unless nil, gets each change that has an undo entry. Its error ends AppendOps.
	CheckChange func(change *KeyChange) error
	// IsDryRun makes AppendOps call both without building the entries. Its result is then incomplete.
	IsDryRun bool

	// resolvablePrefixes holds the key prefix of each series of undo records that references may stand for.
	resolvablePrefixes [][]byte
	drafts             []Draft
}

// followNewest gives v the next number of its prefix, and returns the version that has the last one.
func (v *Version) followNewest(state kv.Reader) (last Version, err error) {
	lastNumber, _, err := lastNumbers.Get(state, string(v.prefix))
	if err != nil {
		return Version{}, err
	}
	last, _, err = getVersion(state, v.prefix, lastNumber)
	v.PriorChangeIndex = getModIndex(state, lastChanges.Key(string(v.prefix)))
	if v.number = lastNumber + 1; !last.IsApplied() {
		v.UndoSize = last.UndoSize
	}
	return last, err
}

// linkVersion makes version the successor of the newest version of its prefix. For an applied
// version, it returns the kept ones.
func linkVersion(state kv.Reader, version *Version, isApplied bool) (kept []Version, err error) {
	last, err := version.followNewest(state)
	if err != nil || !isApplied {
		version.BaseIndex, version.RepeatedIndex = cmp.Or(last.BaseIndex, last.Index), last.RepeatedIndex
		return nil, err
	}
	kept, err = List(state, version.prefix)
	version.linkApplied(kept)
	return kept, err
}

// AppendOps appends the operations that record the effect of t on prefix as its next version, and drop the
// versions that are no longer retained. isOwnKey selects the keys outside nested rule sets. The caller sets
// version.IsDeletion if t deletes the whole prefix.
func (t *Transaction) AppendOps(
	ops []kv.Op, prefix []byte, version Version, isOwnKey func(key []byte) bool,
) ([]kv.Op, error) {
	putsMark := t.Writes.ContainsKey(kv.System, Marks.Key(string(prefix)))
	version.prefix, version.IsDeletion = prefix, version.IsDeletion && !putsMark
	kept, err := linkVersion(t.State, &version, putsMark || version.IsDeletion)
	if err != nil {
		return nil, err
	}
	undo, isChange := newUndoWriter(&version, ops), version.IsApplied()
	isRenewal := true
	for change := range DiffValues(t.State, t.Writes, prefix, &err) {
		if err := t.addChange(undo, change); err != nil {
			return nil, err
		}
		isChange = isChange || change.ChangesEntry(t.Time) && isOwnKey(change.Key)
		isRenewal = isRenewal && change.mayBeRenewal()
	}
	if isRenewal && version.IsPublication {
		version.linkPossibleRepeat(SelectApplied(kept))
	}
	if ops = undo.finishRecords(); err != nil {
		return nil, err
	}
	if undo.isResolvable() {
		t.resolvablePrefixes = append(t.resolvablePrefixes, undo.visible.keyPrefix)
	}
	if !version.hasChanges() {
		version.IsPreviousPreceding = false
	}
	// A publication without changes still names the state, which may be the result of edits.
	if !version.hasChanges() && !version.IsPublication {
		if version.number > 1 {
			return ops, nil
		}
		baseline, err := FindBaseline(t.State, prefix)
		if version.InheritedIndex = baseline.Index; err != nil {
			return nil, err
		}
	}
	t.drafts = append(t.drafts, Draft{version, undo.totalSize, undo.visible.keyPrefix, undo.hidden.keyPrefix})
	return appendVersionOps(ops, t.State, &version, kept, isChange)
}

// addChange counts change in the version of undo, and records the values that it replaces.
func (t *Transaction) addChange(undo *undoWriter, change *KeyChange) error {
	switch version := undo.version; {
	case !change.IsVisible:
		version.HiddenCount++
	case change.After.Visible == nil:
		version.DeleteCount++
	default:
		version.PutCount++
	}
	if t.ReserveMemory != nil {
		if err := t.ReserveMemory(MeasureUndoEntry(change.Key, &change.Before)); err != nil {
			return err
		}
	}
	if t.CheckChange != nil {
		if err := t.CheckChange(change); err != nil {
			return err
		}
	}
	if t.IsDryRun {
		return nil
	}
	if undo.addChange(change); undo.totalSize > MaxUndoSize {
		return errcode.New(errcode.TooLarge, "the previous version of prefix %q is over the limit of %d bytes; "+
			"change it in parts, or stop keeping its versions", undo.version.prefix, MaxUndoSize)
	}
	return nil
}

// MeasureUndoEntry returns the bytes that record the replaced values of key.
func MeasureUndoEntry(key []byte, replaced *Values) int {
	return len(key) + measureValue(replaced.Visible) + measureValue(replaced.Hidden)
}

func measureValue(item *kv.Item) int {
	if item == nil {
		return 0
	}
	return len(item.Value)
}
