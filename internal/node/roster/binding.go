package roster

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/hulvane/epilog/internal/model/peer"
)

// Binding is where the local node listens for peers, and what it tells them.
type Binding struct {
	// Listen is the node's own address if the host has it, so that a host with several
	// replies from the one that its peers know. Otherwise it is every interface.
	Listen netip.AddrPort
	// Secondary is valid if the node's name also has a local address of the other IP version.
	Secondary netip.AddrPort
	// Advertised is unspecified while the node has neither an address nor a route.
	Advertised netip.AddrPort
	// Reason says why Listen is every interface.
	Reason string
}

// ChooseBinding returns the Binding for the host's current addresses and routes.
// It fails only if the configured address is malformed.
func (r *Registry) ChooseBinding() (Binding, error) {
	configured := r.config.Self.Address
	host, port, err := peer.SplitAddress(configured)
	if err != nil {
		return Binding{}, err
	}
	wildcard := netip.AddrPortFrom(netip.IPv4Unspecified(), port) // Go binds both IP versions for it.
	own := r.getResolution(configured)
	binding := Binding{Listen: wildcard, Advertised: own.address}
	switch {
	case !own.address.IsValid():
		binding.Reason = fmt.Sprintf("%s cannot be resolved", host)
	case own.address.Addr().IsLoopback() && !isLoopbackHost(host) && !r.arePeersOnLoopback():
		// Debian and others map the host's own name to 127.0.1.1. Peers resolve it differently.
		binding.Reason = fmt.Sprintf("%s is the loopback address %s on this host", host, own.address.Addr())
	case !peer.IsLocalAddress(own.address.Addr()):
		binding.Reason = fmt.Sprintf("this host does not have the address %s, which is normal only behind NAT",
			own.address.Addr())
		return binding, nil
	default:
		binding.Listen = own.address
		for _, other := range slices.Backward(own.alternatives) {
			if ip := other.Addr(); ip.Is4() != own.address.Addr().Is4() && !ip.IsLoopback() && peer.IsLocalAddress(ip) {
				binding.Secondary = other
			}
		}
		return binding, nil
	}
	binding.Advertised = netip.AddrPortFrom(r.findSourceAddress(), port)
	return binding, nil
}

func isLoopbackHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || strings.HasSuffix("."+strings.ToLower(strings.TrimSuffix(host, ".")), ".localhost")
}

// listPeerAddresses has the voters first, and is in the same order at each call.
func (r *Registry) listPeerAddresses() (addresses []netip.Addr) {
	current := r.snapshot.Load()
	for _, site := range slices.Concat(current.voters, current.sites) {
		if resolved := r.getResolution(site.Address).address; resolved.IsValid() && site.Name != r.config.Self.Name {
			addresses = append(addresses, resolved.Addr())
		}
	}
	return addresses
}

func (r *Registry) arePeersOnLoopback() bool {
	addresses := r.listPeerAddresses()
	return len(addresses) > 0 && len(slices.DeleteFunc(addresses, netip.Addr.IsLoopback)) == 0
}

// findSourceAddress returns the address from which this host reaches its peers.
func (r *Registry) findSourceAddress() netip.Addr {
	const maxProbeCount = 8
	addresses := slices.DeleteFunc(r.listPeerAddresses(), netip.Addr.IsLoopback)
	for _, address := range addresses[:min(len(addresses), maxProbeCount)] {
		if source := peer.FindSourceAddress(address); source.IsValid() {
			return source
		}
	}
	return netip.IPv4Unspecified()
}
