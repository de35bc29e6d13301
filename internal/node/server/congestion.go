package server

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
)

// connectionKey is the context key of the net.Conn of a request.
type connectionKey struct{}

// prepareFollowerConnection asks the kernel for BBR on the connection of the request with ctx. The default
// algorithm takes each loss for congestion, and so carries under 0.4 MB/s at 5% loss and 20 ms: less than the log.
func prepareFollowerConnection(ctx context.Context) {
	exemptConnection(ctx)
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(selectBBR) // A closed connection needs none.
		}
	}
}
