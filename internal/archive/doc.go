// Package archive keeps a cluster's log and some of its checkpoints in an object store, and answers from them.
// docs/design/archive.md describes the design and the format.
//
// An Archiver writes the archive. FindChanges returns the history of a key, and Replay rebuilds a past state.
//
// Invariants:
//   - An object is immutable, and its name is a function of its content. Nothing is ever updated, so neither a
//     crash nor a second Archiver can damage what is stored.
//   - Blocks and checkpoints are stored as the nodes store them, and Replay gives them to a real store. So the
//     archive has no rules of its own about what a state consists of.
//   - Segments may overlap. Readers follow the blocks' hash chain, and report each range that it lacks.
//   - The name of an object has the checksum of its header, and the header has those of all other bytes.
package archive
