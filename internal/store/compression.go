package store

import (
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/codec"
)

// compressionTableKey is the key in kv.System of the table that user items are compressed with.
var compressionTableKey = system.CompressionTables.Key("")

// BuildTableOp returns the operation that makes every node compress with table from then on. The
// next checkpoint rewrites the items that are stored already.
func BuildTableOp(table *codec.Table) kv.Op {
	return system.CompressionTables.Put("", system.CompressionTable{Tokens: table.Bytes()})
}

// hasOutdatedTable reports whether a checkpoint would compress the base with another table. The
// caller holds applyMutex.
func (g *generation) hasOutdatedTable() bool {
	first := &g.base.spaces[kv.User][0]
	return len(first.chunks) > 0 && first.getBaseChunk().region != nil && first.getBaseChunk().reader.Table() != g.table
}

// GetTable returns the table that user items are compressed with, or nil.
func (v *View) GetTable() (table *codec.Table) {
	item, _ := v.GetItem(kv.System, compressionTableKey)
	_ = v.CatchFault(func() { table = decodeTableRecord(item.Value) }) // Err reports it.
	return table
}

// decodeTableRecord returns nil unless record is a valid system.CompressionTable. Every node sees
// the same record, so they all then store the same uncompressed bytes.
func decodeTableRecord(record []byte) *codec.Table {
	decoded, err := system.CompressionTables.Decode(kv.Item{Value: record})
	if err != nil {
		return nil
	}
	table, _ := codec.LoadTable(decoded.Tokens)
	return table
}
