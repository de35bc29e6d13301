package versions

import (
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
)

// lastChanges has a record for each prefix that is or was marked. A transaction does not know its own
// index, so the fact is the ModIndex of the record: that of the last applied version or change of an entry.
const lastChanges system.Table[bool] = "last-change/"

// lastOldWrites stands in for lastChanges in a rule set of format 2, which has no such record until its next change.
// It holds the index of the last write from before the first one that was no change, such as a temporary key. Any
// older write may have been a change. Without this record no such write has happened, so the last write of all counts.
const lastOldWrites system.Table[uint64] = "last-old-write/"

// findLastOldWrite returns the index that lastOldWrites describes, and whether that table has it.
func findLastOldWrite(state kv.Reader, prefix string) (index uint64, isStored bool) {
	if index, isStored, err := lastOldWrites.Get(state, prefix); isStored && err == nil {
		return index, true
	}
	return getModIndex(state, lastNumbers.Key(prefix)), false
}

// appendLastOldWriteOp belongs to a write to the rule set of prefix that is no change.
func appendLastOldWriteOp(ops []kv.Op, state kv.Reader, prefix []byte) []kv.Op {
	if HasChangeRecord(state, prefix) {
		return ops
	} else if index, isStored := findLastOldWrite(state, string(prefix)); !isStored {
		return append(ops, lastOldWrites.Put(string(prefix), index))
	}
	return ops
}

// LastChangeRecords is the system keys that change with the entries of any rule set.
var LastChangeRecords = lastChanges.Range()

// HasChangeRecord reports whether prefix has such a record. A rule set of format 2 has none until its next change.
func HasChangeRecord(state kv.Reader, prefix []byte) bool {
	return getModIndex(state, lastChanges.Key(string(prefix))) != 0
}

// BuildChangeOp returns the operation that makes its transaction the last change of prefix.
func BuildChangeOp(prefix []byte) kv.Op { return lastChanges.Put(string(prefix), true) }

func getModIndex(state kv.Reader, key []byte) uint64 {
	record, _ := state.GetItem(kv.System, key)
	return record.ModIndex
}

// FindLastChangeIndex returns the index after which the rule set under prefix has not changed, as
// --if-unchanged-since defines it. A mark or an unmark that overlaps prefix counts, because it moves keys
// between rule sets. With isPruned, nested rule sets count too, and if a mark covers prefix, every write under it.
//
// If isCovered is false, no mark covers prefix. Nothing has then recorded the writes to its keys
// outside the prefixes that are or were marked, so the caller must also compare those keys, and with isPruned
// the temporary values of the nested rule sets.
func FindLastChangeIndex(state kv.Reader, prefix []byte, isPruned bool) (index uint64, isCovered bool) {
	innermost, isCovered := FindInnermostMark(state, prefix)
	if isCovered {
		prefix = innermost // An unmarked prefix changes with the whole rule set that it is in.
	}
	for _, mark := range listOverlapping(state, Marks, prefix) {
		index = max(index, mark.CreateIndex)
		marked := string(mark.Key[len(Marks):])
		isInnermost, isNested := isCovered && len(marked) == len(innermost), len(marked) > len(prefix)
		if !isInnermost && (!isNested || !isPruned) {
			continue
		}
		changeIndex := getModIndex(state, lastChanges.Key(marked))
		if isPruned && isCovered {
			changeIndex = getModIndex(state, lastNumbers.Key(marked))
		} else if changeIndex == 0 {
			changeIndex, _ = findLastOldWrite(state, marked)
		}
		index = max(index, changeIndex)
	}
	for _, unmark := range listOverlapping(state, Unmarks, prefix) {
		index = max(index, unmark.ModIndex)
		// If the prefix is in a rule set again, that mark is newer than its changes outside one, and has been counted.
		unmarked := unmark.Key[len(Unmarks):]
		if _, isInRuleSet := FindInnermostMark(state, unmarked); !isCovered && !isInRuleSet {
			index = max(index, getModIndex(state, lastChanges.Key(string(unmarked))))
		}
	}
	return index, isCovered
}

// FindLastVersionIndex returns the index after which prefix has had no applied version. applied is
// the result of ListApplied. An unmark deletes the versions, so it stands in for them.
func FindLastVersionIndex(state kv.Reader, prefix []byte, applied []Version) uint64 {
	if len(applied) > 0 {
		return applied[0].Index
	}
	return getModIndex(state, Unmarks.Key(string(prefix)))
}
