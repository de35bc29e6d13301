package service

import (
	"iter"
	"slices"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// maxKeyConditions is the number of records above which one condition on their whole table is cheaper.
const maxKeyConditions = 64

// recordingReader notes which records of one system table a plan reads. Its write then conflicts only with changes
// of those, so concurrent changes of different sites do not exhaust each other's attempts.
type recordingReader struct {
	kv.Reader
	table kv.Range
	keys  []string
	// isScanned is set once the plan may depend on any record, or on the absence of one.
	isScanned bool
}

func (r *recordingReader) GetItem(space kv.Space, key []byte) (kv.Item, bool) {
	if space == kv.System && r.table.Contains(key) {
		r.keys = append(r.keys, string(key))
	}
	return r.Reader.GetItem(space, key)
}

func (r *recordingReader) Scan(space kv.Space, keys kv.Range) iter.Seq[kv.Item] {
	r.isScanned = r.isScanned || space == kv.System && r.table.Overlaps(keys)
	return r.Reader.Scan(space, keys)
}

// dependOnRecords makes the write of the plan that reads state fail if a system record in keys has changed since.
func dependOnRecords(state kv.Reader, keys ...[]byte) {
	for _, key := range keys {
		state.GetItem(kv.System, key)
	}
}

// buildConditions returns the conditions that neither the records that were read nor those of ops have changed
// since index, which is that of the reader.
func (r *recordingReader) buildConditions(ops []kv.Op, index uint64) (conditions []txn.Condition) {
	for i := range ops {
		if op := &ops[i]; op.Space == kv.System && op.Overlaps(r.table) {
			r.keys, r.isScanned = append(r.keys, string(op.Key)), r.isScanned || op.Kind == kv.DeleteRange
		}
	}
	slices.Sort(r.keys)
	if r.keys = slices.Compact(r.keys); r.isScanned || len(r.keys) > maxKeyConditions {
		var keyCount uint64
		for range r.Reader.Scan(kv.System, r.table) {
			keyCount++
		}
		return RequireUnchanged(kv.System, r.table, index, keyCount)
	}
	for _, key := range r.keys {
		var keyCount uint64
		if _, exists := r.Reader.GetItem(kv.System, []byte(key)); exists {
			keyCount = 1
		}
		conditions = append(conditions, RequireUnchanged(kv.System, kv.KeyRange([]byte(key)), index, keyCount)...)
	}
	return conditions
}
