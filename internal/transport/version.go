package transport

import (
	"log/slog"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"github.com/hulvane/epilog/internal/transport/secure"
	"github.com/hulvane/epilog/internal/transport/udp"
)

// The packets are not authenticated, so these bound the memory and the lines that they cause.
const (
	maxMismatchCount                      = 16 << 10
	mismatchLogInterval, mismatchLogBurst = time.Second, 100
)

// mismatchLog logs, once for each address, a peer that starts handshakes in another protocol
// version. It is not safe for concurrent use.
type mismatchLog struct {
	versions map[netip.AddrPort]byte
	limiter  *rate.Limiter
}

func (m *mismatchLog) inspectPacket(packet udp.Packet, logger *slog.Logger) {
	version, isForeign := secure.ParseForeignHello(packet.Data)
	if !isForeign || m.versions[packet.From] == version {
		return
	}
	if m.limiter == nil {
		m.limiter = rate.NewLimiter(rate.Every(mismatchLogInterval), mismatchLogBurst)
	}
	if !m.limiter.Allow() {
		return
	}
	if m.versions == nil || len(m.versions) >= maxMismatchCount {
		m.versions = map[netip.AddrPort]byte{}
	}
	m.versions[packet.From] = version
	logger.Warn("a peer uses another protocol version, so the two cannot communicate; upgrade the older node",
		"peer", packet.From, "peer_version", version, "own_version", secure.Version)
}

// GetPeerVersion returns the newest protocol version that the peer called name announced in its
// last session with e, even if that has ended. For e's own name it returns the version that e announces.
func (e *Endpoint) GetPeerVersion(name string) (version byte, found bool) {
	if name == e.config.Credentials.Name() {
		return secure.MaxVersion, true
	}
	stored, _ := e.peerVersions.Load(name)
	version, found = stored.(byte)
	return version, found
}
