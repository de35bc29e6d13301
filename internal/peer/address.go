package peer

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
)

// probePort is any valid port: connecting a UDP socket sends nothing.
const probePort = 9

// Resolve looks up a "host:port" address. Among several results it prefers those
// to which this host has a route, and among those IPv4.
func Resolve(ctx context.Context, address string) (netip.AddrPort, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("address %s: invalid port %q", address, portText)
	}
	candidates, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(selectAddress(candidates), uint16(port)), nil
}

// selectAddress takes a loopback address last: the hosts file often adds one to
// the host's own name.
func selectAddress(candidates []netip.Addr) netip.Addr {
	getRank := func(candidate netip.Addr) (rank int) {
		if candidate.IsLoopback() {
			rank += 4
		}
		if !FindSourceAddress(candidate).IsValid() {
			rank += 2
		}
		if !candidate.Is4() {
			rank++
		}
		return rank
	}
	return slices.MinFunc(candidates, func(a, b netip.Addr) int { return getRank(a.Unmap()) - getRank(b.Unmap()) }).Unmap()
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
