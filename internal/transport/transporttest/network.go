// Package transporttest connects endpoints through an in-memory network with
// seeded loss, duplication, delay and bottlenecks. It works under
// testing/synctest too.
package transporttest

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// Conditions apply to each packet independently.
type Conditions struct {
	// Loss and Duplication are probabilities.
	Loss, Duplication float64
	// Delay is one-way. Jitter is a random addition of up to that much, which
	// reorders packets.
	Delay, Jitter time.Duration
	// Drop, if set, sees every packet and discards those for which it returns true.
	Drop func(from, to netip.AddrPort, packet []byte) bool
}

// Network is the network and the certificate authority of one test cluster.
type Network struct {
	t         testing.TB
	authority *auth.Authority

	// mutex also guards every Socket.
	mutex      sync.Mutex
	random     *rand.Rand
	conditions Conditions
	sockets    map[netip.AddrPort]*Socket
	lastPort   uint16
}

// NewNetwork returns a network without loss or delay.
func NewNetwork(t testing.TB) *Network {
	t.Helper()
	authority, err := auth.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return &Network{
		t: t, authority: authority, random: rand.New(rand.NewPCG(1, 2)),
		sockets: map[netip.AddrPort]*Socket{}, lastPort: 10000,
	}
}

// SetConditions applies to the packets sent from now on.
func (n *Network) SetConditions(conditions Conditions) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.conditions = conditions
}

// Credentials issues new credentials of this cluster.
func (n *Network) Credentials(name string, role peer.Role) *auth.Credentials {
	n.t.Helper()
	credentials, err := n.authority.Issue(name, role)
	if err != nil {
		n.t.Fatal(err)
	}
	return credentials
}

// NewAddress returns an unused address. The next port stays unused too, for
// peer.ConsensusAddress.
func (n *Network) NewAddress() netip.AddrPort {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.lastPort += 2
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), n.lastPort)
}

// Listen starts an endpoint with new credentials at a new address.
func (n *Network) Listen(name string, role peer.Role) *transport.Endpoint {
	n.t.Helper()
	return n.ListenAt(n.NewAddress(), name, role)
}

// ListenAt is Listen at a given address, for example that of a closed endpoint.
func (n *Network) ListenAt(address netip.AddrPort, name string, role peer.Role) *transport.Endpoint {
	n.t.Helper()
	return n.ListenWith(transport.Config{Socket: n.NewSocket(address), Credentials: n.Credentials(name, role)})
}

// ListenWith starts an endpoint that logs nothing and is closed when the test ends.
func (n *Network) ListenWith(config transport.Config) *transport.Endpoint {
	n.t.Helper()
	config.Logger = slog.New(slog.DiscardHandler)
	endpoint, err := transport.Listen(config)
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() {
		if err := endpoint.Close(); err != nil {
			n.t.Error(err)
		}
	})
	return endpoint
}
