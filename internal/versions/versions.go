// Package versions keeps the last versions of marked prefixes, however old, as
// replicated undo records. A version is a transaction that changed the prefix.
// Expiry creates none, because a rollback never revives an expired key.
package versions

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"iter"
	"time"

	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/system"
	"github.com/hulvane/epilog/internal/writeset"
)

// RetainedCount is how many versions of a marked prefix are kept.
const RetainedCount = 20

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

	name string
}

// BuildMarkOp returns the operation that marks prefix. The transaction that
// first holds it is the first version.
func BuildMarkOp(prefix []byte) kv.Op { return Marks.Put(string(prefix), prefix) }

// BuildUnmarkOps returns the operations that unmark prefix and delete its
// versions. Their transaction must not change keys under prefix.
func BuildUnmarkOps(prefix []byte) []kv.Op {
	id := formatPrefixID(prefix)
	return []kv.Op{
		Marks.Delete(string(prefix)), lastNumbers.Delete(string(prefix)),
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

func formatPrefixID(prefix []byte) string {
	hash := sha256.Sum256(prefix)
	return fmt.Sprintf("%x/", hash[:16])
}

func formatName(prefix []byte, number uint64) string {
	return fmt.Sprintf("%s%d/", formatPrefixID(prefix), number)
}

// AppendOps appends the operations that record the effect of writes on prefix
// as its next version, and drop the oldest one.
func AppendOps(ops []kv.Op, state kv.Reader, prefix []byte, writes *writeset.Set, version Version) ([]kv.Op, error) {
	number, _, err := lastNumbers.Get(state, string(prefix))
	if err != nil {
		return nil, err
	}
	number++
	name := formatName(prefix, number)
	undo := undoWriter{keyPrefix: []byte(undoPrefix + name), ops: ops}
	for change := range writes.Diff(state, kv.User, kv.PrefixRange(prefix)) {
		if undo.addChange(&change); undo.totalSize > MaxUndoSize {
			return nil, errcode.New(errcode.TooLarge,
				"the previous version of prefix %q is over the limit of %d bytes; change it in parts, or stop keeping its versions", prefix, MaxUndoSize)
		}
		if change.Deleted {
			version.DeleteCount++
		} else {
			version.PutCount++
		}
	}
	undo.flushEntries(len(undo.entries))
	if ops = undo.ops; number > 1 && version.PutCount+version.DeleteCount == 0 {
		return ops, nil
	}
	ops = append(ops, records.Put(name, version), lastNumbers.Put(string(prefix), number))
	if number > RetainedCount {
		ops = appendDropOps(ops, state, formatName(prefix, number-RetainedCount))
	}
	return ops, nil
}

func appendDropOps(ops []kv.Op, state kv.Reader, name string) []kv.Op {
	// Range tombstones cost readers more than point deletes, so a stream of small
	// versions must not create one each.
	const maxPointDeleteCount = 64
	ops = append(ops, records.Delete(name))
	deleteAll, firstPointIndex := kv.DeletePrefix(kv.System, []byte(undoPrefix+name)), len(ops)
	for item := range state.Scan(kv.System, deleteAll.Range()) {
		if len(ops)-firstPointIndex == maxPointDeleteCount {
			return append(ops[:firstPointIndex], deleteAll)
		}
		ops = append(ops, kv.Op{Kind: kv.Delete, Space: kv.System, Key: bytes.Clone(item.Key)})
	}
	return ops
}
