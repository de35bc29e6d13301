package versions

import (
	"bytes"
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

const (
	// Marks holds each marked prefix under its own name. The CreateIndex of a record is when it was marked.
	Marks system.Table[[]byte] = "versioned/"
	// Unmarks has a record for each prefix that was ever unmarked, whose ModIndex is when that last happened.
	// It is never deleted, because the keys under the prefix may still have hidden values.
	Unmarks system.Table[bool] = "unmarked/"
)

// BuildMarkOp returns the operation that marks prefix, and that makes its
// transaction an applied version.
func BuildMarkOp(prefix []byte) kv.Op { return Marks.Put(string(prefix), prefix) }

// BuildUnmarkOps returns the operations that unmark prefix and delete its
// versions. Their transaction must not change keys under prefix.
func BuildUnmarkOps(prefix []byte) []kv.Op {
	id := formatPrefixID(prefix)
	return []kv.Op{
		Marks.Delete(string(prefix)), Unmarks.Put(string(prefix), true), lastNumbers.Delete(string(prefix)),
		kv.DeletePrefix(kv.System, records.Key(id)),
		kv.DeletePrefix(kv.System, visibleUndo.formatKey(id)), kv.DeletePrefix(kv.System, hiddenUndo.formatKey(id)),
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

// listEnclosing returns the records of table whose names are prefixes of prefix, shortest first.
// Its cost does not grow with the other records.
func listEnclosing[T any](state kv.Reader, table system.Table[T], prefix []byte) (enclosing []kv.Item) {
	target := table.Key(string(prefix))
	for length, found := len(table), true; found && length <= len(target); {
		found = false
		for item := range state.Scan(kv.System, kv.Range{Start: target[:length], End: kv.KeyRange(target).End}) {
			if bytes.HasPrefix(target, item.Key) {
				enclosing = append(enclosing, item)
			}
			// Any further prefix of target is longer than what this record shares with it.
			length, found = len(kv.FindCommonPrefix(target, item.Key))+1, true
			break
		}
	}
	return enclosing
}

// scanNested yields the records of table whose names extend prefix.
func scanNested[T any](state kv.Reader, table system.Table[T], prefix []byte) iter.Seq[kv.Item] {
	key := table.Key(string(prefix))
	return state.Scan(kv.System, kv.Range{Start: kv.KeyRange(key).End, End: kv.PrefixRange(key).End})
}

// listOverlapping returns, in order, the records of table whose names are above, equal to or below prefix.
func listOverlapping[T any](state kv.Reader, table system.Table[T], prefix []byte) []kv.Item {
	return slices.AppendSeq(listEnclosing(state, table, prefix), scanNested(state, table, prefix))
}

// FindInnermostMark returns the longest marked prefix of prefix, which may be prefix itself.
func FindInnermostMark(state kv.Reader, prefix []byte) (innermost []byte, isCovered bool) {
	marks := listEnclosing(state, Marks, prefix)
	if len(marks) == 0 {
		return nil, false
	}
	return marks[len(marks)-1].Key[len(Marks):], true
}
