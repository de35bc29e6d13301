// Package block defines the unit of the replicated log: a batch of transactions that is compressed
// once, hash-chained and signed.
//
// A Block is immutable and has the same bytes on every node and every disk. It holds effects, never
// conditions, so applying it takes no decision. A Position names a block, and through the hash
// chain the whole history before it.
//
// The leader builds a block with Seal. Other nodes call Parse, and must Verify one that came from a
// replica.
package block
