package system

// CompressionTables has at most one record, called "". Without it, nothing is stored compressed.
const CompressionTables Table[CompressionTable] = "compression"

// CompressionTable is the table with which every node compresses the user keys and values that it
// stores. It is part of the replicated state, so that all nodes write the same checkpoints.
type CompressionTable struct {
	// Tokens is the result of codec.Table.Bytes.
	Tokens []byte `json:"tokens"`
}
