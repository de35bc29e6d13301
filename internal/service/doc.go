// Package service is the one layer under every client protocol. It owns readiness,
// authentication, read rights, consistency options and the memory budget, so that an adapter
// only translates. Its errors carry an errcode.Code.
//
// Invariants:
//   - A Read is one immutable state, and its reported staleness is never below that state's
//     true one.
//   - A node that is not ready, or that has found damage, returns an error and never an empty
//     answer.
//   - Every read and watch checks that its caller's token is still valid, so a connection may
//     keep a Caller.
//   - The service decides no write. The leader authorizes each operation and evaluates each
//     condition.
//   - Reading the current state neither locks nor allocates.
//
// The node creates one Service with its store and its implementations of Node, forward.Leader
// and Fleet. Adapters call it from their own goroutines. An adapter first obtains a Caller from
// Authenticate or GetLoopbackCaller. To read, it calls OpenRead, uses the returned bytes inside
// Read.Guard, and calls Read.Release. To write, it reserves from Budget before it reads the request,
// then calls Write. OpenWatch follows the log. Drain begins a shutdown.
package service
