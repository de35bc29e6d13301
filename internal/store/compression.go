package store

import (
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/codec"
)

// compressionTableKey is the key in kv.System of the table that user items are compressed with.
var compressionTableKey = system.CompressionTables.Key("")

// BuildTableOp returns the operation that makes every node compress with table from then on. The
// items that are stored already take it when their key range is compacted.
func BuildTableOp(table *codec.Table) kv.Op {
	return system.CompressionTables.Put("", system.CompressionTable{Tokens: table.Bytes()})
}

// hasOutdatedTable reports whether a checkpoint would compress the base with another table, as after a restore.
func (v *View) hasOutdatedTable() bool {
	first := &v.base.Spaces[kv.User][0]
	return len(first.Chunks) > 0 && first.GetBaseChunk().Region != nil &&
		first.GetBaseChunk().Reader.Table() != v.GetTable()
}

// GetTable returns the table that user items are compressed with, or nil. An invalid record also
// gives nil: every node sees the same one, so they all then store the same uncompressed bytes.
func (v *View) GetTable() (table *codec.Table) {
	_ = v.CatchFault(func() { // Err reports it.
		if record, found, _ := system.CompressionTables.Get(v, ""); found {
			table, _ = codec.LoadTable(record.Tokens)
		}
	})
	return table
}
