// Package wire holds the primitives of Epilog's binary formats: varints, byte strings, lists,
// checksums and compression.
//
// Encoders use its Append functions beside those of encoding/binary; fixed-width integers are
// little-endian. A Reader never panics on bad input. It keeps the first error and returns zero
// values after it, so a decoder reads every field and checks Finish once. The bytes that it returns
// alias its input.
package wire
