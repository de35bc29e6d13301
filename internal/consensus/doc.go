// Package consensus makes the voters agree on one sequence of blocks with Raft, and
// keeps a voter with an empty, damaged or old disk from voting.
//
// Core holds every decision, performs no I/O and is deterministic from a seed. Its
// caller passes in time, messages and completed writes, and carries out the Effects.
// Runner is that caller for real sockets and files.
//
// Invariants:
//   - No vote or acknowledgement leaves a voter before both its Log and its Witness
//     have made the underlying Write durable.
//   - A voter takes part under an ID only if its Log holds the term, the vote and the
//     entry that its Witness records. Otherwise it rejoins under a new ID.
//   - An entry is committed locally only if this process has matched it, by term and
//     index, with a leader's log or a committed one.
//   - Only a candidate or a leader counts the majority of an uncommitted member list,
//     and only of one that its Log holds after a committed barrier.
//   - Only a peer's proof of a lost entry revokes an ID durably. An internal error
//     stops the Core and leaves the disk as it is.
//
// docs/design/consensus.md gives the argument, and TestDiskFaultSearch searches for
// counterexamples.
package consensus
