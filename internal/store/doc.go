// Package store holds a node's replicated state: a base of immutable chunk files, the block log,
// and layers that index the changes since the base. docs/design/storage.md describes the design.
//
// The caller feeds committed blocks to Store.Apply, and each one publishes an immutable View for
// readers. Store.Run does the background work: it writes the checkpoints that the log marks,
// preloads, trims, scrubs and repairs. An Installer replaces the state with a peer's checkpoint.
//
// Invariants:
//   - A View is the state after a gap-free prefix of one history, and the head never moves back.
//   - A base is one whole checkpoint. Its bytes depend only on the previous checkpoint and the
//     log, so every node writes every checkpoint in order, and all have the same files.
//   - Replacing the catalog is the only commit point. Every file that it lists is durable first.
//   - The log reaches back to the oldest checkpoint that is kept, unless a full disk has made it
//     give way to a snapshot.
//   - Apply never reads the base, so it never waits for one of its pages.
//   - A read that meets damage reports it through View.Err, and never returns a wrong result.
package store
