// Package backup reads and writes backup files, which hold the user and system key spaces at
// one index. docs/design/encodings.md describes the format.
//
// Write and Read stream the items, or the chunks that hold them, so their memory does not grow with
// the data. The checksum comes last, and Write omits it after any failure. So an incomplete file never
// verifies, and a caller must not rely on any item until Read has returned without an error.
package backup
