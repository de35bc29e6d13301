package versions

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"iter"
	"time"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// Marks holds each marked prefix under its own name.
	Marks system.Table[[]byte] = "versioned/"
	// lastNumbers holds, by prefix, the number of its newest version.
	lastNumbers system.Table[uint64] = "version-number/"
	// records and undoPrefix are followed by formatName. An undo record lists user
	// keys with their previous items, and its own key ends with the last of them.
	records    system.Table[Version] = "version/"
	undoPrefix string                = "undo/"
)

// Version describes one transaction on a marked prefix.
type Version struct {
	// Index is the ModIndex of the record, so it is not stored.
	Index       uint64    `json:"-"`
	Time        time.Time `json:"time"`
	Author      string    `json:"author,omitempty"`
	Message     string    `json:"message,omitempty"`
	Override    bool      `json:"override,omitempty"`
	PutCount    int       `json:"put_count,omitempty"`
	DeleteCount int       `json:"delete_count,omitempty"`
	Tag         string    `json:"tag,omitempty"`
	// RestoredIndex is the target of a rollback.
	RestoredIndex uint64 `json:"restored_index,omitempty"`
	// BaseIndex is 0 for an applied version. For an edit it is the index of the
	// preceding applied version.
	BaseIndex uint64 `json:"base_index,omitempty"`
	// UndoSize is the bytes that it takes to return to the preceding applied version.
	UndoSize int `json:"undo_size,omitempty"`
	// UndoID, if set, replaces the version's number in the keys of its undo records. So
	// a large transaction can stage them before it knows that number.
	UndoID string `json:"undo_id,omitempty"`
	// RemovedDeadline is the latest ExpiresAt of the items that applied versions up to this one have
	// deleted or replaced. Until then a rollback may restore one, so it must know which were lifted.
	RemovedDeadline int64 `json:"removed_deadline,omitempty"`
	// IsDeletion is set for an applied version that deletes the whole prefix, and does not put its mark.
	IsDeletion bool `json:"deletion,omitempty"`
	// IsRepeat is set for an applied version whose rule set is that of the preceding one. It at most
	// reverts edits and renews the entries with a ttl.
	IsRepeat bool `json:"repeat,omitempty"`
	// TTLDigest identifies the keys, values and times to live of a publication's puts with a ttl.
	TTLDigest uint64 `json:"ttl_digest,omitempty"`
	// IsLabeled is set for a publication whose leader knew IsRepeat and TTLDigest, as the third release did not.
	IsLabeled bool `json:"labeled,omitempty"`
	// MayShiftDeadlines is set for a publication that may be from the third release's command,
	// which sends an expires_at as a time to live, and only if it has changed. TTLDigest then misses a repeat.
	MayShiftDeadlines bool `json:"may_shift_deadlines,omitempty"`
	// TTLStart is the block time, in Unix nanoseconds, from which a publication's times to live count.
	TTLStart int64 `json:"ttl_start,omitempty"`
	// InheritedIndex is set for a first version that only marks the prefix. It is what FindInheritedIndex returned.
	InheritedIndex uint64 `json:"inherited_index,omitempty"`
	// Summary is that of a complete publication.
	Summary *txn.Summary `json:"summary,omitempty"`

	prefix []byte
	number uint64
	// ttlKeyHash is the sum of the hashes of the keys of TTLDigest.
	ttlKeyHash uint64
	// isKindUnknown is set if no record shows whether an applied version put the mark or deleted the whole prefix.
	isKindUnknown bool
}

// IsApplied reports whether v is an applied version, and not an edit.
func (v *Version) IsApplied() bool { return v.BaseIndex == 0 }

func (v *Version) hasChanges() bool { return v.PutCount+v.DeleteCount > 0 }

func (v *Version) formatName() string {
	return fmt.Sprintf("%s%d/", formatPrefixID(v.prefix), v.number)
}

// formatUndoPrefix returns the start of the keys of the undo records of v.
func (v *Version) formatUndoPrefix() []byte {
	if v.UndoID != "" {
		return []byte(undoPrefix + formatPrefixID(v.prefix) + "staged-" + v.UndoID + "/")
	}
	return []byte(undoPrefix + v.formatName())
}

// formatEditPrefix returns the start of the keys of the undo records that edits
// write for the applied version at baseIndex.
func formatEditPrefix(prefix []byte, baseIndex uint64) []byte {
	return fmt.Appendf(nil, "%s%sedits-%d/", undoPrefix, formatPrefixID(prefix), baseIndex)
}

func formatPrefixID(prefix []byte) string {
	hash := sha256.Sum256(prefix)
	return fmt.Sprintf("%x/", hash[:16])
}

// BuildMarkOp returns the operation that marks prefix, and that makes its
// transaction an applied version.
func BuildMarkOp(prefix []byte) kv.Op { return Marks.Put(string(prefix), prefix) }

// BuildUnmarkOps returns the operations that unmark prefix and delete its
// versions. Their transaction must not change keys under prefix.
func BuildUnmarkOps(prefix []byte) []kv.Op {
	id := formatPrefixID(prefix)
	return []kv.Op{
		Marks.Delete(string(prefix)), lastNumbers.Delete(string(prefix)), ownerIndexes.Delete(string(prefix)),
		restoredDeadlines.Delete(string(prefix)), delayRecords.Delete(string(prefix)),
		kv.DeletePrefix(kv.System, retiredOwners.Key(id)),
		kv.DeletePrefix(kv.System, records.Key(id)), kv.DeletePrefix(kv.System, []byte(undoPrefix+id)),
	}
}

// ScanNewMarks yields the prefixes that writes marks.
func ScanNewMarks(writes *writeset.Set) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for op := range writes.ScanPuts(kv.System, marksRange) {
			if !yield(op.Key[len(Marks):]) {
				return
			}
		}
	}
}

var marksRange = Marks.Range()

// CounterRange returns the system key that every new version of prefix changes.
func CounterRange(prefix []byte) kv.Range { return kv.KeyRange(lastNumbers.Key(string(prefix))) }

// IsEditOp reports whether op can be part of an ordinary write and its version records. Each applied version,
// whose index later records name, has another op too: it puts a mark or deletes a range.
func IsEditOp(op *kv.Op) bool {
	if op.Space == kv.User {
		return op.Kind != kv.DeleteRange
	}
	return records.Contains(op.Key) || lastNumbers.Contains(op.Key) || bytes.HasPrefix(op.Key, []byte(undoPrefix))
}

// getVersion returns the version of prefix with number, if it is retained.
func getVersion(state kv.Reader, prefix []byte, number uint64) (Version, bool, error) {
	name := (&Version{prefix: prefix, number: number}).formatName()
	item, found := state.GetItem(kv.System, records.Key(name))
	if !found {
		return Version{}, false, nil
	}
	version, err := records.Decode(item)
	version.Index, version.prefix, version.number = item.ModIndex, prefix, number
	return version, err == nil, err
}

// linkVersion makes version the successor of the newest version of its prefix.
func linkVersion(state kv.Reader, version *Version, isApplied bool) error {
	lastNumber, _, err := lastNumbers.Get(state, string(version.prefix))
	if err != nil {
		return err
	}
	last, _, err := getVersion(state, version.prefix, lastNumber)
	version.number, version.BaseIndex, version.RemovedDeadline = lastNumber+1, last.Index, last.RemovedDeadline
	if !last.IsApplied() {
		version.BaseIndex, version.UndoSize = last.BaseIndex, last.UndoSize
	}
	if isApplied {
		version.BaseIndex = 0
	}
	return err
}

// AppendOps appends the operations that record the effect of writes on prefix
// as its next version, and drop the versions that are no longer retained. It passes the size
// of each undo entry to reserveMemory, unless that is nil, and ends at its error. The caller sets
// version.IsDeletion if writes is the difference that a deletion of the whole prefix was reduced to.
func AppendOps(
	ops []kv.Op, state kv.Reader, prefix []byte, writes *writeset.Set, version Version,
	reserveMemory func(size int) error,
) ([]kv.Op, error) {
	version.prefix = prefix
	keys := kv.PrefixRange(prefix)
	putsMark := writes.ContainsKey(kv.System, Marks.Key(string(prefix)))
	version.IsDeletion = !putsMark && (version.IsDeletion || writes.DeletesRange(kv.User, keys))
	if err := linkVersion(state, &version, putsMark || version.IsDeletion); err != nil {
		return nil, err
	}
	undo := newUndoWriter(state, &version, ops)
	repeat, err := newRepeatCheck(state, writes, &version)
	if err != nil {
		return nil, err
	}
	for change := range writes.Diff(state, kv.User, keys) {
		if reserveMemory != nil {
			if err := reserveMemory(len(change.Key) + len(change.Previous.Value)); err != nil {
				return nil, err
			}
		}
		undo.addChange(&change)
		if repeat != nil {
			repeat.addChange(&change)
		}
		if undo.totalSize > MaxUndoSize {
			return nil, errcode.New(errcode.TooLarge, "the previous version of prefix %q is over the limit "+
				"of %d bytes; change it in parts, or stop keeping its versions", prefix, MaxUndoSize)
		}
		if change.Deleted {
			version.DeleteCount++
		} else {
			version.PutCount++
		}
	}
	undo.flushEntries(len(undo.entries))
	// A publication without changes still names the state, which may be the result of edits.
	if !version.hasChanges() && !IsPublication(writes, prefix) {
		if version.number > 1 {
			return undo.ops, nil
		}
		if version.InheritedIndex, _, err = FindInheritedIndex(state, prefix); err != nil {
			return nil, err
		}
	}
	if repeat != nil {
		if version.IsRepeat, err = repeat.isRepeat(); err != nil {
			return nil, err
		}
	}
	if version.IsApplied() {
		version.UndoSize += undo.totalSize
	} else {
		version.UndoSize += undo.baseSize
	}
	undo.ops = append(undo.ops,
		records.Put(version.formatName(), version), lastNumbers.Put(string(prefix), version.number))
	return appendRetentionOps(undo.ops, state, &version)
}
