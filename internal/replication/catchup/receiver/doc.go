// Package receiver closes the gap between a store and the live log, by fetching log
// ranges or a snapshot from many peers, and replaces damaged chunks.
//
// Core takes the decisions. It performs no I/O: events go in through its Set and
// Handle methods, and Advance returns the Actions to perform. Runner performs them
// on the network and the store, and the simulators on their models.
//
// Invariants:
//   - Every Action but a Cancel is answered by exactly one Result.
//   - An item is requested from one source at a time.
//   - At most one Action that changes the installation is running.
//   - Offers only direct requests. Data is used only after it has been verified.
package receiver
