package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	httpapi "github.com/hulvane/epilog/internal/api/http"
	"github.com/hulvane/epilog/internal/base/congestion"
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

// prepareFollowerConnection tunes the congestion control of the connection of the request with ctx.
// The result is zero unless the follower is distant.
func (b *backend) prepareFollowerConnection(ctx context.Context) (prepared httpapi.FollowerConnection) {
	exemptConnection(ctx)
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return prepared
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return prepared
	}
	roundTrip, hasBBR := congestion.SelectBBR(raw)
	if roundTrip <= maxLocalRoundTrip {
		return prepared
	}
	if hasBBR {
		go congestion.RestartOnBacklog(ctx, raw)
	} else {
		prepared.IsLossBound = congestion.NewLossDetector(raw).IsLossBound
	}
	prepared.SnapshotLimiter = b.snapshotLimiter
	return prepared
}
