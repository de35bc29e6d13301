// Package source serves log ranges, manifests and chunks to peers that catch up.
//
// Admission decides how fast and how much. It performs no I/O, and the simulators
// drive it too. Server answers calls from the store and the spool, also while its own
// node is catching up.
//
// Invariants:
//   - The node's reads and live log come first: a source sends only with CPU that would
//     be idle, beyond a small minimum rate.
//   - Its memory is bounded by the admitted backlog, whatever the number of receivers.
//   - It offers nothing whose signature a peer would reject.
package source
