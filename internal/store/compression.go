package store

import (
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store/codec"
)

// compressionTableKey is the key in kv.System of the table that user items are compressed with.
var compressionTableKey = system.CompressionTables.Key("")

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
