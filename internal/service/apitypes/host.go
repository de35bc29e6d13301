package apitypes

import (
	"net"
	"net/netip"
	"strings"
)

// IsLoopbackHost reports whether host, which may have a port, is "localhost" or
// a loopback IP address. Only those are used without TLS. It resolves no names.
func IsLoopbackHost(host string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	if strings.EqualFold(host, "localhost") {
		return true
	}
	address, err := netip.ParseAddr(strings.Trim(host, "[]"))
	return err == nil && address.IsLoopback()
}
