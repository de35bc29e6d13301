// Package http1 runs a net/http server, but owns each plaintext connection between its requests.
//
// net/http reads ahead into a private buffer, so a connection cannot be taken from it without losing the start
// of the next request. This package therefore stands between it and the socket, and gives it no byte beyond the
// request that it serves. net/http still parses that request and decides where it ends. A handover can then pass
// the connection to the next program; see journal/handover.md.
//
// Between requests it also offers each ordinary GET to a QuickHandler, which may answer it without net/http. A
// connection that sends only those joins an event loop.
package http1
