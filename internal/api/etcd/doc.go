// Package etcd serves the etcd v3 protocol as an adapter over package service. A
// revision is an index. docs/reference/etcd.md lists the differences from etcd.
//
// Server.Serve passes each connection to grpc-go (grpc.go) or to the JSON gateway
// (gateway.go). Both implement stream, on which the handlers of methods.go run, each
// call on its own goroutine.
//
// Invariants:
//   - A client that resumes after the revision in the header of a whole watch response
//     neither skips nor repeats an event.
//   - A message over unmeteredSize is covered by the memory budget from before it is read
//     or built until it is handled or sent. A client that stalls such a transfer loses its
//     connection once another call waits for that budget.
//   - Bytes of the store are copied inside service.Read.Guard, and never sent directly.
package etcd
