package versions

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// ownerIndexes holds, by prefix, the earlier publications whose expiring keys were
	// live at the last one. The last one is the ModIndex of the record.
	ownerIndexes system.Table[[]uint64] = "version-owners/"
	// restoredDeadlines holds, by prefix, Scope.RestoredDeadlines as encodeDeadlines returns them.
	restoredDeadlines system.Table[[]byte] = "version-restored/"
	// retiredOwners has a record for each of the last maxAppliedCount publications of a
	// prefix, so one for each kept version. They sort by age.
	retiredOwners system.Table[retirement] = "version-retired/"
)

// retirement is what one publication removed from its Scope, because no stored key matched it any more.
type retirement struct {
	Indexes   []uint64 `json:"indexes,omitempty"`
	Deadlines []byte   `json:"deadlines,omitempty"`
}

func getRetirementRange(prefix []byte) kv.Range {
	return kv.PrefixRange(retiredOwners.Key(formatPrefixID(prefix)))
}

// encodeDeadlines returns the differences of sorted deadlines as varints.
func encodeDeadlines(deadlines []int64) (encoded []byte) {
	var previous int64
	for _, deadline := range deadlines {
		encoded, previous = wire.AppendUvarints(encoded, uint64(deadline-previous)), deadline
	}
	return encoded
}

func decodeDeadlines(encoded []byte) (deadlines []int64, err error) {
	var deadline int64
	for reader := wire.NewReader(encoded); reader.Len() > 0; {
		deadline += int64(reader.Uvarint())
		if err := reader.Err(); err != nil {
			return nil, fmt.Errorf("decode restored deadlines: %w", err)
		}
		deadlines = append(deadlines, deadline)
	}
	return deadlines, nil
}

// LoadRetiredOwners returns what the Scope of prefix lacks to classify the keys of earlier
// states; see Scope.Extend. kept is the result of List.
func LoadRetiredOwners(
	state kv.Reader, prefix []byte, kept []Version,
) (indexes []uint64, deadlines []int64, err error) {
	firstRecordIndex := uint64(math.MaxUint64)
	for item := range state.Scan(kv.System, getRetirementRange(prefix)) {
		record, err := retiredOwners.Decode(item)
		if err != nil {
			return nil, nil, err
		}
		recordDeadlines, err := decodeDeadlines(record.Deadlines)
		if err != nil {
			return nil, nil, err
		}
		indexes, deadlines = append(indexes, record.Indexes...), append(deadlines, recordDeadlines...)
		firstRecordIndex = min(firstRecordIndex, item.ModIndex)
	}
	for i := range kept { // Earlier releases wrote no retirement.
		if kept[i].IsApplied() && kept[i].Index < firstRecordIndex {
			indexes = append(indexes, kept[i].Index)
		}
	}
	return indexes, deadlines, nil
}

// findFirstKnownIndex returns the oldest index whose keys LoadRetiredOwners can classify.
func findFirstKnownIndex(state kv.Reader, prefix []byte) (uint64, error) {
	records, recordCount := getRetirementRange(prefix), 0
	var oldestName []byte
	for item := range state.Scan(kv.System, records) {
		if recordCount++; oldestName == nil {
			oldestName = item.Key[len(records.Start):]
		}
	}
	if recordCount < maxAppliedCount {
		return 0, nil
	}
	return strconv.ParseUint(string(oldestName), 16, 64)
}

// deadlinePrecision is that of the deadlines in a request, in nanoseconds. A restored temporary block never has a
// multiple of it, so Scope.RestoredDeadlines cannot match a key that a publication has given that block's deadline.
const deadlinePrecision = 1000

// TruncateDeadline returns the ExpiresAt to store for one that a request names.
func TruncateDeadline(deadline int64) int64 {
	if deadline < deadlinePrecision {
		return deadline
	}
	return deadline - deadline%deadlinePrecision
}

// AdjustRestoredDeadline returns the ExpiresAt with which a rollback restores a temporary block.
func AdjustRestoredDeadline(deadline int64) int64 { return max(deadline, TruncateDeadline(deadline)+1) }

// AdjustTTLDeadline returns the ExpiresAt of a publication's put with a ttl, for which isNamedDeadline is false.
func AdjustTTLDeadline(deadline int64) int64 { return AdjustRestoredDeadline(deadline) }

// isNamedDeadline reports whether deadline is 0 or a result of TruncateDeadline.
func isNamedDeadline(deadline int64) bool { return deadline%deadlinePrecision == 0 }

// IsSameDeadline reports whether two values of ExpiresAt differ by no more than those functions make them.
func IsSameDeadline(a, b int64) bool { return TruncateDeadline(a) == TruncateDeadline(b) }

// Owners collects what a publication must record of the expiring keys under its prefix.
type Owners struct {
	scope       *Scope
	liveIndexes map[uint64]bool
	deadlines   map[int64]bool
}

// NewOwners returns an Owners to which every stored item under the prefix of s must be added.
func (s *Scope) NewOwners() *Owners {
	return &Owners{scope: s, liveIndexes: map[uint64]bool{}, deadlines: map[int64]bool{}}
}

// AddItem takes a stored item.
func (o *Owners) AddItem(item *kv.Item) {
	if item.ExpiresAt == 0 || !o.scope.isOwnerIndex(item.ModIndex) {
		return
	}
	o.liveIndexes[item.ModIndex] = true
	if o.scope.IsTemporary(item.ModIndex, item.ExpiresAt) {
		o.deadlines[item.ExpiresAt] = true
	}
}

// BuildOps returns the operations that make their transaction the last publication of
// prefix. That transaction also has otherWriterOps, whose keys keep their owner.
func (o *Owners) BuildOps(state kv.Reader, prefix []byte, otherWriterOps []kv.Op) []kv.Op {
	for i := range otherWriterOps {
		o.deadlines[otherWriterOps[i].ExpiresAt] = true
	}
	ops := append(o.buildRetirementOps(state, prefix),
		ownerIndexes.Put(string(prefix), slices.Sorted(maps.Keys(o.liveIndexes))))
	if len(o.deadlines)+len(o.scope.RestoredDeadlines) == 0 {
		return ops
	}
	return append(ops, restoredDeadlines.Put(string(prefix), encodeDeadlines(slices.Sorted(maps.Keys(o.deadlines)))))
}

func (o *Owners) buildRetirementOps(state kv.Reader, prefix []byte) (ops []kv.Op) {
	for item := range state.Scan(kv.System, getRetirementRange(prefix)) {
		ops = append(ops, kv.Op{Kind: kv.Delete, Space: kv.System, Key: bytes.Clone(item.Key)})
	}
	ops = ops[:max(0, len(ops)+1-maxAppliedCount)]
	name := fmt.Sprintf("%s%016x", formatPrefixID(prefix), o.scope.MarkIndex)
	return append(ops, retiredOwners.Put(name, retirement{
		Indexes:   selectAbsent(o.scope.OwnerIndexes, o.liveIndexes),
		Deadlines: encodeDeadlines(selectAbsent(o.scope.RestoredDeadlines, o.deadlines)),
	}))
}

func selectAbsent[T comparable](values []T, isPresent map[T]bool) []T {
	return slices.DeleteFunc(slices.Clone(values), func(value T) bool { return isPresent[value] })
}

// IsPublication reports whether writes is a publication of prefix.
func IsPublication(writes *writeset.Set, prefix []byte) bool {
	return writes.ContainsKey(kv.System, ownerIndexes.Key(string(prefix)))
}

// MatchPublishedKeys returns a function that reports whether writes is a publication of a prefix of key.
func MatchPublishedKeys(writes *writeset.Set) func(key []byte) bool {
	var outermost [][]byte
	for op := range writes.ScanPuts(kv.System, ownerIndexesRange) {
		prefix := op.Key[len(ownerIndexes):]
		if outermost == nil || !bytes.HasPrefix(prefix, outermost[len(outermost)-1]) {
			outermost = append(outermost, prefix)
		}
	}
	return func(key []byte) bool {
		index, isEqual := slices.BinarySearchFunc(outermost, key, bytes.Compare)
		return isEqual || index > 0 && bytes.HasPrefix(key, outermost[index-1])
	}
}

var ownerIndexesRange = ownerIndexes.Range()
