package netem

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
)

// Host is one network namespace and its link to the others.
type Host struct {
	network           *Network
	index             int
	namespace, device *os.File

	downlinkBitsPerSecond, uplinkBitsPerSecond atomic.Int64
	// firewall is nil if every packet may pass.
	firewall atomic.Pointer[firewall]

	mutex   sync.Mutex
	inbound packetHeap // At most maxInboundPackets.
	// wake signals that the earliest packet of inbound has changed.
	wake chan struct{}

	delivered, lost, overflowed, late, receivedBytes atomic.Uint64
}

// Address returns the address at which the other hosts reach h.
func (h *Host) Address() netip.Addr { return GetAddress(h.index) }

// SetLinkRate limits each direction of the host's link. 0 removes the limit.
func (h *Host) SetLinkRate(bitsPerSecond int64) { h.SetLinkRates(bitsPerSecond, bitsPerSecond) }

// SetLinkRates is SetLinkRate for an asymmetric link.
func (h *Host) SetLinkRates(downlinkBitsPerSecond, uplinkBitsPerSecond int64) {
	h.downlinkBitsPerSecond.Store(downlinkBitsPerSecond)
	h.uplinkBitsPerSecond.Store(uplinkBitsPerSecond)
}

// CountReceivedBytes returns the size of all packets that have reached the host.
func (h *Host) CountReceivedBytes() uint64 { return h.receivedBytes.Load() }

// RunInside calls action in the host's namespace. The sockets that it opens and
// the processes that it starts stay there, as in RunInside(command.Start).
// Goroutines that it starts run outside.
func (h *Host) RunInside(action func() error) error { return runInNamespace(h.namespace, action) }

// DialContext connects from inside the host, for example to a listener on its
// loopback interface. The address must have a literal IP address.
func (h *Host) DialContext(ctx context.Context, network, address string) (connection net.Conn, err error) {
	// Name resolution would continue on other goroutines, outside the namespace.
	if _, err := netip.ParseAddrPort(address); err != nil {
		return nil, err
	}
	err = h.RunInside(func() (err error) {
		connection, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return connection, err
}
