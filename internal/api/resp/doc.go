// Package resp serves the Redis protocol, RESP2 and RESP3, as an adapter over package service.
// docs/reference/redis.md lists the commands.
//
// Invariants:
//   - Replies are in the order of the requests, and a connection reads its own writes.
//   - Each command, and each MULTI block, reads one index or commits one transaction.
//   - Pipelined writes may share a commit, but have the effects and replies of running in
//     order. A command that depends on a stored key reads the local state, and adds a condition
//     by which the leader confirms it.
//   - Large requests and replies are charged to the memory budget, and are refused when it is full.
//
// The caller creates a Server for each listener, runs Serve, and ends it with Shutdown or
// Close. Each connection has a goroutine that performs the I/O for a session, which holds the
// protocol's state. On Linux, a connection that sends many quick commands moves to a shared
// event loop, and returns to its goroutine for any command that may wait.
package resp
