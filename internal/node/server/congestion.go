package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	// maxLocalRoundTrip separates the followers on a node's LAN from those behind its uplink.
	maxLocalRoundTrip = 2 * time.Millisecond
	// snapshotPieceSize is one turn of a distant follower. With a thousand of them on the default
	// uplink, each still hears from its upstream before it would move to another.
	snapshotPieceSize = 32 << 10
)

// connectionKey is the context key of the net.Conn of a request.
type connectionKey struct{}

// newSnapshotLimiter returns the limit that the snapshots of all distant followers share: half of the
// uplink. After a regional outage they would otherwise fill it, and starve gossip, Raft and the live streams.
func (c *Config) newSnapshotLimiter() *rate.Limiter {
	uplink := cmp.Or(int64(c.Node.UplinkBytesPerSecond), peer.Info{Role: c.Node.Role}.GetDefaultUplink())
	return rate.NewLimiter(rate.Limit(uplink/2), snapshotPieceSize)
}

// prepareFollowerConnection asks the kernel for BBR on the connection of the request with ctx. The default
// algorithm takes each loss for congestion, and so carries under 0.4 MB/s at 5% loss and 20 ms: less than the log.
// It returns snapshotLimiter for a distant follower, and otherwise nil.
func (b *backend) prepareFollowerConnection(ctx context.Context) *rate.Limiter {
	exemptConnection(ctx)
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	var roundTrip time.Duration
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed connection.
				selectBBR(descriptor)
				roundTrip = measureMinRoundTrip(descriptor)
			})
		}
	}
	if roundTrip > maxLocalRoundTrip {
		return b.snapshotLimiter
	}
	return nil
}
