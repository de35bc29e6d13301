// Package txn defines write requests as every protocol hands them to the leader, with their limits
// and their encoding.
//
// A Request holds conditions, which only the leader evaluates; the log records its effects. Its
// Digest tells a retry from another request with the same ID. The package keeps no state.
package txn
