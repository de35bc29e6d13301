// Package registry tracks the followers below a node, so that wait, status and verify cover every server without
// a commit for each. It performs no I/O: package service stores a Table in the file of the node's renderers, and
// package fleet copies that file to the voters and merges the tables of all nodes.
//
// A follower describes itself, and those below it, in each poll of each of its upstreams. So several nodes may
// have an entry for one process, and none has to hand it over when the follower moves: Merge takes the freshest.
//
// Invariants:
//   - An entry ends only if its process has said so, a later process has taken its name, or no node has heard
//     from it for its timeout. A lost message or a restart can delay that, but never hasten it.
//   - Only a recent report of the process itself counts it as having an index.
//   - Times are on the local monotonic clock, and travel as ages. No wall clock matters.
package registry
