package peer

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
)

// probePort is any valid port: connecting a UDP socket sends nothing.
const probePort = 9

// SplitAddress returns the parts of a "host:port" address whose port is a number.
func SplitAddress(address string) (host string, port uint16, err error) {
	host, portText, splitErr := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil {
		return "", 0, fmt.Errorf("address is %q, expected host:port", address)
	}
	return host, uint16(number), nil
}

// Resolve returns the first result of ResolveAll.
func Resolve(ctx context.Context, address string) (netip.AddrPort, error) {
	addresses, err := ResolveAll(ctx, address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return addresses[0], nil
}

// ResolveAll looks up a "host:port" address. The results to which this host has a
// route come first, and among those IPv4.
func ResolveAll(ctx context.Context, address string) ([]netip.AddrPort, error) {
	host, port, err := SplitAddress(address)
	if err != nil {
		return nil, err
	}
	candidates, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	addresses := make([]netip.AddrPort, len(candidates))
	for i, candidate := range candidates {
		addresses[i] = netip.AddrPortFrom(candidate.Unmap(), port)
	}
	// The order of a round-robin record must not move a node.
	slices.SortFunc(addresses, func(a, b netip.AddrPort) int {
		return cmp.Or(rankAddress(a.Addr())-rankAddress(b.Addr()), a.Compare(b))
	})
	return addresses, nil
}

// rankAddress puts loopback last: the hosts file often adds it to the host's own name.
func rankAddress(address netip.Addr) int {
	switch {
	case address.IsLoopback():
		return 2
	case !FindSourceAddress(address).IsValid():
		return 1
	default:
		return 0
	}
}

// FindSourceAddress returns the address from which this host sends to destination,
// or an invalid one if it has no route.
func FindSourceAddress(destination netip.Addr) netip.Addr { return probeRoute(nil, destination) }

// IsLocalAddress reports whether address belongs to this host. Binding it proves
// nothing under ip_nonlocal_bind, and listing the interfaces needs a netlink
// socket, which the systemd unit forbids.
func IsLocalAddress(address netip.Addr) bool {
	if !address.Is4() {
		return FindSourceAddress(address) == address
	}
	// The route to a secondary IPv4 address names the primary one as its source.
	return probeRoute(&net.UDPAddr{IP: address.AsSlice()}, address).IsValid()
}

func probeRoute(source *net.UDPAddr, destination netip.Addr) netip.Addr {
	probe, err := net.DialUDP("udp", source, net.UDPAddrFromAddrPort(netip.AddrPortFrom(destination, probePort)))
	if err != nil {
		return netip.Addr{}
	}
	defer probe.Close()
	return probe.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}
