// Package codec compresses short byte strings one at a time, so that a read decodes only the
// value that it returns, without a lock, an allocation or any decoder state.
//
// An encoding is a sequence of 12-bit codes. A code stands for a token of a Table, or starts a
// copy of earlier output. Train builds a Table from samples; the leader logs it, so every node
// uses the same one.
//
// Invariants:
//   - The result of Table.Encode depends only on the tokens and the input. It is part of the
//     stored format, because nodes compare the hashes of their checkpoints. Train is not.
//   - An encoding is shorter than its input. Other inputs are stored as they are.
//   - Decoding stays within its buffers on any input.
//
// docs/design/records.md specifies the format, and journal/value-codec.md has the alternatives.
package codec
