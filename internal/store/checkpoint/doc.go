// Package checkpoint defines the state at one position of the log as a set of immutable chunks.
//
// A Manifest lists the chunks, a Base maps them for reads, and a Job derives the next checkpoint from a Base and
// the changes since. The caller names, writes and syncs the files. docs/design/storage.md describes the rules.
//
// Invariant: a checkpoint's bytes depend only on the previous checkpoint and the log. The voters certify the
// manifest's hash, and a node that computes another one counts as damaged.
package checkpoint
