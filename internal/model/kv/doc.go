// Package kv defines keys, ranges, items and the operations that change them, with their size
// limits.
//
// Keys are byte strings in bytewise order, and each Space is independent. A Reader shows one
// immutable state; the store, the leader's uncommitted writes and the test model all implement it.
// The package keeps no state.
package kv
