// Package eventloop serves busy connections with two system calls per request and no goroutine switch; see
// journal/resp-server.md and journal/http-read-path.md.
//
// A connection's goroutine lends it to a loop, and waits. The loop handles only what cannot wait. For anything
// else it returns the connection to that goroutine. All protocols share the loops of the process.
package eventloop

import "time"

const (
	// SpareProcessorCount is how many of GOMAXPROCS never run a loop. A process
	// that adds them to its number of cores can serve reads on every core.
	SpareProcessorCount = 2
	// JoinThreshold is the number of consecutive quick requests that save the ten system calls of
	// moving to a loop and back.
	JoinThreshold = 32
	// checkInterval is how often a loop calls MayStay.
	checkInterval = time.Second
)

// Member is the protocol's side of a lent connection. Only its loop calls it, and neither method may wait.
type Member interface {
	// ServeInput answers one read of socket. If it returns false, the connection returns to its goroutine, which
	// sends the pending output, serves the pending input, and meets any error of the socket again.
	ServeInput(socket Socket) bool
	// MayStay reports whether a connection, even a silent one, stays in its loop.
	MayStay() bool
}

// Socket is the descriptor of a lent connection. Its methods never block, and return 0 on any failure.
type Socket int
