// Package chunk implements the immutable, sorted files of a checkpoint. A Builder writes one, and a
// Reader looks up keys and opens Cursors in its mapping. docs/design/records.md describes the format.
//
// Invariants:
//   - A chunk's bytes depend only on its items and on the Builder's compression table.
//   - A chunk embeds that table, unless it is a patch that shares the table of its base chunk.
//   - Every byte that decides a result is checksummed when it is read, so damage yields
//     mapped.ErrCorrupt and never a wrong item or a false miss.
package chunk
